#include "base/packed_sums.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>
#include <random>

#include "base/codec.hpp"

namespace adhex {
namespace {

TEST(PackedSums, AddUpToTheBitsOfPlainOnes) {
  std::mt19937_64 random(1);
  constexpr double largest = std::numeric_limits<double>::max();
  const std::array<double, 8> edges{0, largest, -largest, 5e-324, -5e-324, 0x1p-19, -0x1p-19, -1};
  std::vector<ExactSum> plain(400);
  PackedSums packed;
  for (int block = 0; block < 20; ++block) {
    std::vector<ExactSum> part(random() % plain.size());
    for (std::size_t i = 0; i < part.size(); ++i) {
      for (std::size_t term = random() % 3; term > 0; --term) {
        const auto whole = static_cast<double>(static_cast<std::int64_t>(random()));
        const int spread = i % 3 == 0 ? 2000 : 40;
        const int exponent = static_cast<int>(random() % spread) - spread / 2 - 64;
        part[i].add(i % 3 == 2 ? edges[random() % edges.size()] : std::ldexp(whole, exponent));
      }
      plain[i].add(part[i]);
    }
    packed.add(decode<PackedSums>(encode(PackedSums(part))));
  }
  packed.pad_to(plain.size());
  ASSERT_EQ(packed.values().size(), plain.size());
  const std::vector<ExactSum> unpacked = packed.unpacked();
  for (std::size_t i = 0; i < plain.size(); ++i) {
    ExactSum same;
    same.add(unpacked[i]);
    EXPECT_EQ(encode(same), encode(plain[i])) << i;
    EXPECT_EQ(packed.values()[i], plain[i].value()) << i;
  }
}

TEST(PackedSums, KeepASumThatIsNotFinite) {
  PackedSums sums(std::vector{ExactSum(INFINITY), ExactSum(1), ExactSum(), ExactSum(2)});
  sums.add(PackedSums(std::vector{ExactSum(1), ExactSum(NAN), ExactSum(NAN)}));
  const std::vector<double> values = sums.values();
  EXPECT_TRUE(std::isnan(values[0]) && std::isnan(values[1]) && std::isnan(values[2]));
  EXPECT_EQ(values[3], 2);
}

TEST(PackedSums, AreShortWhateverTheirSign) {
  const std::vector sums{ExactSum(0.1), ExactSum(-0.1), ExactSum()};
  EXPECT_LT(encode(PackedSums(sums)).size(), 40U);
}

}  // namespace
}  // namespace adhex
