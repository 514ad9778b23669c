#include "kriging/doubted_points.hpp"

#include <algorithm>
#include <cmath>

#include "fit/point_tree.hpp"

namespace adhex::kriging {
namespace {

/// Whether its time lies further from its neighbours' than twice their own range.
bool stands_out(const std::vector<RecordedPoint>& points, const fit::PointTree& tree,
                std::uint32_t point) {
  std::array<fit::PointTree::Found, fewest_points - 1> found;
  if (points.size() <= found.size()) return false;
  tree.find_nearest(points[point].place, found, point);
  std::vector<double> times;
  for (const auto& [square, other] : found) times.push_back(points[other].time);
  std::ranges::sort(times);
  return std::abs(points[point].time - times[times.size() / 2]) >
         2 * (times.back() - times.front());
}

bool lie_together(const std::vector<RecordedPoint>& points, const fit::PointTree& tree) {
  constexpr std::size_t neighbours = 4;
  constexpr double deviations = 2;
  const auto aside =
      static_cast<double>(std::ranges::count(points, true, &RecordedPoint::set_aside));
  if (aside < 2 || points.size() <= neighbours) return false;
  double pairs = 0;
  for (std::uint32_t i = 0; i < points.size(); ++i) {
    if (!points[i].set_aside) continue;
    std::array<fit::PointTree::Found, neighbours> found;
    tree.find_nearest(points[i].place, found, i);
    for (const auto& [square, other] : found) pairs += points[other].set_aside ? 1 : 0;
  }
  // Most pairs are counted from both ends, which doubles the variance.
  const double chance = (aside - 1) / static_cast<double>(points.size() - 1);
  const double expected = chance * aside * neighbours;
  return pairs >= expected + deviations * std::sqrt(2 * expected * (1 - chance));
}

}  // namespace

std::vector<RecordedPoint> believed_points(const Evidence& evidence) {
  std::vector<RecordedPoint> points = evidence.points;
  const std::vector<Point> places = places_of(points);
  const fit::PointTree tree(places);
  for (std::uint32_t i = 0; i < points.size(); ++i) {
    if (!points[i].screened) points[i].set_aside = stands_out(points, tree, i);
  }
  if (evidence.has_pattern || lie_together(points, tree)) return points;
  std::erase_if(points, [](const RecordedPoint& point) { return point.set_aside; });
  return points.empty() ? evidence.points : points;
}

}  // namespace adhex::kriging
