// About how long a front takes along a straight line through a job's tissue.
#pragma once

#include <vector>

#include "protocol/job.hpp"

namespace adhex {

class Rays {
 public:
  explicit Rays(const Job& job);

  /// mm/ms along each axis, in typical tissue. If any is 0, nothing is known of the fronts.
  const Point& typical_speed() const { return typical_; }
  /// At how many places on its way travel() looks at the tissue.
  int looks() const { return nearest_.empty() ? 1 : 4; }
  /// In ms, between two places in mm.
  double travel(const Point& from, const Point& to) const;

 private:
  Point typical_;
  std::vector<SpeedSample> samples_;  ///< With fibres of length 1 or 0.
  Point origin_;
  Point part_size_{};
  std::vector<std::size_t>
      nearest_;  ///< The sample for each of the parts that the grid is cut into.
};

}  // namespace adhex
