// Straight distances, in mm.
#pragma once

#include <cmath>

#include "grid/grid.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

inline double distance(const Point& a, const Point& b) {
  double squared = 0;
  for (int axis = 0; axis < 3; ++axis) squared += (a[axis] - b[axis]) * (a[axis] - b[axis]);
  return std::sqrt(squared);
}

inline Point last_position(const Grid& grid) { return grid.position(grid.shape - Index{1, 1, 1}); }

inline double diagonal_of(const Grid& grid) { return distance(grid.origin, last_position(grid)); }

}  // namespace adhex::setup
