// When each block's tiles are awake: as a run has found, or as straight rays out of the stimuli
// suggest. It steers placement and estimates, and never a result.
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
  bool operator==(const Awake&) const = default;

  /// Over the beats and phases, of one of so many blocks.
  double mean(std::size_t block, std::size_t blocks) const;
};

/// For each beat. 0 if the problem does not sleep, or has too many blocks and beats to follow.
int phases_of(const model::Problem& problem);

Awake guess_awake(const Job& job);

}  // namespace adhex
