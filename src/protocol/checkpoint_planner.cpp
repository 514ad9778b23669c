#include "protocol/checkpoint_planner.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "protocol/cost_model.hpp"
#include "protocol/limits.hpp"

namespace adhex {
namespace {

/// A save's record names each.
constexpr std::uint64_t most_checkpoints = 2048;
/// A beat computes up to this many times the fewest rounds, so that a loss need not add any, or so
/// that it need not count on sleeping tiles.
constexpr double price_of_safety = 1.25;
/// An evaluation's time with a lean kernel, over its time without: see journal/true-plans.md.
constexpr double price_of_lean = 1.3;
/// Of an awake tile's state: at the most, and on average over a beat.
constexpr double most_coded_share = 0.45;
constexpr double coded_share = 0.38;
/// So many more of a node's cells may be awake than was guessed.
constexpr double margin = 0.04;
/// A job that has outgrown its plans until it has this much slack counts on its band no more.
constexpr double most_slack = 4;
/// Rounded ghosts have short pasts, and code to small messages. So those pasts get the room that
/// uncoded messages would need, which is over this share of the most that pasts can take.
constexpr double share_of_pasts = 0.2;

std::uint64_t scaled(std::uint64_t bytes, double share) {
  return static_cast<std::uint64_t>(std::ceil(static_cast<double>(bytes) * share));
}

/// With the kernel as they have it.
std::uint64_t least_of(const Weight& blocks) {
  return blocks.fixed + blocks.per_slot + blocks.per_taped_round;
}

/// The share of some blocks' cells that is awake, in the beat that has most.
struct AwakeShare {
  double peak = 0;
  double mean = 0;
  schedule::Course course;  ///< Empty if it is not known, or they are of several teams.
};

/// Of the blocks at these sorted `places` among all teams'. Teams drift apart, so their peaks may
/// fall together.
AwakeShare awake_share(const Awake& awake, double slack, std::span<const Weight> blocks,
                       std::span<const std::size_t> places) {
  const double wider = 1.08 * slack;
  const std::size_t moments = awake.shares.size() / blocks.size();
  std::map<std::size_t, std::vector<double>> teams;
  double tape = 0;
  for (const std::size_t place : places) {
    const std::size_t block = place % blocks.size();
    const auto weight = static_cast<double>(blocks[block].per_taped_round);
    std::vector<double>& sums = teams.try_emplace(place / blocks.size(), moments).first->second;
    for (std::size_t moment = 0; moment < moments; ++moment)
      sums[moment] += wider * weight * awake.shares[block * moments + moment] / 255;
    tape += weight;
  }
  if (moments == 0 || tape == 0) return {1, 1};
  AwakeShare share{margin, margin, {std::vector(awake.phases, margin)}};
  for (const auto& [team, sums] : teams) {
    double busiest_beat = 0;
    for (auto beat = sums.begin(); beat != sums.end(); beat += awake.phases) {
      double so_far = 0;
      for (int phase = 0; double& now : share.course.shares) {
        so_far += beat[phase];
        now = std::max(now, std::min(margin + beat[phase++] / tape, 1.0));
      }
      busiest_beat = std::max(busiest_beat, so_far);
    }
    share.peak += std::ranges::max(sums) / tape;
    share.mean += busiest_beat / awake.phases / tape;
  }
  share.peak = std::min(share.peak, 1.0);
  if (slack > 1) share.mean = std::min(share.mean, 1.0);
  if (teams.size() > 1) share.course = {};
  return share;
}

AwakeShare awake_share_of_all(const Awake& awake, double slack, std::span<const Weight> blocks) {
  std::vector<std::size_t> all(blocks.size());
  std::iota(all.begin(), all.end(), 0);
  return awake_share(awake, slack, blocks, all);
}

/// As how many of the mean size these segments' checkpoints count on the disks.
double mean_checkpoints(const schedule::Segments& segments, const AwakeShare& awake) {
  double sum = 0;
  for (const int first : segments.starts)
    sum += awake.course.at(static_cast<double>(first) / segments.rounds) - margin;
  return sum / std::max(awake.mean - margin, margin);
}

/// Dealt in this order, they keep the nodes about equally awake, as the leader's deal does.
std::vector<std::size_t> by_time_awake(const Awake& awake, std::size_t blocks) {
  const std::size_t moments = awake.shares.size() / blocks;
  std::vector<double> middles(blocks);
  for (std::size_t block = 0; block < blocks; ++block) {
    double sum = 1;
    for (std::size_t moment = 0; moment < moments; ++moment) {
      sum += awake.shares[block * moments + moment];
      middles[block] += static_cast<double>(moment) * awake.shares[block * moments + moment];
    }
    middles[block] /= sum;
  }
  std::vector<std::size_t> order(blocks);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t block) { return middles[block]; });
  return order;
}

bool is_worth_safety(double recomputations, double fewest) {
  return 1 + recomputations <= price_of_safety * (1 + fewest);
}

/// The disks are fullest as the reverse pass begins, since the checkpoints go before the result
/// comes. `step` and `checkpoint` are the shares of their dense sizes. A dense checkpoint is coded
/// too, and that is its margin.
std::uint64_t checkpoints_in(std::uint64_t room, const Weight& blocks, double step,
                             double checkpoint) {
  if (blocks.per_slot == 0) return most_checkpoints;
  return less(room, scaled(blocks.disk_of_steps, step)) / scaled(blocks.per_slot, checkpoint);
}

/// A saved step is never given up, so its chain must leave room for the result, which is smaller
/// than a step. The chain's last change may pass its limit by the gradient's size.
std::uint64_t chain_in(std::uint64_t room, const Weight& blocks) {
  if (blocks.bases == 0) return 0;
  return std::min(less(less(room, blocks.disk_of_steps) / blocks.bases, 1),
                  schedule::longest_chain);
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
  disk_of_steps += other.disk_of_steps;
  disk_of_rest += other.disk_of_rest;
  disk_of_step += other.disk_of_step;
}

std::uint64_t Weight::most_of(std::uint64_t free, std::uint64_t headroom) const {
  const std::uint64_t with_fewest = std::min(least() + (fewest_checkpoints - 1) * per_slot, ample);
  return std::max({least(), less(free, headroom), std::min(free, with_fewest)});
}

std::vector<Weight> block_weights(const Job& job, std::span<const Footprint> prints) {
  std::vector<Weight> weights;
  for (const Footprint& print : prints) {
    const model::BlockInfo& block = job.problem.blocks[weights.size()];
    weights.push_back({print, estimated_seconds(job, block), block.cells, print.disk_of_steps,
                       print.disk_of_rest, print.disk_of_step});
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
          .memory_per_node = job.resources.memory_per_node,
          .registers =
              job.kind == JobKind::fit ? fit::count_registers(job.fit) : fit::RegisterCounts()};
}

bool is_revised(const PlanTerms& terms) {
  return terms.kind == JobKind::fit && terms.segments.rounds <= most_rounds_planned_at_once;
}

double time_factor(double recomputations) {
  return 1 + std::max(recomputations - 1, 0.0) / cost::gradient_in_forward_passes;
}

double CheckpointPlanner::Plan::time() const {
  return time_factor(recomputations) * (is_lean() ? price_of_lean : 1);
}

/// The coded shares were measured with a voltage and one gate. Further states are not rounded, and
/// seldom rest, so they count in full. No job measures these shares, so its slack counts twice.
double CheckpointPlanner::coded(double share) const {
  const Weight& blocks = blocks_.front();
  const double first_two = 2.0 * sizeof(double) * static_cast<double>(blocks.cells);
  return std::lerp(1.0, std::min(share * slack() * slack(), 1.0),
                   std::min(first_two / static_cast<double>(blocks.per_slot + 1), 1.0));
}

/// A job with no guess has cautious plans, and keeps them unless it outgrows even those. Its states
/// may code far worse than those of the fronts that can be guessed.
const Awake& CheckpointPlanner::awake() const {
  const Awake& seen = circumstances_.band.awake;
  return seen.shares.empty() || (guess_.shares.empty() && slack() == 1) ? guess_ : seen;
}

std::optional<int> CheckpointPlanner::evaluations() const {
  return is_revised(terms_) ? circumstances_.evaluations : std::nullopt;
}

bool CheckpointPlanner::has_band() const {
  if (!terms_.sleeps || terms_.kind == JobKind::verify || circumstances_.runs_densely) return false;
  if (slack() == 1) return true;
  // A plan was outgrown. If hardly a tile has slept, the next could count only on the coding.
  const Awake& seen = circumstances_.band.awake;
  return slack() < most_slack &&
         (seen.shares.empty() || awake_share_of_all(seen, slack(), blocks_).mean < 1);
}

std::uint64_t CheckpointPlanner::most_saved() const {
  const auto& manner = circumstances_.manner;
  return manner ? std::min<std::uint64_t>(manner->depth, most_checkpoints) : most_checkpoints;
}

/// A node holds about as much for others as for itself.
std::uint64_t CheckpointPlanner::room_on(std::uint64_t disk, const Weight& blocks) const {
  const std::uint64_t spared =
      circumstances_.saved_registers + terms_.registers.unsaved(evaluations());
  return less(disk / 2, less(blocks.disk_of_rest, spared * blocks.cells * sizeof(double)));
}

/// A node's blocks.
struct CheckpointPlanner::Load {
  Weight weight;
  std::vector<std::size_t> places;  ///< In the placement.
  bool has_neighbours = false;      ///< On other nodes.
  AwakeShare awake{1, 1};
};

std::vector<CheckpointPlanner::Load> CheckpointPlanner::loads_of(
    std::span<const std::uint32_t> node_of_block, std::size_t nodes) const {
  std::vector<Load> loads(nodes);
  for (std::size_t place = 0; place < node_of_block.size(); ++place) {
    loads[node_of_block[place]].weight += blocks_[place % blocks_.size()];
    loads[node_of_block[place]].places.push_back(place);
  }
  for (Load& load : loads) load.has_neighbours = nodes > 1;
  return loads;
}

/// `memory_per_node` also covers the process itself, with its buffers, and the copy that each
/// thread makes while it encodes a save. They get at most a half and a third of what is
/// spare, so that a small limit still leaves room for checkpoints. Seams count in full, since a
/// lean kernel does without them. All of a block's are smaller than its save.
schedule::Budget CheckpointPlanner::budget_of(const Load& load, const Share& share,
                                              Reliance reliance) const {
  // Saves are coded, and mostly made at folds, so this has room for many.
  constexpr std::uint64_t spare_over_saves = 20;
  constexpr std::uint64_t spare_over_bases = 16;
  constexpr std::uint64_t scratch_of_thread = 4 * limits::mebibyte;
  const Weight& needs = load.weight;
  std::uint64_t memory = share.memory;
  const std::uint64_t least = least_of(needs);
  if (const auto& limit = terms_.memory_per_node; limit && *limit >= least) {
    const std::uint64_t copies = std::min(needs.save * share.threads, needs.saves);
    const std::uint64_t seams = std::min(needs.seam * less(share.threads, 1), needs.saves);
    const std::uint64_t above = less(*limit - least, seams);
    const std::uint64_t process = process_bytes + share.threads * scratch_of_thread;
    memory = std::min(
        memory, less(*limit, seams + std::min(process, above / 2) + std::min(copies, above / 3)));
  }
  const bool is_tight = memory < needs.ample;
  const std::uint64_t spare = less(memory, least);
  const std::uint64_t others = needs.saves - needs.save;
  const bool all_at_once = !is_tight || spare / spare_over_saves >= others;
  const std::uint64_t beside_one = all_at_once ? others : spare / spare_over_saves;
  const bool has_bases = !is_tight || spare / spare_over_bases >= needs.bases;
  const AwakeShare& band = load.awake;
  schedule::Budget budget{.per_slot = needs.per_slot,
                          .per_taped_round = needs.per_taped_round,
                          .saves = {needs.save, all_at_once ? UINT64_MAX : beside_one},
                          .codes_ghosts = reliance != Reliance::none_and_uncoded,
                          .chain = has_bases ? chain_in(room_on(share.disk, needs), needs) : 0,
                          .is_tight = is_tight};
  std::uint64_t pasts = load.has_neighbours && budget.codes_ghosts ? needs.pasts : 0;
  if (counts_on_band(reliance)) {
    const double of_mean =
        awake().shares.empty() ? terms_.checkpoint_share * slack() : coded(coded_share) * band.mean;
    const double checkpoint =
        reliance == Reliance::peak ? coded(most_coded_share) * band.peak : of_mean;
    const std::uint64_t for_messages = scaled(needs.pasts, share_of_pasts);
    pasts = less(scaled(pasts, coded(share_of_pasts) * band.peak), for_messages);
    budget.savings = {band.peak, std::min(checkpoint, 1.0), for_messages + pasts};
  }
  const std::uint64_t bases = budget.chain > 0 ? needs.bases : 0;
  const std::uint64_t rest =
      less(memory, needs.fixed - needs.passing() + needs.passing(beside_one) + bases);
  budget.bytes = less(rest, pasts);
  const std::uint64_t of_one_round = needs.per_slot + needs.per_taped_round;
  if (!is_tight || budget.bytes < of_one_round) return budget;
  // The pairs take their memory back, so there must be a later plan that does without it.
  const bool has_later_plan = rest >= needs.pasts + of_one_round;
  const int idle = terms_.registers.absent(has_later_plan ? evaluations() : std::nullopt);
  budget.lent = idle * needs.cells * sizeof(double);
  return budget;
}

/// A full disk's copies go to another, and all being full only costs saves. So these are of all
/// blocks together, and have less margin than those for memory. Of two steps, at most one is likely
/// to lie between folds, where it has the accumulators.
std::pair<double, double> CheckpointPlanner::sizes_on_disks(Reliance reliance) const {
  constexpr double dense_with_margin = 1.25;
  constexpr double of_two_steps = 0.6;
  if (!counts_on_band(reliance)) return {1, dense_with_margin};
  const double share = terms_.checkpoint_share;
  if (awake().shares.empty()) return {share, share < 1 ? 0.6 * share : dense_with_margin};
  const AwakeShare all = awake_share_of_all(awake(), slack(), blocks_);
  const double sampled = reliance == Reliance::peak ? all.peak : all.mean - margin;
  return {of_two_steps * all.peak, coded(coded_share) * std::max(sampled, margin)};
}

schedule::Limits CheckpointPlanner::limits_of(std::span<const Load> loads,
                                              std::span<const Share> shares,
                                              Reliance reliance) const {
  schedule::Limits limits{terms_.segments, terms_.save_every};
  if (!saves() && !circumstances_.has_archive)
    limits.preferred = unsaved_segments(terms_, loads.front().weight.per_taped_round);
  std::uint64_t checkpoints = saves() ? most_checkpoints : terms_.segments.rounds;
  // It saves if a second machine joins.
  if (terms_.can_save) checkpoints = std::min(checkpoints, most_saved());
  const auto [step, checkpoint] = sizes_on_disks(reliance);
  for (std::size_t node = 0; node < loads.size(); ++node) {
    const Share& share = shares[node];
    limits.budgets.push_back(budget_of(loads[node], share, reliance));
    if (!saves()) continue;
    const Weight& blocks = loads[node].weight;
    checkpoints = std::min(
        checkpoints, circumstances_.saved_checkpoints +
                         checkpoints_in(room_on(share.disk, blocks), blocks, step, checkpoint));
  }
  limits.most_checkpoints = static_cast<int>(std::max(checkpoints, fewest_checkpoints));
  return limits;
}

/// With fewer slots, the checkpoints in them may all be of the rounds in which a block is awake.
bool CheckpointPlanner::suits(Reliance reliance, const schedule::Shape& shape) {
  constexpr double least_slots_for_a_segment = 0.7;
  const int segments = shape.segments.count(1, shape.segments.rounds);
  return reliance != Reliance::mean || shape.slots >= least_slots_for_a_segment * segments;
}

/// If that costs little, the plan still fits once the other nodes have taken over any one's blocks.
/// Otherwise a loss leaves fewer slots for each stretch between two saved checkpoints, so none
/// should be long. Nor should it in any job that saves, since none is made while a stretch is
/// recomputed.
std::optional<CheckpointPlanner::Plan> CheckpointPlanner::plan_with(
    Reliance reliance, std::span<const Load> loads, std::span<const Share> shares) const {
  const schedule::Limits limits = limits_of(loads, shares, reliance);
  Plan plan{{limits.preferred}, limits, limits.budgets};
  if (terms_.kind == JobKind::forward) return plan;
  for (schedule::Budget& budget : plan.limits.budgets) budget = budget.with_savings();
  const std::optional<schedule::Shape> tight = schedule::choose_shape(plan.limits);
  if (!tight || !suits(reliance, *tight)) return std::nullopt;

  schedule::Limits after_a_loss = plan.limits;
  const Weight& largest = *std::ranges::max_element(blocks_, {}, &Weight::least);
  std::size_t most_blocks = 0;
  for (const Load& load : loads) most_blocks = std::max(most_blocks, load.places.size());
  const std::size_t heirs = saves() ? loads.size() - 1 : 0;
  for (std::size_t node = 0; heirs > 0 && node < loads.size(); ++node) {
    const Share& share = shares[node];
    if (share.most_memory == 0) continue;
    Load heir = loads[node];
    for (std::size_t more = 0; more * heirs < most_blocks; ++more) heir.weight += largest;
    schedule::Budget crowded = budget_of(heir, {share.most_memory, share.disk, share.threads},
                                         std::max(reliance, Reliance::none_and_uncoded));
    crowded.savings = plan.budgets[node].savings;
    after_a_loss.budgets.push_back(crowded.with_savings());
  }
  const std::optional<schedule::Shape> safe = schedule::choose_shape(after_a_loss);
  const bool is_safe = safe && suits(reliance, *safe) &&
                       is_worth_safety(recomputations(*safe), recomputations(*tight));
  plan.shape = is_safe ? *safe : *tight;
  plan.shape.spread = !is_safe || saves();
  plan.recomputations = recomputations(plan.shape);
  return plan;
}

/// Such a plan is tight at every moment, so it leaves some memory free if that costs few more
/// checkpoints. Those count at their largest, since a beat near a fit has a wider band than was
/// guessed. A team's own blocks keep in step, but a node's teams do not.
std::optional<CheckpointPlanner::Plan> CheckpointPlanner::tapered_plan(
    std::span<const Load> loads, std::span<const Share> shares) const {
  struct Try {
    double fill;
    int most_shortening;  ///< Of the mean segment, beside the preferred.
  };
  const auto is_unknown = [](const Load& load) { return load.awake.course.shares.empty(); };
  if (std::ranges::any_of(loads, is_unknown)) return std::nullopt;
  const AwakeShare all = awake_share_of_all(awake(), slack(), blocks_);
  schedule::Limits limits = limits_of(loads, shares, Reliance::mean);
  const int rounds = limits.preferred.rounds;
  for (const auto [fill, most_shortening] : {Try{0.8, 2}, Try{0.9, 3}, Try{1, 4}}) {
    limits.rooms.clear();
    for (std::size_t node = 0; const schedule::Budget& budget : limits.budgets) {
      limits.rooms.push_back({fill * static_cast<double>(budget.in_beat()),
                              static_cast<double>(budget.per_taped_round),
                              coded(most_coded_share) * static_cast<double>(budget.per_slot),
                              loads[node++].awake.course});
    }
    const std::optional<schedule::Shape> shape = schedule::choose_shape(limits);
    if (!shape || std::cmp_greater(shape->slots, most_saved())) continue;
    if (shape->slots < most_shortening * limits.preferred.count(0, rounds) &&
        mean_checkpoints(shape->segments, all) <= limits.most_checkpoints)
      return Plan{*shape, limits, limits.budgets, 1};
  }
  return std::nullopt;
}

std::optional<CheckpointPlanner::Plan> CheckpointPlanner::plan_as_given(
    std::span<const std::uint32_t> node_of_block, std::span<const Share> shares) const {
  if (shares.empty()) return std::nullopt;
  std::vector<Load> loads = loads_of(node_of_block, shares.size());
  const auto fits = [](const Load& load, const Share& share) {
    return least_of(load.weight) <= share.memory;
  };
  if (!std::ranges::equal(loads, shares, fits)) return std::nullopt;
  const auto& manner = circumstances_.manner;
  if (manner && !manner->codes_ghosts) return plan_with(Reliance::none_and_uncoded, loads, shares);
  std::optional<Plan> dense = plan_with(Reliance::none, loads, shares);
  if (dense && dense->recomputations <= 1) return dense;
  std::optional<Plan> uncoded =
      manner ? std::nullopt : plan_with(Reliance::none_and_uncoded, loads, shares);
  const auto pays = [&](double fewer) {
    return fewer <= 1 || !is_worth_safety(dense->recomputations, fewer);
  };
  if (!dense || (uncoded && pays(uncoded->recomputations))) dense = std::move(uncoded);
  if ((!dense && !manner) || !has_band()) return dense;
  const double densely = dense ? dense->recomputations : INFINITY;
  for (Load& load : loads) load.awake = awake_share(awake(), slack(), blocks_, load.places);
  std::optional<Plan> by_mean = plan_with(Reliance::mean, loads, shares);
  if (by_mean && by_mean->recomputations <= 1) return by_mean;
  if (std::optional<Plan> tapered = tapered_plan(loads, shares)) return tapered;
  if (by_mean && by_mean->recomputations < densely) return by_mean;
  if (awake().shares.empty()) return dense;
  std::optional<Plan> by_peak = plan_with(Reliance::peak, loads, shares);
  if (by_peak && !is_worth_safety(densely, by_peak->recomputations)) return by_peak;
  return dense;
}

std::optional<CheckpointPlanner::Plan> CheckpointPlanner::plan(
    std::span<const std::uint32_t> node_of_block, std::span<const Share> shares) const {
  const auto& manner = circumstances_.manner;
  std::optional<Plan> roomy =
      manner && manner->is_lean ? std::nullopt : plan_as_given(node_of_block, shares);
  const Weight& block = blocks_.front();
  if ((manner && !manner->is_lean) || (roomy && roomy->time() <= price_of_lean) ||
      block.spared_if_lean + block.spared_per_round == 0)
    return roomy;
  std::vector<Weight> blocks(blocks_.begin(), blocks_.end());
  for (Weight& one : blocks) one.make_lean();
  std::optional<Plan> lean = CheckpointPlanner(terms_, blocks, guess_, circumstances_)
                                 .plan_as_given(node_of_block, shares);
  if (!lean) return roomy;
  for (schedule::Budget& budget : lean->budgets) budget.is_lean = true;
  return roomy && roomy->time() <= lean->time() ? roomy : lean;
}

/// Frequent saves make a job recompute more than once even with ample memory.
double CheckpointPlanner::slowdown(std::span<const std::uint32_t> node_of_block,
                                   std::span<const Share> shares) const {
  const std::optional<Plan> given = plan(node_of_block, shares);
  if (!given || given->time() <= 1) return 1;
  std::vector<Share> ample;
  for (const Load& load : loads_of(node_of_block, shares.size()))
    ample.push_back({load.weight.ample, any_disk});
  PlanTerms unlimited = terms_;
  unlimited.memory_per_node.reset();
  const CheckpointPlanner planner(unlimited, blocks_, guess_, circumstances_);
  const double fewest = planner.plan(node_of_block, ample).value_or(*given).recomputations;
  return std::max(given->time() / time_factor(fewest), 1.0);
}

std::optional<CheckpointPlanner::Plan> CheckpointPlanner::plan_on(std::size_t machines,
                                                                  const Share& machine) const {
  machines = std::min(machines, blocks_.size());
  std::vector<std::uint32_t> node_of_block(blocks_.size());
  for (std::size_t turn = 0; const std::size_t block : by_time_awake(awake(), blocks_.size()))
    node_of_block[block] = static_cast<std::uint32_t>(turn++ % machines);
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
    return !calm || calm->time() > 1 || !plan_on(machines - losses, machine);
  };
  std::vector<std::size_t> counts(blocks_.size());
  std::iota(counts.begin(), counts.end(), losses + 1);
  const auto enough = std::ranges::partition_point(counts, too_few);
  return enough == counts.end() ? std::nullopt : std::optional(*enough);
}

}  // namespace adhex
