// Plans that use no link which is cut.
#pragma once

#include <functional>

#include "membership/failure_detector.hpp"
#include "placement/planner.hpp"

namespace adhex::placement {

/// The node of the placement that is in the most cuts within it, if there is a cut.
std::optional<NodeName> most_cut(const Placement& placement,
                                 const std::vector<membership::Link>& cuts);

/// Leaves out the side that has less of the candidates' memory.
void keep_to_one_side(const membership::Split& split, std::vector<Candidate>& candidates);

/// What `planner` makes of some of the candidates that all reach each other. It leaves out the node
/// with most cuts, or if nothing fits then, all that this one can't reach.
std::optional<Plan> plan_around(
    const std::vector<membership::Link>& cuts, std::vector<Candidate> candidates,
    const std::function<std::optional<Plan>(const std::vector<Candidate>&)>& planner);

}  // namespace adhex::placement
