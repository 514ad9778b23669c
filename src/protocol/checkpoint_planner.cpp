#include "protocol/checkpoint_planner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "protocol/cost_model.hpp"
#include "protocol/limits.hpp"

namespace adhex {
namespace {

/// A save's record names each.
constexpr std::uint64_t most_checkpoints = 2048;
/// A beat computes up to this many times the fewest rounds, so that a loss need not add any, or so
/// that it need not count on sleeping tiles.
constexpr double price_of_safety = 1.25;
/// Of an awake tile's state.
constexpr double coded_share = 0.45;

std::uint64_t less(std::uint64_t bytes, std::uint64_t by) { return bytes - std::min(bytes, by); }

std::uint64_t scaled(std::uint64_t bytes, double share) {
  return static_cast<std::uint64_t>(std::ceil(static_cast<double>(bytes) * share));
}

/// The share of some blocks' cells that is awake, in the beat that has most.
struct AwakeShare {
  double peak = 0;
  double mean = 0;
};

/// Of the blocks at these sorted `places` among all teams'. Teams drift apart, so their peaks may
/// fall together.
AwakeShare awake_share(const Awake& awake, std::span<const Weight> blocks,
                       std::span<const std::size_t> places) {
  constexpr double margin = 0.05;
  const std::size_t moments = awake.shares.size() / blocks.size();
  std::map<std::size_t, std::vector<double>> teams;
  double tape = 0;
  for (const std::size_t place : places) {
    const std::size_t block = place % blocks.size();
    const auto weight = static_cast<double>(blocks[block].per_taped_round);
    std::vector<double>& sums = teams.try_emplace(place / blocks.size(), moments).first->second;
    for (std::size_t moment = 0; moment < moments; ++moment)
      sums[moment] += weight * awake.shares[block * moments + moment] / 255;
    tape += weight;
  }
  if (moments == 0 || tape == 0) return {1, 1};
  AwakeShare share{margin, margin};
  for (const auto& [team, sums] : teams) {
    double busiest_beat = 0;
    for (auto beat = sums.begin(); beat != sums.end(); beat += awake.phases)
      busiest_beat = std::max(busiest_beat, std::accumulate(beat, beat + awake.phases, 0.0));
    share.peak += std::ranges::max(sums) / tape;
    share.mean += busiest_beat / awake.phases / tape;
  }
  return {std::min(share.peak, 1.0), share.mean};
}

/// With fewer slots, the checkpoints in them may all be of the rounds in which a block is awake.
bool samples_the_beat(const schedule::Shape& shape) {
  constexpr double least_slots_for_a_segment = 0.7;
  return shape.slots >= least_slots_for_a_segment * shape.segments.count(1, shape.segments.rounds);
}

bool is_worth_safety(double recomputations, double fewest) {
  return 1 + recomputations <= price_of_safety * (1 + fewest);
}

/// A node holds about as much for others as for itself, and leaves a fifth of the rest free. That
/// is margin enough, so `size` loses its own: a full disk only costs saves.
std::uint64_t checkpoints_on(std::uint64_t disk, const Weight& blocks, const Circumstances& past,
                             double size) {
  if (blocks.per_slot == 0) return most_checkpoints;
  const double mean = size < 1 ? size / 2 : 1;
  const std::uint64_t other =
      less(blocks.disk_of_rest, past.saved_registers * blocks.cells * sizeof(double)) +
      scaled(blocks.disk_of_steps, size);
  return past.saved_checkpoints + less(disk, 2 * other) * 2 / (5 * scaled(blocks.per_slot, mean));
}

/// Checkpoints that no disk gets are cheap, so a large tape is then cut to half its length.
schedule::Segments unsaved_segments(const PlanTerms& terms, std::uint64_t per_taped_round) {
  constexpr std::uint64_t large_tape = 256 * limits::mebibyte;
  const schedule::Segments& usual = terms.segments;
  if (!terms.sleeps || usual.length * per_taped_round < large_tape) return usual;
  return schedule::Segments::cut(usual.rounds, terms.save_every, (usual.length + 1) / 2);
}

}  // namespace

void Weight::operator+=(const Weight& other) {
  MemoryNeeds::operator+=(other);
  seconds += other.seconds;
  cells += other.cells;
  save = std::max(save, other.save);
  spared_by_coding += other.spared_by_coding;
  disk_of_steps += other.disk_of_steps;
  disk_of_rest += other.disk_of_rest;
}

std::uint64_t Weight::most_of(std::uint64_t free, std::uint64_t headroom) const {
  const std::uint64_t with_fewest = std::min(least() + (fewest_checkpoints - 1) * per_slot, ample);
  return std::max({least(), less(free, headroom), std::min(free, with_fewest)});
}

std::vector<Weight> block_weights(const Job& job, std::span<const Footprint> prints) {
  std::vector<Weight> weights;
  for (const Footprint& print : prints) {
    const model::BlockInfo& block = job.problem.blocks[weights.size()];
    weights.push_back({print, estimated_seconds(job, block), block.cells, print.save,
                       print.spared_by_coding, print.disk_of_steps,
                       print.disk - print.disk_of_inputs - print.disk_of_steps});
  }
  return weights;
}

PlanTerms plan_terms(const Job& job) {
  return {.kind = job.kind,
          .segments = preferred_segments(job),
          .save_every = save_every_rounds(job),
          .can_save = job.resources.save_every != 0,
          .sleeps = job.problem.sleeps,
          .checkpoint_share = checkpoint_share(job),
          .memory_per_node = job.resources.memory_per_node};
}

double time_factor(double recomputations) {
  return 1 + std::max(recomputations - 1, 0.0) / cost::gradient_in_forward_passes;
}

/// A node's blocks.
struct CheckpointPlanner::Load {
  Weight weight;
  std::vector<std::size_t> places;  ///< In the placement.
  std::uint64_t inherited = 0;      ///< The further blocks in `weight`, of a lost node.
  AwakeShare awake{1, 1};
};

std::vector<CheckpointPlanner::Load> CheckpointPlanner::loads_of(
    std::span<const std::uint32_t> node_of_block, std::size_t nodes) const {
  std::vector<Load> loads(nodes);
  for (std::size_t place = 0; place < node_of_block.size(); ++place) {
    loads[node_of_block[place]].weight += blocks_[place % blocks_.size()];
    loads[node_of_block[place]].places.push_back(place);
  }
  return loads;
}

/// `memory_per_node` also covers the process itself, with its buffers, and the copy that each
/// thread makes while it encodes a save. They get at most a half and a third of what is spare,
/// so that a small limit still leaves room for checkpoints.
schedule::Budget CheckpointPlanner::budget_of(const Load& load, std::uint64_t memory, int threads,
                                              Reliance reliance) const {
  const Weight& needs = load.weight;
  if (const auto& limit = terms_.memory_per_node; limit && *limit >= needs.least()) {
    const std::uint64_t copies =
        needs.save * std::min<std::uint64_t>(threads, load.places.size() + load.inherited);
    const std::uint64_t spare = *limit - needs.least();
    memory =
        std::min(memory, *limit - std::min(process_bytes, spare / 2) - std::min(copies, spare / 3));
  }
  schedule::Budget budget{less(memory, needs.fixed), needs.per_slot, needs.per_taped_round};
  const AwakeShare& awake = load.awake;
  if (reliance == Reliance::peak) {
    budget.savings = {awake.peak, coded_share * awake.peak};
    budget.bytes += needs.spared_by_coding;
  } else if (reliance == Reliance::mean && guess_.shares.empty()) {
    budget.savings.checkpoint = terms_.checkpoint_share;
  } else if (reliance == Reliance::mean) {
    budget.savings = {awake.peak, std::min(terms_.checkpoint_share, coded_share * awake.mean),
                      terms_.save_every % schedule::fold_rounds == 0 ? needs.between_folds : 0};
  }
  return budget;
}

schedule::Limits CheckpointPlanner::limits_of(std::span<const Load> loads,
                                              std::span<const Share> shares,
                                              Reliance reliance) const {
  schedule::Limits limits{terms_.segments, terms_.save_every};
  if (!saves() && !circumstances_.has_archive)
    limits.preferred = unsaved_segments(terms_, loads.front().weight.per_taped_round);
  std::uint64_t checkpoints = saves() ? most_checkpoints : terms_.segments.rounds;
  // It saves if a second machine joins.
  if (terms_.can_save) checkpoints = std::min(checkpoints, most_checkpoints);
  const double size = reliance == Reliance::none ? 1 : terms_.checkpoint_share;
  for (std::size_t node = 0; node < loads.size(); ++node) {
    const Share& share = shares[node];
    limits.budgets.push_back(budget_of(loads[node], share.memory, share.threads, reliance));
    if (!saves()) continue;
    checkpoints =
        std::min(checkpoints, checkpoints_on(share.disk, loads[node].weight, circumstances_, size));
  }
  limits.most_checkpoints = static_cast<int>(std::max(checkpoints, fewest_checkpoints));
  return limits;
}

/// If that costs little, the plan still fits once the other nodes have taken over any one's blocks.
/// Otherwise a loss leaves fewer slots for each stretch between two saved checkpoints, so none
/// should be long.
std::optional<CheckpointPlanner::Plan> CheckpointPlanner::plan_with(
    Reliance reliance, std::span<const Load> loads, std::span<const Share> shares) const {
  const schedule::Limits limits = limits_of(loads, shares, reliance);
  Plan plan{{limits.preferred}, limits, limits.budgets};
  if (terms_.kind == JobKind::forward) return plan;
  for (schedule::Budget& budget : plan.limits.budgets) budget = budget.with_savings();
  const std::optional<schedule::Shape> tight = schedule::choose_shape(plan.limits);
  if (!tight) return std::nullopt;

  schedule::Limits after_a_loss = plan.limits;
  const Weight& largest = *std::ranges::max_element(blocks_, {}, &Weight::least);
  std::size_t most_blocks = 0;
  for (const Load& load : loads) most_blocks = std::max(most_blocks, load.places.size());
  const std::size_t heirs = saves() ? loads.size() - 1 : 0;
  for (std::size_t node = 0; heirs > 0 && node < loads.size(); ++node) {
    const Share& share = shares[node];
    if (share.most_memory == 0) continue;
    Load heir = loads[node];
    for (; heir.inherited * heirs < most_blocks; ++heir.inherited) heir.weight += largest;
    schedule::Budget crowded = budget_of(heir, share.most_memory, share.threads, reliance);
    crowded.savings = plan.budgets[node].savings;
    after_a_loss.budgets.push_back(crowded.with_savings());
  }
  const std::optional<schedule::Shape> safe = schedule::choose_shape(after_a_loss);
  if (safe && (reliance != Reliance::mean || samples_the_beat(*safe)) &&
      is_worth_safety(recomputations(*safe), recomputations(*tight))) {
    plan.shape = *safe;
  } else {
    plan.shape = *tight;
    plan.shape.spread = true;
  }
  plan.recomputations = recomputations(plan.shape);
  return plan;
}

std::optional<CheckpointPlanner::Plan> CheckpointPlanner::plan(
    std::span<const std::uint32_t> node_of_block, std::span<const Share> shares) const {
  if (shares.empty()) return std::nullopt;
  std::vector<Load> loads = loads_of(node_of_block, shares.size());
  const auto fits = [](const Load& load, const Share& share) {
    return load.weight.least() <= share.memory;
  };
  if (!std::ranges::equal(loads, shares, fits)) return std::nullopt;
  std::optional<Plan> dense = plan_with(Reliance::none, loads, shares);
  if (!dense || dense->recomputations <= 1 || !has_band() || circumstances_.has_outgrown_band)
    return dense;
  for (Load& load : loads) load.awake = awake_share(guess_, blocks_, load.places);
  std::optional<Plan> by_mean = plan_with(Reliance::mean, loads, shares);
  if (by_mean && samples_the_beat(by_mean->shape) &&
      by_mean->recomputations < dense->recomputations)
    return by_mean;
  if (guess_.shares.empty()) return dense;
  std::optional<Plan> by_peak = plan_with(Reliance::peak, loads, shares);
  if (by_peak && !is_worth_safety(dense->recomputations, by_peak->recomputations)) return by_peak;
  return dense;
}

/// Frequent saves make a job recompute more than once even with ample memory.
double CheckpointPlanner::slowdown(std::span<const std::uint32_t> node_of_block,
                                   std::span<const Share> shares) const {
  const std::optional<Plan> given = plan(node_of_block, shares);
  if (!given || given->recomputations <= 1) return 1;
  std::vector<Share> ample;
  for (const Load& load : loads_of(node_of_block, shares.size()))
    ample.push_back({load.weight.ample, any_disk});
  PlanTerms unlimited = terms_;
  unlimited.memory_per_node.reset();
  const CheckpointPlanner planner(unlimited, blocks_, guess_, circumstances_);
  const double fewest = planner.plan(node_of_block, ample).value_or(*given).recomputations;
  return std::max(time_factor(given->recomputations) / time_factor(fewest), 1.0);
}

std::optional<CheckpointPlanner::Plan> CheckpointPlanner::plan_on(std::size_t machines,
                                                                  const Share& machine) const {
  machines = std::min(machines, blocks_.size());
  std::vector<std::uint32_t> node_of_block(blocks_.size());
  for (std::size_t block = 0; block < blocks_.size(); ++block)
    node_of_block[block] = static_cast<std::uint32_t>(block % machines);
  std::vector<Share> shares;
  for (const Load& load : loads_of(node_of_block, machines)) {
    const std::uint64_t most =
        std::min({load.weight.most_of(machine.memory, machine.memory / headroom_divisor),
                  machine.memory, terms_.memory_per_node.value_or(machine.memory)});
    shares.push_back({std::min(load.weight.ample, most), machine.disk, machine.threads});
  }
  return plan(node_of_block, shares);
}

std::optional<std::size_t> CheckpointPlanner::fewest_machines(const Share& machine,
                                                              std::size_t losses) const {
  const auto too_few = [&](std::size_t machines) {
    const std::optional<Plan> calm = plan_on(machines, machine);
    return !calm || calm->recomputations > 1 || !plan_on(machines - losses, machine);
  };
  std::vector<std::size_t> counts(blocks_.size());
  std::iota(counts.begin(), counts.end(), losses + 1);
  const auto enough = std::ranges::partition_point(counts, too_few);
  return enough == counts.end() ? std::nullopt : std::optional(*enough);
}

double CheckpointPlanner::peak_of_tape() const {
  std::vector<std::size_t> all(blocks_.size());
  std::iota(all.begin(), all.end(), 0);
  return has_band() ? awake_share(guess_, blocks_, all).peak : 1;
}

}  // namespace adhex
