#include "saves/checkpoint_plan.hpp"

#include <algorithm>

#include "protocol/recomputation.hpp"
#include "saves/job_state.hpp"
#include "saves/room.hpp"
#include "sweep/saves.hpp"

namespace adhex::saves {
namespace {

/// A beat computes up to this many times the fewest rounds, so that a loss need not add any.
constexpr double price_of_slack = 1.25;

using Schedule = CheckpointPlan::Schedule;

std::optional<Schedule> plan(const schedule::Limits& limits,
                             const schedule::Resumption& from = {}) {
  const auto shape = schedule::choose_shape(limits, from);
  return shape ? std::optional(Schedule{*shape, schedule::work_of(*shape, from), from})
               : std::nullopt;
}

bool samples_the_beat(const schedule::Shape& shape) {
  return shape.slots >= least_slots_for_a_segment * shape.segments.count(1, shape.segments.rounds);
}

/// Without slack, a loss leaves fewer slots for each stretch between two saved checkpoints. So
/// none should be long.
Schedule plan_with_slack(const Room& room, bool by_the_band) {
  const Schedule tight = plan(room.limits).value();
  const auto safe = plan(room.after_a_loss);
  const bool takes_it = safe && (!by_the_band || samples_the_beat(safe->shape)) &&
                        static_cast<double>(safe->work.rounds) <=
                            price_of_slack * static_cast<double>(tight.work.rounds);
  if (takes_it) return *safe;
  schedule::Limits limits = room.limits;
  limits.spread = true;
  return plan(limits).value();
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

CheckpointPlan::CheckpointPlan(const Assignment& assignment)
    : problem_(assignment.job.problem),
      teams_(assignment.placement.teams(problem_.blocks.size())),
      can_save_(assignment.job.resources.save_every != 0),
      saves_(can_save_ && !assignment.single_machine) {
  for (const model::BlockInfo& block : problem_.blocks) cells_ += block.cells * teams_;
  Room room = room_of(assignment, saves_);
  budgets_ = room.budgets;
  largest_state_ = room.largest_state;
  whole_ = {{room.limits.preferred}};
  const JobState saved = decode_state(assignment.progress ? assignment.progress->state : Bytes());
  if (assignment.progress) {
    for (SavedBeats& beats : saved_beats_of(*assignment.progress, saved)) {
      const schedule::Resumption from{tick_of(beats.at), checkpoints_in(beats.manifest)};
      rests_.push_back({std::move(beats), {whole_.shape, {}, from}});
    }
  }
  if (assignment.job.kind == JobKind::forward) return;
  whole_ = plan_with_slack(room, false);
  if (whole_.work.advances_again && problem_.sleeps && !saved.has_large_checkpoints) {
    Room banded = room_of(assignment, saves_, true);
    const Schedule hopeful = plan_with_slack(banded, true);
    if (samples_the_beat(hopeful.shape) && hopeful.work.rounds < whole_.work.rounds) {
      whole_ = hopeful;
      room = std::move(banded);
      budgets_ = room.budgets;
    }
  }
  for (auto& [beats, rest] : rests_) {
    schedule::Limits limits = room.limits;
    if (beats.segments && suits(*beats.segments, limits.save_every))
      limits.preferred = *beats.segments;
    limits.spread = whole_.shape.spread;
    // The saved checkpoints lie where that depth wanted them. With less they would use it all up,
    // and leave the rest of the beat one slot.
    limits.most_checkpoints = std::max(limits.most_checkpoints, beats.depth);
    rest = plan(limits, rest.from).value();
  }
}

int CheckpointPlan::depth() const {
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
