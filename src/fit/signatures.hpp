// What fields can stand in for each other in a heart, from the directions of its fronts.
//
// A front's speed in a cell is one number. Its *signature* is that number's derivative by each part
// of each unknown (see marginal.hpp), which follows from the angle between the front and the fibre.
// One beat has one signature in a cell, so it can't tell two fields apart there. Beats can if their
// signatures differ.
#pragma once

#include "fit/field_op.hpp"

namespace adhex::fit {

class Registers;

/// Any other parameter is the cell model's own, and shapes its action potential.
bool only_conducts(const Unknown& unknown);

/// The gradient of a padded vector, from those neighbours that are not NaN.
Point slope_at(Index cell, const Values& padded, const Cells& cells);

/// `times` are the op's, padded.
void add_signatures(const AddSignatures& op, const Values& times, const Cells& cells,
                    Registers& registers);

}  // namespace adhex::fit
