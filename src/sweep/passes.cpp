#include "sweep/passes.hpp"

#include <algorithm>
#include <numeric>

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
  ghosts_.set_beat(op.beat);
  carried_saved_ = false;
  samples_saved_ = op.from == problem_.rounds();
  if (parked_) {
    co_await take_over(std::move(op));
    co_return;
  }
  start_beat(std::move(op));
  if (op_.from > 0) co_await restore_samples();
  if (op_.from < problem_.rounds()) co_await run(first_sweep());
}

void Passes::start_beat(Forward op) {
  discard();
  op_ = std::move(op);
  if (op_.log) ghosts_.start_log(op_.log->place, op_.shape.has_value());
  cursor_.reset();
  samples_.clear();
  samples_.reserve(cells_.owned_count());
  snapshots_.hashes().clear();
  if (op_.shape && *op_.shape != reserved_) {
    snapshots_.set_slots(op_.shape->slots);
    stepper_.reserve_tape(op_.shape->tape);
    reserved_ = *op_.shape;
  }
  taped_.clear();
  free_tape_.resize(op_.shape ? op_.shape->tape : 0);
  std::iota(free_tape_.begin(), free_tape_.end(), 0);
}

Routine Passes::start_at(int round) {
  stepper_.start(op_.beat, samples_);
  if (round > 0) co_await restore_state(round);
}

Routine Passes::first_sweep() {
  const int rounds = problem_.rounds();
  co_await start_at(op_.from);
  if (op_.shape) cursor_.emplace(op_.from, rounds, *op_.shape);
  reach(op_.from);
  // A neighbour that replays in reverse needs the ghosts of every round.
  if (op_.log && (op_.from == 0 || !op_.shape)) stand_ = Stand::forward;
  for (int round = op_.from; round < rounds;) {
    const auto action = cursor_ ? *cursor_->next() : schedule::Action{Kind::advance, round, 0};
    if (action.kind == Kind::store) {
      move_checkpoint(action);
      continue;
    }
    ghosts_.begin(Pass::forward, round);
    co_await ghosts_.finish(Pass::forward);
    compute(action, &samples_);
    reach(++round);
    if (round < rounds && wants_save(round)) co_await save_forward(round);
  }
  if (stand_ == Stand::forward) stand_ = Stand::turning;
  ledger_ = ghosts_.ledger();
  // A map of crossings would hide it. A gradient shows it by itself, and a fit then steps back.
  if (!op_.shape && !snapshots_.state_is_finite()) {
    refuse(
        "the simulation blew up: some values are no longer finite. Try a smaller time.dt, or "
        "weaker stimuli");
  }
}

void Passes::move_checkpoint(schedule::Action action) {
  desk_.timed(&Spent::recomputing, [&] {
    if (action.kind == Kind::store) snapshots_.store(action.round, action.slot);
    if (action.kind == Kind::restore) snapshots_.restore(action.round, action.slot);
  });
}

void Passes::compute(schedule::Action action, std::vector<Sample>* samples) {
  const model::Round steps = steps_of(action.round);
  std::optional<std::size_t> place;
  if (action.kind == Kind::record) {
    ADHEX_CHECK(!free_tape_.empty());
    place = taped_[action.round] = free_tape_.back();
    free_tape_.pop_back();
  }
  desk_.timed(samples != nullptr ? &Spent::computing : &Spent::recomputing, [&] {
    stepper_.advance(steps, place, samples);
    // Segments move when a recovery plans anew, so some checks are at rounds that the job fixes.
    if (op_.shape && (action.round + 1) % fold_rounds == 0) snapshots_.check(action.round + 1);
  });
  desk_.spent.cell_steps += cells_.owned_count() * steps.steps;
}

Routine Passes::tangent(int beat, std::vector<Sample>& tangents) {
  ghosts_.set_beat(beat);
  samples_.clear();
  for (int round = 0; round < problem_.rounds(); ++round) {
    const model::Round steps = steps_of(round);
    ghosts_.begin(Pass::tangent, round);
    co_await ghosts_.finish(Pass::tangent);
    desk_.timed(&Spent::computing, [&] { stepper_.advance_tangent(steps, samples_, tangents); });
    desk_.spent.cell_steps += cells_.owned_count() * steps.steps;
    desk_.tick = round + 1;
  }
}

}  // namespace adhex::sweep
