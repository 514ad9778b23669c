// How fast a plane front travels on a job's grid and at its step, for each conductivity.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/fields.hpp"

namespace adhex {

/// Straight between its points, and beyond the last in proportion to the conductivity's root. At
/// about the first point the grid stops the front. Both functions pass on what is not positive.
struct SpeedCurve {
  std::vector<double> roots;   ///< Of conductivities in S/m, rising.
  std::vector<double> speeds;  ///< m/s, rising from 0.
  ADHEX_FIELDS(roots, speeds)

  double speed(double conductivity) const;
  double conductivity(double speed) const;
};

/// By the name of the conductivity.
using SpeedCurves = std::map<std::string, SpeedCurve>;

/// For each conductivity, the name of the velocity that it gives.
inline const std::map<std::string, std::string> velocity_names{{"sigma_l", "velocity_l"},
                                                               {"sigma_t", "velocity_t"}};

}  // namespace adhex
