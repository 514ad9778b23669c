// What fields can stand in for each other in a heart, from the directions of its fronts.
//
// A front's speed in a cell is one number. Its *signature* is that number's derivative by each part
// of each unknown (see marginal.hpp), which follows from the angle between the front and the fibre.
// One beat has one signature in a cell, so it can't tell two fields apart there. Beats can if their
// signatures differ.
#pragma once

#include <functional>

#include "fit/field_op.hpp"

namespace adhex::fit {

class Registers;

/// Any other parameter is the cell model's own, and shapes its action potential.
bool only_conducts(const Unknown& unknown);

/// A padded vector's slope in each simulated cell of a box, from those neighbours that are not NaN.
Values slopes_along(int axis, const Box& box, const Values& padded, const Cells& cells);
/// Calls visit(an owned cell, its place, the slopes along all axes there).
using SlopeVisitor = std::function<void(Index, std::size_t, const Point&)>;
void for_each_slope(const Values& padded, const Cells& cells, const SlopeVisitor& visit);

/// `times` are the op's, padded.
void add_signatures(const AddSignatures& op, const Values& times, const Cells& cells,
                    Registers& registers);

}  // namespace adhex::fit
