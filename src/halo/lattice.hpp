// Values that have been rounded lie on a lattice: all are multiples of one power of two. A codec
// that counts in those steps spends no bit on the zeros below them. It finds the lattice in the
// values, so it is lossless for any input, and no bit of a result depends on it.
//
// The vectors are converted by additions, which give the same bits on every instruction set.
#pragma once

#include <optional>

#include "halo/bit_packing.hpp"

namespace adhex::halo {

/// For an exponent from -1022 to 1023.
inline double power_of_two(int exponent) {
  return std::bit_cast<double>(static_cast<std::uint64_t>(exponent + 1023) << 52);
}

struct Lattice {
  /// No exponent is further from 0, so no sum of a few scaled values can overflow.
  static constexpr int widest_exponent = 450;

  bool uniform = false;  ///< Whether all have the same bits.
  /// If there is one, all are multiples of 2 to this power, by less than 2^62, and none is -0.
  std::optional<int> exponent;
};

/// There must be at least one value.
Lattice lattice_of(std::span<const double> values);

/// The values from `at` on. Lanes beyond their end get `beyond`.
template <class Doubles>
[[gnu::always_inline]] inline void load(Doubles& to, std::span<const double> values, std::size_t at,
                                        double beyond = 0) {
  constexpr std::size_t lanes = sizeof(Doubles) / sizeof(double);
  if (at + lanes <= values.size()) [[likely]] {
    std::memcpy(&to, &values[at], sizeof to);
    return;
  }
  std::array<double, lanes> rest{};
  for (std::size_t i = 0; i < lanes; ++i)
    rest[i] = at + i < values.size() ? values[at + i] : beyond;
  std::memcpy(&to, rest.data(), sizeof to);
}

namespace conversion {
/// The last bits of a sum with the first count in 2^32, and those of a sum with the second in 1.
inline constexpr double high = 0x1.8p84;
inline constexpr double low = 0x1.8p52;
}  // namespace conversion

/// The nearest integers, in two's complement. For a value beyond 2^63 it is any, but always the
/// same.
template <class Words, class Doubles>
[[gnu::always_inline]] inline void to_integers(Words& integers, const Doubles& values) {
  const Doubles high = values + conversion::high;
  const Doubles low = (values - (high - conversion::high)) + conversion::low;
  integers = (Words(high) << 32) + (Words(low) - std::bit_cast<std::uint64_t>(conversion::low));
}

/// Exact for each integer that a double can hold.
template <class Words, class Doubles>
[[gnu::always_inline]] inline void to_doubles(Doubles& values, const Words& integers) {
  constexpr std::uint64_t sign = 1ULL << 63;
  const auto high =
      Doubles((integers ^ sign) >> 32 | std::bit_cast<std::uint64_t>(conversion::high));
  const auto low = Doubles((integers & 0xffffffff) | std::bit_cast<std::uint64_t>(conversion::low));
  values = (high - (conversion::high + 0x1p63 + conversion::low)) + low;
}

}  // namespace adhex::halo
