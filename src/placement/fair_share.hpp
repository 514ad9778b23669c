// The order in which waiting jobs get nodes: users take turns, the one who holds least first, or
// else the one who has waited longest. Each user's jobs go in the order of submission. But a
// job for which another has given up its turn goes first.
#pragma once

#include <map>
#include <vector>

#include "placement/occupancy.hpp"

namespace adhex::placement {

/// The jobs that have never had nodes, or have given up their turn.
std::vector<JobId> waiting_line(const LiveJobs& live_jobs, const Occupancy& occupancy);

struct Forecast {
  std::uint32_t place = 0;  ///< From 1.
  double start = 0;         ///< In seconds from now.
};

/// Supposes that each waiting job takes over the threads of the next job to end.
std::map<JobId, Forecast> forecast(const LiveJobs& live_jobs, const Occupancy& occupancy);

}  // namespace adhex::placement
