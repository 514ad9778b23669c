// Eight small integers, stored in as many bits as the largest needs. Both codecs send their misses
// this way.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

namespace adhex::halo {

inline constexpr std::size_t group = 8;
using Words = std::array<std::uint64_t, group>;
inline constexpr std::size_t most_group_bytes = 1 + sizeof(Words);
/// So many more bytes after the last group let unpack() read whole words.
inline constexpr std::size_t padding = sizeof(std::uint64_t);

/// Makes a small difference of either sign a small number, and back.
constexpr std::uint64_t zigzag(std::uint64_t difference) {
  return difference << 1 ^ -(difference >> 63);
}
constexpr std::uint64_t unzigzag(std::uint64_t miss) { return miss >> 1 ^ -(miss & 1); }

/// A group is one byte with a width, then eight misses of that many bits.
[[gnu::always_inline]] inline char* pack(const Words& misses, char* out) {
  // A wider miss would not fit one unaligned word, and is sent whole.
  constexpr unsigned widest_packed = 56;
  std::uint64_t any = 0;
  for (const std::uint64_t miss : misses) any |= miss;
  const unsigned width = std::bit_width(any);
  if (width > widest_packed) {
    *out = 64;
    std::memcpy(out + 1, misses.data(), sizeof misses);
    return out + most_group_bytes;
  }
  *out++ = static_cast<char>(width);
  if (width == 0) return out;
  std::uint64_t pending = 0;
#pragma GCC unroll 8
  for (unsigned i = 0; i < group; ++i) {
    const unsigned bit = i * width;
    pending |= misses[i] << bit % 8;
    std::memcpy(out + bit / 8, &pending, sizeof pending);
    pending >>= (bit % 8 + width) & ~7U;
  }
  return out + width;
}

/// Null if the group does not end by `end`.
[[gnu::always_inline]] inline const char* unpack(const char* in, const char* end, Words& misses) {
  const unsigned width = static_cast<unsigned char>(*in++);
  if (width > 64 || width > end - in) return nullptr;
  const std::uint64_t mask = width == 64 ? ~0ULL : (1ULL << width) - 1;
#pragma GCC unroll 8
  for (unsigned i = 0; i < group; ++i) {
    std::uint64_t word = 0;
    std::memcpy(&word, in + i * width / 8, sizeof word);
    misses[i] = word >> i * width % 8 & mask;
  }
  return in + width;
}

}  // namespace adhex::halo
