#include "sim/work_audit.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "saves/checkpoint_plan.hpp"
#include "saves/job_state.hpp"

namespace adhex::sim {
namespace {

using sweep::ComputedRound;

int tick_of(const Position& at, const model::Problem& problem) {
  const int round = at.step / problem.round_steps;
  return at.phase == Phase::reverse ? 2 * problem.rounds() - round : round;
}

/// Of all passes, from the beat's first tick on.
std::uint64_t planned_rounds(const sweep::Forward& beat) {
  const int rounds = beat.shape.segments.rounds;
  if (!beat.reversed) return rounds - beat.from.tick;
  return schedule::work_of(beat.shape, beat.from).rounds +
         std::min(rounds, 2 * rounds - beat.from.tick);
}

bool has_memory(const schedule::Limits& limits, const schedule::Shape& shape) {
  return std::ranges::all_of(limits.budgets, [&](const schedule::Budget& budget) {
    return shape.slots * budget.per_slot + shape.segments.length * budget.per_taped_round <=
           budget.bytes;
  });
}

/// If the rounds from each saved checkpoint to the next are done as a calm run in this room would.
std::uint64_t rounds_by_gaps(const schedule::Limits& limits, const schedule::Resumption& from) {
  const schedule::Shape calm = schedule::choose_shape(limits).value();
  int end = std::min(calm.segments.rounds, 2 * calm.segments.rounds - from.tick);
  std::uint64_t rounds = 2ULL * end;
  for (auto below = static_cast<int>(from.checkpoints.size()); below >= 0; --below) {
    const int first = below == 0 ? 0 : from.checkpoints[below - 1];
    if (first >= end) continue;
    const int slots = std::clamp(limits.most_checkpoints - below, 1, calm.slots);
    const int segments = calm.segments.count(first, std::exchange(end, first));
    rounds += schedule::advanced_segments(segments, slots) * calm.segments.length;
  }
  return rounds;
}

/// A forward save's own state need not become a checkpoint, since a calm run may not stop there.
std::uint64_t rounds_left(const schedule::Limits& limits, schedule::Resumption from) {
  const std::uint64_t with_all = rounds_by_gaps(limits, from);
  if (from.tick >= limits.preferred.rounds) return with_all;
  from.checkpoints.pop_back();
  const int below = from.checkpoints.empty() ? 0 : from.checkpoints.back();
  return std::max(with_all, rounds_by_gaps(limits, from) - (from.tick - below));
}

std::string name_of(const ComputedRound& round) {
  return fmt::format("epoch {} of job {}, in beat {} of evaluation {}", round.epoch, round.job,
                     round.beat.beat, round.evaluation);
}

/// Those of a plan that saves its checkpoints, and does not count on sleeping tiles.
schedule::Limits dense_limits(const Assignment& epoch) {
  PlanTerms terms = plan_terms(epoch.job);
  terms.can_save = true;
  Circumstances circumstances = saves::circumstances_of(epoch.progress, false);
  circumstances.runs_densely = true;
  return CheckpointPlanner(terms, block_weights(epoch.job, footprints(epoch.job)), {},
                           circumstances)
      .plan(epoch.placement.node_of_block, epoch.shares)
      .value()
      .limits;
}

}  // namespace

WorkAudit::WorkAudit(std::function<void(const std::string&)> violated,
                     std::function<void(JobId, Epoch)> computed)
    : violated_(std::move(violated)),
      computed_(std::move(computed)),
      outer_observer_(std::exchange(sweep::round_observer(),
                                    [this](const ComputedRound& round) { count(round); })) {}

WorkAudit::~WorkAudit() { sweep::round_observer() = outer_observer_; }

void WorkAudit::begin_epoch(Assignment assignment) {
  const std::pair key(assignment.id, assignment.epoch);
  epochs_[key] = std::move(assignment);
}

void WorkAudit::count(const ComputedRound& round) {
  const auto epoch = epochs_.find({round.job, round.epoch});
  if (epoch == epochs_.end()) return violated_(name_of(round) + ", ran before it was recorded");
  // A team with no beat of its own repeats another's, in a calm run too.
  if (round.team != round.beat.saved_by) return;
  Tally& tally = tallies_[{round.job, round.evaluation, round.beat.beat, round.cells.owned().lo}];
  if (round.epoch < tally.epoch) return;  // It has not heard that its epoch has ended.
  if (round.epoch > tally.epoch) {
    check_start(epoch->second, round);
    begin_part(tally, epoch->second, round.beat);
  }
  tally.ticks.push_back(round.tick);
  computed_(round.job, round.epoch);
  const std::uint64_t bound = tally.parts.back().most_rounds;
  if (tally.ticks.size() > bound) {
    violated_(fmt::format("{}, redid work from before its last save: a block passed {} rounds",
                          name_of(round), bound));
  }
  const bool calm =
      tally.parts.size() == 1 && round.pass == halo::Pass::reverse && round.round == 0;
  if (calm && tally.ticks.size() != bound) {
    violated_(fmt::format("{}, took {} rounds, not {}", name_of(round), tally.ticks.size(), bound));
  }
}

void WorkAudit::check_start(const Assignment& epoch, const ComputedRound& round) {
  if (!epoch.progress) return;
  const Position& saved = epoch.progress->position;
  const int tick = tick_of(saved, epoch.job.problem);
  const int batch = saves::decode_state(epoch.progress->state).evaluation.batch_beats;
  const int team = round.beat.beat - saved.beat;
  const bool of_save =
      round.evaluation == saved.evaluation && team >= 0 && team < batch && tick > 0;
  if (of_save && team >= epoch.placement.teams(epoch.job.problem.blocks.size())) {
    ++counts_.left_for_later;
  } else if (of_save ? round.beat.from.tick != tick
                     : std::pair(round.evaluation, team) < std::pair(saved.evaluation, 0)) {
    violated_(name_of(round) + ", began before its last saved step");
  }
}

void WorkAudit::begin_part(Tally& tally, const Assignment& epoch, const sweep::Forward& beat) {
  const Epoch fallen_back = fallen_back_[epoch.id];
  const bool forgets = tally.epoch <= fallen_back && fallen_back < epoch.epoch;
  const int kept = forgets ? 0 : beat.from.tick;
  tally.epoch = epoch.epoch;
  std::erase_if(tally.ticks, [&](int tick) { return tick >= kept; });
  std::erase_if(tally.parts, [&](const Part& part) { return part.first_tick >= kept; });
  if (tally.parts.empty()) {
    tally.parts.push_back({beat.from.tick, beat.shape, planned_rounds(beat)});
    return;
  }
  ++counts_.resumed;
  const Part& last = tally.parts.back();
  Part part{beat.from.tick, beat.shape, last.most_rounds};
  if (beat.from.tick > beat.shape.segments.rounds) part.most_rounds += last.shape.segments.length;
  const schedule::Limits limits = dense_limits(epoch);
  if (beat.reversed && !has_memory(limits, last.shape)) {
    ++counts_.short_of_room;
    part.most_rounds =
        std::max(part.most_rounds, tally.ticks.size() + rounds_left(limits, beat.from));
  }
  spdlog::debug(
      "job {} goes on from tick {} with {} slots and {} rounds of tape, after {} and {}. It has "
      "done {} rounds, plans {} and may do {}",
      epoch.id, beat.from.tick, beat.shape.slots, beat.shape.segments.length, last.shape.slots,
      last.shape.segments.length, tally.ticks.size(), planned_rounds(beat), part.most_rounds);
  tally.parts.push_back(part);
}

}  // namespace adhex::sim
