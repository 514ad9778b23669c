// What the beats' stimuli and receivers make each block hold. It takes one pass over them.
#pragma once

#include <cstdint>
#include <vector>

#include "model/problem.hpp"

namespace adhex::model {

/// For each run of a region's cells. Beyond two in each row, beat_memory() can't know of them.
inline constexpr std::uint64_t most_bytes_of_run = 24;

struct BeatMemory {
  std::uint64_t bytes = 0;
  std::uint64_t readout = 0;  ///< The most values, and so samples, of any beat's readout.
};

/// How many fields the beats yield beside their activation times and their frames.
std::uint64_t further_fields(const Problem& problem);

/// For each block. Its sources have an adjoint if the problem is `reversed`.
std::vector<BeatMemory> beat_memory(const Problem& problem, bool reversed);

}  // namespace adhex::model
