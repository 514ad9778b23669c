// What a job costs, for planning before it runs.
#pragma once

#include <cstdint>

#include "protocol/job.hpp"

namespace adhex {

/// One block's bytes.
struct Footprint {
  std::uint64_t fixed = 0;
  std::uint64_t per_slot = 0;  ///< For each checkpoint in memory.
  std::uint64_t per_taped_round = 0;
  std::uint64_t disk = 0;  ///< For one copy of its saves and results, at the least.
  std::uint64_t save = 0;  ///< Its largest save.
  std::uint64_t log = 0;   ///< A guess at the log of a beat, which it can do without.

  /// The least with which it runs at all.
  std::uint64_t least() const { return fixed + per_slot + per_taped_round; }
  /// With this much, it recomputes each round at most once.
  std::uint64_t ample(int rounds) const;
};

Footprint footprint(const Job& job, const model::BlockInfo& block);

/// Estimated seconds of one core for one evaluation of the block, with one recomputation.
double estimated_seconds(const Job& job, const model::BlockInfo& block);

/// Throws a bad-input Failure, naming the cause, unless nodes can safely run `job`. This holds a
/// job from any client to the stated limits.
void validate(const Job& job);

}  // namespace adhex
