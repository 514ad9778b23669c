// The course of a fit's passes on the coarse grid: whether to accept one, and what follows it. It
// sees only scalars. See two_grids.hpp.
#pragma once

#include <span>
#include <vector>

#include "fit/optimiser.hpp"

namespace adhex::fit {

/// An exact run, and what the coarse grid expected of it.
struct PassOutcome {
  Iteration iteration;
  double loss_as_before = 0;  ///< With the recordings and weights of the last accepted pass.
  double expected_misfit = 0;
  bool settled = false;  ///< Whether the coarse descent ended by itself, before its limit.
  /// By how much the levels' change steps from one coarse cell to the next, in the mean over its
  /// total variation. It is 0 where the recordings are too sparse to show a sharper edge.
  double jump = 0;
};

struct Ruling {
  enum class Next : std::uint8_t { pass, exact_gradients, converged };
  bool accepted = false;
  Next next = Next::pass;
  /// Whether the coarse grid has fitted about all that it can, and has not merely failed.
  bool levelled_off = false;
};

/// `history` has the accepted passes, from the first guess on.
Ruling rule_on(const PassOutcome& outcome, const std::vector<Iteration>& history);

/// The most iterations of a pass's coarse descent, on a grid that is barely coarser and on this
/// one.
inline constexpr int coarse_iterations = 15;
int most_iterations(const Coarsening& coarsening);

/// Whether the coarse `descent` has come so far from the first guess that the two grids differ by
/// more than it still gains. `before` is the run that anchors it.
bool has_spent_anchor(std::span<const Iteration> descent, const Iteration& before);

/// Whether a pass is likely to be the last, if the coarse descent has settled at this misfit.
bool seems_last(const Iteration& before, double expected_misfit);

/// Whether an anchored coarse grid is of any use, if its fronts reach this share of the recordings.
inline bool covers_enough(double share) { return share > 0.5; }

}  // namespace adhex::fit
