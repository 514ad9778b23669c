// Puts idle nodes in the places of a job's nodes that are gone or slow. Each spare takes all the
// blocks of one node, so the job stays as well balanced over time as it was, and no other block
// moves.
#pragma once

#include "placement/planner.hpp"

namespace adhex::placement {

/// Those of `candidates` that `placement` lacks are the spares, and of equal ones the earlier is
/// taken. A node of the placement is replaced if it is no candidate, or if a spare is clearly
/// quicker. Nothing if no node is replaced, or if the spares are too few or too small.
std::optional<Plan> with_spares(const control::Demand& demand,
                                const std::vector<Candidate>& candidates, Placement placement);

}  // namespace adhex::placement
