// What the edges of a band cost a gradient, as its own reverse pass measures it.
//
// The adjoint of a voltage is the slope of the loss by it, along all ways that the grid has. So the
// adjoint of a tile as it freezes, times the change that this leaves there, is what the freezing
// does to the loss. That holds for every wave, and behind a front that stalls too. It acts like a
// wrong seed, and so changes the gradient in the cells that the front passed before.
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
