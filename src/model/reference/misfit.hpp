// The reference's loss for one beat, from a plain list of its observations.
#pragma once

#include "model/reference.hpp"

namespace adhex::model::reference {

struct Misfit {
  ReferenceBeat summary;  ///< Without its counts of cells.
  Values by_time;         ///< The derivative by each value of the readout.
};

/// `times` is the readout. It holds the run's end for a cell that was not activated.
Misfit beat_misfit(const Problem& problem, int beat, const Cells& cells,
                   const ReferenceInputs& inputs, const Values& times);

}  // namespace adhex::model::reference
