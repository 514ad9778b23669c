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
#include "fit/objective.hpp"
#include "fit/registers.hpp"
#include "fit/smoother.hpp"

namespace adhex::driver {
namespace {

/// No trace is taken to be more exact than this share of its size.
constexpr double least_trace_noise = 0.02;

/// A point between cells has a share in each, and so in the region beside its own.
constexpr double least_points_in_region = 0.5;

const std::string density_name = "trust.density";
const std::string kept_name = "trust.kept";

double points_of(const saves::BeatState& beat) {
  return beat.outcome.findings ? beat.outcome.findings->points : 0;
}

bool has_traces(const model::Beat& beat) { return beat.of_traces() != model::Observation::none; }

/// Sets the `products` to 0. The op that adds to them still lacks its beat's times.
fit::AddSignatures begin_signatures(const model::Problem& problem, const fit::Settings& settings,
                                    const sweep::Names& products, sweep::Ops& ops) {
  fit::AddSignatures op{
      .weights = density_name, .unknowns = settings.unknowns, .products = products};
  for (const model::Parameter& parameter : problem.parameters) {
    if (parameter.uniform) op.uniform[parameter.name] = *parameter.uniform;
  }
  for (const std::string& name : products) ops.emplace_back(fit::Combine{name});
  return op;
}

/// Sums over each region's activated cells: their number, their times, and those times' squares.
sweep::Ops summing_of_times(int beat, int regions) {
  constexpr double after_any_run = 1e300;
  const std::string times = density_name + ".times";
  return {sweep::Copy{model::activation_name(beat), times}, fit::Map{fit::Map::known, times},
          fit::SumRegions{times, regions}, fit::Combine{times, {{after_any_run, times}}},
          // The least of a number and NaN is the number, which is 0 here.
          fit::Pair{times, fit::Pair::least, times, model::activation_name(beat)},
          fit::SumRegions{times, regions}, fit::SumRegions{times, regions, times},
          fit::Drop{{times}}};
}

/// Of each region's times, from those sums.
Values variances_of(const Values& sums) {
  const std::size_t part = sums.size() / 3;
  Values variances;
  for (std::size_t i = 0; i < part; i += 2) {
    const double cells = std::max(sums[i], 1.0);
    const double mean = sums[part + i] / cells;
    variances.push_back(std::max(sums[2 * part + i] / cells - mean * mean, 0.0));
  }
  return variances;
}

}  // namespace

fit::Probes Program::probes() const { return fit::probes_for(ending().history); }

fit::Trust Program::trust() const {
  return {assignment_.job.fit, probes().coarse ? coarse_.value().problem.grid : problem_.grid,
          ending().radius, fit::probe_size(problem_)};
}

double Program::time_noise(int beat) const {
  const double rms = ending().beats[beat].outcome.rms;
  return assignment_.job.fit.noise.value_or(std::max(rms, fit::least_noise));
}

/// `total_weight` is that of the beat's times.
sweep::Rerecord Program::probing(int beat, double total_weight) const {
  const saves::BeatState& fitted = ending().beats[beat];
  const model::Beat& given = problem_.beats[beat];
  sweep::Rerecord op = rerecording(beat, fmt::format("probe.{}", ending().probes));
  const double size = fit::probe_size(problem_);
  const auto for_waveforms = [&](std::size_t rows, double squares, std::optional<double> rms) {
    const double noise = std::max(rms.value_or(0), least_trace_noise);
    return size * (std::sqrt(values_in_trace * static_cast<double>(rows) * squares) / noise);
  };
  model::ByOutput<double>& sizes = op.sizes.emplace();
  sizes.times = size * std::sqrt(points_of(fitted) * total_weight) / time_noise(beat);
  sizes.traces =
      for_waveforms(given.receivers.size(), fitted.trace_weight, fitted.outcome.trace_rms) /
      given.trace_weight;
  if (const auto& found = fitted.outcome.repolarisation; found && found->findings) {
    const double noise = std::max(found->rms.value_or(0), fit::least_repolarisation_noise);
    sizes.repolarisation = size *
                           std::sqrt(found->findings->points * fitted.repolarisation_weight) /
                           (noise * given.repolarisation.value().weight);
  }
  if (given.signals && problem_.signals) {
    // Smoothing multiplies a slow signal by its width, so the squares are of larger values.
    const double width =
        given.signals->smoothing.value_or(0) / (problem_.dt * problem_.signals->stride);
    sizes.signals = for_waveforms(problem_.signals->leads.size(), fitted.signal_weight,
                                  fitted.outcome.signal_rms) /
                    (given.signals->weight * std::max(width, 1.0));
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
  if (sees_from_afar()) trust().add_products(ending().probes, multiplying);
  add_all(multiplying, ops);
  ++ending().probes;
}

Routine Program::probe_exactly(bool restored) {
  Ops ops;
  if (!restored) co_await commit(ops);
  add_fitted(ops);
  std::vector<sweep::Rerecord> recordings;
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
    ops.emplace_back(recordings.emplace_back(probing(beat, ending().beats[beat].weight)));
  co_await substitute(std::exchange(ops, {}), recordings);
  co_await evaluate(Ops(), true);
  co_await add_probe(ops);
  Values none;
  co_await add_up(std::move(ops), none);
}

sweep::Names Program::summed_squares() const {
  if (ending().probes == 0) return {};
  sweep::Names names;
  if (sees_from_afar()) names = fit::Trust::product_names(assignment_.job.fit, ending().probes);
  for (const fit::Unknown& unknown : assignment_.job.fit.unknowns)
    names.push_back(fit::Trust::squares_name(unknown, ending().probes));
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

bool Program::sees_from_afar() const {
  return !is_heart() || std::ranges::any_of(problem_.beats, [](const model::Beat& beat) {
    return beat.has_recorded_signals() || beat.has_recorded_repolarisation();
  });
}

bool Program::has_too_few_points() const {
  return is_heart() && assignment_.job.fit.regions > 0 &&
         freedom_of(problem_, started_settings(), ending().beats).left() < 0;
}

/// Adds a beat's fitted points in each cell to the density.
void Program::add_density(int beat, Ops& ops) const {
  const std::string shares = density_name + ".beat";
  const saves::BeatState& fitted = beats_[beat];
  const model::Beat& given = problem_.beats[beat];
  if (given.of_traces() == model::Observation::traces)
    ops.emplace_back(sweep::CountReceivers{beat, density_name});
  if (fitted.weight == 0) return;
  const sweep::Anchor exact{beat, fitted.outcome.offset - given.clock, fitted.weight,
                            state_.set_aside[beat]};
  const sweep::Anchor coarse{beat, 0, 1 / (fit::coarse_response * fit::coarse_response)};
  ops.insert(ops.end(),
             {sweep::Weigh{probes().coarse ? coarse : exact, shares},
              fit::Combine{density_name, {{1, density_name}, {points_of(fitted), shares}}},
              fit::Drop{{shares}}});
}

/// A beat counts in a cell by its points nearby, over the square of their noise.
void Program::add_signatures(Ops& ops) const {
  const fit::Settings& settings = assignment_.job.fit;
  const model::Problem& problem = probes().coarse ? coarse_.value().problem : problem_;
  fit::AddSignatures op =
      begin_signatures(problem, settings, fit::Trust::product_names(settings, probes().count), ops);
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    const model::Beat& given = problem_.beats[beat];
    op.times = model::activation_name(beat);
    op.has_traces = given.of_traces() == model::Observation::traces;
    const double points =
        points_of(beats_[beat]) + (op.has_traces ? static_cast<double>(given.receivers.size()) : 0);
    const double worth = 1 / (time_noise(beat) * time_noise(beat));
    ops.emplace_back(fit::Combine{density_name});
    add_density(beat, ops);
    ops.emplace_back(fit::Combine{density_name, {{worth, density_name}}});
    fit::AnyOps adding;
    trust().add_beat(op, worth * points / static_cast<double>(problem.grid.box().size()), adding);
    add_all(adding, ops);
  }
}

Routine Program::finish_products(Ops& ops) {
  const fit::Settings& settings = assignment_.job.fit;
  const sweep::Names products = fit::Trust::product_names(settings, probes().count);
  if (products.empty()) co_return;
  if (!sees_from_afar()) add_signatures(ops);
  if (settings.regions > 0) {
    for (const std::string& name : products) co_await sum_over_regions(name, ops);
  } else if (sees_from_afar()) {
    fit::AnyOps smoothing;
    trust().add_smooth_products(probes().count, smoothing);
    add_all(smoothing, ops);
  }
}

/// To recordings that see from afar, all tissue is near.
Routine Program::add_nearness(Ops& ops) {
  const int regions = assignment_.job.fit.regions;
  if (sees_from_afar() || has_too_few_points()) {
    ops.emplace_back(fit::Combine{fit::Trust::near_name, {}, has_too_few_points() ? 0.0 : 1.0});
    co_return;
  }
  ops.emplace_back(fit::Combine{density_name});
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) add_density(beat, ops);
  if (regions == 0) {
    fit::AnyOps spreading;
    trust().add_nearness(density_name, spreading);
    add_all(spreading, ops);
    co_return;
  }
  ops.insert(ops.end(), {fit::SumRegions{density_name, regions}, fit::Drop{{density_name}}});
  Values sums;
  co_await add_up(std::exchange(ops, {}), sums);
  fit::FillRegions fill{fit::Trust::near_name};
  for (std::size_t i = 0; i < sums.size(); i += 2)
    fill.values.push_back(sums[i] >= least_points_in_region ? 1 : 0);
  ops.emplace_back(std::move(fill));
}

/// A probe rates a region with all others held. But no regulariser holds them, and they could
/// explain the delays beyond it. Only its own points show how long a front takes within it.
Routine Program::limit_trust_of_regions(Ops& ops) {
  const fit::Settings& settings = assignment_.job.fit;
  if (sees_from_afar() || settings.regions == 0 || std::ranges::any_of(problem_.beats, has_traces))
    co_return;
  const std::string variance = density_name + ".variance";
  fit::AddSignatures op = begin_signatures(problem_, settings, trust().own_product_names(), ops);
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    if (beats_[beat].weight == 0) continue;
    std::ranges::move(summing_of_times(beat, settings.regions), std::back_inserter(ops));
    Values sums;
    co_await add_up(std::exchange(ops, {}), sums);
    ops.insert(ops.end(),
               {fit::FillRegions{variance, variances_of(sums)}, fit::Combine{density_name}});
    add_density(beat, ops);
    op.times = model::activation_name(beat);
    const double worth = 1 / (time_noise(beat) * time_noise(beat));
    ops.insert(ops.end(), {fit::Combine{density_name, {{worth, density_name}}},
                           fit::Pair{density_name, fit::Pair::product, density_name, variance}, op,
                           fit::Drop{{density_name, variance}}});
  }
  for (const std::string& name : op.products) co_await sum_over_regions(name, ops);
  fit::AnyOps limiting;
  trust().add_limit(limiting);
  add_all(limiting, ops);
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
  co_await add_nearness(ops);
  co_await finish_products(ops);
  fit::AnyOps rating;
  trust().add_rating(planned.count, rating);
  add_all(rating, ops);
  if (planned.coarse) {
    ops.emplace_back(sweep::OnGrid{false});
    for (const std::string& name : fit::trust_names(assignment_.job.fit))
      ops.insert(ops.end(), {sweep::Prolong{name}, fit::Map{fit::Map::share, name}});
  }
  co_await limit_trust_of_regions(ops);
  add_trust_only_if_activated(ops);
  const std::vector<fit::Iteration>& history = ending().history;
  const std::string moved = history.empty() ? "" : moved_sites(problem_, history.back().sources);
  if (!moved.empty() || ending().has_weak_site) {
    ops.emplace_back(fit::Combine{kept_name});
    add_trust_only_in(kept_name, ops);
  }
  Values none;
  co_await add_up(std::move(ops), none);
  ending().verdict = with_fault(ending().verdict, moved);
  if (has_too_few_points()) {
    const Freedom freedom = freedom_of(problem_, started_settings(), ending().beats);
    ending().verdict = with_fault(
        ending().verdict,
        fmt::format("There are too few points: {:.0f}, for {:.0f} values of regions, clocks and "
                    "sites. Record more, join regions, or give offsets and pin the sites.",
                    freedom.points, freedom.unknowns));
  }
  co_await check_rims();
  ending().has_trust = true;
}

}  // namespace adhex::driver
