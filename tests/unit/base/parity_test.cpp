#include "base/parity.hpp"

#include <gtest/gtest.h>

#include <vector>

#include "base/hash.hpp"

namespace adhex {
namespace {

TEST(Parity, IsTheXorOfAllWordsAtAnyLengthAndAlignment) {
  std::vector<std::byte> memory((9 << 20) + 100);
  for (std::size_t i = 0; i < memory.size(); ++i) memory[i] = static_cast<std::byte>(mix(i));
  for (const std::size_t size : {0, 1, 8, 63, 64, 65, 4100, 4 << 20, (9 << 20) + 5}) {
    const std::span bytes = std::span(memory).subspan(size % 7, size);
    Parity plain = 0;
    for (std::size_t i = 0; i < size; ++i) plain ^= static_cast<Parity>(bytes[i]) << i % 8 * 8;
    EXPECT_EQ(parity_of(bytes), plain) << size;
  }
}

TEST(Parity, AFlipStillShowsAfterItsValueHasBeenOverwritten) {
  std::vector<double> values(10);
  const auto actual = [&] { return parity_of(std::as_bytes(std::span(values))); };
  Parity running = 0;
  replace(values[3], 0.7, running);
  replace(values[4], -2, running);
  EXPECT_EQ(actual(), running);
  values[3] = std::bit_cast<double>(std::bit_cast<Parity>(values[3]) ^ 4);
  replace(values[3], 0, running);
  EXPECT_EQ(actual() ^ running, 4U);
}

}  // namespace
}  // namespace adhex
