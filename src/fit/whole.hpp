// The search for one shift of each whole field, which a fit makes before it moves any cell alone.
// It is BFGS on the fields' mean levels.
#pragma once

#include <vector>

#include "fit/field_op.hpp"

namespace adhex::fit {

/// An unknown's mean level, and the loss's derivative by a shift of all its levels.
struct Level {
  double mean = 0;
  double slope = 0;
  ADHEX_FIELDS(mean, slope)
};

class WholeSearch {
 public:
  /// The next shift of each unknown, from an accepted evaluation; none once all would be slight,
  /// or after a few steps.
  /// `curvature` serves until steps have measured it. Fibres are not shifted.
  Values aim(const std::vector<Unknown>& unknowns, std::vector<Level> levels, double curvature);

 private:
  void learn(const std::vector<Level>& levels);

  int steps_ = 0;
  std::vector<Level> last_;
  std::vector<Values> inverse_;  ///< Of the Hessian.

 public:
  ADHEX_FIELDS(steps_, last_, inverse_)
};

}  // namespace adhex::fit
