#include "driver/plan.hpp"

#include <algorithm>

#include "schedule/choose_shape.hpp"
#include "sweep/saves.hpp"
#include "sweep/team.hpp"

namespace adhex::driver {
namespace {

/// Fewer checkpoints than this would cost more than any crash, so they are planned even if the
/// disks can't take them. Nothing is saved then.
constexpr std::uint64_t fewest_checkpoints = 4;
/// A save's record names each.
constexpr std::uint64_t most_checkpoints = 2048;

std::vector<Footprint> node_footprints(const Assignment& assignment) {
  std::vector<Footprint> nodes(assignment.placement.nodes.size());
  const model::Problem& problem = assignment.job.problem;
  for (std::size_t i = 0; i < assignment.placement.node_of_block.size(); ++i) {
    const Footprint block =
        footprint(assignment.job, problem.blocks[sweep::original_of(problem, i)]);
    Footprint& node = nodes[assignment.placement.node_of_block[i]];
    node.fixed += block.fixed;
    node.per_slot += block.per_slot;
    node.per_taped_round += block.per_taped_round;
    node.disk += block.disk;
    node.save = std::max(node.save, block.save);
  }
  return nodes;
}

/// `memory_per_node` also covers the process itself, with its buffers, and the copy that each
/// thread makes while it encodes a save. They get at most a half and a third of what is spare,
/// so that a small limit still leaves room for checkpoints.
std::uint64_t usable_memory(const Assignment& assignment, std::size_t node,
                            const Footprint& needs) {
  constexpr std::uint64_t process = std::uint64_t{40} << 20;
  const Share& share = assignment.shares[node];
  const auto& limit = assignment.job.resources.memory_per_node;
  if (!limit || *limit < needs.least()) return share.memory;
  const auto blocks = std::ranges::count(assignment.placement.node_of_block, node);
  const std::uint64_t copies = needs.save * std::min<std::int64_t>(share.threads, blocks);
  const std::uint64_t spare = *limit - needs.least();
  return std::min(share.memory,
                  *limit - std::min(process, spare / 2) - std::min(copies, spare / 3));
}

/// A node holds about as much for others as for itself, and leaves a fifth of the rest free.
std::uint64_t checkpoints_on_disk(const Share& share, const Footprint& needs) {
  const std::uint64_t spare = share.disk - std::min(share.disk, 2 * needs.disk);
  return needs.per_slot == 0 ? most_checkpoints : spare * 2 / (5 * needs.per_slot);
}

}  // namespace

Plan::Plan(const Assignment& assignment)
    : problem_(assignment.job.problem),
      teams_(assignment.placement.teams(problem_.blocks.size())),
      saves_(!assignment.single_machine && assignment.job.kind != JobKind::verify &&
             assignment.job.resources.save_every != 0) {
  for (const model::BlockInfo& block : problem_.blocks) cells_ += block.cells * teams_;
  if (const auto& progress = assignment.progress) {
    resumption_.tick = tick_of(progress->position);
    for (const ItemId& item : progress->manifest.items) {
      if (const auto round = sweep::round_of_state(item.name))
        resumption_.checkpoints.push_back(*round);
    }
    std::ranges::sort(resumption_.checkpoints);
  }
  const Job& job = assignment.job;
  schedule::Limits limits{preferred_segments(job), save_every_rounds(job)};
  const std::vector<Footprint> nodes = node_footprints(assignment);
  std::uint64_t checkpoints = saves_ ? most_checkpoints : problem_.rounds();
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const Share& share = assignment.shares[i];
    if (share.memory < nodes[i].least()) {
      refuse("the blocks on {} need at least {} MiB of memory, and may use {} MiB",
             assignment.placement.nodes[i], (nodes[i].least() >> 20) + 1, share.memory >> 20);
    }
    const std::uint64_t memory = usable_memory(assignment, i, nodes[i]) - nodes[i].fixed;
    limits.budgets.push_back({memory, nodes[i].per_slot, nodes[i].per_taped_round});
    largest_state_ = std::max(largest_state_, nodes[i].per_slot);
    if (!saves_) continue;
    // Those that are saved already are not part of the free space.
    checkpoints = std::min(checkpoints,
                           checkpoints_on_disk(share, nodes[i]) + resumption_.checkpoints.size());
  }
  limits.most_checkpoints = static_cast<int>(std::max(checkpoints, fewest_checkpoints));
  const auto plan = [&](const schedule::Resumption& from) {
    if (job.kind == JobKind::forward) return Schedule{{limits.preferred}};
    const schedule::Shape shape = schedule::choose_shape(limits, from).value();
    return Schedule{shape, schedule::work_of(shape, from)};
  };
  whole_ = plan({});
  rest_ = resumption_.tick == 0 ? whole_ : plan(resumption_);
}

std::uint64_t Plan::cell_steps(bool resumed, bool reverse) const {
  const int rounds = problem_.rounds();
  const int tick = resumed ? resumption_.tick : 0;
  const std::uint64_t total = reverse ? work(resumed).rounds + std::min(rounds, 2 * rounds - tick)
                                      : rounds - std::min(tick, rounds);
  const double steps_per_round = static_cast<double>(problem_.steps) / rounds;
  return static_cast<std::uint64_t>(static_cast<double>(total) * steps_per_round) * cells_;
}

int Plan::tick_of(const Position& position) const {
  const int round = position.step / problem_.round_steps;
  return position.phase == Phase::reverse ? 2 * problem_.rounds() - round : round;
}

Position Plan::at_tick(Position beat, int tick) const {
  const int rounds = problem_.rounds();
  beat.phase = tick <= rounds ? Phase::forward : Phase::reverse;
  const int round = tick <= rounds ? tick : 2 * rounds - tick;
  beat.step = std::min(round * problem_.round_steps, problem_.steps);
  return beat;
}

bool comes_before(const Position& left, const Position& right) {
  const auto key = [](const Position& at) {
    return std::tuple(at.evaluation, at.beat, at.phase,
                      at.phase == Phase::reverse ? -at.step : at.step);
  };
  return key(left) < key(right);
}

}  // namespace adhex::driver
