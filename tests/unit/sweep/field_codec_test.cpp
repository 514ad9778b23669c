#include "sweep/field_codec.hpp"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

#include "grid/cells.hpp"
#include "halo/exchange.hpp"

namespace adhex::sweep {
namespace {

TEST(FieldCodec, KeepsEveryBitOfAnyValuesWithAnyStrides) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const auto up_to = [&](int most) { return 1 + static_cast<int>(random() % most); };
    const int scale = trial % 100 >= 96 ? 20 : 1;  // For several slabs.
    const Box box{{}, {scale * up_to(9), scale * up_to(12), up_to(20)}};
    const Strides strides = trial % 2 == 0 ? Strides() : Strides::of(box);
    Values values(trial == 0 ? 0 : box.size());
    std::uint64_t bits = random();
    for (double& value : values) value = std::bit_cast<double>(bits += random() >> trial % 64);
    Values back(values.size());
    decode_field(encode_field(values, strides), back, strides);
    ASSERT_EQ(Bytes::adopt(back), Bytes::adopt(values)) << trial;
  }
}

TEST(FieldCodec, SmoothFieldsShrinkAndConstantOnesVanish) {
  const Box box{{}, {16, 16, 16}};
  Values values;
  box.for_each(
      [&](Index c) { values.push_back(1 + std::exp(-0.01 * c[0] - 0.002 * c[1] * c[2]) / 2); });
  EXPECT_LT(encode_field(values, Strides::of(box)).size(), 7 * values.size());
  EXPECT_LT(encode_field(Values(4096, 1)).size(), 700U);
}

TEST(FieldCodec, RoundedTilesKeepEveryBitAndSpendNoneBelowTheirGrain) {
  for (const std::size_t count : {4096, 4093}) {
    Values values;
    Box{{}, {64, 8, 8}}.for_each([&](Index c) {
      const double foot = 1e-9 * std::exp(-0.2 * c[0] - 0.1 * c[1]) * std::cos(c[2]);
      values.push_back((foot + 0x1.8p-6) - 0x1.8p-6);
    });
    values.resize(count);
    values[700] = -0.0;
    const Bytes coded = encode_field(values);
    EXPECT_LT(coded.size(), 2 * count);
    Values back(count);
    decode_field(coded, back);
    EXPECT_EQ(Bytes::adopt(back), Bytes::adopt(values));
  }
}

TEST(FieldCodec, AnyGuessesGiveTheValuesBackAndNearOnesSaveBits) {
  std::mt19937_64 random(2);
  for (const bool rounded : {false, true}) {
    Values values(4093);
    Values near(values.size());
    Values wild(values.size());
    for (std::size_t i = 0; i < values.size(); ++i) {
      const int exponent = rounded ? -40 : static_cast<int>(random() % 200);
      const auto steps = static_cast<double>(random() >> 12);
      values[i] = std::ldexp(steps, exponent);
      near[i] = std::ldexp(steps + static_cast<double>(random() % 4), exponent);
      wild[i] = i % 9 == 0 ? NAN : std::bit_cast<double>(random());
    }
    for (const Values& guesses : {near, wild}) {
      Values back = guesses;
      decode_field(encode_field(values, {}, guesses), back, {}, back);
      EXPECT_EQ(Bytes::adopt(back), Bytes::adopt(values));
    }
    EXPECT_LT(encode_field(values, {}, near).size(), encode_field(values).size() / 4);
  }
}

TEST(FieldCodec, RefusesEveryCutOffField) {
  Values values(20, 1.5);
  const Bytes coded = encode_field(values);
  for (std::size_t size = 0; size < coded.size(); ++size) {
    EXPECT_THROW(decode_field(Bytes::copy(coded.view().substr(0, size)), values), halo::Unsound);
  }
}

}  // namespace
}  // namespace adhex::sweep
