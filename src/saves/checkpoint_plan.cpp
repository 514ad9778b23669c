#include "saves/checkpoint_plan.hpp"

#include <algorithm>

#include "saves/job_state.hpp"
#include "saves/room.hpp"
#include "sweep/saves.hpp"

namespace adhex::saves {
namespace {

/// A beat computes up to this many times the fewest rounds, so that a loss need not add any.
constexpr double price_of_slack = 1.25;

/// With fewer, those in the slots may all be of the rounds in which a block is awake.
constexpr double least_slots_for_a_segment = 0.7;

using Schedule = CheckpointPlan::Schedule;

std::optional<Schedule> plan(const schedule::Limits& limits,
                             const schedule::Resumption& from = {}) {
  const auto shape = schedule::choose_shape(limits, from);
  return shape ? std::optional(Schedule{*shape, schedule::work_of(*shape, from)}) : std::nullopt;
}

bool samples_the_beat(const schedule::Shape& shape) {
  return shape.slots >= least_slots_for_a_segment * shape.segments.count(1, shape.segments.rounds);
}

Schedule plan_with_slack(const Room& room, bool by_the_band) {
  const Schedule tight = plan(room.limits).value();
  const auto safe = plan(room.after_a_loss);
  const bool takes_it = safe && (!by_the_band || samples_the_beat(safe->shape)) &&
                        static_cast<double>(safe->work.rounds) <=
                            price_of_slack * static_cast<double>(tight.work.rounds);
  return takes_it ? *safe : tight;
}

}  // namespace

CheckpointPlan::CheckpointPlan(const Assignment& assignment)
    : problem_(assignment.job.problem),
      teams_(assignment.placement.teams(problem_.blocks.size())),
      saves_(!assignment.single_machine && assignment.job.kind != JobKind::verify &&
             assignment.job.resources.save_every != 0) {
  for (const model::BlockInfo& block : problem_.blocks) cells_ += block.cells * teams_;
  if (const auto& progress = assignment.progress) {
    resumption_.tick = tick_of(progress->position);
    for (const ItemId& id : progress->manifest.items) {
      const auto item = sweep::Item::named(id.name);
      if (item.kind == sweep::Item::Kind::state) resumption_.checkpoints.push_back(item.number);
    }
    std::ranges::sort(resumption_.checkpoints);
  }
  Room room = room_of(assignment, saves_);
  budgets_ = room.limits.budgets;
  largest_state_ = room.largest_state;
  whole_ = rest_ = {{room.limits.preferred}};
  if (assignment.job.kind == JobKind::forward) return;
  whole_ = plan_with_slack(room, false);
  const JobState saved = decode_state(assignment.progress ? assignment.progress->state : Bytes());
  const double size = checkpoint_share(assignment.job);
  if (whole_.work.advances_again && size < 1 && !saved.has_large_checkpoints) {
    Room banded = room_of(assignment, saves_, size);
    const Schedule hopeful = plan_with_slack(banded, true);
    if (samples_the_beat(hopeful.shape) && hopeful.work.rounds < whole_.work.rounds) {
      whole_ = hopeful;
      room = std::move(banded);
    }
  }
  rest_ = whole_;
  if (resumption_.tick == 0) return;
  room.limits.preferred = saved.segments.value_or(room.limits.preferred);
  // The saved checkpoints lie where that depth wanted them. With less they would use it all up, and
  // leave the rest of the beat one slot.
  room.limits.most_checkpoints = std::max(room.limits.most_checkpoints, saved.depth);
  rest_ = plan(room.limits, resumption_).value();
}

std::uint64_t CheckpointPlan::cell_steps(bool resumed, bool reverse) const {
  const int rounds = problem_.rounds();
  const int tick = resumed ? resumption_.tick : 0;
  const std::uint64_t total = reverse ? work(resumed).rounds + std::min(rounds, 2 * rounds - tick)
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
