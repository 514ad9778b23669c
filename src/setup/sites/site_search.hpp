// The sites whose fronts best explain a recording's signals, by simulated annealing.
//
// A node is excited at the least of each site's start plus its travel time. The search moves, adds
// and removes sites, and shifts and stretches the clock. It lowers the logarithm of the misfit plus
// a price for each site. Signals have many explanations, so it is made several times over.
#pragma once

#include "setup/sites/coarse_signals.hpp"
#include "setup/sites/find_sites.hpp"

namespace adhex::setup {

struct SiteQuestion {
  const CoarseHeart& heart;
  const TravelTimes& travel;
  const CoarseSignals& signals;
  std::optional<std::size_t> count;  ///< Of the sites, if it is known.
  std::array<double, 2> speeds{};    ///< The least and the most, over that of the travel times.
  double earliest = -INFINITY;       ///< The recording's time before which no site starts.
};

struct Explanation {
  std::vector<TimedPoint> sites;  ///< From the first on, with the recording's times.
  double speed = 1;               ///< Over that of the travel times.
  double residual = 0;            ///< Relative to the recording.
  double apart = 0;               ///< ms: the RMS difference of its map from the first one's.
};

/// The first is the one to take. The others are about as good, and have no more sites. No bit
/// depends on the threads.
std::vector<Explanation> explain_signals(const SiteQuestion& question, int threads);

}  // namespace adhex::setup
