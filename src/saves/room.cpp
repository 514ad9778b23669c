#include "saves/room.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/limits.hpp"
#include "protocol/recomputation.hpp"
#include "sweep/saves.hpp"
#include "sweep/team.hpp"

namespace adhex::saves {
namespace {

/// A save's record names each.
constexpr std::uint64_t most_checkpoints = 2048;

/// What a node's blocks need together.
struct Load {
  Footprint bytes;
  std::uint64_t blocks = 0;
  std::uint64_t cells = 0;
  std::vector<std::size_t> places;  ///< Of those that it has now, in the placement.

  void add(const Footprint& block) {
    bytes += block;
    ++blocks;
  }
};

std::uint64_t scaled(std::uint64_t bytes, double share) {
  return static_cast<std::uint64_t>(std::ceil(static_cast<double>(bytes) * share));
}

schedule::Budget budget_of(const Job& job, const Load& load, std::uint64_t memory, int threads,
                           const schedule::Savings& savings) {
  auto budget = budget_of(job, load.bytes, memory, std::min<std::uint64_t>(threads, load.blocks));
  budget.savings = savings;
  return budget;
}

/// The items of the last save, which the disks have already.
struct Saved {
  std::uint64_t checkpoints = 0;
  std::uint64_t registers = 0;

  explicit Saved(const Assignment& assignment) {
    if (!assignment.progress) return;
    for (const ItemId& id : assignment.progress->manifest.items) {
      const auto item = sweep::Item::named(id.name);
      checkpoints += item.kind == sweep::Item::Kind::state ? 1 : 0;
      registers += item.is_of_sweep() ? 0 : 1;
    }
  }
};

/// A node holds about as much for others as for itself, and leaves a fifth of the rest free. That
/// is margin enough, so `size` loses its own: a full disk only costs saves.
std::uint64_t checkpoints_on_disk(const Share& share, const Load& load, const Saved& saved,
                                  double size) {
  const Footprint& needs = load.bytes;
  if (needs.per_slot == 0) return most_checkpoints;
  const double mean = size < 1 ? size / 2 : 1;
  std::uint64_t other = needs.disk - needs.disk_of_inputs - needs.disk_of_steps;
  other -= std::min(other, saved.registers * load.cells * sizeof(double));
  other += scaled(needs.disk_of_steps, size);
  const std::uint64_t spare = share.disk - std::min(share.disk, 2 * other);
  return saved.checkpoints + spare * 2 / (5 * scaled(needs.per_slot, mean));
}

/// Checkpoints that no disk gets are cheap, so a large tape is then cut to half its length.
schedule::Segments unsaved_segments(const Job& job, std::uint64_t per_taped_round) {
  constexpr std::uint64_t large_tape = 256 * limits::mebibyte;
  const schedule::Segments usual = preferred_segments(job);
  if (!job.problem.sleeps || usual.length * per_taped_round < large_tape) return usual;
  return schedule::Segments::cut(usual.rounds, save_every_rounds(job), (usual.length + 1) / 2);
}

}  // namespace

Room room_of(const Assignment& assignment, bool saves, bool by_the_band) {
  const Job& job = assignment.job;
  const Awake awake = by_the_band ? guess_awake(job) : Awake();
  const double size = by_the_band ? checkpoint_share(job) : 1;
  const Placement& placement = assignment.placement;
  std::vector<Load> loads(placement.nodes.size());
  const std::vector<Footprint> prints = footprints(job);
  Footprint largest;
  for (std::size_t i = 0; i < placement.node_of_block.size(); ++i) {
    const std::size_t original = sweep::original_of(job.problem, i);
    const Footprint& block = prints[original];
    loads[placement.node_of_block[i]].cells += job.problem.blocks[original].cells;
    loads[placement.node_of_block[i]].add(block);
    loads[placement.node_of_block[i]].places.push_back(i);
    if (block.least() > largest.least()) largest = block;
  }
  const std::uint64_t most_blocks = std::ranges::max(loads, {}, &Load::blocks).blocks;
  const std::uint64_t heirs = saves ? loads.size() - 1 : 0;

  Room room{{preferred_segments(job), save_every_rounds(job)}};
  if (!saves && !assignment.archive_period)
    room.limits.preferred = unsaved_segments(job, loads.front().bytes.per_taped_round);
  const Saved saved(assignment);
  std::vector<schedule::Budget> crowded;
  std::uint64_t checkpoints = saves ? most_checkpoints : job.problem.rounds();
  // It saves if a second machine joins.
  if (assignment.single_machine && job.resources.save_every != 0)
    checkpoints = std::min(checkpoints, most_checkpoints);
  for (std::size_t i = 0; i < loads.size(); ++i) {
    const Share& share = assignment.shares[i];
    Load& load = loads[i];
    if (share.memory < load.bytes.least()) {
      refuse("the blocks on {} need at least {} MiB of memory, and may use {} MiB",
             placement.nodes[i], (load.bytes.least() >> 20) + 1, share.memory >> 20);
    }
    const schedule::Savings savings =
        by_the_band ? savings_of(job, awake, prints, load.places) : schedule::Savings();
    room.budgets.push_back(budget_of(job, load, share.memory, share.threads, savings));
    room.limits.budgets.push_back(room.budgets.back().with_savings());
    room.largest_state = std::max(room.largest_state, load.bytes.per_slot);
    if (saves) checkpoints = std::min(checkpoints, checkpoints_on_disk(share, load, saved, size));
    if (heirs == 0 || share.most_memory == 0) continue;
    for (std::uint64_t taken = 0; taken * heirs < most_blocks; ++taken) load.add(largest);
    crowded.push_back(
        budget_of(job, load, share.most_memory, share.threads, savings).with_savings());
  }
  room.limits.most_checkpoints = static_cast<int>(std::max(checkpoints, fewest_checkpoints));
  room.after_a_loss = room.limits;
  std::ranges::copy(crowded, std::back_inserter(room.after_a_loss.budgets));
  return room;
}

}  // namespace adhex::saves
