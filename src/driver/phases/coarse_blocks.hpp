// A fit's evaluations on its coarse grid. See fit/two_grids.hpp.
//
// They are too short to save within, and run on the first team alone. Their tapes take memory
// that the job's own grid needs only for exact gradients. Most tiles sleep, so a pass first tries
// to tape the whole run. If a node has no room for that, the pass is repeated with checkpoints.
#pragma once

#include "driver/coarse_plan.hpp"
#include "driver/runner.hpp"
#include "fit/set_aside.hpp"

namespace adhex::driver {

class CoarseBlocks {
 public:
  explicit CoarseBlocks(Runner& runner) : runner_(runner) {}

  /// Unless they have been made.
  Routine make();
  /// Likewise.
  void drop(Ops& ops);
  const model::Problem& problem() const { return plan_.value().problem; }
  /// Whether no bit has flipped in that.
  bool has_its_problem() const { return !plan_ || plan_->has_its_problem(); }

  /// Shows the job as being on the coarse grid.
  void announce();
  /// On the coarse grid, in place of a Prepare.
  void add_prepare(Ops& ops) const;
  /// It makes the coarse recording of a beat, from the residuals of its `exact` run.
  sweep::Anchor anchor(int beat, const BeatState& exact, fit::PointList set_aside) const;
  /// Ends on the coarse grid, with the beat's recording of that pass in place.
  void add_forward(int beat, int pass, const std::optional<sweep::Anchor>& anchor, Ops& ops) const;
  /// `measured` are the totals of the stage with the beat's Measure. It ends on the coarse grid.
  Ops reverse(int beat, const sweep::Totals& measured);

 private:
  sweep::Forward forward(int beat) const;

  Runner& runner_;
  std::optional<CoarsePlan> plan_;
  bool has_outgrown_tape_ = false;  ///< If so, this epoch's passes take the dense shape.
};

}  // namespace adhex::driver
