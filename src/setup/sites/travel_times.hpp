// The times that a front takes from each place where a site may lie to every node of a CoarseHeart.
// They are the shortest paths along its links.
#pragma once

#include "setup/sites/coarse_heart.hpp"

namespace adhex::setup {

struct TravelTimes {
  /// A time is a whole number of ticks, and about the longest of all is this one.
  static constexpr int longest = 127;

  /// The nodes are padded to a multiple of this, for vectors.
  static constexpr std::size_t padding = 8;

  struct Candidate {
    int node = 0;
    std::vector<std::int16_t> ticks;  ///< To each node.
    std::vector<int> near;            ///< Some candidates, from itself outwards.
  };

  std::vector<Candidate> candidates;
  double tick = 0;   ///< ms
  double speed = 0;  ///< mm/ms: the usual one at the candidates.
};

/// A front's speed is `speed` times the root of the diffusivity, as averaged over about `blur` mm.
/// Some node of the heart has site_cells.
TravelTimes travel_times(const CoarseHeart& heart, double speed, double blur, int threads);

}  // namespace adhex::setup
