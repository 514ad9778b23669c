// A fibre is a direction: its length is dropped on input.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "grid/box.hpp"

namespace adhex::formats {

/// Nothing for a vector that is zero or not finite.
inline std::optional<Point> unit_fibre(Point f) {
  const auto squared = [&] { return f[0] * f[0] + f[1] * f[1] + f[2] * f[2]; };
  if (!(squared() > 1e-200 && squared() < 1e200)) {
    const double largest = std::max({std::abs(f[0]), std::abs(f[1]), std::abs(f[2])});
    for (double& part : f) part /= largest;
    if (!std::isfinite(squared())) return std::nullopt;
  }
  const double length = std::sqrt(squared());
  return Point{f[0] / length, f[1] / length, f[2] / length};
}

}  // namespace adhex::formats
