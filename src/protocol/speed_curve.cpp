#include "protocol/speed_curve.hpp"

#include <algorithm>
#include <cmath>

namespace adhex {
namespace {

// A stored curve comes from the cluster, so no size is taken on trust.
double interpolate(const std::vector<double>& from, const std::vector<double>& to, double at) {
  if (from.empty() || from.size() != to.size()) return NAN;
  const auto above = std::ranges::upper_bound(from, at) - from.begin();
  if (above == 0) return to.front();
  if (above == std::ssize(from)) return to.back() * at / from.back();
  const double share = (at - from[above - 1]) / (from[above] - from[above - 1]);
  return to[above - 1] + share * (to[above] - to[above - 1]);
}

}  // namespace

double SpeedCurve::speed(double conductivity) const {
  return conductivity > 0 ? interpolate(roots, speeds, std::sqrt(conductivity)) : conductivity;
}

double SpeedCurve::conductivity(double speed) const {
  if (!(speed > 0)) return speed;
  const double root = interpolate(speeds, roots, speed);
  return root * root;
}

}  // namespace adhex
