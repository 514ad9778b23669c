#include "setup/cutters/point_spacing.hpp"

#include <algorithm>
#include <cmath>

#include "fit/fibre.hpp"

namespace adhex::setup {
namespace {

constexpr std::size_t many_points = 1000;

/// Points in the same place do not count. Infinite if all are there. If x `rises` along the list,
/// the search ends where the others are too far along x alone.
double distance_to_nearest(const std::vector<Point>& points, std::ptrdiff_t own, bool rises) {
  const Point& from = points[own];
  double least = INFINITY;
  for (const int step : {-1, 1}) {
    for (auto i = own + step; i >= 0 && i < std::ssize(points); i += step) {
      const Point& to = points[i];
      const Point gap{to[0] - from[0], to[1] - from[1], to[2] - from[2]};
      if (rises && gap[0] * gap[0] >= least) break;
      if (to != from) least = std::min(least, fit::dot(gap, gap));
    }
  }
  return std::sqrt(least);
}

}  // namespace

std::vector<PointSpacing::Sample> PointSpacing::sample(const std::vector<Point>& points,
                                                       std::size_t count) {
  count = std::min(count, points.size());
  std::vector<Sample> samples;
  const bool rises = std::ranges::is_sorted(points, {}, [](const Point& at) { return at[0]; });
  for (std::size_t i = 0; i < count; ++i) {
    const auto own = static_cast<std::ptrdiff_t>((2 * i + 1) * points.size() / (2 * count));
    samples.emplace_back(distance_to_nearest(points, own, rises),
                         static_cast<double>(points.size()) / static_cast<double>(count));
  }
  return samples;
}

void PointSpacing::add(const std::vector<Point>& points) {
  const bool many = points.size() >= many_points;
  const std::vector<Sample> samples = sample(points, many ? 15 : 0);
  const std::lock_guard lock(mutex_);
  samples_.insert(samples_.end(), samples.begin(), samples.end());
  if (!many) few_.insert(few_.end(), points.begin(), points.end());
}

double PointSpacing::median() const {
  std::vector<Point> few = few_;
  std::ranges::sort(few);
  std::vector<Sample> samples = sample(few, 301);
  samples.insert(samples.end(), samples_.begin(), samples_.end());
  std::ranges::sort(samples);
  double left = 0;
  for (const Sample& each : samples) left += each.second / 2;
  for (const auto& [distance, points] : samples) {
    left -= points;
    if (left <= 0) return std::isinf(distance) ? 0 : distance;
  }
  return 0;
}

}  // namespace adhex::setup
