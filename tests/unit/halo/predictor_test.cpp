#include "halo/predictor.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "halo/exchange.hpp"

namespace adhex::halo {
namespace {

TEST(Predictor, KeepsEveryBitOfAnyValues) {
  std::mt19937_64 random(1);
  for (const std::size_t count : {0, 1, 7, 8, 9, 300}) {
    Predictor sender;
    Predictor receiver;
    std::vector<std::uint64_t> bits(count);
    for (int round = 0; round < 200; ++round) {
      // Misses of every width, among them NaNs, infinities and subnormal numbers.
      for (auto& value : bits) value += random() >> round % 64;
      if (round % 50 == 7) std::ranges::fill(bits, round % 100 == 7 ? 0 : 0x7ffULL << 52);
      const Bytes values = Bytes::adopt(bits);
      ASSERT_EQ(receiver.decode(sender.encode(values), count), values) << count << " " << round;
    }
  }
}

TEST(Predictor, AGrowingFootTakesFewBits) {
  Predictor sender;
  Bytes coded;
  for (int round = 0; round < 10; ++round) {
    Values values(800);
    for (int i = 0; i < 800; ++i) values[i] = std::exp(-(900.0 + i) / (20 + 0.1 * round));
    coded = sender.encode(Bytes::adopt(values));
  }
  // The exponent's fifth difference is about 2e-8, which is 27 bits of a double.
  EXPECT_LT(coded.size(), 800 * 4);
}

TEST(Predictor, RefusesEveryCutOffParcel) {
  const Bytes coded = Predictor().encode(Bytes::adopt(Values(20, 1.5)));
  for (std::size_t size = 0; size < coded.size(); ++size) {
    EXPECT_THROW(Predictor().decode(Bytes::copy(coded.view().substr(0, size)), 20), Unsound);
  }
}

}  // namespace
}  // namespace adhex::halo
