// Estimates the time and memory that a job's blocks take.
#pragma once

#include "control/demand.hpp"
#include "protocol/assignment.hpp"

namespace adhex::placement {

/// About how many the whole job takes.
double evaluations(const Job& job);
/// `measured` is what a run of this job has found.
control::Demand demand_of(const Job& job, Awake guess, std::optional<Awake> measured = {});
inline control::Demand demand_of(const Job& job) { return demand_of(job, guess_awake(job)); }

/// That of `teams` copies of the blocks, which share the beats.
control::Demand with_teams(const control::Demand& demand, int teams);
inline control::Demand as_placed(const control::Demand& demand, const Placement& placement) {
  return with_teams(demand, placement.teams(demand.blocks.size()));
}

/// The bytes beyond `ample` with which these blocks could keep all their ghosts for the
/// recomputation, if all came from other nodes. See sweep/ghost_cache.hpp.
std::uint64_t room_for_ghosts(const control::Demand& demand, const control::Weight& blocks);

}  // namespace adhex::placement
