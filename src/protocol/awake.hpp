// Guesses before a run when each block's tiles will be awake, from straight rays out of the
// stimuli. It steers placement and estimates, and never a result.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/job.hpp"

namespace adhex {

/// A phase is one of the equal slices of a beat's time.
struct Awake {
  int phases = 1;
  /// In 255ths of its cells, for each block, beat and phase. Empty if all count as always awake.
  std::vector<std::uint8_t> shares;
  ADHEX_FIELDS(phases, shares)

  /// Over the beats and phases, of one of so many blocks.
  double mean(std::size_t block, std::size_t blocks) const;
};

Awake guess_awake(const Job& job);

}  // namespace adhex
