// Whether a gradient that slept is within its bound of the dense run's.
//
// A beat that has kept the dense run's bits (see equal_bits.hpp) differs only in how its adjoint
// rounds, which shows where terms cancel, and in what it leaks: see leak.hpp.
//
// In any other, what the band leaves out hardly moves a time. But it flips a last bit somewhere,
// and from then on the two runs round differently. Each cell that the front passes then changes its
// delay at random (see Passage), so the front's lead over the dense run's is a random walk. Near a
// fit that lead is a residual like any other, and its gradient is the error. These functions
// estimate that error, with a margin of several standard deviations, and compare it with the
// gradient.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/band/arrivals.hpp"
#include "model/band/estimate.hpp"
#include "model/band/width.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// ms. Below this residual, the bound against a dense run widens in proportion.
inline constexpr double least_residual = 0.1;

/// On the relative difference of a loss or a gradient from the dense run's. Near a perfect fit a
/// time's last bit is more than 1e-12 of them, so it widens.
double dense_bound(const Problem& problem, double loss);

/// By how much the problem's tolerance lets all errors grow. They grow more slowly than it does, so
/// that a looser job is run again less often. On a large grid they stop growing, before a crossing
/// is likely to lie within their reach of the run's end.
double slack_of(const Problem& problem);

/// ms. A crossing this near to a step's end may lie beyond it in the dense run: see kinks.hpp. The
/// `amplification` is as in a Passage.
double reach_of_kinks(const Problem& problem, double amplification = 1);

/// Whether the beat has recorded times, and so a Passage.
bool has_passage(const Beat& beat);

/// Of one parameter over the cells. The least is the least above 0.
struct ParameterSize {
  double mean = 0;
  double least = 0;
  double largest = 0;
  ADHEX_FIELDS(mean, least, largest)
};
inline const std::vector<std::string> gauged_parameters{"sigma_l", "sigma_t", "chi", "cm"};
using TissueSizes = std::map<std::string, ParameterSize>;  ///< Of each of those.

std::uint64_t tissue_cells(const Problem& problem);

/// In lengths over which the voltage diffuses in an upstroke, in any direction.
struct CellWidths {
  double finest;
  double coarsest;
};
CellWidths cell_widths(const Problem& problem, const TissueSizes& tissue);

/// By how much the slowest cell's diffusivity may be under the mean, or the fastest one's over it.
double contrast_of(const TissueSizes& tissue);

/// Whether it has gaps, scars or coarse cells, so that its beats need their Paths.
bool may_hide_paths(const Problem& problem, const TissueSizes& tissue);

/// After a forward pass that slept: whether the map or the loss could pass its bound, or the
/// gradient will more likely than not. `residual` is the RMS over all points, in ms.
bool must_run_densely(const Problem& problem, const Passage& passage, double residual);

/// Of the magnitudes of one array's entries.
struct GradientSize {
  double sum = 0;
  double squares = 0;
  double peak = 0;
  /// With each entry times its parameter. A fibre's factor is 1, and so is a source's.
  double weighed_sum = 0;
  double weighed_peak = 0;

  void add(double entry, double parameter);
};

/// What a beat that slept adds to the error. It has a passage or a cotangent.
struct SleepingBeat {
  int number = 0;
  Passage passage;
  double unactivated = 0;  ///< Cells.
  bool has_edges = true;   ///< Whether any tile was ever left out.
  /// The sum and the largest of the cells' |cotangent * time|.
  double cotangent_times = 0;
  double largest_term = 0;
  double latest = 0;  ///< Of all its activation times, if it has a cotangent.
};

/// The other conductivity, if the problem sleeps and only one is differentiated. The estimate of
/// that one's error needs both gradients, so the other is computed too, but is not handed out.
const Parameter* second_conductivity(const Problem& problem);

/// What is known once the reverse passes have ended.
struct Gauges {
  double loss = 0;
  std::vector<SleepingBeat> beats;
  double cells = 0;
  TissueSizes tissue;
  std::map<std::string, GradientSize> gradients;    ///< By array_of().
  std::optional<GradientSize> second_conductivity;  ///< It need not be within any bound.
};

/// That of the array which may be furthest off. Over a total of 1, the gradient is computed again
/// densely.
Estimate worst_estimate(const Problem& problem, const Gauges& gauges);

}  // namespace adhex::model
