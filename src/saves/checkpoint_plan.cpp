#include "saves/checkpoint_plan.hpp"

#include <algorithm>

#include "saves/job_state.hpp"
#include "sweep/saves.hpp"

namespace adhex::saves {
namespace {

CheckpointPlan::Schedule schedule_of(const schedule::Shape& shape,
                                     const schedule::Resumption& from = {}) {
  return {shape, schedule::work_of(shape, from), from};
}

/// Those of the save itself, and those that it has left over.
std::vector<SavedBeats> saved_beats_of(const Progress& progress, const JobState& state) {
  std::vector<SavedBeats> all = progress.left_over;
  std::vector<std::string> names;
  for (const ItemId& id : progress.manifest.items) {
    if (sweep::Item::named(id.name).is_of_sweep()) names.push_back(id.name);
  }
  if (names.empty()) return all;
  const int first = progress.position.beat;
  Manifest manifest = progress.manifest.only(names);
  manifest.first_beats = progress.manifest.first_beats;
  for (const ItemId& id : manifest.items) manifest.first_beats.try_emplace(id.epoch, first);
  all.insert(all.begin(), {first, first + state.evaluation.batch_beats, progress.position,
                           state.segments, state.depth, std::move(manifest)});
  return all;
}

/// Each regular save must fall on the end of a segment. A job that goes on from its archive may
/// have another save_every than the one that cut them.
bool suits(const schedule::Segments& segments, int save_every) {
  return save_every % segments.period == 0 || save_every >= segments.rounds;
}

std::vector<int> checkpoints_in(const Manifest& manifest) {
  std::vector<int> rounds;
  for (const ItemId& id : manifest.items) {
    const auto item = sweep::Item::named(id.name);
    if (item.kind == sweep::Item::Kind::state) rounds.push_back(item.number);
  }
  std::ranges::sort(rounds);
  return rounds;
}

}  // namespace

Circumstances circumstances_of(const std::optional<Progress>& progress, bool single_machine) {
  Circumstances circumstances{.single_machine = single_machine, .evaluations = 0};
  if (!progress) return circumstances;
  JobState state = decode_state(progress->state);
  circumstances.runs_densely = state.runs_densely;
  circumstances.band = std::move(state.band);
  circumstances.evaluations = state.evaluations;
  for (const ItemId& id : progress->manifest.items) {
    const auto item = sweep::Item::named(id.name);
    circumstances.saved_checkpoints += item.kind == sweep::Item::Kind::state ? 1 : 0;
    circumstances.saved_registers += item.is_of_sweep() ? 0 : 1;
  }
  return circumstances;
}

CheckpointPlan::CheckpointPlan(const Assignment& assignment)
    : assignment_(assignment),
      problem_(assignment.job.problem),
      terms_(plan_terms(assignment.job)),
      blocks_(block_weights(assignment.job, footprints(assignment.job))),
      circumstances_(circumstances_of(assignment.progress, assignment.single_machine)),
      teams_(assignment.placement.teams(problem_.blocks.size())),
      can_save_(assignment.job.resources.save_every != 0),
      saves_(can_save_ && !assignment.single_machine) {
  for (const model::BlockInfo& block : problem_.blocks) cells_ += block.cells * teams_;
  const Job& job = assignment.job;
  const Placement& placement = assignment.placement;
  std::vector<Weight> nodes(placement.nodes.size());
  for (std::size_t place = 0; place < placement.node_of_block.size(); ++place)
    nodes[placement.node_of_block[place]] += blocks_[place % blocks_.size()];
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    const std::uint64_t memory = assignment.shares[node].memory;
    if (memory < nodes[node].least()) {
      refuse("the blocks on {} need at least {} MiB of memory, and may use {} MiB",
             placement.nodes[node], (nodes[node].least() >> 20) + 1, memory >> 20);
    }
    largest_state_ = std::max(largest_state_, nodes[node].per_slot);
  }
  circumstances_.has_archive = assignment.archive_period.has_value();
  // The guess takes time, and a job with ample room has no use for it.
  CheckpointPlanner::Plan plan = choose().value();
  const auto rests_on_more = [](const schedule::Budget& budget) {
    return budget.savings.any() || budget.lent > 0;
  };
  if (plan.time() > 1 || circumstances_.has_outgrown_a_plan() ||
      std::ranges::any_of(plan.budgets, rests_on_more)) {
    guess_ = guess_awake(job);
    plan = choose().value();
  }
  budgets_ = plan.budgets;
  whole_ = {plan.shape};
  const JobState saved = decode_state(assignment.progress ? assignment.progress->state : Bytes());
  if (assignment.progress) {
    for (SavedBeats& beats : saved_beats_of(*assignment.progress, saved)) {
      const schedule::Resumption from{tick_of(beats.at), checkpoints_in(beats.manifest)};
      rests_.push_back({std::move(beats), {whole_.shape, {}, from}});
    }
  }
  if (assignment.job.kind == JobKind::forward) return;
  whole_ = schedule_of(plan.shape);
  for (auto& [beats, rest] : rests_) {
    schedule::Limits limits = plan.limits;
    if (limits.rooms.empty() && beats.segments && suits(*beats.segments, limits.save_every))
      limits.preferred = *beats.segments;
    limits.spread = whole_.shape.spread;
    // The saved checkpoints lie where that depth wanted them. With less they would use it all up,
    // and leave the rest of the beat one slot.
    limits.most_checkpoints = std::max(limits.most_checkpoints, beats.depth);
    rest = schedule_of(schedule::choose_shape(limits, rest.from).value(), rest.from);
  }
  // The names of the epoch's pieces are as long as the deepest plan's records allow.
  if (is_tight() && is_revised(terms_))
    circumstances_.manner = {plan.is_lean(), budgets_.front().codes_ghosts, 2 * depth()};
}

std::optional<CheckpointPlanner::Plan> CheckpointPlan::choose() const {
  const Awake none;
  return CheckpointPlanner(terms_, blocks_, guess_ ? *guess_ : none, circumstances_)
      .plan(assignment_.placement.node_of_block, assignment_.shares);
}

bool CheckpointPlan::revise(const BandNotes& band, int evaluations) {
  if (!circumstances_.manner) return false;
  circumstances_.band = band.seen();
  circumstances_.runs_densely = band.runs_densely();
  circumstances_.evaluations = evaluations;
  const std::optional<CheckpointPlanner::Plan> plan = choose();
  if (!plan) return false;
  budgets_ = plan->budgets;
  whole_ = schedule_of(plan->shape);
  return true;
}

int CheckpointPlan::depth() const {
  if (circumstances_.manner) return circumstances_.manner->depth;
  int most = whole_.shape.depth;
  for (const Rest& rest : rests_) most = std::max(most, rest.schedule.shape.depth);
  return most;
}

std::uint64_t CheckpointPlan::cell_steps(const Schedule& schedule, bool reverse) const {
  const int rounds = problem_.rounds();
  const int tick = schedule.from.tick;
  const std::uint64_t total = reverse ? schedule.work.rounds + std::min(rounds, 2 * rounds - tick)
                                      : rounds - std::min(tick, rounds);
  const double steps_per_round = static_cast<double>(problem_.steps) / rounds;
  return static_cast<std::uint64_t>(static_cast<double>(total) * steps_per_round) * cells_;
}

int CheckpointPlan::tick_of(const Position& position) const {
  const int round = position.step / problem_.round_steps;
  return position.phase == Phase::reverse ? 2 * problem_.rounds() - round : round;
}

Position CheckpointPlan::at_tick(Position beat, int tick) const {
  const int rounds = problem_.rounds();
  beat.phase = tick <= rounds ? Phase::forward : Phase::reverse;
  const int round = tick <= rounds ? tick : 2 * rounds - tick;
  beat.step = std::min(round * problem_.round_steps, problem_.steps);
  return beat;
}

bool comes_before(const Position& left, const Position& right) {
  const auto key = [](const Position& at) {
    const bool coarse = at.phase == Phase::coarse;
    return std::tuple(at.evaluation, at.beat, coarse ? Phase::loading : at.phase, coarse,
                      at.phase == Phase::reverse ? -at.step : at.step);
  };
  return key(left) < key(right);
}

}  // namespace adhex::saves
