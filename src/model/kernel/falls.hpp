// Finds the cells of a slice whose voltage falls through a level. The cell models' kernels know
// nothing of it, so a beat without repolarisation pays nothing: the slice's voltages are copied
// before its step, and compared after it, while the first-level cache has both.
#pragma once

#include "model/kernel/slice.hpp"
#include "model/vectors.hpp"

namespace adhex::model {

struct FallSearch {
  AdvanceKernel kernel;
  double level;
  bool with_tangent;
};

/// Runs the search's kernel, and adds the falls to its crossings, all in the order of their cells.
/// A cell has only one of the two in a step, so they need no more room.
using FallKernel = Crossing* (*)(const FallSearch&, const Arrays&, const Slice&, Crossing*);

FallKernel fall_kernel(Vectors vectors);

}  // namespace adhex::model
