// The points are taken in the order of their times, and joined to the neighbours that came before.
// Each patch that starts by itself is a candidate, until it meets an earlier one.
#include "setup/sites/find_sites.hpp"

#include <numeric>

#include "fit/neighbours.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/doubts/sketch.hpp"

namespace adhex::setup {
namespace {

/// A patch begins with this many points.
constexpr std::size_t least_points = 3;
/// A distinct lead is at least so many deviations of the noise, and this share of all times' span.
constexpr double least_deviations = 6;
constexpr double least_share = 0.03;
/// A site lies amid the points that are within so many deviations of its patch's beginning.
constexpr double first_deviations = 2;

using Links = std::vector<std::vector<std::uint32_t>>;

/// Of the times from their neighbours' means, as the deviation of normal noise at a weight of 1.
double noise_of(const std::vector<TimedPoint>& points, const std::vector<fit::Neighbours>& near) {
  Values sizes;
  for (std::size_t i = 0; i < points.size(); ++i) {
    double sum = 0;
    for (const std::uint32_t j : near[i]) sum += points[j].time;
    sizes.push_back(std::sqrt(points[i].weight) *
                    std::abs(points[i].time - sum / fit::neighbour_count));
  }
  return 1.4 * median(std::move(sizes));
}

/// For each point, the earlier ones that it is a neighbour of, or has as one.
Links links_back(const std::vector<fit::Neighbours>& near) {
  Links links(near.size());
  for (std::uint32_t i = 0; i < near.size(); ++i) {
    for (const std::uint32_t j : near[i]) links[std::max(i, j)].push_back(std::min(i, j));
  }
  return links;
}

class Patches {
 public:
  /// `points` are sorted by time.
  Patches(const std::vector<TimedPoint>& points, double noise)
      : points_(points), noise_(noise), parents_(points.size()), patches_(points.size()) {
    for (std::uint32_t i = 0; i < points.size(); ++i) patches_[parents_[i] = i].first = {i};
  }

  /// The two meet at the time of the point `later`.
  void join(std::uint32_t later, std::uint32_t earlier) {
    std::uint32_t senior = root(earlier);
    std::uint32_t junior = root(later);
    if (senior == junior) return;
    if (patches_[junior].begins < patches_[senior].begins) std::swap(senior, junior);
    parents_[junior] = senior;
    Patch& kept = patches_[senior];
    const Patch ended = std::move(patches_[junior]);
    const double now = points_[later].time;
    if (ended.has_begun()) found_.push_back({site_of(ended), now - ended.begins});
    if (now > kept.begins + first_deviations * noise_at(points_[later])) return;
    kept.first.insert(kept.first.end(), ended.first.begin(), ended.first.end());
    if (!kept.has_begun() && kept.first.size() >= least_points) kept.begins = now;
  }

  /// Nothing says that a front began in a cluster of points that is linked to no earlier one.
  std::vector<Earliest> finish() {
    std::vector<Earliest> left;
    for (std::uint32_t i = 0; i < points_.size(); ++i) {
      if (root(i) == i) left.push_back({site_of(patches_[i]), INFINITY});
    }
    std::ranges::stable_sort(left, {}, [](const Earliest& one) { return one.at.time; });
    const double span = robust_span(values_of(points_, &TimedPoint::time));
    for (Earliest& one : found_)
      one.distinct = one.lead > std::max(least_deviations * noise_at(one.at), least_share * span);
    std::ranges::stable_sort(found_, std::greater(),
                             [](const Earliest& one) { return std::pair(one.distinct, one.lead); });
    left.front().distinct = true;
    found_.insert(found_.begin(), left.front());
    const auto doubtful = std::ranges::find(found_, false, &Earliest::distinct);
    found_.insert(doubtful, left.begin() + 1, left.end());
    return std::move(found_);
  }

 private:
  struct Patch {
    std::vector<std::uint32_t> first;  ///< Its earliest points.
    double begins = INFINITY;
    bool has_begun() const { return std::isfinite(begins); }
  };

  double noise_at(const TimedPoint& point) const { return noise_ / std::sqrt(point.weight); }

  std::uint32_t root(std::uint32_t point) {
    while (parents_[point] != point) point = parents_[point] = parents_[parents_[point]];
    return point;
  }

  /// Where points are far apart, the first is nearer to the site than the middle of three is.
  TimedPoint site_of(const Patch& patch) const {
    const TimedPoint& earliest = points_[std::ranges::min(patch.first)];
    if (patch.first.size() < 2 * least_points) return earliest;
    Point middle;
    for (int axis = 0; axis < 3; ++axis) {
      middle[axis] =
          median(values_of(patch.first, [&](auto i) { return points_[i].position[axis]; }));
    }
    const auto way = [&](auto i) { return distance(points_[i].position, middle); };
    return {points_[std::ranges::min(patch.first, {}, way)].position, patch.begins,
            median(values_of(patch.first, [&](auto i) { return points_[i].weight; }))};
  }

  const std::vector<TimedPoint>& points_;
  double noise_;
  std::vector<std::uint32_t> parents_;
  std::vector<Patch> patches_;  ///< Of the roots.
  std::vector<Earliest> found_;
};

}  // namespace

std::vector<Earliest> find_earliest(const std::vector<TimedPoint>& points) {
  std::vector<TimedPoint> sorted = points;
  std::ranges::stable_sort(sorted, {}, &TimedPoint::time);
  if (sorted.size() <= fit::neighbour_count) return {{sorted.front(), INFINITY, true}};
  std::vector<Point> positions(sorted.size());
  std::ranges::transform(sorted, positions.begin(), &TimedPoint::position);
  const std::vector<fit::Neighbours> near = fit::nearest_neighbours(positions);
  Patches patches(sorted, noise_of(sorted, near));
  const Links links = links_back(near);
  for (std::uint32_t later = 0; later < sorted.size(); ++later) {
    for (const std::uint32_t earlier : links[later]) patches.join(later, earlier);
  }
  return patches.finish();
}

}  // namespace adhex::setup
