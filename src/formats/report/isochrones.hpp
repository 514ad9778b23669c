// Lines of equal time on a plane, by marching squares.
#pragma once

#include <array>
#include <vector>

#include "formats/report/samples.hpp"

namespace adhex::formats {

struct Isochrone {
  double time = 0;
  /// Each from a column and a row to another, with whole numbers at the pixels' centres.
  std::vector<std::array<double, 4>> segments;
};

/// Where there would be too many segments, as on a noisy map, it reads fewer pixels.
std::vector<Isochrone> isochrones(const Plane& plane, const Values& pixels, const Values& times);

}  // namespace adhex::formats
