// The optimiser of a fit to recorded repolarisation: several descents, each from where the last one
// ended. A recording moves only what it can show. Their Subjects come in this order:
//
//   sketch      A few steps of the fields of recovery, which fronts and T waves depend on.
//   conduction  The sites and the fields of speed, without the recorded repolarisation. Slow tissue
//               uncouples neighbours, so it would sharpen their durations at less cost to the
//               regulariser than `tau_close` can.
//   recovery    The other fields, to all recordings.
//   contrast    The same, with each residual of repolarisation added to its recording, and with the
//               same weight. This Bregman step restores what the regulariser has flattened.
//   result      No step, but one evaluation of the job's own loss.
//
// An evaluation of `everything` comes first. Unless conduction is fitted apart, that is a whole
// descent, and replaces the first three. A LevelScan may come before `contrast`. If it finds a
// better level, the descents are made again from there. See journal/fits-of-repolarisation.md.
#pragma once

#include "fit/optimiser.hpp"

namespace adhex::fit {

/// Whether it changes how cells recover, and is not known to change a front's speed.
bool sets_recovery(const Unknown& unknown);

/// A new one, or with `state` a restored one. `settings` have a RecoveryPlan.
std::unique_ptr<Optimiser> make_recovery_searches(const Settings& settings, const Bytes& state);

}  // namespace adhex::fit
