#include "sweep/passes.hpp"

#include <algorithm>

#include "base/planted.hpp"

namespace adhex::sweep {

using halo::Pass;
using model::Sample;
using Kind = schedule::Action::Kind;

Passes::Passes(const model::Problem& problem, const Cells& cells, int fields,
               model::Stepper& stepper, Ghosts& ghosts, Desk& desk, const Fields& registers)
    : problem_(problem),
      cells_(cells),
      stepper_(stepper),
      ghosts_(ghosts),
      desk_(desk),
      registers_(registers),
      snapshots_(cells, fields, stepper) {}

model::Round Passes::steps_of(int round) const {
  const int first = round * problem_.round_steps;
  return {first, std::min(problem_.round_steps, problem_.steps - first)};
}

Routine Passes::forward(Forward op) {
  op_ = std::move(op);
  ghosts_.set_beat(op_.beat);
  cursor_.reset();
  samples_.clear();
  samples_.reserve(cells_.owned_count());
  snapshots_.hashes().clear();
  samples_saved_ = op_.from == problem_.rounds();
  if (op_.shape && *op_.shape != reserved_) {
    snapshots_.set_slots(op_.shape->slots);
    stepper_.reserve_tape(op_.shape->tape);
    reserved_ = *op_.shape;
  }
  if (op_.from > 0) co_await restore_samples();
  if (op_.from < problem_.rounds()) co_await first_sweep();
}

Routine Passes::start_at(int round) {
  stepper_.start(op_.beat, samples_);
  if (round > 0) co_await restore_state(round);
}

Routine Passes::first_sweep() {
  const int rounds = problem_.rounds();
  co_await start_at(op_.from);
  if (op_.shape) cursor_.emplace(op_.from, rounds, *op_.shape);
  for (int round = op_.from; round < rounds;) {
    const auto action = cursor_ ? *cursor_->next() : schedule::Action{Kind::advance, round, 0};
    co_await follow(action, true);
    if (action.kind != Kind::advance && action.kind != Kind::record) continue;
    desk_.tick = ++round;
    if (round < rounds && wants_save(round)) co_await save_forward(round);
  }
}

Routine Passes::follow(schedule::Action action, bool first_time) {
  if (action.kind == Kind::advance) co_await compute(action.round, std::nullopt, first_time);
  if (action.kind == Kind::record) co_await compute(action.round, action.slot, first_time);
  at_segment_end_ = action.kind == Kind::record;
  desk_.timed(&Spent::recomputing, [&] {
    if (action.kind == Kind::store) snapshots_.store(action.round, action.slot);
    if (action.kind == Kind::restore) snapshots_.restore(action.round, action.slot);
  });
}

Routine Passes::compute(int round, std::optional<std::size_t> tape_slot, bool first_time) {
  const model::Round steps = steps_of(round);
  co_await ghosts_.exchange(first_time ? Pass::forward : Pass::recomputation, steps.first_step);
  desk_.timed(first_time ? &Spent::computing : &Spent::recomputing, [&] {
    stepper_.advance(steps, tape_slot, first_time ? &samples_ : nullptr);
    // Segments move when a recovery plans anew, so some checks are at rounds that the job fixes.
    if (op_.shape && (round + 1) % fold_rounds == 0) snapshots_.check(round + 1);
  });
  desk_.spent.cell_steps += cells_.owned_count() * steps.steps;
}

Routine Passes::tangent(int beat, std::vector<Sample>& tangents) {
  ghosts_.set_beat(beat);
  samples_.clear();
  for (int round = 0; round < problem_.rounds(); ++round) {
    const model::Round steps = steps_of(round);
    co_await ghosts_.exchange(Pass::tangent, steps.first_step);
    desk_.timed(&Spent::computing, [&] { stepper_.advance_tangent(steps, samples_, tangents); });
    desk_.tick = round + 1;
  }
}

Routine Passes::reverse(Reverse op, std::vector<Sample> seeds, Fields& gradient) {
  stepper_.start_adjoint();
  if (op.from < problem_.rounds()) co_await restore_adjoint(gradient);
  if (op.from < problem_.rounds() && planted("replay-adds-again")) ++op.from;
  for (int position = op.from; position > 0;) {
    const auto action = cursor_ ? cursor_->next() : std::nullopt;
    if (!action) {
      const auto later = std::ranges::lower_bound(op.bases, position);
      const int base = later == op.bases.begin() ? 0 : *std::prev(later);
      co_await start_at(base);
      cursor_.emplace(base, position, *op_.shape);
    } else if (action->kind == Kind::reverse) {
      co_await retreat(*action, seeds, gradient);
      position = action->round;
      if (position > 0 && wants_save(position)) co_await save_reverse(position, gradient);
    } else {
      co_await follow(*action, false);
    }
  }
}

Routine Passes::retreat(schedule::Action action, std::span<const Sample> seeds, Fields& gradient) {
  const model::Round steps = steps_of(action.round);
  const auto first = std::ranges::lower_bound(seeds, steps.first_step, {}, &Sample::step);
  const auto end =
      std::ranges::lower_bound(seeds, steps.first_step + steps.steps, {}, &Sample::step);
  desk_.timed(&Spent::computing, [&] {
    if (std::exchange(at_segment_end_, false)) snapshots_.check(action.round + 1);
    stepper_.retreat(steps, action.slot, {first, end});
    if (action.round % fold_rounds == 0) stepper_.fold(gradient);
  });
  desk_.spent.cell_steps += cells_.owned_count() * steps.steps;
  co_await ghosts_.exchange(Pass::reverse, steps.first_step);
  desk_.tick = 2 * problem_.rounds() - action.round;
}

}  // namespace adhex::sweep
