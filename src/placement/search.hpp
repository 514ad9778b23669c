// Improves a plan by local search: it moves and swaps blocks between the plan's nodes, so
// that each has about as much to do as the others in every phase, for its measured pace.
#pragma once

#include "placement/planner.hpp"

namespace adhex::placement {

/// Blocks that are where `previous` has them stay there, unless most have moved, and every node
/// keeps a block. Returns `plan` unless that gains 3%. The same arguments give the same plan. It
/// takes at most a hundredth of the time of an evaluation, and a third of a second.
Plan refined(const control::Demand& one_team, Plan plan, const Placement& previous);

/// The same for the plan that a job is running on. Any block may move, but a node takes at most a
/// quarter as many as it has, or one: it has to load each.
Plan rearranged(const control::Demand& one_team, Plan plan);

/// As rearranged(), for a plan in which some nodes have a lower speed than most. It looks chiefly
/// at their blocks, and takes at most 30 ms, so that it can be repeated while their speeds change.
Plan lightened(const control::Demand& one_team, Plan plan);

}  // namespace adhex::placement
