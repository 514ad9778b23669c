// The reference's loss for one beat, from a plain list of its observations.
#pragma once

#include "model/band/arrivals.hpp"
#include "model/reference.hpp"

namespace adhex::model::reference {

struct Misfit {
  ReferenceBeat summary;  ///< Without its counts of cells.
  Values by_time;         ///< The derivative by each activation time.
  Values by_trace;        ///< And by each value of the traces.
  Values by_signal;
  Values by_repolarisation;
};

/// `times` holds the run's end for a cell that was not activated. It or `traces` may be empty.
/// The recorded times are added to `arrivals`, if it is given, with their final offset.
/// `repolarisation` is as `times`, and is empty unless the beat has a Repolarisation.
Misfit beat_misfit(const Problem& problem, int beat, const Cells& cells,
                   const ReferenceInputs& inputs, const Values& times, const Values& traces,
                   Arrivals* arrivals = nullptr, const Values& repolarisation = {});

/// Adds the term of the beat's signals, if it has any.
void add_signals(const Problem& problem, int beat, const ReferenceInputs& inputs,
                 const Values& signals, Misfit& misfit);

}  // namespace adhex::model::reference
