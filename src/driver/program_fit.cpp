// A fit: the optimiser's requests, as stages. Each is saved before its evaluation has ended.
#include <algorithm>

#include "driver/pooling.hpp"
#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/registers.hpp"

namespace adhex::driver {

using Then = fit::Request::Then;

int Program::iterations_done() const {
  return optimiser_ ? static_cast<int>(optimiser_->history().size()) : 0;
}

bool Program::starts_with_gradient() const {
  const fit::Settings& settings = assignment_.job.fit;
  if (state_.optimiser.empty()) return !settings.coarse && !settings.planted;
  const Then then = fit::make_optimiser(settings, state_.optimiser)->ask().then;
  return settings.coarse ? then == Then::evaluate : then != Then::finish;
}

/// Saves the optimiser in the background, once its last save has been recorded.
Routine Program::commit(Ops& ops) {
  co_await await_kept();
  state_.optimiser = optimiser_->state();
  sweep::Names kept = optimiser_->kept();
  std::erase_if(kept, [&](const auto& name) { return assignment_.job.inputs.contains(name); });
  if (assignment_.job.fit.planted) kept.emplace_back(sweep::Plant::recorded_name);
  ops.emplace_back(saves_.keep(kept, point()));
}

/// A coarse evaluation is too short to wait for the save before it.
bool Program::is_saved(const fit::Request& request) const {
  if (request.then == Then::evaluate_coarse) return !request.anchors && saves_.kept();
  return request.then != Then::tell_sums && request.then != Then::done;
}

Routine Program::recall_kept() {
  sweep::Recall recall;
  for (const ItemId& item : saves_.manifest().items) recall.registers.push_back(item.name);
  const auto is_coarse = [](const std::string& name) {
    return name.starts_with(fit::coarse_prefix);
  };
  if (std::ranges::any_of(recall.registers, is_coarse)) co_await coarsen();
  Ops ops{std::move(recall)};
  if (assignment_.job.fit.planted)
    ops.emplace_back(sweep::Copy{sweep::Plant::recorded_name, model::observed_name(0)});
  sweep::Totals totals;
  co_await stage(std::move(ops), totals, saves_.first_tick());
}

Routine Program::tell_sums(Ops ops) {
  ops.emplace_back(sweep::Settle{});
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  state_.receipt.add(totals.receipt);
  std::vector<double> sums;
  for (const ExactSum& sum : totals.sums) sums.push_back(sum.value());
  optimiser_->tell(sums);
}

/// Answers the optimiser's requests, up to the forward pass with its final fields.
Routine Program::iterate(bool restored) {
  Ops ops;
  for (int done = iterations_done();; restored = false) {
    if (std::exchange(done, iterations_done()) < iterations_done()) accept_screening();
    // A saved evaluation is finished first: its checkpoints are of no use to any other.
    const bool can_stop = !restored && iterations_done() > 0;
    if (stopping_ && can_stop && optimiser_->ask().evaluates()) optimiser_->stop();
    const fit::Request request = optimiser_->ask();
    if (request.then == Then::done) co_return;
    if (!request.coarse_ops.empty()) co_await coarsen();
    if (!restored && is_saved(request)) co_await commit(ops);
    add_ops(request, ops);
    if (request.then == Then::tell_sums) {
      co_await tell_sums(std::exchange(ops, {}));
    } else if (request.then == Then::evaluate_coarse) {
      co_await evaluate_coarse(request, ops);
    } else {
      co_await evaluate(std::exchange(ops, {}), request.then == Then::evaluate);
      if (request.then == Then::finish) co_return;
      optimiser_->tell(pooled(beats_));
    }
  }
}

Routine Program::fit() {
  const bool restored = !state_.optimiser.empty();
  if (assignment_.job.fit.planted && !restored) co_await record_planted();
  optimiser_ = fit::make_optimiser(assignment_.job.fit, state_.optimiser);
  if (restored) co_await recall_kept();
  co_await iterate(restored);
  if (assignment_.job.fit.planted) co_await score_planted();
  outcome_.history = optimiser_->history();
  std::vector<BeatOutcome> beats;
  for (const BeatState& beat : beats_) beats.push_back(beat.outcome);
  const double on_bound = outcome_.history.empty() ? 0 : outcome_.history.back().on_bound;
  outcome_.verdict = verdict(
      {optimiser_->verdict(), optimiser_->converged(), beats, assignment_.job.fit.noise, on_bound});
  outcome_.loss = outcome_.history.empty() ? misfit() : outcome_.history.back().loss;
  sweep::Names outputs = readout_names(problem_.beats.size());
  std::ranges::copy(differentiated(), std::back_inserter(outputs));
  co_await finish(std::move(outputs));
}

}  // namespace adhex::driver
