// Where a recorded front begins: at the points that are earlier than all their surroundings.
#pragma once

#include <vector>

#include "grid/box.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

struct TimedPoint {
  Point position{};
  double time = 0;
  double weight = 1;  ///< Its noise goes as this to the power -1/2.
};

struct Earliest {
  TimedPoint at;  ///< Its position is that of a recorded point.
  /// ms from there until its front meets that of an earlier one, in the chain of neighbours.
  double lead = 0;
  bool distinct = false;  ///< Whether that is more than noise could cause.
};

/// The first of all comes first, and the others by their lead. One or two wrongly early points make
/// none. `points` is not empty, and their weights' mean is about 1.
std::vector<Earliest> find_earliest(const std::vector<TimedPoint>& points);

}  // namespace adhex::setup
