// What the recordings leave unknown of the fields that act on durations, though the probes see
// them.
#include <algorithm>
#include <cmath>

#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"
#include "model/observables/names.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

// The figures behind these are in journal/bugs/desks-2.md.

constexpr double patch_width = 1;  // mm
/// The mean of a patch's residuals must be over both: so many times what chance gives it, and this
/// share of the durations.
constexpr double patch_deviations = 5.5;
constexpr double patch_share = 0.0015;
/// In deviations of the noise. No single point can then make a patch.
constexpr double largest_residual = 2.5;
/// The sums with random signs that measure chance, which walls, a mask and the points' places set.
constexpr int draws = 32;
/// The tissue around such patches is doubted where this blur of them is over this share.
constexpr double halving_width = 1.5;  // mm
constexpr double halving_share = 0.02;

/// A T wave lasts for this many deviations of the repolarisation times on each side of their mean,
/// and begins earlier by this share of the durations.
constexpr double wave_deviations = 2;
constexpr double wave_lead = 0.15;
/// In variances of the noise: what it must explain. A false wave then passes at three deviations.
constexpr double least_wave = 9;

const std::string late_name = "durations.late";
const std::string shown_name = "durations.shown";
const std::string own_name = "durations.own";
const std::string bound_name = "durations.bound";
const std::string weights_name = "durations.weights";
const std::string sums_name = "durations.sums";
const std::string chance_name = "durations.chance";

/// When the cells repolarise in a beat, if they have the durations of the beat `loose`, and which.
Ops recoveries(const model::Problem& problem, int beat, int loose) {
  Combine late{late_name, {{1, model::repolarisation_name(loose)}}};
  if (problem.beats[beat].timed()) {
    late.multiples.insert(late.multiples.end(),
                          {{-1, model::activation_name(loose)}, {1, model::activation_name(beat)}});
  }
  return {late, fit::Copy{late_name, shown_name}, Map{Map::known, shown_name}};
}

}  // namespace

/// Counts the cells that repolarise while the beat's waveform has fitted values.
Routine Program::count_recorded_recoveries(Recording of, int loose, double& count) {
  Ops ops = recoveries(problem_, of.beat, loose);
  const fit::SumRegions summing{own_name, 0, shown_name};
  if (of.kind == model::Output::traces) {
    ops.insert(ops.end(),
               {Combine{own_name}, sweep::CountReceivers{of.beat, own_name, late_name}, summing});
  } else {
    std::map<int, Values> recorded;
    co_await find_recorded_spans(of.beat, recorded);
    for (const auto& [electrode, spans] : recorded) {
      ops.insert(ops.end(),
                 {Combine{own_name, {}, 1}, fit::KeepWithin{own_name, late_name, spans}, summing});
    }
  }
  ops.emplace_back(fit::Drop{{late_name, shown_name, own_name}});
  Values sums;
  co_await add_up(std::move(ops), sums);
  for (std::size_t i = 0; i < sums.size(); i += 2) count += sums[i];
}

// Where a recording is flat, a simulated T wave costs the same wherever it lies, and nothing pulls
// it to the true one. So it must explain the recording better than a flat line does.
Routine Program::match_t_waves(int beat, int loose, bool& matches) {
  co_await substitute(Ops(), {});  // The probes have left their own recordings.
  Ops ops = recoveries(problem_, beat, loose);
  ops.insert(ops.end(),
             {sweep::Compare{late_name, shown_name}, fit::Drop{{late_name, shown_name}}});
  Values sums;
  co_await add_up(std::move(ops), sums);
  const double cells = sums[1];
  const double mean = (sums[0] + cells - sums[2]) / (2 * cells);
  const double reach = wave_deviations * std::sqrt(std::max(sums[0] / cells - mean * mean, 0.0));
  const model::Signals& signals = problem_.signals.value();
  const int columns = signals.samples_before(problem_.steps);
  const auto column = [&](double time) {
    return static_cast<int>(std::clamp<double>(time / (signals.stride * problem_.dt), 0, columns));
  };
  double start = INFINITY;
  for (const model::Stimulus& stimulus : problem_.beats[beat].stimuli)
    start = std::min(start, stimulus.first_step * problem_.dt);
  const double lead = wave_lead * (mean - (start < mean ? start : 0));
  Ops matching{fit::MatchRows{sweep::fitted_name(model::signals_name(beat)),
                              model::observed_signals_name(beat),
                              ending().beats[beat].outcome.signal_gain, columns,
                              column(mean - reach - lead), column(mean + reach)}};
  co_await add_up(std::move(matching), sums);
  matches = (sums[1] - sums[2]) * sums[0] > least_wave * sums[2];
}

// A job that has nothing but loose clocks is refused. Only the fitted tissue tells whether a
// waveform beside them lasts until it repolarises.
Routine Program::check_level_of_durations() {
  const std::vector<fit::Unknown> unknowns = trust().unknowns_of(fit::Phase::recovery);
  const auto& beats = problem_.beats;
  const auto loose = std::ranges::find_if(beats, &model::Beat::has_loose_clock);
  if (unknowns.empty() || loose == beats.end() ||
      std::ranges::any_of(beats, &model::Beat::fixes_durations)) {
    co_return;
  }
  const auto number = static_cast<int>(loose - beats.begin());
  for (const Recording& of : all_recordings()) {
    double count = 0;
    if (of.is_waveform()) co_await count_recorded_recoveries(of, number, count);
    bool shows_level = count > 0;
    if (shows_level && of.kind == model::Output::signals)
      co_await match_t_waves(of.beat, number, shows_level);
    if (shows_level) co_return;
  }
  Ops ops{Combine{fit::trust_name}};
  for (const fit::Unknown& unknown : unknowns)
    ops.emplace_back(Combine{fit::trust_name_of(assignment_.job.fit, unknown)});
  Values none;
  co_await add_up(std::move(ops), none);
  ending().verdict = with_fault(
      ending().verdict,
      fmt::format("No trace or signal shows the fitted tissue repolarising, and the fitted offset "
                  "of beat {} makes up for any level of {}, which so has no trust. Give that "
                  "offset as a number, or add activation times or durations.",
                  number, unknowns.front().name));
}

/// Sums over the beats: the points in each cell, and their residuals, both over the variance of
/// their noise. `usual` becomes the shortest of the beats' durations.
void Program::add_late_residuals(double& usual, Ops& ops) const {
  ops.insert(ops.end(), {Combine{weights_name}, Combine{sums_name}});
  for (const Recording& of : all_recordings()) {
    if (of.kind != model::Output::repolarisation) continue;
    const auto& late = ending().beats[of.beat].outcome.repolarisation.value();
    const double noise = std::max(late.rms.value_or(0), fit::least_repolarisation_noise);
    const double worth = of.points / (noise * noise);
    usual = std::min(usual, late.usual);
    sweep::Weigh weigh = weighing(of, bound_name);
    if (!problem_.beats[of.beat].shifts_repolarisation()) weigh.of.offset = 0;
    ops.insert(ops.end(), {weigh, Combine{weights_name, {{1, weights_name}, {worth, bound_name}}},
                           Combine{bound_name, {{largest_residual * noise, bound_name}}}});
    weigh.into = own_name;
    weigh.by_residual = true;
    ops.emplace_back(weigh);
    for (int side = 0; side < 2; ++side) {
      ops.insert(ops.end(), {Pair{own_name, Pair::least, own_name, bound_name},
                             Combine{own_name, {{-1, own_name}}}});
    }
    ops.emplace_back(Combine{sums_name, {{1, sums_name}, {worth, own_name}}});
  }
}

// Neighbours repolarise together, so the regulariser can flatten a patch at little cost to the
// misfit. What it leaves there is too small a part of all residuals for the verdict's checks.
Routine Program::doubt_flattened_patches() {
  const auto is_late = [](const Recording& of) { return of.kind == model::Output::repolarisation; };
  if (assignment_.job.fit.regions > 0 || trust().unknowns_of(fit::Phase::recovery).empty() ||
      std::ranges::none_of(all_recordings(), is_late)) {
    co_return;
  }
  co_await substitute(Ops(), {});  // The probes have left their own recordings.
  const std::string blurred = fit::solution_name;
  Ops ops;
  const auto blur = [&](const std::string& name, double width) {
    fit::AnyOps sweeps{fit::Copy{name, blurred}};
    fit::add_blur(width, problem_.grid, sweeps);
    add_all(sweeps, ops);
  };
  double usual = INFINITY;
  add_late_residuals(usual, ops);
  ops.insert(ops.end(), {Combine{chance_name}, fit::Copy{weights_name, bound_name},
                         Map{Map::root, bound_name}});
  Values sums;
  for (int draw = 0; draw < draws; ++draw) {
    ops.insert(ops.end(), {fit::Scatter{own_name, Digest::key(fmt::format("patch.{}", draw))},
                           Pair{own_name, Pair::product, own_name, bound_name}});
    blur(own_name, patch_width);
    ops.insert(ops.end(), {Map{Map::square, blurred},
                           Combine{chance_name, {{1, chance_name}, {1.0 / draws, blurred}}}});
    co_await add_up(std::exchange(ops, {}), sums);
  }
  blur(chance_name, patch_width);
  ops.emplace_back(Combine{chance_name, {{patch_deviations * patch_deviations, blurred}}});
  blur(weights_name, patch_width);
  ops.insert(ops.end(),
             {Combine{own_name, {{patch_share * usual, blurred}}}, Map{Map::square, own_name}});
  blur(sums_name, patch_width);
  ops.insert(ops.end(), {Map{Map::square, blurred},
                         Combine{own_name, {{1, blurred}, {-1, chance_name}, {-1, own_name}}},
                         Map{Map::positive, own_name}, fit::SumRegions{own_name}});
  blur(own_name, halving_width);
  ops.insert(ops.end(),
             {Combine{own_name, {{1, own_name}, {1, blurred}}, -halving_share},
              Map{Map::positive, own_name}, Combine{own_name, {{-0.5, own_name}}, 1},
              fit::Drop{{weights_name, sums_name, bound_name, chance_name}}, fit::drop_smoother()});
  add_trust_only_in(own_name, ops);
  co_await add_up(std::move(ops), sums);
  if (sums[0] > 0) {
    ending().verdict +=
        " The residuals of repolarisation have a patch that the smoothing may have flattened, so "
        "the tissue there has half the trust.";
  }
}

}  // namespace adhex::driver
