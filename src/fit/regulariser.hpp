// A regulariser is a sum over the simulated cells of a function of the levels' spatial gradient.
// That gradient is a forward difference along each axis, in 1/mm, and 0 along an axis where the
// next cell is not simulated. Two fibres differ by the sine of the angle between them.
#pragma once

#include <span>
#include <vector>

#include "base/exact_sum.hpp"
#include "fit/settings.hpp"
#include "grid/cells.hpp"

namespace adhex::fit {

/// Total variation is rounded off below this gradient, in 1/mm, so that it has a derivative at 0.
inline constexpr double gentle_gradient = 0.05;

struct Penalty {
  ExactSum value;
  std::vector<Values> slopes;  ///< An owned vector for each component.
};

/// One block's share. With q the squared gradient, a cell adds `cell_weight` times q / 2 for
/// smoothness, or sqrt(q + gentle^2) - gentle for total variation. `padded` has one field of
/// levels, or a unit fibre's three components.
Penalty regularise(Regulariser kind, double cell_weight, const Cells& cells,
                   std::span<const Values> padded);

}  // namespace adhex::fit
