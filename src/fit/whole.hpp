// The search for one shift of each whole field, one rotation of all fibres and the sources'
// numbers, which a fit makes before it moves any cell alone. It is BFGS on those few numbers.
#pragma once

#include <optional>
#include <vector>

#include "fit/field_op.hpp"

namespace adhex::fit {

/// An accepted evaluation, as that search sees it.
struct Whole {
  Values levels;         ///< Each unknown's mean.
  Values slopes;         ///< The loss's derivative by a shift of all of each unknown's levels.
  Point torque{};        ///< Its derivative by a rotation vector of all fibres.
  double curvature = 0;  ///< A guess at the second derivative by any of them.
  /// If set, a shift is slight by the gain that it promises, and not by its size.
  std::optional<double> slight_gain;
  Values sources;  ///< Their numbers.
  Values source_slopes;
  double loss = 0;
  ADHEX_FIELDS(levels, slopes, torque, curvature, slight_gain, sources, source_slopes, loss)
};

struct Shift {
  Values by_unknown;  ///< 0 for the fibres.
  Point rotation{};
  Values of_sources;
  ADHEX_FIELDS(by_unknown, rotation, of_sources)
};

class WholeSearch {
 public:
  /// The next shift; none once it would be slight, or after a few. `length` is the share of the
  /// last one that led to `at`.
  std::optional<Shift> aim(const Settings& settings, const Whole& at, double length);

 private:
  void learn(const Values& slopes, double length);
  /// Sets step_, along those of `slopes` that are not 0. Returns it unless it is slight.
  std::optional<Shift> step_along(const Settings& settings, const Whole& at, const Values& slopes);

  int steps_ = 0;
  // These run over the unknowns, the three axes of the rotation, and the sources' numbers.
  Values step_;
  Values slopes_;
  std::vector<Values> inverse_;  ///< Of the Hessian.
  /// Whether only the sources' starts move so far. A site that has a wrong start would otherwise
  /// wander off to where that start suits it.
  bool times_sources_ = false;

 public:
  ADHEX_FIELDS(steps_, step_, slopes_, inverse_, times_sources_)
};

}  // namespace adhex::fit
