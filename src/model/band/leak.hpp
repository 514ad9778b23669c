// What the edges of a band's core cost a gradient: see core.hpp.
//
// The adjoint at an edge, times what the voltage there gains if the front comes sooner, is a slope
// of the loss by the front's time. It is lost like a wrong seed, and so changes the gradient in the
// cells that the front passed before.
#pragma once

#include <algorithm>

#include "base/fields.hpp"

namespace adhex::model {

/// Both are in the unit of a gradient by a conductivity's logarithm.
struct Leak {
  double sum = 0;   ///< About the sum of the errors' magnitudes.
  double peak = 0;  ///< About the most that one tile's edge adds to one cell's error.
  ADHEX_FIELDS(sum, peak)

  void add(const Leak& other) {
    sum += other.sum;
    peak = std::max(peak, other.peak);
  }
};

}  // namespace adhex::model
