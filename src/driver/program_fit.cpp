// A fit: the optimiser's requests, as stages. Each is saved before its evaluation has ended.
#include <algorithm>
#include <cmath>

#include "driver/program.hpp"

namespace adhex::driver {

using Then = fit::Request::Then;

namespace {

/// Each beat's traces count alike, as they do in the loss.
std::optional<double> pooled(const std::vector<BeatState>& beats,
                             std::optional<double> BeatOutcome::*rms) {
  double square = 0;
  int count = 0;
  for (const BeatState& beat : beats) {
    const std::optional<double>& value = beat.outcome.*rms;
    if (!value) continue;
    square += *value * *value;
    ++count;
  }
  return count > 0 ? std::optional(std::sqrt(square / count)) : std::nullopt;
}

}  // namespace

int Program::iterations_done() const {
  return optimiser_ ? static_cast<int>(optimiser_->history().size()) : 0;
}

fit::Evaluated Program::evaluated() const {
  double weight = 0;
  double square = 0;
  double unreached = 0;
  double held_out_weight = 0;
  double held_out_square = 0;
  for (const BeatState& beat : beats_) {
    const double held_out_rms = beat.outcome.held_out_rms.value_or(0);
    weight += beat.weight;
    square += beat.weight * beat.outcome.rms * beat.outcome.rms;
    unreached += beat.unreached_weight;
    held_out_weight += beat.held_out_weight;
    held_out_square += beat.held_out_weight * held_out_rms * held_out_rms;
  }
  fit::Evaluated result{.misfit = misfit(),
                        .trace_rms = pooled(beats_, &BeatOutcome::trace_rms),
                        .held_out_trace_rms = pooled(beats_, &BeatOutcome::held_out_trace_rms)};
  if (weight == 0) {
    result.rms = result.trace_rms.value_or(0);
    result.held_out_rms = result.held_out_trace_rms;
    return result;
  }
  result.rms = std::sqrt(square / weight);
  result.unreached = unreached / weight;
  if (held_out_weight > 0) result.held_out_rms = std::sqrt(held_out_square / held_out_weight);
  return result;
}

/// Saves the optimiser in the background, once its last save has been recorded.
Routine Program::commit(Ops& ops) {
  co_await await_kept();
  state_.optimiser = optimiser_->state();
  sweep::Names kept = optimiser_->kept();
  std::erase_if(kept, [&](const auto& name) { return assignment_.job.inputs.contains(name); });
  ops.emplace_back(saves_.keep(kept, point()));
}

Routine Program::recall_kept() {
  sweep::Recall recall;
  for (const ItemId& item : saves_.manifest().items) recall.registers.push_back(item.name);
  Ops ops{std::move(recall)};
  sweep::Totals totals;
  co_await stage(std::move(ops), totals, saves_.resumption().tick);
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
  for (;; restored = false) {
    // A saved evaluation is finished first: its checkpoints are of no use to any other.
    const bool can_stop = !restored && iterations_done() > 0;
    if (stopping_ && can_stop && optimiser_->ask().then == Then::evaluate) optimiser_->stop();
    const fit::Request request = optimiser_->ask();
    Ops ops;
    if (request.then != Then::tell_sums && !restored) co_await commit(ops);
    ops.insert(ops.end(), request.ops.begin(), request.ops.end());
    if (request.then == Then::tell_sums) {
      co_await tell_sums(std::move(ops));
      continue;
    }
    co_await evaluate(std::move(ops), request.then == Then::evaluate);
    if (request.then == Then::finish) co_return;
    optimiser_->tell(evaluated());
  }
}

Routine Program::fit() {
  optimiser_ = fit::make_optimiser(assignment_.job.fit, state_.optimiser);
  const bool restored = !state_.optimiser.empty();
  if (restored) co_await recall_kept();
  co_await iterate(restored);
  outcome_.history = optimiser_->history();
  outcome_.verdict = optimiser_->verdict();
  outcome_.loss = outcome_.history.empty() ? misfit() : outcome_.history.back().loss;
  sweep::Names outputs = readout_names(problem_.beats.size());
  std::ranges::copy(differentiated(), std::back_inserter(outputs));
  co_await finish(std::move(outputs));
}

}  // namespace adhex::driver
