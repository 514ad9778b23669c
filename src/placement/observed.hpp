// What running jobs show the failure detector of their nodes.
#pragma once

#include "membership/sick_nodes.hpp"
#include "placement/live_job.hpp"

namespace adhex::placement {

/// For the blocks that each node has. It leaves out nodes that have no measure yet.
membership::Rates rates_of(const LiveJob& live, const membership::MemberTable& members);

std::vector<membership::JobLoad> loads_of(const LiveJobs& live_jobs,
                                          const membership::MemberTable& members);

}  // namespace adhex::placement
