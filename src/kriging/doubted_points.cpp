#include "kriging/doubted_points.hpp"

#include <boost/pending/disjoint_sets.hpp>

#include <algorithm>
#include <cmath>
#include <functional>

#include "fit/point_tree.hpp"

namespace adhex::kriging {
namespace {

constexpr std::size_t neighbours = 4;
/// ms. A stimulus is seldom as long, so its own course leaves smaller residuals.
constexpr double least_wrong_residual = 3;
/// No point shows the speed between a stimulus and its nearest point.
constexpr double doubt_of_lag = 0.5;

/// Where no front came, the simulation is late.
double residual_of(const RecordedPoint& point) {
  return std::isnan(point.simulated) ? -INFINITY : point.time - point.simulated;
}

/// Whether its time, or its residual, lies further from its neighbours' than twice their own range.
bool stands_out(const std::vector<RecordedPoint>& points, const fit::PointTree& tree,
                std::uint32_t point) {
  std::array<fit::PointTree::Found, fewest_points - 1> found;
  if (points.size() <= found.size()) return false;
  tree.find_nearest(points[point].place, found, point);
  const auto is_apart = [&](const auto& value_of, double least) {
    std::vector<double> values;
    for (const auto& [square, other] : found) values.push_back(value_of(points[other]));
    std::ranges::sort(values);
    return std::abs(value_of(points[point]) - values[values.size() / 2]) >
           std::max(2 * (values.back() - values.front()), least);
  };
  const double lag = std::abs(points[point].simulated - points[found[0].second].simulated);
  return is_apart(std::mem_fn(&RecordedPoint::time), 0) ||
         is_apart(residual_of, least_wrong_residual + doubt_of_lag * lag);
}

/// For each point, how many set-aside ones it is joined to, through neighbours that are off in the
/// same direction. It counts itself.
std::vector<std::size_t> group_sizes(const std::vector<RecordedPoint>& points,
                                     const fit::PointTree& tree) {
  boost::disjoint_sets_with_storage<> groups(points.size());
  for (std::uint32_t i = 0; i < points.size(); ++i) {
    if (!points[i].set_aside) continue;
    std::array<fit::PointTree::Found, neighbours> found;
    tree.find_nearest(points[i].place, found, i);
    for (const auto& [square, other] : found) {
      if (points[other].set_aside &&
          (residual_of(points[i]) > 0) == (residual_of(points[other]) > 0))
        groups.union_set(i, other);
    }
  }
  std::vector<std::size_t> members(points.size());
  for (std::size_t i = 0; i < points.size(); ++i) ++members[groups.find_set(i)];
  std::vector<std::size_t> sizes;
  for (std::size_t i = 0; i < points.size(); ++i) sizes.push_back(members[groups.find_set(i)]);
  return sizes;
}

bool lie_together(const std::vector<RecordedPoint>& points, const fit::PointTree& tree) {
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
  const auto is_doubted = [&](const RecordedPoint& point) {
    return !point.screened || (point.set_aside && !evidence.has_pattern);
  };
  if (std::ranges::none_of(points, is_doubted)) return points;
  const std::vector<Point> places = places_of(points);
  const fit::PointTree tree(places);
  for (std::uint32_t i = 0; i < points.size(); ++i) {
    if (!points[i].screened) points[i].set_aside = stands_out(points, tree, i);
  }
  if (evidence.has_pattern) return points;
  const std::vector<std::size_t> sizes = lie_together(points, tree)
                                             ? group_sizes(points, tree)
                                             : std::vector<std::size_t>(points.size());
  // Wrong annotations are early and late alike, so beside an early one a late pair is chance.
  const auto is_early = [](const auto& point) { return point.set_aside && residual_of(point) < 0; };
  const std::size_t least_group = std::ranges::any_of(points, is_early) ? 3 : 2;
  const auto in_groups =
      std::ranges::count_if(sizes, [&](auto size) { return size >= least_group; });
  if (2 * in_groups > std::ranges::count(points, true, &RecordedPoint::set_aside)) return points;
  std::vector<RecordedPoint> believed;
  for (std::size_t i = 0; i < points.size(); ++i) {
    if (!points[i].set_aside || sizes[i] >= least_group) believed.push_back(points[i]);
  }
  return believed.empty() ? evidence.points : believed;
}

}  // namespace adhex::kriging
