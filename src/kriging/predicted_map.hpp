// The best guess at a recorded beat's times where nothing was recorded, with 90% intervals.
//
// It blends the fitted beat, corrected by its kriged residuals, with two interpolators that know no
// physics. Balls of recorded points are left out in turn, and their errors set the shares. The fit
// has seen those points, so a beat without its fitted detail stands in for it there.
// See journal/predicted-map.md.
#pragma once

#include <functional>

#include "kriging/lattice.hpp"
#include "kriging/scores.hpp"

namespace adhex::kriging {

/// Fewer show nothing of a covariance.
inline constexpr int fewest_points = 8;

struct RecordedPoint {
  Point place{};
  double time = 0;
  double weight = 1;
  double simulated = 0;  ///< NaN if no front came.
  bool set_aside = false;
  bool screened = true;  ///< Whether the fit has judged it at all.
};

std::vector<Point> places_of(const std::vector<RecordedPoint>& points);

struct Evidence {
  /// In a random order. There is at least one, and each has a weight.
  std::vector<RecordedPoint> points;
  std::vector<RecordedPoint> held_out;  ///< They are only scored.
  bool has_pattern = false;             ///< Whether the fit's neighbouring residuals are alike.
};

/// Both are in ms, for each node.
struct PredictedMap {
  std::vector<double> corrections;  ///< Of the simulated times.
  std::vector<double> half_widths;
  Scores scores;
};

/// Calls work(i) for each i below a count, on any threads. No bit depends on them.
using ForEach = std::function<void(std::size_t, const std::function<void(std::size_t)>&)>;

/// Fine enough for these points and for the front, within a bound on the nodes.
Index stride_for(const Grid& grid, std::uint64_t tissue_cells, const Evidence& evidence);

PredictedMap predict_map(const Lattice& lattice, const Evidence& evidence, const ForEach& for_each);

}  // namespace adhex::kriging
