#include "driver/evaluator.hpp"

#include <algorithm>
#include <cmath>

#include "base/planted.hpp"
#include "driver/follow_paths.hpp"
#include "driver/gauges.hpp"
#include "driver/measures.hpp"
#include "driver/register_names.hpp"
#include "model/band/choice.hpp"
#include "model/grain.hpp"
#include "model/readout.hpp"
#include "model/sources.hpp"
#include "model/watched.hpp"
#include "protocol/footprint.hpp"

namespace adhex::driver {
namespace {

void append(sweep::Ops& ops, const sweep::Ops& more) {
  ops.insert(ops.end(), more.begin(), more.end());
}

bool has_summed_outputs(const model::Beat& beat) {
  return std::ranges::any_of(observables_of(beat), [](const model::Observable& output) {
    return output.traits().is_summed;
  });
}

/// For registers that each beat has under names of its own.
sweep::Ops hand_in_each(const Batch& batch, const std::function<sweep::Names(int)>& names_of,
                        bool copies) {
  const std::size_t givers = batch.beats - 1;
  std::vector<sweep::HandIn> lists;
  for (std::size_t giver = 0; giver < givers; ++giver) {
    const sweep::Names names = names_of(batch.first + 1 + static_cast<int>(giver));
    lists.resize(std::max(lists.size(), names.size()),
                 {.names = sweep::Names(givers), .copies = copies});
    for (std::size_t i = 0; i < names.size(); ++i) lists[i].names[giver] = names[i];
  }
  return {lists.begin(), lists.end()};
}

/// A term with no weight has no pull, whatever that is divided by.
model::ByOutput<double> total_weights(const BeatSums& sums) {
  model::ByOutput<double> weights;
  for (const model::Output kind : model::all_outputs) {
    const double weight = sums[kind].weight.value();
    weights[kind] = weight > 0 ? weight : 1;
  }
  return weights;
}

/// The RMS of the pull over all cells, or 0 if the adjoint is not to be rounded.
///
/// The grain supposes that a voltage depends on a parameter in proportion to its own size. Beyond a
/// scar it depends more, by up to the conductivities' contrast. So it does at a source's onset,
/// with no such limit, which only a fit can bear, since that returns no gradient.
double adjoint_scale(const Job& job, const model::Problem& problem, int number,
                     const BeatSums& sums, const sweep::BandTotals& band) {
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

Evaluator::Evaluator(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves,
                     JobState& state, Stages& stages, std::function<Progress()> point)
    : assignment_(assignment),
      problem_(assignment.job.problem),
      plan_(plan),
      saves_(saves),
      state_(state),
      stages_(stages),
      point_(std::move(point)) {}

Batch Evaluator::batch() const {
  const auto first = static_cast<int>(state_.evaluation.beats.size());
  return Batch::from(first, problem_, most_beats_at_once(), saves_.rest());
}

bool Evaluator::films() const {
  const JobKind kind = assignment_.job.kind;
  if (kind == JobKind::fit) return state_.fit.is_in<saves::Filming>();
  if (std::cmp_less(state_.evaluations, assignment_.job.samples.list.size())) return false;
  return kind != JobKind::verify && problem_.frame_count() > 0;
}

void Evaluator::add_digests_of_frames(sweep::Totals& totals) const {
  for (const auto& [beat, frames] : frame_digests_) {
    for (const auto& [name, digest] : frames) totals.add_digest(name, digest);
  }
}

Fingerprint Evaluator::seal() const {
  const Fingerprint seal =
      fingerprint(bands_, frame_digests_, leeway_, tissue_, width_, follows_paths_);
  if (!frame_digests_.empty() && !frame_digests_.begin()->second.empty())
    plant_flip_at("flip-in-the-drivers-digest", &frame_digests_.begin()->second.begin()->second);
  return seal;
}

std::optional<std::string> Evaluator::gauged() const {
  const model::Parameter* second = gauged_conductivity(assignment_.job);
  if (second == nullptr || linearised_ != nullptr) return std::nullopt;
  return second->name;
}

sweep::Names Evaluator::summed_over_beats() const {
  sweep::Names names = variables(problem_);
  if (const auto name = gauged()) names.push_back(*name);
  return names;
}

/// What the finished beats of this evaluation have left for later.
sweep::Names Evaluator::carried(bool reverse) const {
  const std::size_t finished = state_.evaluation.beats.size();
  sweep::Names names =
      outputs_of_beats(problem_, wants_maps(reverse) && linearised_ == nullptr ? finished : 0);
  for (const std::string& name : summed_over_beats()) {
    if (!reverse || finished == 0) break;
    names.push_back(model::gradient_name(name));
    if (keeps_remainders()) names.push_back(sweep::remainder_name(names.back()));
  }
  const bool leaves_pulls =
      linearised_ != nullptr ? !reverse : reverse && assignment_.job.kind == JobKind::verify;
  for (int beat = 0; std::cmp_less(beat, finished); ++beat) {
    if (reverse) std::ranges::move(gradients_of_beat(problem_, beat), std::back_inserter(names));
    if (leaves_pulls) names.push_back(pull_name(beat));
  }
  return names;
}

void Evaluator::plan_ahead(bool reverse) {
  if (planned_before_) return;
  planned_before_ = planned_;
  plan_evaluation(reverse);
}

void Evaluator::plan_evaluation(bool reverse) {
  const std::uint64_t whole_batch = plan_.cell_steps(plan_.whole(), reverse);
  whole_evaluation_ = whole_batch * ((problem_.beats.size() - 1) / most_beats_at_once() + 1);
  planned_ += plan_.cell_steps(saves_.schedule(), reverse);
  for (int beat = batch().end(); beat < std::ssize(problem_.beats);) {
    const CheckpointPlan::Rest* rest = saves_.rest_of(beat);
    planned_ += rest != nullptr ? plan_.cell_steps(rest->schedule, reverse) : whole_batch;
    beat = Batch::from(beat, problem_, most_beats_at_once(), rest).end();
  }
}

Routine Evaluator::run(Request request, std::vector<BeatState>& beats) {
  const bool reverse = request.reverse;
  leeway_ = request.leeway;
  linearised_ = request.linearises;
  planned_ = std::exchange(planned_before_, std::nullopt).value_or(planned_);
  plan_evaluation(reverse);
  stages_.position = {state_.evaluations, batch().first, Phase::forward};
  co_await prepare(request);
  while (state_.evaluation.beats.size() < problem_.beats.size()) {
    Routine next =
        linearised_ != nullptr ? run_linearised_beat(reverse) : run_batch(reverse, request.screens);
    co_await next;
  }
  state_.receipt.add(state_.evaluation.receipt);
  state_.dense_reruns += state_.evaluation.dense_reruns;
  beats = std::exchange(state_.evaluation, {}).beats;
  ++state_.evaluations;
}

Routine Evaluator::give_up() {
  TeamOps discard(plan_.teams(), Ops{sweep::Settle{false}});
  sweep::Totals totals;
  const bool is_open = saves_.first_save().has_value();
  co_await stages_.run(std::move(discard), totals, is_open ? problem_.rounds() : 0);
  if (!is_open) co_return;
  stages_.position = plan_.at_tick(stages_.position, problem_.rounds());
  co_await stages_.port.ask(AwaitSaved());
  saves_.give_up_evaluation();
  state_.evaluation = {};
  ++state_.evaluations;
}

Routine Evaluator::prepare(Request& request) {
  const sweep::Prepare op{state_.evaluations, request.shift, std::move(request.shifted)};
  request.first.emplace_back(sweep::Recall{carried(request.reverse)});
  TeamOps ops = stages_.for_first_team(std::move(request.first));
  const bool hands_out = assignment_.job.kind == JobKind::fit && plan_.teams() > 1;
  for (int team = 0; team < plan_.teams(); ++team) {
    for (const std::string& name : variables(problem_)) {
      if (hands_out) ops[team].emplace_back(sweep::HandOut{name});
    }
    ops[team].emplace_back(op);
    ops[team].emplace_back(sweep::Settle{team == 0 && linearised_ == nullptr});
  }
  // The jumps of a narrower band would spoil a finite difference. Signals have only one band.
  const bool gauges =
      problem_.sleeps && (problem_.signals || (!request.trial_width && request.shift == 0));
  if (gauges) add_tissue_gauges(problem_, ops.front());
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals, saves_.first_tick());
  if (!std::exchange(state_.evaluation.prepared, true)) state_.evaluation.receipt = totals.receipt;

  tissue_ = gauges ? gauged_tissue(problem_, totals) : model::TissueSizes();
  width_ = gauges ? model::width_for(problem_, tissue_)
                  : request.trial_width.value_or(model::BandWidth());
  follows_paths_ = gauges && request.is_bounded && model::may_hide_paths(problem_, tissue_);
}

Routine Evaluator::run_batch(bool reverse, bool screens) {
  const Batch now = batch();
  const int tick = saves_.first_tick();
  const int turning_tick = std::max(tick, problem_.rounds());  // Once the forward pass is over.
  stages_.position = {state_.evaluations, now.first, Phase::forward};
  beats_at_once_ = state_.evaluation.batch_beats = now.beats;
  sweep::Totals measured;
  TeamOps forward = forward_ops(now, reverse);
  co_await stages_.run_sharing(std::move(forward), measured, tick, turning_tick);
  frame_digests_[now.first] = measured.digests;
  std::vector<model::Passage> passages = passages_of(now, measured, reverse);
  const bool pauses =
      assignment_.pause == Pause::wanted && !state_.repeats_densely && !state_.repeats_wider;
  if (reverse && !pauses) co_await add_paths(now, measured, tick, passages);
  if (needs_dense_rerun(now, measured, passages)) {
    TeamOps discard(plan_.teams(), Ops{sweep::Settle{false}});
    co_await stages_.run(std::move(discard), measured, problem_.rounds());
    planned_ += plan_.cell_steps(plan_.whole(), false);
    stages_.position = plan_.at_tick(stages_.position, problem_.rounds());
    co_await stages_.port.ask(AwaitSaved());
    saves_.repeat_beat();
    co_return;
  }
  const std::vector<sweep::BandTotals> bands = measured.bands;
  for (int team = 0; team < now.beats; ++team) bands_[now.first + team] = bands[team];
  awake_ = awake_in_bands();
  if (pauses) co_await pause(measured);
  measured.bands = bands;  // A pause measures again, with no forward pass.
  if (pauses) co_await add_paths(now, measured, tick, passages);
  std::vector<Screened> screened(now.beats);
  if (screens) {
    state_.left_out.set_aside.resize(problem_.beats.size());
    state_.left_out.offset_gaps.resize(problem_.beats.size());
    const Screener screener{problem_, stages_, now, turning_tick, leeway_, state_.left_out};
    co_await screener.run(measured, screened);
  }

  const bool is_early = keeps_maps_early(now, tick);
  const Ops maps = hand_in_maps(now, reverse, is_early);
  TeamOps ops =
      stages_.for_first_team(is_early ? Ops{saves_.show(outputs_of_beats(problem_))} : Ops());
  for (int team = 0; team < plan_.teams(); ++team) {
    append(ops[team], closing_ops(now, team, measured, reverse));
    ops[team].insert(is_early ? ops[team].begin() : ops[team].end(), maps.begin(), maps.end());
    if (reverse) append(ops[team], hand_in_gradients(now));
  }
  sweep::Totals totals;
  const model::Watched of_forward("totals", now, measured, bands, passages, screened);
  plant_flip_at("flip-in-the-measured-loss", measured.sums.data());
  co_await stages_.run_sharing(std::move(ops), totals, turning_tick, turning_tick);
  const model::Watched of_reverse("totals", totals);
  co_await end_batch(now, reverse);
  of_forward.check();
  of_reverse.check();
  state_.evaluation.receipt.add(totals.receipt);
  for (int team = 0; team < now.beats; ++team) {
    const model::Beat& beat = problem_.beats[now.first + team];
    const auto sums = sums_of(fits_alignment(beat) ? totals : measured, team);
    const model::Alignment best = final_alignment(beat, sums_of(measured, team), leeway_);
    BeatState& state = state_.evaluation.beats.emplace_back(fit::beat_state(beat, sums, best));
    state.outcome.findings = std::move(screened[team].findings);
    if (auto& repolarisation = state.outcome.repolarisation)
      repolarisation->findings = std::move(screened[team].of_repolarisation);
    state.outcome.computed_share =
        static_cast<double>(bands[team].awake) / static_cast<double>(bands[team].all);
    state.outcome.ran_densely = state_.evaluation.dense.contains(now.first + team);
    state.passage = passages[team];
    if (team < std::ssize(totals.bands)) {
      state.passage.kinks = totals.bands[team].kinks;
      state.passage.leak = {totals.bands[team].leak.value(), totals.bands[team].peak_of_leak};
    }
    state.misfit_as_before = screened[team].misfit_as_before;
    state.sites = std::move(screened[team].sites);
  }
}

Routine Evaluator::end_batch(const Batch& batch, bool reverse) {
  stages_.position = plan_.at_tick(stages_.position, (reverse ? 2 : 1) * problem_.rounds());
  co_await stages_.port.ask(AwaitSaved());
  saves_.end_beat(batch.end() == std::ssize(problem_.beats));
}

/// A verification has one team.
Routine Evaluator::run_linearised_beat(bool reverse) {
  const Batch now = batch();
  const BeatState& own = linearised_->beats[now.first];
  const int tick = saves_.first_tick();
  stages_.position = {state_.evaluations, now.first, Phase::forward};
  sweep::Forward pass = saves_.begin_beat(point_(), now.end(), carried(reverse), reverse);
  pass.beat = now.first;
  pass.dense = own.outcome.ran_densely;
  pass.width = linearised_->width;
  sweep::Totals totals;
  if (reverse) {
    Ops forward{pass};
    co_await stages_.run(std::move(forward), totals, tick);
    Ops back{sweep::Reverse{change_name(now.first)}, sweep::Settle{}};
    co_await stages_.run(std::move(back), totals, std::max(tick, problem_.rounds()));
  } else {
    Ops tangent{sweep::Tangent{pass, pull_name(now.first)}, sweep::Settle{}};
    co_await stages_.run(std::move(tangent), totals, tick);
  }
  co_await end_batch(now, reverse);
  state_.evaluation.beats.push_back(own);
}

/// They are then written during the last reverse pass, and not after it. A recovery in that pass
/// has better uses for the disks.
bool Evaluator::keeps_maps_early(const Batch& batch, int first_tick) const {
  return assignment_.job.kind == JobKind::gradient && assignment_.pause != Pause::wanted &&
         batch.end() == std::ssize(problem_.beats) && first_tick <= problem_.rounds();
}

Awake Evaluator::awake_in_bands() const {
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
bool Evaluator::needs_dense_rerun(const Batch& batch, const sweep::Totals& measured,
                                  std::span<model::Passage> passages) {
  saves::EvaluationState& evaluation = state_.evaluation;
  const std::uint32_t before = evaluation.dense_reruns;
  for (int team = 0; team < batch.beats; ++team) {
    const model::Beat& beat = problem_.beats[batch.first + team];
    const double residual = final_residual(beat, sums_of(measured, team));
    const bool fails = measured.bands.at(team).failures > 0 ||
                       model::must_run_densely(problem_, passages[team], residual);
    if (fails && evaluation.dense.insert(batch.first + team).second) ++evaluation.dense_reruns;
  }
  return evaluation.dense_reruns > before;
}

/// Also opens the batch's saves.
TeamOps Evaluator::forward_ops(const Batch& batch, bool reverse) {
  sweep::Forward forward = saves_.begin_beat(point_(), batch.end(), carried(reverse), reverse);
  forward.width = width_;
  forward.phases = phases_of(problem_);
  forward.shown = assignment_.pause == Pause::wanted;
  forward.films = films() && !problem_.beats[batch.first].frames.empty();
  if (forward.films) saves_.film();
  if (forward.films && problem_.sleeps) state_.evaluation.dense.insert(batch.first);
  TeamOps ops;
  for (int team = 0; team < plan_.teams(); ++team) {
    forward.saved_by = batch.follows(team);
    forward.beat = batch.first + forward.saved_by;
    forward.dense = state_.evaluation.dense.contains(forward.beat);
    const model::Beat& beat = problem_.beats[forward.beat];
    ops.push_back({forward});
    if (has_summed_outputs(beat)) ops.back().emplace_back(sweep::TakeTotals{});
    ops.back().emplace_back(sweep::Measure{given_alignment(beat, leeway_)});
    if (sorts_arrivals(forward.beat, reverse))
      ops.back().emplace_back(sweep::SortArrivals{given_offset(beat), first_arrival_sum(team)});
    forward.carried.clear();
    forward.films = false;
  }
  return ops;
}

/// Hands out what a forward job would give, and measures the beat again with the true cotangent.
/// See protocol/pause.hpp.
Routine Evaluator::pause(sweep::Totals& measured) {
  const model::Beat& beat = problem_.beats.front();
  const sweep::Names outputs = outputs_of_beats(problem_, 1);
  Ops showing{saves_.show(outputs), sweep::Seal{outputs}};
  sweep::Totals sealed;
  co_await stages_.run(std::move(showing), sealed, problem_.rounds());

  AwaitCotangents need;
  Outcome& shown = need.shown;
  shown.beats.push_back(fit::beat_state(beat, sums_of(measured, 0), {}).outcome);
  shown.loss = shown.misfit = shown.beats.front().misfit;
  shown.digest = sealed_digest(sealed, shown);
  for (const std::string& name : outputs) shown.outputs.push_back({name, name});
  co_await stages_.port.ask(&need);

  Ops seeding{sweep::Replace{std::move(need.cotangents)},
              sweep::Measure{given_alignment(beat, leeway_)}};
  co_await stages_.run(std::move(seeding), measured, problem_.rounds());
}

/// A wave's wide adjoint takes several times as long. A fit returns no gradient, so it can bear the
/// rounding of a plain one.
bool Evaluator::has_plain_adjoint() const {
  return assignment_.job.kind == JobKind::fit && problem_.model == "acoustic";
}

/// Whether the beats' gradients are added in two doubles, since they may cancel.
bool Evaluator::keeps_remainders() const {
  return problem_.beats.size() > 1 && assignment_.job.kind != JobKind::fit &&
         linearised_ == nullptr && equation_of(problem_).info().wide_adjoint;
}

/// There is none unless the beat may lack the dense run's bits, and its gradient is handed out.
std::optional<double> Evaluator::reach_of_kinks(int beat, const sweep::BandTotals& band) const {
  if (!problem_.sleeps || assignment_.job.kind == JobKind::fit ||
      state_.evaluation.dense.contains(beat) || band.risk <= model::bearable_risk)
    return std::nullopt;
  return model::reach_of_kinks(problem_, band.amplification);
}

/// What a team has left to do of its beat, once the forward pass has been `measured`.
Ops Evaluator::closing_ops(const Batch& batch, int team, const sweep::Totals& measured,
                           bool reverse) const {
  const int number = batch.first + batch.follows(team);
  const auto sums = sums_of(measured, team);
  const model::Alignment best = final_alignment(problem_.beats[number], sums, leeway_);
  const std::string pull = pull_name(number);
  Ops ops;
  if (fits_alignment(problem_.beats[number])) ops.emplace_back(sweep::Measure{best});
  if (reverse) {
    ops.emplace_back(sweep::Pull{best, pull, total_weights(sums)});
    if (has_summed_outputs(problem_.beats[number])) ops.emplace_back(sweep::TakeTotals{pull});
    // A gradient that is handed out must match the reference's, whose adjoint is not rounded.
    const double coarser = assignment_.job.kind == JobKind::fit ? width_.grain : 1;
    const sweep::BandTotals& band = measured.bands.at(team);
    const double scale = coarser * adjoint_scale(assignment_.job, problem_, number, sums, band);
    ops.emplace_back(sweep::Reverse{pull, scale, has_plain_adjoint(), !band.lacks_midpoints,
                                    reach_of_kinks(number, band), keeps_remainders(), gauged()});
  }
  if (assignment_.job.kind != JobKind::verify) ops.emplace_back(fit::Drop{{pull}});
  ops.emplace_back(sweep::Settle{team < batch.beats});
  return ops;
}

/// Brings the other teams' outputs to the first. If that `is_early`, they still need their own.
Ops Evaluator::hand_in_maps(const Batch& batch, bool reverse, bool is_early) const {
  const auto names_of = [&](int beat) { return model::readout_names(problem_, beat); };
  return wants_maps(reverse) ? hand_in_each(batch, names_of, is_early) : Ops();
}

/// The first team adds the others' gradients in the beats' order.
Ops Evaluator::hand_in_gradients(const Batch& batch) const {
  const auto names_of = [&](int beat) { return gradients_of_beat(problem_, beat); };
  Ops ops = wants_maps(true) ? hand_in_each(batch, names_of, false) : Ops();
  const std::size_t givers = batch.beats - 1;
  for (const std::string& name : summed_over_beats()) {
    const std::string sum = model::gradient_name(name);
    ops.emplace_back(sweep::HandIn{sweep::Names(givers, sum), true, keeps_remainders() ? sum : ""});
    if (keeps_remainders())
      ops.emplace_back(sweep::HandIn{sweep::Names(givers, sweep::remainder_name(sum)), true, sum});
  }
  return ops;
}

/// A fit returns no gradient, so the last bits of its own do not count.
bool Evaluator::sorts_arrivals(int beat, bool reverse) const {
  return reverse && assignment_.job.kind != JobKind::fit && problem_.sleeps &&
         model::has_passage(problem_.beats[beat]) && !state_.evaluation.dense.contains(beat);
}

/// They follow all teams' sums of a Measure.
std::size_t Evaluator::first_arrival_sum(int team) const {
  return plan_.teams() * BeatSums::count + team * model::Arrivals::sum_count;
}

std::vector<model::Passage> Evaluator::passages_of(const Batch& batch,
                                                   const sweep::Totals& measured,
                                                   bool reverse) const {
  std::vector<model::Passage> passages(batch.beats);
  for (int team = 0; team < batch.beats; ++team) {
    if (!sorts_arrivals(batch.first + team, reverse)) continue;
    const model::Beat& beat = problem_.beats[batch.first + team];
    const auto sums =
        std::span(measured.sums).subspan(first_arrival_sum(team), model::Arrivals::sum_count);
    const double shift = final_offset(beat, sums_of(measured, team)) - given_offset(beat);
    passages[team] = model::passage_of(problem_, sums, shift);
  }
  const bool is_bounded = assignment_.job.kind != JobKind::fit || !reverse;
  for (int team = 0; is_bounded && team < batch.beats; ++team) {
    passages[team].amplification = measured.bands.at(team).amplification;
    passages[team].has_dense_bits = measured.bands.at(team).risk <= model::bearable_risk;
  }
  return passages;
}

Routine Evaluator::add_paths(const Batch& batch, const sweep::Totals& measured, int tick,
                             std::vector<model::Passage>& passages) {
  if (!follows_paths_) co_return;
  TeamOps ops(plan_.teams());
  for (int team = 0; team < batch.beats; ++team) {
    const int number = batch.first + team;
    const model::Beat& beat = problem_.beats[number];
    if (state_.evaluation.dense.contains(number) || measured.bands.at(team).failures > 0 ||
        passages[team].has_dense_bits)
      continue;
    const BeatSums sums = sums_of(measured, team);
    if (model::has_passage(beat)) {
      const std::string into = sweep::FindPaths::weights_name;
      ops[team] = {
          sweep::Weigh{{number, final_offset(beat, sums), total_weights(sums).times}, into},
          sweep::FindPaths{into}};
    } else if (beat.of_times() == model::Observation::cotangent) {
      ops[team] = {sweep::FindPaths{model::observed_name(number)}};
    }
  }
  std::vector<model::PathSizes> sizes;
  co_await follow_paths(stages_, std::move(ops), std::max(tick, problem_.rounds()), sizes);
  for (int team = 0; team < batch.beats; ++team) passages[team].paths = sizes[team];
}

}  // namespace adhex::driver
