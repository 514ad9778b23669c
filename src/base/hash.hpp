// Checksums, and an order-independent digest of values at places.
#pragma once

#include <bit>
#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/fields.hpp"

namespace adhex {

struct Hash {
  std::uint64_t high = 0;
  std::uint64_t low = 0;
  ADHEX_FIELDS(high, low)

  std::string hex() const;
  auto operator<=>(const Hash&) const = default;
};

/// XXH3-128. It finds damage; it does not resist an adversary.
Hash checksum(std::string_view bytes);

/// A bijection that spreads every input bit over the output (SplitMix64's finaliser).
constexpr std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

/// A number in [-1, 1) that depends only on `seed` and `place`.
constexpr double seeded_uniform(std::uint64_t seed, std::uint64_t place) {
  return static_cast<double>(mix(mix(seed) + place * 0x9e3779b97f4a7c15) >> 11) * 0x1p-52 - 1.0;
}

/// A result's digest: a sum over (array, global cell, value), so that neither the blocks nor the
/// order matter. Only simulated cells count. The loss counts as cell 0 of the array "loss".
struct Digest {
  Hash sum;
  ADHEX_FIELDS(sum)

  static std::uint64_t key(std::string_view array) { return checksum(array).low; }

  void add(std::uint64_t array_key, std::uint64_t cell, double value) {
    const std::uint64_t term = mix(mix(array_key + cell) ^ std::bit_cast<std::uint64_t>(value));
    sum.low += term;
    sum.high += mix(term + cell);
  }
  void add(const Digest& other) {
    sum.low += other.sum.low;
    sum.high += other.sum.high;
  }
  bool operator==(const Digest&) const = default;
};

}  // namespace adhex
