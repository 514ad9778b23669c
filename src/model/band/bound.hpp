// Whether a gradient that slept is within its bound of the dense run's.
//
// What the band leaves out hardly moves a time. But it flips a last bit somewhere, and from then on
// the two runs round differently. Each cell that the front passes then changes its delay at random
// (see Passage), so the front's lead over the dense run's is a random walk. Near a fit that lead is
// a residual like any other, and its gradient is the error. These functions estimate that error,
// with a margin of several standard deviations, and compare it with the gradient.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "model/band/arrivals.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// On the relative difference of a loss or a gradient from the dense run's. Near a perfect fit a
/// time's last bit is more than 1e-12 of them, so it widens.
double dense_bound(const Problem& problem, double loss);

/// Whether the beat has recorded times, and so a Passage.
bool has_passage(const Beat& beat);

/// Of one parameter over the cells. The least is the least above 0.
struct ParameterSize {
  double mean = 0;
  double least = 0;
  double largest = 0;
};
inline const std::vector<std::string> gauged_parameters{"sigma_l", "sigma_t", "chi", "cm"};
using TissueSizes = std::map<std::string, ParameterSize>;  ///< Of each of those.

/// Whether it has gaps, scars or coarse cells, so that its beats need their Paths.
bool may_hide_paths(const Problem& problem, const TissueSizes& tissue);

/// After a forward pass that slept: whether the loss could pass its bound, or the gradient will
/// more likely than not. `residual` is the RMS over all points, in ms.
bool is_too_near_a_fit(const Problem& problem, const Passage& passage, double residual);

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
  /// The sum and the largest of the cells' |cotangent * time|.
  double cotangent_times = 0;
  double largest_term = 0;
  double latest = 0;  ///< Of all its activation times, if it has a cotangent.
};

/// What is known once the reverse passes have ended.
struct Gauges {
  double loss = 0;
  std::vector<SleepingBeat> beats;
  double cells = 0;
  TissueSizes tissue;
  std::map<std::string, GradientSize> gradients;  ///< By array_of().
};

/// The estimated error of the worst array, as a share of the bound. Over 1, the job runs densely.
double share_of_bound(const Problem& problem, const Gauges& gauges);

}  // namespace adhex::model
