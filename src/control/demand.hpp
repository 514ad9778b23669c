// What a job asks of nodes, as placement sees it.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/awake.hpp"
#include "protocol/footprint.hpp"
#include "protocol/lasting_bytes.hpp"
#include "protocol/piece.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex::control {

struct Weight : MemoryNeeds {
  double seconds = 0;  ///< Of one core, for one evaluation, if it is always awake.
  std::uint64_t cells = 0;
  ADHEX_FIELDS(seconds, fixed, ample, cells, per_slot, per_taped_round, shared, between_folds)

  void operator+=(const Weight& other) {
    MemoryNeeds::operator+=(other);
    seconds += other.seconds;
    cells += other.cells;
  }
};

struct Demand {
  std::vector<Weight> blocks;
  std::vector<Index> corners;  ///< Each block's lowest cell.
  Index block_shape{};         ///< Of the first block. The others differ by a cell or a tile.
  /// What an evaluation loses to the latency of messages, once it has more than one node.
  double exchange_seconds = 0;
  double core_seconds = 0;  ///< For the whole job.
  int beats = 1;            ///< That may run side by side.
  Awake awake;
  /// What each end of a link between two nodes spends in an evaluation, and more for each ghost.
  double message_seconds = 0;
  double ghost_seconds = 0;
  int ghost_depth = 0;
  schedule::Segments segments;  ///< With ample memory.
  int save_every = 0;           ///< In rounds.
  LastingBytes lasting;
  schedule::Savings savings;  ///< Of the mean block.
  double tape_of_all = 1;     ///< Savings::tape of all blocks together.
  /// One copy of what its saves take on the disks: each checkpoint, and all the rest.
  std::uint64_t disk_per_checkpoint = 0;
  std::uint64_t disk_of_saves = 0;
  ADHEX_FIELDS(blocks, corners, block_shape, exchange_seconds, core_seconds, beats, awake,
               message_seconds, ghost_seconds, ghost_depth, segments, save_every, lasting, savings,
               tape_of_all, disk_per_checkpoint, disk_of_saves)

  /// How many beats each of `teams` runs.
  int turns(int teams) const { return (beats + teams - 1) / teams; }
};

}  // namespace adhex::control
