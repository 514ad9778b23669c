#include "setup/sites/slanting_fence.hpp"

#include <algorithm>
#include <cmath>

#include "fit/fibre.hpp"
#include "fit/site_slant.hpp"

namespace adhex::setup {
namespace {

using fit::dot;

/// A wall that leans less follows its axis.
constexpr double least_tilt = 0.02;

double square_of(const Point& way) { return dot(way, way); }

/// The point of their convex hull that is nearest to the origin, by Gilbert's steps.
Point nearest_of_hull(std::span<const Point> ways) {
  constexpr int most_steps = 200;
  Point nearest = std::ranges::min(ways, {}, square_of);
  for (int step = 0; step < most_steps; ++step) {
    Point toward = std::ranges::min(ways, {}, [&](const Point& way) { return dot(way, nearest); });
    for (int axis = 0; axis < 3; ++axis) toward[axis] -= nearest[axis];
    const double gain = -dot(toward, nearest);
    if (gain <= 1e-9 * square_of(nearest)) break;
    const double share = std::min(gain / square_of(toward), 1.0);
    for (int axis = 0; axis < 3; ++axis) nearest[axis] += share * toward[axis];
  }
  return nearest;
}

/// Towards the nearest wall. Another may lie on the other side.
Point normal_of_wall(std::vector<Point> ways, double look) {
  const Point nearest = std::ranges::min(ways, {}, square_of);
  std::erase_if(ways, [&](const Point& way) {
    return dot(way, nearest) <= 0 || square_of(way) > look * look;
  });
  return ways.empty() ? Point{} : nearest_of_hull(ways);
}

}  // namespace

std::optional<Fence> slanting_fence(Fence fence, std::span<const Point> walls,
                                    const Clearance& clearance, double look) {
  if (walls.empty()) return std::nullopt;
  const Point& center = clearance.center;
  std::vector<Point> ways;
  for (const Point& cell : walls)
    ways.push_back({cell[0] - center[0], cell[1] - center[1], cell[2] - center[2]});
  Point normal = normal_of_wall(ways, look);
  const int own = std::ranges::max({0, 1, 2}, {}, [&](int axis) { return std::abs(normal[axis]); });
  const double longest = normal[own];
  if (longest == 0) return std::nullopt;
  for (double& part : normal) part /= longest;
  fit::Slant slant{normal, {-INFINITY, INFINITY}};
  slant.tilt[own] = 0;
  if (square_of(slant.tilt) < least_tilt * least_tilt) return std::nullopt;

  // Each bounds a sum that is now `first`, and `unit` times the distance along its direction.
  const auto keep_off = [&](double away, double first, double unit, double& lo, double& hi) {
    if (std::abs(away) < clearance.reach - clearance.slack) return false;
    const double room = unit * std::max(std::abs(away) - clearance.reach, 0.0);
    if (away > 0) hi = std::min(hi, first + room);
    if (away < 0) lo = std::max(lo, first - room);
    return true;
  };
  const double length = std::sqrt(square_of(normal));
  const double first = fit::slanted(slant, center, own);
  for (Point way : ways) {
    if (keep_off(dot(way, normal) / length, first, length, slant.bounds[0], slant.bounds[1]))
      continue;
    way[own] = 0;
    const int other =
        std::ranges::max({0, 1, 2}, {}, [&](int axis) { return std::abs(way[axis]); });
    if (!keep_off(way[other], center[other], 1, fence.lo[other], fence.hi[other]))
      return std::nullopt;
  }
  fence.may_grow = false;
  fence.slant = slant;
  fence.slanting_axis = own;
  return fence;
}

void add_slant(const Fence& fence, std::span<fit::SourceRange, 3> ranges) {
  if (!fence.slant) return;
  const Point center{ranges[0].first, ranges[1].first, ranges[2].first};
  fit::SourceRange& own = ranges[fence.slanting_axis];
  auto& [tilt, bounds] = own.slant.emplace(*fence.slant);
  const double first = fit::slanted(*fence.slant, center, fence.slanting_axis);
  bounds = {std::min(bounds[0], first), std::max(bounds[1], first)};
  // Where the wall meets that coordinate's own bounds, the others must stop too.
  const double tilts = std::abs(tilt[0]) + std::abs(tilt[1]) + std::abs(tilt[2]);
  const double rise = (bounds[1] - first + own.first - own.bounds[0]) / tilts;
  const double fall = (first - bounds[0] + own.bounds[1] - own.first) / tilts;
  for (int axis = 0; axis < 3; ++axis) {
    if (tilt[axis] == 0) continue;
    auto& [lo, hi] = ranges[axis].bounds;
    lo = std::max(lo, center[axis] - (tilt[axis] > 0 ? fall : rise));
    hi = std::min(hi, center[axis] + (tilt[axis] > 0 ? rise : fall));
  }
}

}  // namespace adhex::setup
