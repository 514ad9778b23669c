// What a job asks of nodes, as placement sees it.
#pragma once

#include <cstdint>
#include <vector>

#include "protocol/awake.hpp"
#include "protocol/checkpoint_planner.hpp"
#include "protocol/lasting_bytes.hpp"
#include "protocol/piece.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex::control {

using adhex::Weight;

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
  int unused_number = 0;        ///< The unused fields hold their places in stored records.
  LastingBytes lasting;
  schedule::Savings unused_savings;
  double unused_share = 1;
  /// One copy of what its saves take on the disks: each checkpoint, and all the rest.
  std::uint64_t disk_per_checkpoint = 0;
  std::uint64_t disk_of_saves = 0;
  PlanTerms terms;
  std::optional<Awake> replaced_guess;  ///< If `awake` was measured.
  ADHEX_FIELDS(blocks, corners, block_shape, exchange_seconds, core_seconds, beats, awake,
               message_seconds, ghost_seconds, ghost_depth, segments, unused_number, lasting,
               unused_savings, unused_share, disk_per_checkpoint, disk_of_saves, terms,
               replaced_guess)

  /// A driver plans its checkpoints by this, whatever has been measured.
  const Awake& guess() const { return replaced_guess ? *replaced_guess : awake; }
  CheckpointPlanner planner(const Circumstances& circumstances = {}) const {
    return {terms, blocks, guess(), circumstances};
  }
  Weight total() const {
    Weight all;
    for (const Weight& block : blocks) all += block;
    return all;
  }
  /// How many beats each of `teams` runs.
  int turns(int teams) const { return (beats + teams - 1) / teams; }
};

}  // namespace adhex::control
