// An evaluation: its beats, a batch at a time. See batch.hpp.
#include <algorithm>

#include "driver/measures.hpp"
#include "driver/program.hpp"
#include "model/band/bound.hpp"
#include "model/grain.hpp"
#include "model/loss.hpp"
#include "model/readout.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

/// With the offset and the gain that the first measure gave.
bool is_measured_again(const model::Beat& beat) { return beat.fit_offset || beat.fit_gain; }

void append(sweep::Ops& ops, const sweep::Ops& more) {
  ops.insert(ops.end(), more.begin(), more.end());
}

/// The RMS of the pull over all cells, or 0 if the adjoint is not to be rounded.
///
/// The grain supposes that a voltage depends on a parameter in proportion to its own size. Beyond a
/// scar it depends more, by up to the conductivities' contrast. So it does at a source's onset,
/// with no such limit, which only a fit can bear, since that returns no gradient.
double adjoint_scale(const Job& job, const model::Problem& problem, int number,
                     std::span<const ExactSum> sums, const sweep::BandTotals& band) {
  constexpr double usual_contrast = 16;
  const model::Beat& beat = problem.beats[number];
  if (!model::may_round_adjoint(problem, beat)) return 0;
  if (job.kind != JobKind::fit && has_sources(problem)) return 0;
  std::uint64_t cells = 0;
  for (const model::BlockInfo& block : problem.blocks) cells += block.cells;
  const double contrast = std::max(band.conductivity * band.resistivity / usual_contrast, 1.0);
  return final_pull(beat, sums) / std::sqrt(static_cast<double>(cells)) / contrast;
}

}  // namespace

Routine Program::evaluate(Ops ops, bool reverse, double shift, sweep::Names shifted) {
  planned_ = std::exchange(planned_before_, std::nullopt).value_or(planned_);
  plan_evaluation(reverse);
  position_ = {state_.evaluations, batch().first, Phase::forward};
  sweep::Prepare op{state_.evaluations, shift, std::move(shifted)};
  co_await prepare(std::move(ops), reverse, std::move(op));
  while (state_.evaluation.beats.size() < problem_.beats.size()) co_await run_batch(reverse);
  state_.receipt.add(state_.evaluation.receipt);
  state_.dense_reruns += state_.evaluation.dense_reruns;
  beats_ = std::exchange(state_.evaluation, {}).beats;
  ++state_.evaluations;
}

Routine Program::prepare(Ops first_ops, bool reverse, sweep::Prepare op) {
  first_ops.emplace_back(sweep::Recall{carried(reverse)});
  TeamOps ops = for_first_team(std::move(first_ops));
  const bool hands_out = assignment_.job.kind == JobKind::fit && plan_.teams() > 1;
  for (int team = 0; team < plan_.teams(); ++team) {
    for (const std::string& name : variables()) {
      if (hands_out) ops[team].emplace_back(sweep::HandOut{name});
    }
    ops[team].emplace_back(op);
    ops[team].emplace_back(sweep::Settle{team == 0});
  }
  sweep::Totals totals;
  co_await stage(std::move(ops), totals, saves_.first_tick());
  if (!std::exchange(state_.evaluation.prepared, true)) state_.evaluation.receipt = totals.receipt;
}

Routine Program::run_batch(bool reverse) {
  const Batch now = batch();
  const int tick = saves_.first_tick();
  position_ = {state_.evaluations, now.first, Phase::forward};
  beats_at_once_ = state_.evaluation.batch_beats = now.beats;
  sweep::Totals measured;
  co_await stage(forward_ops(now, reverse), measured, tick);
  const std::vector<model::Passage> passages = passages_of(now, measured, reverse);
  if (needs_dense_rerun(now, measured, passages)) {
    TeamOps discard(plan_.teams(), Ops{sweep::Settle{false}});
    co_await stage(std::move(discard), measured, problem_.rounds());
    planned_ += plan_.cell_steps(plan_.whole(), false);
    position_ = plan_.at_tick(position_, problem_.rounds());
    co_await port_.ask(AwaitSaved());
    saves_.repeat_beat();
    co_return;
  }
  const std::vector<sweep::BandTotals> bands = measured.bands;
  for (int team = 0; team < now.beats; ++team) bands_[now.first + team] = bands[team];
  awake_ = awake_in_bands();
  if (assignment_.pause == Pause::wanted && !state_.repeats_densely) co_await pause(measured);
  measured.bands = bands;  // A pause measures again, with no forward pass.
  std::vector<Screened> screened(now.beats);
  const bool is_fit = assignment_.job.kind == JobKind::fit;
  if (is_fit ? optimiser_ != nullptr : std::ranges::any_of(problem_.beats, fit::sets_aside)) {
    co_await screen(now, std::max(tick, problem_.rounds()), measured, screened);
  }

  TeamOps ops;
  for (int team = 0; team < plan_.teams(); ++team) {
    append(ops.emplace_back(closing_ops(now, team, measured, reverse)), hand_in(now, reverse));
  }
  if (keeps_maps_early(now, tick))
    ops[0].emplace(ops[0].begin(), saves_.show(readout_names(problem_.beats.size())));
  sweep::Totals totals;
  co_await stage(std::move(ops), totals, std::max(tick, problem_.rounds()));
  position_ = plan_.at_tick(position_, (reverse ? 2 : 1) * problem_.rounds());
  co_await port_.ask(AwaitSaved());
  saves_.end_beat(now.end() == std::ssize(problem_.beats));
  state_.evaluation.receipt.add(totals.receipt);
  for (int team = 0; team < now.beats; ++team) {
    const model::Beat& beat = problem_.beats[now.first + team];
    const auto sums = sums_of(is_measured_again(beat) ? totals : measured, team);
    const double offset = final_offset(beat, sums_of(measured, team));
    BeatState& state = state_.evaluation.beats.emplace_back(saves::beat_state(beat, sums, offset));
    state.outcome.findings = std::move(screened[team].findings);
    state.outcome.computed_share =
        static_cast<double>(bands[team].awake) / static_cast<double>(bands[team].all);
    state.outcome.ran_densely = state_.evaluation.dense.contains(now.first + team);
    state.passage = passages[team];
    state.misfit_as_before = screened[team].misfit_as_before;
    state.sites = std::move(screened[team].sites);
    state.outcome.gain = final_gain(beat, sums_of(measured, team));
  }
}

/// They are then written during the last reverse pass, and not after it. A recovery in that pass
/// has better uses for the disks.
bool Program::keeps_maps_early(const Batch& batch, int first_tick) const {
  return assignment_.job.kind == JobKind::gradient && assignment_.pause != Pause::wanted &&
         plan_.teams() == 1 && batch.end() == std::ssize(problem_.beats) &&
         first_tick <= problem_.rounds();
}

Awake Program::awake_in_bands() const {
  if (phases_of(problem_) == 0 || bands_.size() < problem_.beats.size()) return {};
  Awake awake{phases_of(problem_)};
  for (const model::BlockInfo& block : problem_.blocks) {
    for (const auto& [beat, band] : bands_) {
      std::ranges::copy(band.shares.at(block.id), std::back_inserter(awake.shares));
    }
  }
  return awake;
}

/// Notes the beats in which a premise of the band's rule has failed, or that are too near a fit.
bool Program::needs_dense_rerun(const Batch& batch, const sweep::Totals& measured,
                                std::span<const model::Passage> passages) {
  saves::EvaluationState& evaluation = state_.evaluation;
  const std::uint32_t before = evaluation.dense_reruns;
  for (int team = 0; team < batch.beats; ++team) {
    const model::Beat& beat = problem_.beats[batch.first + team];
    const double residual = final_residual(beat, sums_of(measured, team));
    const bool fails = measured.bands.at(team).failures > 0 ||
                       model::is_too_near_a_fit(problem_, passages[team], residual);
    if (fails && evaluation.dense.insert(batch.first + team).second) ++evaluation.dense_reruns;
  }
  return evaluation.dense_reruns > before;
}

/// Also opens the batch's saves.
Program::TeamOps Program::forward_ops(const Batch& batch, bool reverse) {
  sweep::Forward forward = saves_.begin_beat(point(), batch.end(), carried(reverse), reverse);
  forward.phases = phases_of(problem_);
  forward.shown = assignment_.pause == Pause::wanted;
  TeamOps ops;
  for (int team = 0; team < plan_.teams(); ++team) {
    forward.saved_by = batch.follows(team);
    forward.beat = batch.first + forward.saved_by;
    forward.dense = state_.evaluation.dense.contains(forward.beat);
    const model::Beat& beat = problem_.beats[forward.beat];
    ops.push_back({forward, sweep::Measure{given_offset(beat), beat.gain}});
    if (sorts_arrivals(forward.beat, reverse))
      ops.back().emplace_back(sweep::SortArrivals{given_offset(beat), first_arrival_sum(team)});
    forward.carried.clear();
  }
  return ops;
}

/// What a team has left to do of its beat, once the forward pass has been `measured`.
Program::Ops Program::closing_ops(const Batch& batch, int team, const sweep::Totals& measured,
                                  bool reverse) const {
  const int number = batch.first + batch.follows(team);
  const auto sums = sums_of(measured, team);
  const double offset = final_offset(problem_.beats[number], sums);
  const double gain = final_gain(problem_.beats[number], sums);
  const std::string pull = pull_name(number);
  Ops ops;
  if (is_measured_again(problem_.beats[number])) ops.emplace_back(sweep::Measure{offset, gain});
  if (reverse) {
    const double weight = sums[model::sum_weight].value();
    const double traces = sums[model::loss_sums + model::sum_weight].value();
    ops.emplace_back(sweep::Pull{offset, weight > 0 ? weight : 1, pull, traces, gain});
    ops.emplace_back(sweep::Reverse{
        pull, adjoint_scale(assignment_.job, problem_, number, sums, measured.bands.at(team))});
  }
  if (assignment_.job.kind != JobKind::verify) ops.emplace_back(fit::Drop{{pull}});
  ops.emplace_back(sweep::Settle{team < batch.beats});
  return ops;
}

/// Brings the other teams' beats to the first, which adds their gradients in the beats' order.
Program::Ops Program::hand_in(const Batch& batch, bool reverse) const {
  const std::size_t givers = batch.beats - 1;
  std::vector<sweep::HandIn> lists;
  for (std::size_t giver = 0; giver < givers && wants_maps(reverse); ++giver) {
    const auto names = model::readout_names(problem_, batch.first + 1 + static_cast<int>(giver));
    if (lists.size() < names.size()) lists.resize(names.size(), {sweep::Names(givers)});
    for (std::size_t i = 0; i < names.size(); ++i) lists[i].names[giver] = names[i];
  }
  for (const std::string& name : variables()) {
    if (reverse) lists.push_back({sweep::Names(givers, model::gradient_name(name)), true});
  }
  return {lists.begin(), lists.end()};
}

}  // namespace adhex::driver
