// The reverse pass, and the recomputation that goes on beside it.
#include <algorithm>

#include "sweep/passes.hpp"
#include "sweep/seeds.hpp"

namespace adhex::sweep {

using halo::Pass;
using model::Sample;
using Kind = schedule::Action::Kind;

Routine Passes::finish_reversal(int round) {
  co_await ghosts_.finish(Pass::reverse);
  if (round < std::exchange(measured_from_, round)) {
    context_.timed(&Spent::computing, [&] {
      beat_.add_leak(band_.leak_at(round * problem_.round_steps, snapshots_.route()));
    });
  }
  const auto weights = fold_weights_.extract(round);
  if (!weights) co_return;
  context_.timed(&Spent::saving, [&] {
    ghosts_.grain().round(awake_part(model::Vector::adjoint, round), owned_route(),
                          weights.mapped());
  });
}

/// Sends the ghosts of the next round to recompute. A schedule that stores in reverse goes only one
/// segment ahead, or it would overwrite checkpoints that a save still needs.
Routine Passes::begin_recomputing() {
  if (!action_ || action_->first == action_->end) co_await next_rounds();
  if (action_ && action_->kind == Kind::reverse) {
    if (stores_in_reverse_ && !recorded_.empty()) co_return;
    advanced_rounds_ = 0;
    recorded_.push_back({action_->first, cursor_.value().saved_at(action_->end)});
    co_await next_rounds();
  }
  if (!action_) co_return;
  band_.wake(steps_of(action_->first).first_step);
  ghosts_.begin(Pass::recomputation, action_->first);
}

Routine Passes::recompute() {
  co_await ghosts_.finish(Pass::recomputation, weighs());
  advanced_rounds_ += action_.value().kind == Kind::advance ? 1 : 0;
  advance(nullptr);
  co_await begin_recomputing();
}

/// Replaces the seeds by those of `round`, and of some rounds before it. All at once would take as
/// much memory as the samples, but the kernel needs the seeds of signals ahead.
void Passes::seed_rounds_to(int round, const Seeder& seeder) {
  const std::span<const Sample> samples = beat_.samples;
  const auto start = [&](int of) {
    return std::ranges::lower_bound(samples, of * problem_.round_steps, {}, &Sample::step);
  };
  const auto end = start(round + 1);
  const auto wanted = static_cast<std::ptrdiff_t>(samples.size() / stretches_of_seeds) + 1;
  const bool takes_all = problem_.signals || end - samples.begin() <= wanted;
  beat_.guarded_seeds().check();
  check_samples();  // They say where the pull is read.
  seeded_from_ = takes_all ? 0 : end[-wanted].step / problem_.round_steps;
  beat_.seeds = std::vector<Sample>();
  beat_.seeds = seeder({start(seeded_from_), problem_.signals ? samples.end() : end});
  beat_.seeds_parity = beat_.guarded_seeds().actual_parity();
  stepper_.preview_seeds(beat_.seeds);
}

void Passes::reverse_round(int round) {
  const model::Round steps = steps_of(round);
  const auto from = [&](int step) {
    return std::ranges::lower_bound(beat_.seeds, step, {}, &Sample::step);
  };
  context_.timed(&Spent::computing, [&] {
    stepper_.reverse(steps, {from(steps.first_step), from(steps.first_step + steps.steps)});
    if (round % schedule::fold_rounds == 0) beat_.gradient_parity ^= stepper_.fold(beat_.gradient);
  });
  if (round % schedule::fold_rounds == 0 && round > 0 && !op_.dense && ghosts_.grain().rounds())
    context_.timed(&Spent::saving, [&] { saver_.round_gradient(round); });
  --taped_rounds_;
  count(Pass::reverse, round);
  context_.tick = 2 * problem_.rounds() - round;
  ghosts_.begin(Pass::reverse, round);
}

/// What it has done ahead is lost in a fault, so that is never more than one segment's work.
bool Passes::can_recompute() const {
  return action_ && action_->kind != Kind::reverse &&
         taped_rounds_ + advanced_rounds_ < op_.shape.segments.length_at(action_->first);
}

/// Until `round` is on the tape, and then for as long as the neighbours' adjoints have not come.
Routine Passes::recompute_until_reversible(int round) {
  if (!recorded_.empty() && recorded_.front().first > round) {
    recorded_.pop_front();
    if (action_ && action_->kind == Kind::reverse) co_await begin_recomputing();
  }
  while (recorded_.empty()) co_await recompute();
  while (can_recompute()) {
    bool adjoints_have_come = false;
    co_await ghosts_.wait_for_either(Pass::reverse, Pass::recomputation, adjoints_have_come);
    if (adjoints_have_come) break;
    co_await recompute();
  }
}

Routine Passes::save_in_reverse(int round) {
  co_await finish_reversal(round);
  Saver::Checkpoints& checkpoints = recorded_.front().checkpoints;
  std::erase_if(checkpoints, [&](const auto& entry) { return entry.round >= round; });
  co_await saver_.save_reverse(round, checkpoints);
}

Routine Passes::reverse(const Seeder& seeder, std::span<const double> final_pull,
                        InTransit& gradient, const Reverse& op) {
  if (is_outgrown_) throw model::Outgrown();
  ghosts_.grain().set_scale(op.scale);
  op.by_halves ? cursor_.value().go_by_halves() : midpoints_.reset(false);
  beat_.gradient = std::move(gradient.padded);
  beat_.gradient_parity = gradient.parity;
  beat_.seeds.clear();
  beat_.seeds_parity = 0;
  stepper_.start_adjoint();
  ends_.start_adjoint(final_pull);
  const int end = std::min(problem_.rounds(), 2 * problem_.rounds() - op_.from.tick);
  measured_from_ = end;
  beat_.leak = {};
  beat_.leak_parity = 0;
  seed_rounds_to(end - 1, seeder);
  guard_.begin(Pass::reverse);
  if (op_.from.tick > problem_.rounds()) co_await saver_.restore_adjoint();
  in_reverse_ = true;
  co_await ghosts_.tell_cached_rounds();
  co_await begin_recomputing();
  for (int round = end; round-- > 0;) {
    if (round < seeded_from_) seed_rounds_to(round, seeder);
    co_await recompute_until_reversible(round);
    co_await finish_reversal(round + 1);
    reverse_round(round);
    if (op_.shape.segments.begins_at(round)) drop_checkpoints_from(round);
    if (round > 0 && saver_.is_due(round)) co_await save_in_reverse(round);
  }
  co_await ghosts_.finish(Pass::reverse);
  ghosts_.cache().clear();
  ends_.end_adjoint();
  context_.timed(&Spent::computing, [&] { guard_.check(); });
  drop_beat();
  saver_.end_reverse();
  if (context_.budget.is_tight) release_tape();
  beat_.seeds = std::vector<Sample>();
  gradient = {std::move(beat_.gradient), beat_.gradient_parity};
  // A fold may drop the sign of a zero in a tile that has already been saved for good.
  for (auto& [name, values] : gradient.padded) {
    for (double& value : values) replace(value, value + 0.0, gradient.parity);
  }
}

}  // namespace adhex::sweep
