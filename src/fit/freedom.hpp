// How many numbers a fit was given, and how many it took from them.
#pragma once

#include <span>

#include "fit/beat_state.hpp"
#include "fit/settings.hpp"

namespace adhex::fit {

/// A trace's noise is seldom white, so it counts for so many values, whatever its length.
inline constexpr double values_in_trace = 8;

struct Freedom {
  double points = 0;
  /// The same, but a trace has only a value for each field: it tells no regions apart.
  double placed = 0;
  /// The clocks, the sites' numbers and the regions' values. A field without regions counts as one
  /// region, since its regulariser decides how much more it takes.
  double unknowns = 0;

  double left() const { return points - unknowns; }
};

Freedom freedom_of(const model::Problem& problem, const Settings& settings,
                   std::span<const BeatState> beats);

}  // namespace adhex::fit
