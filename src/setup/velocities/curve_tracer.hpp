// A curve of speed against conductivity, timed only as far as it is needed. Its points are fixed
// shares of the top conductivity, so a part of it is the same whatever else has been timed.
#pragma once

#include "protocol/speed_curve.hpp"
#include "setup/velocities/plane_front.hpp"

namespace adhex::setup {

class CurveTracer {
 public:
  /// The curve is that of the mean speed of `fronts`.
  explicit CurveTracer(std::vector<PlaneFront> fronts);

  /// Extends it to these conductivities, or to its ends. Says whether it timed any front.
  bool reach(double least, double most);

  /// Nothing if a front stops at every stable conductivity.
  const std::optional<SpeedCurve>& curve() const { return curve_; }

 private:
  struct Timed {
    double speed;  ///< 0 if a front stops.
    bool resolved;
  };
  double root_at(int point) const;
  int first_point_below(double conductivity) const;
  Timed timed(int point);
  std::optional<SpeedCurve> trace();

  std::vector<PlaneFront> fronts_;
  double top_;
  int first_;
  int last_ = 0;
  std::map<int, Timed> timed_;
  std::optional<SpeedCurve> curve_;
};

}  // namespace adhex::setup
