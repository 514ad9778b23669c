// Small real jobs, made from a seed by way of a job file. A front is still travelling at the last
// step, so the adjoint is not zero wherever a fault strikes.
#pragma once

#include <map>

#include "protocol/job.hpp"
#include "sim/sim_clock.hpp"

namespace adhex::sim {

struct Workload {
  Job job;
  std::map<Hash, Bytes> inputs;
};

/// A forward job, a gradient or a fit of up to 16 blocks, with or without a mask, seams,
/// electrodes and a second beat. Most fits move their sites, and some have regions, a coarse grid,
/// probes for their trust, or error bars.
Workload small_workload(std::uint64_t seed);
/// A forward job or a gradient of 2 to 8 blocks, in a bar that is long enough for tiles to sleep.
Workload banded_workload(std::uint64_t seed);
/// A gradient of `side` cubed blocks.
Workload wide_workload(std::uint64_t seed, int side, int steps = 14);
/// A gradient of so many blocks in a row.
Workload row_workload(int blocks, int steps);

/// With this much, each of so many nodes holds its share of the blocks with a few checkpoints.
std::uint64_t tight_memory(const Job& job, std::size_t nodes, Random& random);
/// Often a short save interval, and often so little memory that much must be recomputed.
Resources random_resources(const Job& job, std::size_t nodes, Random& random);
/// Of one core, for all its evaluations.
double estimated_seconds(const Job& job);

}  // namespace adhex::sim
