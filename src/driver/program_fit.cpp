// A fit: the optimiser's requests, as stages. Each is saved before its evaluation has ended.
#include <algorithm>

#include "driver/pooling.hpp"
#include "driver/program.hpp"
#include "fit/registers.hpp"
#include "fit/site_fronts.hpp"

namespace adhex::driver {

using Then = fit::Request::Then;

int Program::iterations_done() const {
  return optimiser_ ? static_cast<int>(optimiser_->history().size()) : 0;
}

bool Program::starts_with_gradient() const {
  const fit::Settings& settings = assignment_.job.fit;
  if (state_.ending && state_.optimiser.empty())
    return !ending().has_trust && !ending().site_trial && !probes().coarse;
  if (state_.optimiser.empty()) return !settings.coarse && !settings.planted;
  const Then then = fit::make_optimiser(started_settings(), state_.optimiser)->ask().then;
  return settings.coarse ? then == Then::evaluate : then != Then::finish;
}

/// Saves the optimiser in the background, once its last save has been recorded.
Routine Program::commit(Ops& ops) {
  co_await await_kept();
  sweep::Names kept = state_.ending ? kept_in_ending() : kept_in_contest();
  if (optimiser_) {
    state_.optimiser = optimiser_->state();
    std::ranges::copy(optimiser_->kept(), std::back_inserter(kept));
    std::ranges::copy(sharpened_registers(optimiser_->ask()), std::back_inserter(kept));
  }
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
    return sweep::Item::named(name).kind == sweep::Item::Kind::coarse;
  };
  if (state_.ending && ending().site_trial) {
    co_await substitute(Ops(), {});  // A coarse grid takes the amplitudes that are in force.
  } else if (state_.ending && !ending().has_trust) {
    std::erase_if(recall.registers, is_coarse);  // The trust makes its own coarse grid.
  }
  if (std::ranges::any_of(recall.registers, is_coarse)) co_await coarsen();
  Ops ops{std::move(recall)};
  if (assignment_.job.fit.planted)
    ops.emplace_back(sweep::Copy{sweep::Plant::recorded_name, model::observed_name(0)});
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals, saves_.first_tick());
}

Values Program::values_of(const std::vector<ExactSum>& sums) {
  Values values;
  for (const ExactSum& sum : sums) values.push_back(sum.value());
  return values;
}

Routine Program::add_up(Ops ops, Values& sums) {
  ops.emplace_back(sweep::Settle{});
  TeamOps all = stages_.for_first_team(std::move(ops));
  sweep::PackedTotals totals;
  co_await stages_.run_packed(std::move(all), totals, 0);
  state_.receipt.add(totals.receipt);
  sums = totals.sums.values();
}

void Program::accept_screening() {
  state_.offset_gaps.resize(problem_.beats.size());
  for (std::size_t beat = 0; beat < beats_.size(); ++beat) {
    if (!beats_[beat].outcome.findings) continue;
    state_.set_aside[beat] = points_set_aside(beats_[beat]);
    state_.offset_gaps[beat] = beats_[beat].offset_gap;
  }
}

void Program::note_captures() {
  state_.at_guess.clear();
  for (const BeatState& beat : beats_)
    state_.at_guess.push_back({beat.outcome.unactivated, beat.outcome.late});
}

void Program::note_lost_site() {
  for (int beat = 0; beat < std::ssize(beats_); ++beat) {
    const std::vector<fit::Front>& sites = beats_[beat].sites;
    for (int site = 0; site < std::ssize(sites); ++site) {
      const std::optional<model::Smooth>& smooth = problem_.beats[beat].stimuli[site].smooth;
      const bool is_given = !smooth || !smooth->found;  // The search makes the others wider.
      if (is_given && fit::is_weak(sites[site])) state_.lost_site = {beat, site, iterations_done()};
    }
  }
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
    if (request.then == Then::finish && !state_.ending) co_await add_sites_in_tissue(ops);
    if (request.then == Then::tell_sums) {
      Values sums;
      co_await add_up(std::exchange(ops, {}), sums);
      optimiser_->tell(sums);
    } else if (request.then == Then::evaluate_coarse) {
      co_await evaluate_coarse(request, ops);
    } else {
      co_await amend_repolarisation(request, ops);
      // The search's last map is handed out, so it has the job's own tolerance.
      const bool is_result =
          !state_.ending && (request.then == Then::finish || request.may_be_last);
      Routine run = is_result ? evaluate(Evaluator::Request{std::exchange(ops, {})})
                              : evaluate(std::exchange(ops, {}), request.then == Then::evaluate);
      co_await run;
      co_await restore_repolarisation(request);
      if (!state_.ending) note_lost_site();
      if (request.then == Then::finish) co_return;
      if (iterations_done() == 0 && !state_.ending) note_captures();
      optimiser_->tell(evaluated(problem_, beats_));
    }
  }
}

Routine Program::fit() {
  const bool ended = state_.ending.has_value();
  const bool restored = ended || !state_.optimiser.empty();
  if (assignment_.job.fit.planted && !restored) co_await record_planted();
  if (!ended) optimiser_ = fit::make_optimiser(started_settings(), state_.optimiser);
  if (restored) co_await recall_kept();
  if (!start().empty()) co_await substitute(Ops(), {});
  for (bool resumes = restored; !state_.ending; resumes = false) {
    co_await iterate(resumes);
    co_await begin_ending();
    if (!assignment_.job.fit.inside.empty() && !state_.signal_trial) co_await weigh_start();
    if (state_.ending && may_try_signals()) co_await weigh_signals();
  }
  co_await end_fit(ended);
}

}  // namespace adhex::driver
