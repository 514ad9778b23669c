#include "kriging/cloud.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "fit/neighbours.hpp"

namespace adhex::kriging {
namespace {

constexpr std::size_t fewest_in_level = 12;
constexpr std::array further_levels{1, 2, 3, 5, 7};

}  // namespace

Cloud::Cloud(std::vector<Point> points) : points_(std::move(points)) {
  for (std::size_t count = points_.size(); levels_.empty() || count >= fewest_in_level; count /= 4)
    levels_.emplace_back(std::span(points_).first(count));
}

std::vector<int> Cloud::nearest(const Point& place, int count, int level) const {
  std::vector<fit::PointTree::Found> found(std::min<std::size_t>(count, levels_[level].size()));
  levels_[level].find_nearest(place, found);
  std::vector<int> points;
  for (const auto& [square, point] : found) points.push_back(static_cast<int>(point));
  return points;
}

std::vector<int> Cloud::around(const Point& place, int count, int further) const {
  std::vector<int> points = nearest(place, count);
  for (const int level : further_levels) {
    if (level < std::ssize(levels_))
      std::ranges::copy(nearest(place, further, level), std::back_inserter(points));
  }
  std::ranges::sort(points);
  points.erase(std::ranges::unique(points).begin(), points.end());
  return points;
}

double Cloud::gap(const Point& place, int point) const {
  return std::sqrt(fit::squared_gap(place, points_[point]));
}

}  // namespace adhex::kriging
