// One sorted list holds all the points that a beat sets aside. Those of its recorded repolarisation
// have a mark, and so come after those of its activation times.
#pragma once

#include <cstdint>
#include <vector>

#include "model/observables/sums.hpp"

namespace adhex::fit {

using PointList = std::vector<std::uint64_t>;

inline constexpr std::uint64_t repolarisation_mark = std::uint64_t{1} << 63U;
/// No point has this number. A beat with more suspects than a list has room for puts it there, and
/// each block then also leaves out all that its own tiles find.
inline constexpr std::uint64_t all_suspects = repolarisation_mark - 1;

inline PointList joined_points(PointList of_activation, const PointList& of_repolarisation) {
  for (const std::uint64_t point : of_repolarisation)
    of_activation.push_back(point | repolarisation_mark);
  return of_activation;
}

inline PointList points_of_kind(const PointList& all, model::Output kind) {
  PointList own;
  for (const std::uint64_t point : all) {
    if ((point >= repolarisation_mark) == (kind == model::Output::repolarisation))
      own.push_back(point & ~repolarisation_mark);
  }
  return own;
}

}  // namespace adhex::fit
