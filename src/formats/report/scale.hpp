// Colour scales, and round numbers for ticks and isochrones.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "grid/cells.hpp"

namespace adhex::formats {

/// 0xRRGGBB
using Colour = std::uint32_t;
inline constexpr Colour no_value_colour = 0x30343c;
inline constexpr Colour guess_colour = 0xc4c4c4;

/// `times` runs from red to purple, as on a mapping system's screen.
enum class Palette : std::uint8_t { rising, diverging, times };

struct Scale {
  double low = 0;
  double high = 0;
  Palette palette = Palette::rising;
  bool clipped = false;  ///< Whether some values lie beyond its ends.

  /// From the least finite value to the greatest, but for the share `tail` at each end.
  static Scale spanning(const Values& values, Palette palette = Palette::rising, double tail = 0);
  /// Even about 0. A gradient has a few huge values, which would leave the rest white.
  static Scale about_zero(const Values& values);

  std::span<const Colour> stops() const;
  /// From 0 at `low` to 1 at `high`.
  double share(double value) const;
  Colour colour(double value) const;
};

/// The value that this share of the finite ones lies below, or NaN if there are none.
double quantile(Values values, double share);

/// The least of 1, 2 or 5 times a power of ten that cuts `span` into `most` parts or fewer. It is
/// 0 if there is no span.
double round_step(double span, int most);

/// The multiples of `step` from `low` to `high`.
Values multiples(double step, double low, double high);

}  // namespace adhex::formats
