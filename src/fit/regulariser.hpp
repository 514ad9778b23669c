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

/// Total variation is rounded off below some gradient, in 1/mm, so that it has a derivative at 0:
/// the first with a fixed weight, and the second with the weight from the data.
inline constexpr double gentle_gradient = 0.05;
inline constexpr double sharp_gradient = 0.003;

/// With q the squared gradient, a cell adds `cell_weight` times q / 2 for smoothness, or times
/// sqrt(q + rounding^2) - rounding for total variation.
struct Term {
  Regulariser kind = Regulariser::smoothness;
  double cell_weight = 0;
  double rounding = gentle_gradient;
  ADHEX_FIELDS(kind, cell_weight, rounding)

  /// Twice its derivative by q, where that is largest.
  double most_stiffness() const {
    return kind == Regulariser::smoothness ? cell_weight : cell_weight / rounding;
  }
};

struct Penalty {
  ExactSum value;
  std::vector<Values> slopes;  ///< An owned vector for each component.
  Values stiffness;            ///< Padded: twice each term's derivative by its q.
};

/// One block's share. `padded` has one field of levels, or a unit fibre's three components.
Penalty regularise(const Term& term, const Cells& cells, std::span<const Values> padded);

}  // namespace adhex::fit
