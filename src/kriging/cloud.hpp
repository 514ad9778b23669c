// Finds the recorded points from which a place is predicted: its nearest, and ever fewer of those
// further away, so that a hole in the recording is seen from all its sides.
#pragma once

#include <vector>

#include "fit/point_tree.hpp"

namespace adhex::kriging {

/// The points come in a random order, so that the first few are spread like all of them. Of two
/// that are equally near, the earlier is taken.
class Cloud {
 public:
  explicit Cloud(std::vector<Point> points);
  Cloud(const Cloud&) = delete;
  Cloud& operator=(const Cloud&) = delete;

  int size() const { return static_cast<int>(points_.size()); }
  const Point& operator[](int point) const { return points_[point]; }

  /// Nearest first. Level 0 has all points, and each next one the first quarter of the last.
  std::vector<int> nearest(const Point& place, int count, int level = 0) const;

  /// The `count` nearest, and `further` of each of some higher levels. They are sorted by their
  /// numbers.
  std::vector<int> around(const Point& place, int count, int further) const;

  double gap(const Point& place, int point) const;

 private:
  std::vector<Point> points_;
  std::vector<fit::PointTree> levels_;
};

}  // namespace adhex::kriging
