// A fit's trust, once its search has ended. See fit/trust.hpp.
//
// An exact probe is an evaluation like any other, and is saved like one. Coarse probes are not.
#include <algorithm>
#include <cmath>

#include "driver/measures.hpp"
#include "driver/program.hpp"
#include "fit/coarse_grid.hpp"
#include "fit/objective.hpp"
#include "fit/smoother.hpp"

namespace adhex::driver {
namespace {

/// A trace's noise is seldom white, so it counts for so many values, whatever its length.
constexpr double values_in_trace = 8;
/// No trace is taken to be more exact than this share of its size.
constexpr double least_trace_noise = 0.02;

const std::string density_name = "trust.density";

double points_of(const saves::BeatState& beat) {
  return beat.outcome.findings ? beat.outcome.findings->points : 0;
}

}  // namespace

fit::Probes Program::probes() const {
  const bool traced = std::ranges::any_of(problem_.beats, &model::Beat::traced);
  return fit::probes_for(assignment_.job.fit, ending().history, traced);
}

fit::Trust Program::trust() const {
  return {assignment_.job.fit, probes().coarse ? coarse_.value().problem.grid : problem_.grid,
          ending().radius};
}

/// `total_weight` is that of the beat's times.
sweep::Rerecord Program::probing(int beat, double total_weight) const {
  const saves::BeatState& fitted = ending().beats[beat];
  const model::Beat& given = problem_.beats[beat];
  const double noise =
      assignment_.job.fit.noise.value_or(std::max(fitted.outcome.rms, fit::least_noise));
  const double trace_noise = std::max(fitted.outcome.trace_rms.value_or(0), least_trace_noise);
  const double trace_values = values_in_trace * static_cast<double>(given.receivers.size());
  const double for_traces = std::sqrt(trace_values * fitted.trace_weight) / trace_noise;
  sweep::Rerecord op = rerecording(beat, fmt::format("probe.{}", ending().probes));
  op.sizes = {fit::probe_size * std::sqrt(points_of(fitted) * total_weight) / noise,
              given.trace_weight > 0 ? fit::probe_size * for_traces / given.trace_weight : 0};
  return op;
}

/// After a probe's gradient, on the grid that `ops` end on.
Routine Program::add_probe(Ops& ops) {
  const fit::Settings& settings = assignment_.job.fit;
  for (const fit::Unknown& unknown : settings.unknowns) {
    for (int part = 0; part < std::ssize(unknown.components()); ++part) {
      add_all({fit::Trust::slopes(unknown, part)}, ops);
      if (settings.regions > 0) {
        ops.emplace_back(fit::SumRegions{fit::solution_name, settings.regions});
        Values sums;
        co_await add_up(std::exchange(ops, {}), sums);
        fit::FillRegions fill{fit::solution_name};
        for (std::size_t i = 0; i < sums.size(); i += 2) fill.values.push_back(sums[i]);
        ops.emplace_back(std::move(fill));
      }
      fit::AnyOps squaring;
      trust().add_slopes(unknown, part, ending().probes, squaring);
      add_all(squaring, ops);
    }
  }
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

/// Leaves in `ops` what is still to do, which ends on the coarse grid.
Routine Program::probe_coarsely(Ops& ops) {
  position_ = {state_.evaluations, 0, Phase::coarse};
  co_await coarsen();
  for (const std::string& name : differentiated()) ops.emplace_back(sweep::Restrict{name});
  ops.emplace_back(sweep::OnGrid{true});
  add_fitted_sources(ops);
  ops.emplace_back(sweep::Prepare{state_.evaluations});
  while (ending().probes < probes().count) {
    const fit::Request anchoring{.pass = -1, .anchors = ending().probes == 0};
    for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
      add_coarse_forward(anchoring, beat, ops);
      sweep::Rerecord recording = probing(beat, 1);
      recording.offset = 0;
      recording.into[0] = model::observed_name(beat);
      ops.insert(ops.end(), {recording, sweep::Measure{}});
      sweep::Totals measured;
      co_await stage(std::move(ops), measured);
      const double offset = final_offset(coarse_.value().problem.beats[beat], sums_of(measured, 0));
      ops = {sweep::OnGrid{true}, sweep::Pull{offset, 1, pull_name(0)},
             sweep::Reverse{pull_name(0)}};
    }
    co_await add_probe(ops);
  }
}

/// Returns the register, unless all tissue counts as near.
std::optional<std::string> Program::add_density(Ops& ops) const {
  if (assignment_.job.fit.regions > 0 || std::ranges::any_of(problem_.beats, &model::Beat::traced))
    return std::nullopt;
  const std::string shares = density_name + ".beat";
  ops.emplace_back(fit::Combine{density_name});
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    const saves::BeatState& fitted = beats_[beat];
    if (fitted.weight == 0) continue;
    const sweep::Anchor exact{beat, fitted.outcome.offset - problem_.beats[beat].clock,
                              fitted.weight, state_.set_aside[beat]};
    const sweep::Anchor coarse{beat, 0, 1 / (fit::coarse_response * fit::coarse_response)};
    ops.insert(ops.end(),
               {sweep::Weigh{probes().coarse ? coarse : exact, shares},
                fit::Combine{density_name, {{1, density_name}, {points_of(fitted), shares}}},
                fit::Drop{{shares}}});
  }
  return density_name;
}

Routine Program::find_trust(bool restored) {
  const fit::Probes planned = probes();
  const sweep::Names names = fit::trust_names(assignment_.job.fit);
  for (; ending().has_moved && !planned.coarse && ending().probes < planned.count; restored = false)
    co_await probe_exactly(restored);
  Ops ops;
  add_fitted(ops);
  beats_ = ending().beats;
  if (ending().has_moved) {
    if (planned.coarse) co_await probe_coarsely(ops);
    fit::AnyOps rating;
    trust().add_rating(planned.count, add_density(ops), rating);
    add_all(rating, ops);
    if (planned.coarse) ops.emplace_back(sweep::OnGrid{false});
  }
  for (const std::string& name : names) {
    if (!ending().has_moved) {
      ops.emplace_back(fit::Combine{name});
    } else if (planned.coarse) {
      ops.insert(ops.end(), {sweep::Prolong{name}, fit::Map{fit::Map::share, name}});
    }
  }
  Values none;
  co_await add_up(std::move(ops), none);
  ending().has_trust = true;
}

}  // namespace adhex::driver
