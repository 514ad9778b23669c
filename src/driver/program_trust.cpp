// A fit's trust, once its search has ended. See fit/trust.hpp.
//
// An exact probe is an evaluation like any other, and is saved like one. A coarse one is saved
// before it begins.
#include <algorithm>
#include <cmath>

#include "driver/freedom.hpp"
#include "driver/measures.hpp"
#include "driver/moved_sites.hpp"
#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/registers.hpp"
#include "fit/signatures.hpp"
#include "fit/smoother.hpp"

namespace adhex::driver {
namespace {

/// No trace is taken to be more exact than this share of its size.
constexpr double least_trace_noise = 0.02;

const std::string kept_name = "trust.kept";

bool has_traces(const model::Beat& beat) { return beat.of_traces() != model::Observation::none; }

}  // namespace

fit::Probes Program::probes() const { return fit::probes_for(ending().history); }

std::vector<Recording> Program::all_recordings() const {
  return recordings_of(problem_, assignment_.job.fit, ending().beats);
}

fit::Trust Program::trust() const {
  const std::vector<Recording> recorded = all_recordings();
  std::map<std::string, fit::Phase> phases;
  for (const fit::Unknown& unknown : assignment_.job.fit.unknowns)
    phases[unknown.name] = is_heart() ? phase_of(unknown, recorded) : fit::Phase::front;
  return {assignment_.job.fit, probed().grid, ending().radius, fit::probe_size(problem_), phases};
}

const model::Problem& Program::probed() const {
  return probes().coarse && coarse_ ? coarse_->problem : problem_;
}

/// `total_weight` is that of the beat's times.
sweep::Rerecord Program::probing(int beat, double total_weight) const {
  const BeatOutcome& fitted = ending().beats[beat].outcome;
  const model::Beat& given = problem_.beats[beat];
  sweep::Rerecord op = rerecording(beat, fmt::format("probe.{}", ending().probes));
  model::ByOutput<double>& sizes = op.sizes.emplace();
  for (const Recording& of : all_recordings()) {
    if (of.beat != beat) continue;
    const model::Observable& output = model::observable(of.kind);
    double squares = of.points * (of.kind == model::Output::times ? total_weight : of.weight);
    double noise = of.noise;
    if (of.is_waveform()) {
      const auto rms = of.kind == model::Output::traces ? fitted.trace_rms : fitted.signal_rms;
      // Smoothing multiplies a slow signal by its width, so the squares are of larger values.
      const double width = output.term(given).smoothing.value_or(0) /
                           (problem_.dt * output.table(problem_, given).value().stride);
      squares *= values_in_trace;
      noise = std::max(rms.value_or(0), least_trace_noise) * std::max(width, 1.0);
    }
    sizes[of.kind] =
        fit::probe_size(problem_) * std::sqrt(squares) / (noise * output.term(given).weight);
  }
  return op;
}

/// Has each cell of a register take the sum over its region.
Routine Program::sum_over_regions(std::string name, Ops& ops) {
  ops.emplace_back(fit::SumRegions{name, assignment_.job.fit.regions});
  Values sums;
  co_await add_up(std::exchange(ops, {}), sums);
  fit::FillRegions fill{name};
  for (std::size_t i = 0; i < sums.size(); i += 2) fill.values.push_back(sums[i]);
  ops.emplace_back(std::move(fill));
}

/// After a probe's gradient, on the grid that `ops` end on.
Routine Program::add_probe(Ops& ops) {
  const fit::Settings& settings = assignment_.job.fit;
  for (const fit::Unknown& unknown : settings.unknowns) {
    for (int part = 0; part < std::ssize(unknown.components()); ++part) {
      add_all({fit::Trust::slopes(unknown, part)}, ops);
      if (settings.regions > 0) co_await sum_over_regions(fit::solution_name, ops);
      fit::AnyOps squaring;
      trust().add_slopes(unknown, part, ending().probes, squaring);
      add_all(squaring, ops);
    }
  }
  fit::AnyOps multiplying;
  if (probes_products()) trust().add_products(ending().probes, multiplying);
  add_all(multiplying, ops);
  ++ending().probes;
}

Routine Program::probe_exactly(bool restored) {
  Ops ops;
  if (!restored) co_await commit(ops);
  add_fitted(ops);
  std::vector<sweep::Rerecord> made_up;
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
    ops.emplace_back(made_up.emplace_back(probing(beat, ending().beats[beat].weight)));
  co_await substitute(std::exchange(ops, {}), made_up);
  co_await evaluate(Ops(), true);
  co_await add_probe(ops);
  Values none;
  co_await add_up(std::move(ops), none);
}

sweep::Names Program::summed_squares() const {
  if (ending().probes == 0) return {};
  sweep::Names names;
  if (probes_products()) names = fit::Trust::product_names(assignment_.job.fit, ending().probes);
  std::ranges::move(trust().all_squares_names(ending().probes), std::back_inserter(names));
  for (std::string& name : names) name.insert(0, probes().coarse ? fit::coarse_prefix : "");
  return names;
}

/// Makes the coarse grid from the fitted fields and sources, whatever this epoch has run before.
Routine Program::coarsen_fitted(Ops& ops) {
  ops.insert(ops.end(), {sweep::Prepare{state_.evaluations - 1}, sweep::Settle{false}});
  sweep::Totals totals;
  co_await stages_.run(std::exchange(ops, {}), totals);
  co_await coarsen();
  ops.emplace_back(sweep::Recall{summed_squares()});
  for (const std::string& name : differentiated(problem_)) ops.emplace_back(sweep::Restrict{name});
  ops.emplace_back(sweep::OnGrid{true});
  add_fitted_sources(ops);
  ops.insert(ops.end(), {sweep::Prepare{state_.evaluations}, sweep::OnGrid{false}});
}

/// Leaves in `ops` what is still to do, which ends on the coarse grid. Each epoch anchors the
/// recordings, but the receipt has only the first probe's anchoring.
Routine Program::probe_coarsely(bool restored, Ops& ops) {
  stages_.position = {state_.evaluations, 0, Phase::coarse};
  evaluator_.plan_ahead(false);
  if (!restored) co_await commit(ops);
  co_await coarsen_fitted(ops);
  for (const int first = ending().probes; ending().probes < probes().count;) {
    const fit::Request anchoring{.pass = -1, .anchors = ending().probes == first};
    if (!anchoring.anchors) co_await commit(ops);
    ops.emplace_back(sweep::OnGrid{true});
    for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
      add_coarse_forward(anchoring, beat, ops);
      sweep::Rerecord recording = probing(beat, 1);
      recording.alignment.offset = 0;
      recording.into.times = model::observed_name(beat);
      ops.insert(ops.end(), {recording, sweep::Measure{}});
      sweep::Totals measured;
      co_await stages_.run(std::move(ops), measured);
      ops = coarse_reverse(beat, sums_of(measured, 0));
    }
    co_await add_probe(ops);
    ops.insert(ops.end(), {sweep::OnGrid{false}, sweep::Settle{first == 0}});
    Values none;
    co_await add_up(std::exchange(ops, {}), none);
  }
  ops.emplace_back(sweep::OnGrid{true});
}

bool Program::is_heart() const {
  return equation_of(problem_).info().readout != model::ReadoutKind::traces;
}

bool Program::probes_products() const {
  const auto has_signatures = [](const Recording& of) {
    return of.kind == model::Output::times || of.kind == model::Output::traces;
  };
  return !is_heart() || !(std::ranges::all_of(all_recordings(), has_signatures) ||
                          std::ranges::all_of(assignment_.job.fit.unknowns, fit::only_conducts));
}

bool Program::has_too_few_points() const {
  const Freedom freedom = freedom_of(problem_, started_settings(), ending().beats);
  return is_heart() && assignment_.job.fit.regions > 0 && freedom.placed < freedom.unknowns;
}

void Program::add_trust_only_in(const std::string& name, Ops& ops) const {
  for (const std::string& trust : fit::trust_names(assignment_.job.fit))
    ops.emplace_back(fit::Pair{trust, fit::Pair::product, trust, name});
  ops.emplace_back(fit::Drop{{name}});
}

/// Blurs and the coarse grid carry trust on into other tissue. But a region has one value, and a
/// trace shows tissue that stays below the threshold.
void Program::add_trust_only_if_activated(Ops& ops) const {
  if (!is_heart() || assignment_.job.fit.regions > 0 ||
      std::ranges::any_of(problem_.beats, has_traces)) {
    return;
  }
  const std::string once = kept_name + ".beat";
  ops.emplace_back(fit::Combine{kept_name});
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    ops.insert(ops.end(),
               {sweep::Copy{model::activation_name(beat), once}, fit::Map{fit::Map::known, once},
                fit::Combine{kept_name, {{1, kept_name}, {1, once}}}});
  }
  ops.insert(ops.end(), {fit::Drop{{once}}, fit::Map{fit::Map::positive, kept_name}});
  add_trust_only_in(kept_name, ops);
}

Routine Program::find_trust(bool restored) {
  const fit::Probes planned = probes();
  for (; !planned.coarse && ending().probes < planned.count; restored = false)
    co_await probe_exactly(restored);
  Ops ops;
  add_fitted(ops);
  beats_ = ending().beats;
  if (planned.coarse) co_await probe_coarsely(restored, ops);
  for (const fit::Phase phase : fit::all_phases) co_await add_nearness(phase, ops);
  co_await require_crossing_fronts(ops);
  co_await finish_products(ops);
  fit::AnyOps rating;
  trust().add_rating(planned.count, rivals(), rating);
  add_all(rating, ops);
  if (planned.coarse) {
    ops.emplace_back(sweep::OnGrid{false});
    for (const std::string& name : fit::trust_names(assignment_.job.fit))
      ops.insert(ops.end(), {sweep::Prolong{name}, fit::Map{fit::Map::share, name}});
  }
  for (const fit::Phase phase : fit::all_phases) co_await limit_trust_of_regions(phase, ops);
  add_trust_only_if_activated(ops);
  if (ending().has_rival) add_trust_only_in(agreed_name, ops);
  const std::vector<fit::Iteration>& history = ending().history;
  const std::string moved = history.empty() ? "" : moved_sites(problem_, history.back().sources);
  const std::string backwards = doubt_of_direction();
  if (!moved.empty() || !backwards.empty() || ending().has_weak_site) {
    ops.emplace_back(fit::Combine{kept_name});
    add_trust_only_in(kept_name, ops);
  }
  Values none;
  co_await add_up(std::move(ops), none);
  ending().verdict = with_fault(with_fault(ending().verdict, moved), backwards);
  if (!history.empty()) ending().verdict += dropped_sites(problem_, history.back().sources);
  if (has_too_few_points()) {
    const Freedom freedom = freedom_of(problem_, started_settings(), ending().beats);
    ending().verdict = with_fault(
        ending().verdict,
        fmt::format("There are too few points: {:.0f}, for {:.0f} values of regions, clocks and "
                    "sites. Record more, join regions, or give offsets and pin the sites.",
                    freedom.placed, freedom.unknowns));
  }
  co_await check_rims();
  co_await try_rivals();
  co_await doubt_flattened_patches();
  co_await check_level_of_durations();
  co_await doubt_overhangs();
  ending().has_trust = true;
}

}  // namespace adhex::driver
