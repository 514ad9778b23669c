#include "setup/velocities/curve_tracer.hpp"

#include <algorithm>
#include <cmath>

#include "setup/doubts/sketch.hpp"

namespace adhex::setup {
namespace {

/// Of the roots of two neighbouring points' conductivities.
constexpr double point_ratio = 1.2;
constexpr int last_point = 200;

}  // namespace

CurveTracer::CurveTracer(std::vector<PlaneFront> fronts)
    : fronts_(std::move(fronts)),
      top_(std::ranges::min(values_of(fronts_, &PlaneFront::top_conductivity))),
      first_(first_point_below(fronts_.front().coarse_conductivity())) {}

double CurveTracer::root_at(int point) const {
  double root = std::sqrt(top_);
  for (int i = 0; i < point; ++i) root /= point_ratio;
  return root;
}

int CurveTracer::first_point_below(double conductivity) const {
  int point = 0;
  while (point < last_point && root_at(point) > std::sqrt(conductivity)) ++point;
  return point;
}

CurveTracer::Timed CurveTracer::timed(int point) {
  if (timed_.contains(point)) return timed_.at(point);
  const double conductivity = root_at(point) * root_at(point);
  const auto [slowest, fastest] = std::ranges::minmax(
      values_of(fronts_, [&](const PlaneFront& front) { return front.speed(conductivity); }));
  return timed_[point] = {slowest > 0 ? (slowest + fastest) / 2 : 0,
                          slowest > fronts_.front().converged_speed(conductivity) / 2};
}

bool CurveTracer::reach(double least, double most) {
  if (!(top_ > 0) || std::isinf(top_)) return false;
  const std::size_t known = timed_.size();
  first_ = std::max(std::min(first_, first_point_below(most) - 1), 0);
  last_ = std::max({last_, first_point_below(least), first_ + 1});
  while (first_ > 0 && (!timed(first_).resolved || !trace())) --first_;
  curve_ = trace();
  return timed_.size() > known;
}

// Fronts that the grid slows by half take long to run, and stop soon after. So the curve is only
// drawn on from there.
std::optional<SpeedCurve> CurveTracer::trace() {
  SpeedCurve curve;
  auto& [roots, speeds] = curve;
  for (int point = first_; point <= last_; ++point) {
    const auto [speed, resolved] = timed(point);
    if (speed == 0 || (!speeds.empty() && speed >= speeds.front())) break;
    roots.insert(roots.begin(), root_at(point));
    speeds.insert(speeds.begin(), speed);
    if (!resolved) break;
  }
  if (roots.size() < 2) return std::nullopt;
  const double at_rest = roots[0] - speeds[0] * (roots[1] - roots[0]) / (speeds[1] - speeds[0]);
  roots.insert(roots.begin(), std::max(at_rest, roots[0] / 2));
  speeds.insert(speeds.begin(), 0);
  return curve;
}

}  // namespace adhex::setup
