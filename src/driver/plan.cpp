#include "driver/plan.hpp"

#include <algorithm>
#include <set>

#include "driver/turn.hpp"
#include "sweep/saves.hpp"
#include "sweep/team.hpp"

namespace adhex::driver {
namespace {

/// More than raw parcels would take.
constexpr double most_log_room = 4;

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
    node.log += block.log;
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

/// If all that is left of a job is part of a reverse pass, the most rounds between two saved
/// states.
std::optional<int> longest_stretch_left(const Assignment& assignment, int teams) {
  const auto& progress = assignment.progress;
  const model::Problem& problem = assignment.job.problem;
  if (assignment.job.kind != JobKind::gradient || !progress) return std::nullopt;
  const Position& at = progress->position;
  const Turn turn = Turn::next(problem, decode_state(progress->state).evaluation, teams, true);
  if (at.phase != Phase::reverse || turn.end() < std::ssize(problem.beats)) return std::nullopt;
  std::set<int> ends{at.step / problem.round_steps};
  for (const ItemId& item : progress->manifest.items) {
    if (const auto round = sweep::round_of_state(item.name)) ends.insert(*round);
  }
  int longest = 1;
  int start = 0;
  for (const int end : ends) longest = std::max(longest, end - std::exchange(start, end));
  return longest;
}

}  // namespace

Plan::Plan(const Assignment& assignment)
    : problem_(assignment.job.problem),
      teams_(assignment.placement.teams(problem_.blocks.size())),
      saves_(!assignment.single_machine && assignment.job.kind != JobKind::verify &&
             assignment.job.resources.save_every != 0) {
  for (const model::BlockInfo& block : problem_.blocks) cells_ += block.cells * teams_;
  const std::vector<Footprint> nodes = node_footprints(assignment);
  std::vector<schedule::Budget> budgets;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const Share& share = assignment.shares[i];
    if (share.memory < nodes[i].least()) {
      refuse("the blocks on {} need at least {} MiB of memory, and may use {} MiB",
             assignment.placement.nodes[i], (nodes[i].least() >> 20) + 1, share.memory >> 20);
    }
    const std::uint64_t memory = usable_memory(assignment, i, nodes[i]);
    budgets.push_back({memory - nodes[i].fixed, nodes[i].per_slot, nodes[i].per_taped_round});
    if (nodes[i].per_slot == 0) continue;
    largest_state_ = std::max(largest_state_, nodes[i].per_slot);
    // A node holds about as much for others as for itself, and half of what is left stays free.
    const std::uint64_t spare = share.disk - std::min(share.disk, 2 * nodes[i].disk);
    most_bases_ = std::min(most_bases_, spare / (4 * nodes[i].per_slot));
  }
  if (assignment.job.kind == JobKind::forward) {
    most_bases_ = 0;
  } else if (const auto stretch = longest_stretch_left(assignment, teams_)) {
    // Short stretches need few checkpoints, and a longer tape saves rebuilding them.
    shape_ = schedule::fewest_rounds(*stretch, budgets);
  } else {
    shape_ = schedule::choose_shape(problem_.rounds(), budgets);
  }
  const bool may_log =
      std::ranges::none_of(assignment.interruptions, &Interruption::rules_out_logs);
  if (saves_ && may_log && nodes.size() > 1) plan_logs(std::move(budgets), nodes);
}

/// Logs get only memory that would not have spared a recomputation.
void Plan::plan_logs(std::vector<schedule::Budget> budgets, const std::vector<Footprint>& nodes) {
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    if (budgets[i].bytes < nodes[i].log) return;
    budgets[i].bytes -= nodes[i].log;
  }
  const int rounds = problem_.rounds();
  const auto shape = shape_ ? schedule::choose_shape(rounds, budgets) : schedule::Shape{0, 0};
  if (!shape || (shape_ && shape->tape * (shape->slots + 1) < rounds)) return;
  if (shape_) logged_shape_ = shape;
  log_room_ = most_log_room;
  for (std::size_t i = 0; i < nodes.size(); ++i) {
    const std::uint64_t spare = budgets[i].bytes - shape->slots * budgets[i].per_slot -
                                shape->tape * budgets[i].per_taped_round;
    log_room_ = std::min(log_room_, 1 + static_cast<double>(spare) /
                                            static_cast<double>(std::max(nodes[i].log, 1UL)));
  }
}

std::uint64_t Plan::cell_steps(const Resumption& from, bool reverse, bool logged) const {
  const int rounds = problem_.rounds();
  std::uint64_t total = rounds - std::min(from.tick, rounds);
  if (reverse) {
    int end = from.tick <= rounds ? rounds : 2 * rounds - from.tick;
    total = end;
    for (auto base = from.bases.rbegin(); base != from.bases.rend(); ++base) {
      if (*base >= end) continue;
      total += schedule::computed_rounds(end - *base, *shape(logged));
      end = *base;
    }
    total += schedule::computed_rounds(end, *shape(logged));
  }
  const double steps_per_round = static_cast<double>(problem_.steps) / rounds;
  return static_cast<std::uint64_t>(static_cast<double>(total) * steps_per_round) * cells_;
}

int Plan::tick_of(const Position& position) const {
  const int round = position.step / problem_.round_steps;
  return position.phase == Phase::reverse ? 2 * problem_.rounds() - round : round;
}

std::uint64_t Plan::place_of(const Position& position) const {
  const auto beats = static_cast<int>(problem_.beats.size());
  return sweep::first_place(position.evaluation * beats + position.beat) + tick_of(position);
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
