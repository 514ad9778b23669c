// What the recordings leave unknown of the fields that act on durations, though the probes see
// them.
#include <algorithm>
#include <cmath>
#include <set>

#include "driver/phases/checks.hpp"
#include "fit/objective.hpp"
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

// And those behind these in journal/fits-of-repolarisation.md.

constexpr double surroundings_width = 5;  // mm
/// A cell lies in a narrow patch if its level is off its surroundings' mean by over both: so many
/// of their variances, squared, and this much. Beside a straight edge the first is at most 1.
constexpr double narrow_variances = 1.75;
constexpr double least_contrast = 0.03;
/// Its margin reaches as far as this blur of it is over this share.
constexpr double margin_width = 0.5;  // mm
constexpr double margin_share = 0.1;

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

void add_blurred(const std::string& name, double width, Ops& ops) {
  ops.insert(ops.end(), {fit::Copy{name, fit::solution_name}, fit::Blur{width}});
}

/// Writes 0 where a beat's durations are longer than around, and else 1. Long patches hold out
/// against their neighbours, and are found well.
void add_short_cells(const model::Problem& problem, int beat, Ops& ops) {
  Combine durations{shown_name};
  if (problem.beats[beat].timed()) {
    durations.multiples = {{1, model::repolarisation_name(beat)},
                           {-1, model::activation_name(beat)}};
  }
  ops.emplace_back(durations);
  add_blurred(shown_name, surroundings_width, ops);
  ops.insert(ops.end(),
             {Combine{shown_name, {{1, shown_name}, {-1, fit::solution_name}}},
              Map{Map::positive, shown_name}, Combine{shown_name, {{-1, shown_name}}, 1}});
}

/// Halves these trusts in the unknown's narrow patches, among the cells of an add_short_cells().
/// Two sums, of which the first counts the cells there.
void add_narrow_patches(const fit::Unknown& unknown, const std::set<std::string>& trusts,
                        Ops& ops) {
  const std::string blurred = fit::solution_name;
  ops.emplace_back(fit::TakeLevels{unknown, own_name});
  add_blurred(own_name, surroundings_width, ops);
  ops.insert(ops.end(),
             {Combine{sums_name, {{1, own_name}, {-1, blurred}}}, Map{Map::square, sums_name},
              Map{Map::square, own_name}, Pair{chance_name, Pair::product, blurred, blurred}});
  add_blurred(own_name, surroundings_width, ops);
  ops.insert(
      ops.end(),
      {Combine{own_name,
               {{1, sums_name}, {-narrow_variances, blurred}, {narrow_variances, chance_name}}},
       Combine{sums_name, {{1, sums_name}}, -least_contrast * least_contrast},
       Pair{own_name, Pair::least, own_name, sums_name}, Map{Map::positive, own_name},
       Pair{own_name, Pair::product, own_name, shown_name}, fit::SumRegions{own_name}});
  add_blurred(own_name, margin_width, ops);
  ops.insert(ops.end(), {Combine{own_name, {{1, own_name}, {1, blurred}}, -margin_share},
                         Map{Map::positive, own_name}, Combine{own_name, {{-0.5, own_name}}, 1}});
  for (const std::string& trust : trusts)
    ops.emplace_back(Pair{trust, Pair::product, trust, own_name});
  ops.insert(ops.end(),
             {fit::Drop{{own_name, shown_name, sums_name, chance_name}}, fit::drop_smoother()});
}

/// Counts the cells that repolarise while the beat's waveform has fitted values.
Routine count_recorded_recoveries(const Fitted& fitted, Recording of, int loose, double& count) {
  Ops ops = recoveries(fitted.problem, of.beat, loose);
  const fit::SumRegions summing{own_name, 0, shown_name};
  if (of.kind == model::Output::traces) {
    ops.insert(ops.end(),
               {Combine{own_name}, sweep::CountReceivers{of.beat, own_name, late_name}, summing});
  } else {
    std::map<int, Values> recorded;
    co_await fitted.find_recorded_spans(of.beat, recorded);
    for (const auto& [electrode, spans] : recorded) {
      ops.insert(ops.end(),
                 {Combine{own_name, {}, 1}, fit::KeepWithin{own_name, late_name, spans}, summing});
    }
  }
  ops.emplace_back(fit::Drop{{late_name, shown_name, own_name}});
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  for (std::size_t i = 0; i < sums.size(); i += 2) count += sums[i];
}

/// Sums over the beats: the points in each cell, and their residuals, both over the variance of
/// their noise. `usual` becomes the shortest of the beats' durations.
void add_late_residuals(const Fitted& fitted, double& usual, Ops& ops) {
  ops.insert(ops.end(), {Combine{weights_name}, Combine{sums_name}});
  for (const Recording& of : fitted.recordings()) {
    if (of.kind != model::Output::repolarisation) continue;
    const auto& late = fitted.ending.beats[of.beat].outcome.repolarisation.value();
    const double noise = std::max(late.rms.value_or(0), fit::least_repolarisation_noise);
    const double worth = of.points / (noise * noise);
    usual = std::min(usual, late.usual);
    sweep::Weigh weigh = fitted.weighing(of, bound_name);
    if (!fitted.problem.beats[of.beat].shifts_repolarisation()) weigh.of.offset = 0;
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

}  // namespace

// A job that has nothing but loose clocks is refused. Only the fitted tissue tells whether a
// waveform beside them lasts until it repolarises.
Routine check_level_of_durations(const Fitted& fitted) {
  const std::vector<fit::Unknown> unknowns = fitted.trust().unknowns_of(fit::Phase::recovery);
  const auto& beats = fitted.problem.beats;
  const auto loose = std::ranges::find_if(beats, &model::Beat::has_loose_clock);
  if (unknowns.empty() || loose == beats.end() ||
      std::ranges::any_of(beats, &model::Beat::fixes_durations)) {
    co_return;
  }
  const auto number = static_cast<int>(loose - beats.begin());
  for (const Recording& of : fitted.recordings()) {
    double count = 0;
    if (of.is_waveform()) co_await count_recorded_recoveries(fitted, of, number, count);
    if (count > 0 && (of.kind == model::Output::traces || fitted.ending.shows_level)) co_return;
  }
  co_await fitted.fit.settle(fitted.distrusting(unknowns));
  fitted.ending.verdict.fail(
      Concern::level_of_durations,
      fmt::format("No trace or signal shows the fitted tissue repolarising, and the fitted offset "
                  "of beat {} makes up for any level of {}, which so has no trust. Give that "
                  "offset as a number, or add activation times or durations.",
                  number, unknowns.front().name));
}

// Neighbours repolarise together, so a narrow, deep patch gives nearly the recording of a wider,
// shallow one, which the regulariser prefers. The residuals may show what is left of the
// difference, though too little for the verdict's checks. But even if they don't, such a patch's
// depth is open.
Routine doubt_flattened_patches(const Fitted& fitted) {
  const std::vector<Recording> recordings = fitted.recordings();
  const auto is_late = [](const Recording& of) { return of.kind == model::Output::repolarisation; };
  if (fitted.settings.regions > 0 || fitted.trust().unknowns_of(fit::Phase::recovery).empty() ||
      std::ranges::none_of(recordings, is_late)) {
    co_return;
  }
  const std::string blurred = fit::solution_name;
  Ops ops;
  const auto blur = [&](const std::string& name, double width) { add_blurred(name, width, ops); };
  double usual = INFINITY;
  add_late_residuals(fitted, usual, ops);
  ops.insert(ops.end(), {Combine{chance_name}, fit::Copy{weights_name, bound_name},
                         Map{Map::root, bound_name}});
  Values sums;
  for (int draw = 0; draw < draws; ++draw) {
    ops.insert(ops.end(), {fit::Scatter{own_name, Digest::key(fmt::format("patch.{}", draw))},
                           Pair{own_name, Pair::product, own_name, bound_name}});
    blur(own_name, patch_width);
    ops.insert(ops.end(), {Map{Map::square, blurred},
                           Combine{chance_name, {{1, chance_name}, {1.0 / draws, blurred}}}});
    co_await fitted.fit.add_up(std::exchange(ops, {}), sums);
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
  fitted.add_trust_only_in(own_name, ops);
  co_await fitted.fit.add_up(std::move(ops), sums);
  double doubted = sums[0];
  for (const fit::Unknown& unknown : fitted.trust().unknowns_of(fit::Phase::recovery)) {
    Ops halving;
    add_short_cells(fitted.problem, std::ranges::find_if(recordings, is_late)->beat, halving);
    add_narrow_patches(unknown, {fit::trust_name, fit::trust_name_of(fitted.settings, unknown)},
                       halving);
    co_await fitted.fit.add_up(std::move(halving), sums);
    doubted += sums[0];
  }
  if (doubted > 0) {
    fitted.ending.verdict.remark(
        Concern::flattened_patch,
        "The durations have a narrow patch, which neighbours may have flattened, so the tissue "
        "there has half the trust.");
  }
}

}  // namespace adhex::driver
