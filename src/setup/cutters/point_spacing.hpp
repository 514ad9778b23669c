// How far apart a beat's recorded points lie: the median distance from one to its nearest other.
#pragma once

#include <mutex>
#include <vector>

#include "grid/box.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

class PointSpacing {
 public:
  /// One block's points. Any thread may call it, and the order of the calls changes nothing.
  void add(const std::vector<Point>& points);

  /// From a sample of the points. 0 if they lie in fewer than two places.
  double median() const;

 private:
  /// A distance, and the number of points that it stands for.
  using Sample = std::pair<double, double>;

  static std::vector<Sample> sample(const std::vector<Point>& points, std::size_t count);

  std::mutex mutex_;
  std::vector<Sample> samples_;  ///< Of the blocks that have many points.
  std::vector<Point> few_;       ///< Of the others, whose nearest may well lie in another block.
};

}  // namespace adhex::setup
