// The reverse pass. While one segment is reversed, the one before it is recomputed, a round of each
// in turn, into the places on the tape that come free. Neither depends on the other, so each one's
// parcels travel while the other computes, and no more memory is needed.
#include <algorithm>
#include <deque>

#include "base/planted.hpp"
#include "sweep/passes.hpp"

namespace adhex::sweep {

using halo::Pass;
using model::Sample;
using Kind = schedule::Action::Kind;

/// The work on the segment that is reversed next.
struct Passes::Recomputation {
  const Reverse& op;
  int end;  ///< The round after that segment.
  /// The round whose ghosts are on their way. Without one, the segment is on the tape.
  std::optional<schedule::Action> action;
  std::deque<schedule::Action> rebuilding;  ///< What follows once the cursor has ended.
};

/// Below the round at which the block began, it has only the saved states to go by.
schedule::Action Passes::next_action(Recomputation& next) {
  if (const auto action = cursor_ ? cursor_->next() : std::nullopt) return *action;
  const bool fits_the_tape = next.rebuilding.empty() && next.end <= op_.shape->tape;
  if (!next.op.logged || fits_the_tape) {
    const auto later = std::ranges::lower_bound(next.op.bases, next.end);
    const int base = later == next.op.bases.begin() ? 0 : *std::prev(later);
    cursor_.emplace(base, next.end, *op_.shape);
    return {Kind::load, base, 0};
  }
  if (next.rebuilding.empty()) {
    const auto actions = schedule::rebuild(next.op.bases, next.end, *op_.shape);
    next.rebuilding.assign(actions.begin(), actions.end());
  }
  const schedule::Action action = next.rebuilding.front();
  next.rebuilding.pop_front();
  return action;
}

/// Follows the schedule as far as its next exchange, and begins that.
Routine Passes::launch(Recomputation& next) {
  for (next.action.reset(); next.end > 0 && !next.action;) {
    const schedule::Action action = next_action(next);
    if (action.kind == Kind::load) {
      co_await start_at(action.round);
    } else if (action.kind == Kind::reverse) {
      desk_.timed(&Spent::recomputing, [&] { snapshots_.check(next.end); });
      // The segment's other `reverse` actions say no more than the tape does.
      for (int round = action.round; round > taped_.begin()->first; --round) next_action(next);
      co_return;
    } else if (action.kind == Kind::store || action.kind == Kind::restore) {
      move_checkpoint(action);
    } else {
      next.action = action;
      ghosts_.begin(Pass::recomputation, action.round);
    }
  }
}

Routine Passes::land(Recomputation& next) {
  co_await ghosts_.finish(Pass::recomputation);
  compute(*next.action, nullptr);
  co_await launch(next);
}

void Passes::retreat(int round, std::span<const Sample> seeds) {
  const model::Round steps = steps_of(round);
  const auto from = [&](int step) {
    return std::ranges::lower_bound(seeds, step, {}, &Sample::step);
  };
  free_tape_.push_back(taped_.extract(round).mapped());
  desk_.timed(&Spent::computing, [&] {
    stepper_.retreat(steps, free_tape_.back(),
                     {from(steps.first_step), from(steps.first_step + steps.steps)});
    if (round % fold_rounds == 0) stepper_.fold(gradient_);
  });
  desk_.spent.cell_steps += cells_.owned_count() * steps.steps;
  reach(2 * problem_.rounds() - round);
  ghosts_.begin(Pass::reverse, round);
}

Routine Passes::reverse(Reverse op, std::vector<Sample> seeds, Fields& gradient) {
  if (stand_ == Stand::reverse) {
    ADHEX_CHECK(op.logged);
    co_await go_on();
  } else {
    if (!op.logged) discard();
    if (stand_ == Stand::turning) stand_ = Stand::reverse;
    gradient_ = std::move(gradient);
    co_await run(reverse_sweep(std::move(op), std::move(seeds)));
  }
  gradient = std::move(gradient_);
  discard();
}

Routine Passes::reverse_sweep(Reverse op, std::vector<Sample> seeds) {
  stepper_.start_adjoint();
  if (op.from < problem_.rounds()) co_await restore_adjoint();
  if (op.from < problem_.rounds() && planted("replay-adds-again")) ++op.from;
  Recomputation next{op, op.from};
  co_await launch(next);
  for (int round = op.from - 1; round >= 0; --round) {
    if (round < next.end) {
      while (next.action) co_await land(next);
      next.end = taped_.begin()->first;
      co_await launch(next);
    }
    co_await ghosts_.finish(Pass::reverse);
    retreat(round, seeds);
    if (round > 0 && wants_save(round)) {
      co_await ghosts_.finish(Pass::reverse);
      co_await save_reverse(round);
    }
    if (next.action) co_await land(next);
    // A block that rebuilds its states has twice as many rounds to compute.
    const bool has_room =
        next.action && (next.action->kind == Kind::advance || !free_tape_.empty());
    if (has_room && !next.rebuilding.empty()) co_await land(next);
  }
  co_await ghosts_.finish(Pass::reverse);
}

}  // namespace adhex::sweep
