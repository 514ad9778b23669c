#include "driver/room.hpp"

#include <algorithm>

#include "protocol/recomputation.hpp"
#include "sweep/team.hpp"

namespace adhex::driver {
namespace {

/// Fewer checkpoints than this would cost more than any crash, so they are planned even if the
/// disks can't take them. Nothing is saved then.
constexpr std::uint64_t fewest_checkpoints = 4;
/// A save's record names each.
constexpr std::uint64_t most_checkpoints = 2048;

/// What a node's blocks need together.
struct Load {
  Footprint bytes;
  std::uint64_t blocks = 0;

  void add(const Footprint& block) {
    bytes += block;
    ++blocks;
  }
};

schedule::Budget budget_of(const Job& job, const Load& load, std::uint64_t memory, int threads) {
  return budget_of(job, load.bytes, memory, std::min<std::uint64_t>(threads, load.blocks));
}

/// A node holds about as much for others as for itself, and leaves a fifth of the rest free.
std::uint64_t checkpoints_on_disk(const Share& share, const Footprint& needs) {
  const std::uint64_t spare = share.disk - std::min(share.disk, 2 * needs.disk);
  return needs.per_slot == 0 ? most_checkpoints : spare * 2 / (5 * needs.per_slot);
}

}  // namespace

Room room_of(const Assignment& assignment, bool saves, std::size_t saved) {
  const Job& job = assignment.job;
  const Placement& placement = assignment.placement;
  std::vector<Load> loads(placement.nodes.size());
  Footprint largest;
  for (std::size_t i = 0; i < placement.node_of_block.size(); ++i) {
    const Footprint block = footprint(job, job.problem.blocks[sweep::original_of(job.problem, i)]);
    loads[placement.node_of_block[i]].add(block);
    if (block.least() > largest.least()) largest = block;
  }
  const std::uint64_t most_blocks = std::ranges::max(loads, {}, &Load::blocks).blocks;
  const std::uint64_t heirs = saves ? loads.size() - 1 : 0;

  Room room{{preferred_segments(job), save_every_rounds(job)}};
  std::vector<schedule::Budget> crowded;
  std::uint64_t checkpoints = saves ? most_checkpoints : job.problem.rounds();
  for (std::size_t i = 0; i < loads.size(); ++i) {
    const Share& share = assignment.shares[i];
    Load& load = loads[i];
    if (share.memory < load.bytes.least()) {
      refuse("the blocks on {} need at least {} MiB of memory, and may use {} MiB",
             placement.nodes[i], (load.bytes.least() >> 20) + 1, share.memory >> 20);
    }
    room.limits.budgets.push_back(budget_of(job, load, share.memory, share.threads));
    room.largest_state = std::max(room.largest_state, load.bytes.per_slot);
    if (saves) checkpoints = std::min(checkpoints, checkpoints_on_disk(share, load.bytes) + saved);
    if (heirs == 0 || share.most_memory == 0) continue;
    for (std::uint64_t taken = 0; taken * heirs < most_blocks; ++taken) load.add(largest);
    crowded.push_back(budget_of(job, load, share.most_memory, share.threads));
  }
  room.limits.most_checkpoints = static_cast<int>(std::max(checkpoints, fewest_checkpoints));
  room.after_a_loss = room.limits;
  std::ranges::copy(crowded, std::back_inserter(room.after_a_loss.budgets));
  return room;
}

}  // namespace adhex::driver
