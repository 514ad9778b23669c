#include "sweep/sample_codec.hpp"

#include <gtest/gtest.h>

#include <random>

#include "halo/exchange.hpp"

namespace adhex::sweep {
namespace {

using Samples = std::vector<model::Sample>;

TEST(SampleCodec, KeepsEveryBitOfAnySamples) {
  std::mt19937_64 random(1);
  for (std::size_t count = 0; count < 70; ++count) {
    std::vector<std::uint64_t> words(3 * count);
    for (std::uint64_t& word : words) word = random() >> count % 64;
    const Bytes plain = Bytes::adopt(words);
    Samples back;
    decode_samples(encode_samples(plain.to_vector<model::Sample>()), back);
    ASSERT_EQ(Bytes::adopt(back), plain) << count;
  }
}

TEST(SampleCodec, CrossingsShrinkAndACutOffCodeIsRefused) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution rise(0.0, 0.02);
  Samples samples;
  for (std::uint32_t i = 0; i < 160; ++i)
    samples.push_back({i * 300, 700, 0.5 - rise(random), 0.5 + rise(random)});
  const Bytes coded = encode_samples(samples);
  EXPECT_LT(coded.size(), 16 * samples.size());
  for (std::size_t size = 0; size < coded.size(); ++size)
    EXPECT_THROW(decode_samples(coded.slice(0, size), samples), halo::Unsound);
}

}  // namespace
}  // namespace adhex::sweep
