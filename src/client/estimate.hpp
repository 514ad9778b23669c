// What a job will need, worked out before it runs.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/job_status.hpp"

namespace adhex::client {

/// Bytes are over all blocks.
struct Estimate {
  std::uint64_t cells = 0;  ///< Simulated ones.
  std::uint64_t least_memory = 0;
  std::uint64_t ample_memory = 0;   ///< With this much, nothing is recomputed twice.
  std::uint64_t largest_block = 0;  ///< The least memory of the block that needs most.
  std::uint64_t disk = 0;
  double core_seconds = 0;  ///< For one evaluation.
};

/// Its seconds are for one node with a thread for each block, if memory_per_node lets it run on
/// one, and otherwise for enough.
Estimate estimate(const Job& job);

/// Throws a bad-input Failure if the job can't fit on these nodes. Without any, it asks only
/// whether enough nodes of the job's memory_per_node would do.
void check_fits(const Job& job, const std::vector<Capacity>& nodes);

/// How often each step would be computed again after the forward pass, if the job had these nodes
/// to itself, and all were like the median one.
double recomputations(const Job& job, std::vector<Capacity> nodes);

/// Of one evaluation on these nodes, if each thread has a block of some beat to work on. It counts
/// what their memory and disks make the job recompute.
double estimated_wall_seconds(const Job& job, const std::vector<Capacity>& nodes);

}  // namespace adhex::client
