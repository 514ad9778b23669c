// How many of a job's beats run side by side. Each is run by a team: a copy of all the job's
// blocks. To the planner, a job with T teams is one with T times the blocks and a T-th of the
// beats.
//
// Any number of teams can go on from any save (see driver/batch.hpp), so this is only about speed.
#pragma once

#include "placement/live_job.hpp"
#include "placement/planner.hpp"

namespace adhex::placement {

/// As make_plan(), for the number of teams that suits the candidates. A job keeps the number that
/// it has unless that does not fit, or another is far quicker.
std::optional<Plan> plan_teams(const LiveJob& live, const std::vector<Candidate>& candidates,
                               Spread spread);

}  // namespace adhex::placement
