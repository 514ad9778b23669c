// What a job asks of nodes, as placement sees it.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/piece.hpp"

namespace adhex::control {

struct Weight {
  double seconds = 0;  ///< Of one core, for one evaluation.
  std::uint64_t least = 0;
  std::uint64_t ample = 0;
  std::uint64_t cells = 0;
  ADHEX_FIELDS(seconds, least, ample, cells)

  Weight& operator+=(const Weight& other) {
    seconds += other.seconds;
    least += other.least;
    ample += other.ample;
    cells += other.cells;
    return *this;
  }
};

struct Demand {
  std::vector<Weight> blocks;
  std::vector<Index> corners;  ///< Each block's lowest cell.
  Index block_shape{};         ///< Of the first block. The others differ by a cell at most.
  /// What an evaluation loses to the latency of messages, once it has more than one node.
  double exchange_seconds = 0;
  double core_seconds = 0;  ///< For the whole job.
  int beats = 1;            ///< That may run side by side.
  ADHEX_FIELDS(blocks, corners, block_shape, exchange_seconds, core_seconds, beats)

  /// How many beats each of `teams` runs.
  int turns(int teams) const { return (beats + teams - 1) / teams; }
};

}  // namespace adhex::control
