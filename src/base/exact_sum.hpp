// A sum of doubles with no rounding, so that its value depends on neither order nor grouping.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "base/fields.hpp"

namespace adhex {

/// A fixed-point number over the whole range of double, in 32-bit digits held in 64-bit words.
/// The spare bits take the carries of 2^31 terms between two calls of add(ExactSum).
class ExactSum {
 public:
  ExactSum() = default;
  explicit ExactSum(double value) { add(value); }

  void add(double value) {
    const auto bits = std::bit_cast<std::uint64_t>(value);
    const auto exponent = static_cast<unsigned>(bits >> 52) & 0x7ffU;
    if (exponent == 0x7ff) {
      finite_ = false;
      return;
    }
    const std::uint64_t hidden = exponent == 0 ? 0 : std::uint64_t{1} << 52;
    const std::uint64_t mantissa = (bits & ((std::uint64_t{1} << 52) - 1)) | hidden;
    const unsigned place = exponent == 0 ? 0 : exponent - 1;
    const auto low = static_cast<std::int64_t>((mantissa << (place % 32)) & 0xffffffffU);
    const auto high = static_cast<std::int64_t>(mantissa >> (32 - place % 32));
    const std::int64_t sign = (bits >> 63) != 0 ? -1 : 1;
    digits_[place / 32] += sign * low;
    digits_[place / 32 + 1] += sign * (high & 0xffffffff);
    digits_[place / 32 + 2] += sign * (high >> 32);
  }

  /// Adds a * b with no rounding, unless the product underflows.
  void add_product(double a, double b);
  void add(const ExactSum& other);

  /// The sum, rounded to nearest. NaN if any term was not finite.
  double value() const;

 private:
  friend class PackedSums;
  void carry();

  std::array<std::int64_t, 68> digits_{};
  bool finite_ = true;

 public:
  ADHEX_FIELDS(digits_, finite_)
};

}  // namespace adhex
