// The geometry of a fitted fibre. Its levels are its three components, which every step brings back
// to the unit sphere, and its slopes lie along that sphere. No axis is special, and no result
// depends on which of f and -f a cell holds.
#pragma once

#include <array>
#include <cmath>

#include "grid/box.hpp"

namespace adhex::fit {

inline double dot(const Point& a, const Point& b) {
  return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
}

inline Point cross(const Point& a, const Point& b) {
  return {a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]};
}

inline Point normalised(const Point& f) {
  const double length = std::sqrt(dot(f, f));
  return {f[0] / length, f[1] / length, f[2] / length};
}

/// The part of `v` that is perpendicular to the unit vector `f`.
inline Point across(const Point& f, const Point& v) {
  const double along = dot(f, v);
  return {v[0] - along * f[0], v[1] - along * f[1], v[2] - along * f[2]};
}

using Tensor = std::array<Point, 3>;

/// The unit fibre that is nearest to those whose mean of f f' is given: its main eigenvector.
Point mean_fibre(Tensor tensor);

}  // namespace adhex::fit
