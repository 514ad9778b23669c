#include "driver/checkpoint_plan.hpp"

#include <algorithm>

#include "driver/job_state.hpp"
#include "driver/room.hpp"
#include "sweep/saves.hpp"

namespace adhex::driver {
namespace {

/// A beat computes up to this many times the fewest rounds, so that a loss need not add any.
constexpr double price_of_slack = 1.25;

}  // namespace

CheckpointPlan::CheckpointPlan(const Assignment& assignment)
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
  Room room = room_of(assignment, saves_, resumption_.checkpoints.size());
  budgets_ = room.limits.budgets;
  largest_state_ = room.largest_state;
  whole_ = rest_ = {{room.limits.preferred}};
  if (assignment.job.kind == JobKind::forward) return;
  const auto plan = [](const schedule::Limits& limits, const schedule::Resumption& from) {
    const auto shape = schedule::choose_shape(limits, from);
    return shape ? std::optional(Schedule{*shape, schedule::work_of(*shape, from)}) : std::nullopt;
  };
  whole_ = plan(room.limits, {}).value();
  if (const auto safe = plan(room.after_a_loss, {});
      safe && static_cast<double>(safe->work.rounds) <=
                  price_of_slack * static_cast<double>(whole_.work.rounds)) {
    whole_ = *safe;
  }
  rest_ = whole_;
  if (resumption_.tick == 0) return;
  const JobState saved = decode_state(assignment.progress.value().state);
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
    return std::tuple(at.evaluation, at.beat, at.phase,
                      at.phase == Phase::reverse ? -at.step : at.step);
  };
  return key(left) < key(right);
}

}  // namespace adhex::driver
