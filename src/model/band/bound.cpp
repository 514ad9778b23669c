#include "model/band/bound.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/codec.hpp"
#include "model/band/premises.hpp"
#include "model/numbers/math.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

constexpr double last_bit = 0x1p-53;

// The margins over a typical error. They were measured: see journal/dense-reruns.md.
constexpr double margin_of_sum = 4.5;   ///< On the sum of a gradient's magnitudes.
constexpr double margin_of_peak = 2.5;  ///< On its largest entry.
constexpr double margin_of_loss = 8;
constexpr double bits_of_a_slope = 4;     ///< By which a time's slopes are off, if all err alike.
constexpr double bits_of_a_seed = 96;     ///< And if each errs at random.
constexpr double margin_of_own_bits = 5;  ///< On a path, for what a cell's own rounding does,
constexpr double margin_of_lead = 3;      ///< and for what that of all others does.
/// Of the slopes' estimate, where only the adjoint rounds otherwise. That error was a 250th of it.
constexpr double share_of_adjoint = 1.0 / 32;
// A leak is measured in each run: see journal/measured-band.md.
constexpr double leak_in_sum = 10;
constexpr double leak_in_peak = 3;

double squared(double x) { return x * x; }

/// The front's typical lead, in ms. Each step of its upstroke changes a cell's delay by a last bit.
double walk(const Problem& problem, double squared_delays) {
  return last_bit * std::sqrt(upstroke_of(problem) / problem.dt * squared_delays);
}

/// What the weighted mean of the times gains from their own last bits. Those of eight points may
/// all flip, but of many points under a quarter do.
double flips(const Passage& passage) {
  const double flipped = std::clamp(8 * passage.squared_weights, 0.25, 1.0);
  return last_bit * passage.latest *
         std::sqrt(flipped * passage.squared_weights + passage.twin_weights);
}

/// The cells that a time depends on after `travel` ms. A front evens out its leads only as far as
/// the voltage diffuses sideways, so a wider one averages over no more cells than these.
double cells_behind(const Problem& problem, const Gauges& gauges, double travel) {
  const auto mean = [&](const char* name) { return gauges.tissue.at(name).mean; };
  const double diffusivity =
      std::sqrt(mean("sigma_l") * mean("sigma_t")) / (mean("chi") * mean("cm"));
  const double width = std::sqrt(std::numbers::pi * diffusivity * travel);
  double cells = 0.28 * std::sqrt(travel / upstroke_of(problem));  // The path's length, in widths.
  for (int axis = 0; axis < 3; ++axis) {
    cells *= std::clamp<double>(width / problem.grid.spacing[axis], 1, problem.grid.shape[axis]);
  }
  return std::max(cells, 1.0);
}

/// Their weighed sum and peak, if they have been gauged.
std::optional<GradientSize> both_conductivities(const Gauges& gauges) {
  const auto size_of = [&](const char* name) {
    return gauges.gradients.contains(name) ? gauges.gradients.at(name) : gauges.second_conductivity;
  };
  const std::optional<GradientSize> along = size_of("sigma_l");
  const std::optional<GradientSize> across = size_of("sigma_t");
  if (!along || !across || !(along->weighed_sum + across->weighed_sum > 0)) return std::nullopt;
  return GradientSize{.weighed_sum = along->weighed_sum + across->weighed_sum,
                      .weighed_peak = std::max(along->weighed_peak, across->weighed_peak)};
}

/// The part of a front's delays that this array stands for. The fronts' directions decide that, and
/// hardly the residual, so the gradient shows it.
double part_of_delays(const Gauges& gauges, const std::string& array) {
  constexpr double least = 1.0 / 6;
  const std::optional<GradientSize> whole = both_conductivities(gauges);
  if (!whole || array == sources_name) return 1;
  return std::clamp(gauges.gradients.at(array).weighed_sum / whole->weighed_sum, least, 1.0);
}

/// The relative error that the beat's times give to an array, through its residuals.
double error_of_times(const Problem& problem, const Gauges& gauges, const Passage& passage,
                      const std::string& array) {
  const GradientSize& size = gauges.gradients.at(array);
  // The bins miss a narrow passage while the front is wide elsewhere. The gradient peaks there.
  const double bunched =
      array == sources_name ? 0 : squared(passage.delays / size.sum) * size.squares;
  const double wide = squared(passage.delays) / cells_behind(problem, gauges, passage.delays);
  const double squares = std::max({passage.squared_delays, bunched, wide});
  const double lead =
      passage.amplification *
      std::hypot(part_of_delays(gauges, array) * walk(problem, squares), flips(passage));
  return lead * std::max(margin_of_sum * passage.delays / size.weighed_sum,
                         margin_of_peak * passage.largest_delay / size.weighed_peak);
}

PathSizes::Kind kind_of(const std::string& array) {
  if (!is_conductivity(array)) return PathSizes::plain;
  return array == "sigma_l" ? PathSizes::by_sigma_l : PathSizes::by_sigma_t;
}

/// The array's largest entry, in the unit of the paths of its kind.
double peak_of(const Gauges& gauges, const std::string& array) {
  const bool is_weighed = kind_of(array) == PathSizes::plain && gauges.tissue.contains(array);
  return gauges.gradients.at(array).peak * (is_weighed ? gauges.tissue.at(array).least : 1);
}

/// The relative error of an array, from what the band's edges lost. The error need not lie where
/// the array's own entries do, so it is compared with that array alone.
double error_of_leak(const Gauges& gauges, const Leak& leak, const std::string& array) {
  if (leak.sum == 0) return 0;
  const GradientSize& own = gauges.gradients.at(array);
  // It may lie where the parameter is least, which the largest entry need not.
  const double least = gauges.tissue.contains(array) ? gauges.tissue.at(array).least : 0;
  return std::max(leak_in_sum * leak.sum / own.weighed_sum,
                  leak_in_peak * leak.peak / (least > 0 ? least * own.peak : own.weighed_peak));
}

/// ms by which a band's edges may move a time, at the least tolerance.
double greatest_drift(const Problem& problem) { return 1.4e-14 * upstroke_of(problem); }

/// The relative error of an array, if all these crossings lie in another step in the dense run. A
/// time's slopes then change as the voltage's rise does from one step to the next. They add up to
/// half that time, and peak in the cells that the front passed last.
double error_of_kinks(const Problem& problem, const Gauges& gauges, const Kinks& kinks,
                      const GradientSize& size) {
  const double change = problem.dt / upstroke_of(problem);
  const double last_stretch = 4 * upstroke_of(problem);
  const double peak = last_stretch / cells_behind(problem, gauges, last_stretch);
  return static_cast<double>(kinks.count) * kinks.largest_pull * change *
         std::max(problem.steps * problem.dt / size.weighed_sum, peak / size.weighed_peak);
}

/// The relative error of an array, if the last bits of the two voltages of one slow crossing
/// differ. No entry of that time's gradient is more than the ms that the whole way from rest would
/// take at its pace. That its terms cancel with those of others is left to error_of_slopes().
double error_of_slowest(const Problem& problem, const Kinks& kinks, const GradientSize& size) {
  constexpr double bits = 4;
  const double threshold = problem.parameters[threshold_parameter].uniform.value();
  const double way = threshold - equation_of(problem).info().states.front().initial;
  return bits * last_bit * std::max(way, std::abs(threshold)) / problem.dt *
         std::min(kinks.slowest, way * kinks.slowest_pulled / size.weighed_peak);
}

bool has_gaps(const Problem& problem) { return tissue_cells(problem) < problem.grid.box().size(); }

/// ms. A front that comes later by a share of this has slopes that differ by that share.
double time_of_slopes(const Problem& problem) { return 25 * upstroke_of(problem); }

/// The largest error of a gradient's entry, if what its own cell rounds is a residual beyond it.
double own_peak(const Problem& problem, const PathSizes& paths, PathSizes::Kind kind) {
  return margin_of_own_bits * walk(problem, 1) * paths.largest_product[kind] / 2;
}

/// The same with what all cells round, for weights that add up to 1.
double peak_on_paths(const Problem& problem, const PathSizes& paths, PathSizes::Kind kind) {
  return own_peak(problem, paths, kind) +
         margin_of_lead * walk(problem, paths.squared_delays) * paths.largest_delay[kind] / 2;
}

/// A cell that waited for long need not be sensitive. It is at most so sensitive that a typical
/// cell's pull on it gives the array's largest entry, which limits the relative error of its
/// slopes.
double most_error_of_slopes(const Problem& problem, const Gauges& gauges, const SleepingBeat& beat,
                            const std::string& array) {
  constexpr double margin = 10;
  const double pulls = beat.latest > 0 ? beat.cotangent_times / beat.latest : beat.passage.residual;
  const double longest_delay =
      gauges.gradients.at(array).weighed_peak * (gauges.cells - beat.unactivated) / pulls;
  return margin * walk(problem, 1) * longest_delay / time_of_slopes(problem);
}

/// The relative error that the rounding on the beat's paths gives to an array, through the times
/// and through their slopes.
double error_on_paths(const Problem& problem, const Gauges& gauges, const SleepingBeat& beat,
                      const std::string& array) {
  const PathSizes& paths = beat.passage.paths;
  if (paths.squared_delays == 0) return 0;
  const PathSizes::Kind kind = kind_of(array);
  const double peak = peak_of(gauges, array);
  const bool is_recorded = has_passage(problem.beats[beat.number]);
  const double pull = (is_recorded ? beat.passage.residual : 1) / time_of_slopes(problem);
  const double lead = margin_of_lead * walk(problem, paths.squared_delays);
  const double by_slopes = pull * (array == sources_name ? lead : own_peak(problem, paths, kind));
  const double by_times = array == sources_name ? lead : peak_on_paths(problem, paths, kind);
  return std::hypot(
      is_recorded ? by_times / peak : 0,
      std::fmin(by_slopes / peak, most_error_of_slopes(problem, gauges, beat, array)));
}

/// Whether the rounding on the paths would pass the bound even if no residuals cancelled.
bool fails_on_paths(const Problem& problem, const Passage& passage, double allowed) {
  const PathSizes& paths = passage.paths;
  const double most = passage.residual * paths.largest_delay[PathSizes::plain] / 2;
  return most > 0 && peak_on_paths(problem, paths, PathSizes::plain) > allowed * most;
}

/// Whether the loss could pass its bound, or the gradient will more likely than not.
bool is_too_near_a_fit(const Problem& problem, const Passage& passage, double residual) {
  // A dense run at once costs less than a sleeping one first if that fails over half the time.
  constexpr double likely_over = 1.5;
  if (!(residual > 0) || passage.delays == 0 || passage.has_dense_bits) return false;
  const double allowed =
      problem.tolerance / slack_of(problem) * std::max(least_residual / residual, 1.0);
  const double lead =
      passage.amplification * std::hypot(walk(problem, passage.squared_delays), flips(passage));
  const double on_paths = margin_of_lead * walk(problem, passage.paths.squared_delays);
  if (std::max(margin_of_loss * lead, on_paths) > allowed * residual) return true;
  if (fails_on_paths(problem, passage, allowed)) return true;
  const double of_noise =
      1.5 * passage.residual * std::sqrt(passage.squared_weights) * passage.delays;
  const double expected = std::max(of_noise, passage.pull / 2);
  const double error = margin_of_sum * lead * passage.delays;
  return expected > 0 && error > likely_over * allowed * expected;
}

/// What the slopes of the beat's times add to the error's weighed sum. Each is off at random, so
/// their error is the gradient of a noise. A time's slope by the conductivities' scale is half that
/// time. Errors in that show where several beats cancel, or the cotangents of twins.
double error_of_slopes(const Problem& problem, const Gauges& gauges, const SleepingBeat& beat,
                       const std::string& array) {
  const Passage& passage = beat.passage;
  const double terms = beat.cotangent_times + passage.residual * passage.delays;
  const double largest =
      beat.largest_term + passage.residual * passage.squared_weights * passage.latest;
  if (largest == 0) return 0;
  // Paths that do not overlap add their errors, and each has a term at least.
  const double path = cells_behind(problem, gauges, std::max(beat.latest / 2, passage.delays));
  const double paths =
      std::min(1 + (gauges.cells - beat.unactivated) / path, std::max(terms / largest, 1.0));
  const double noise = largest * std::sqrt(terms / largest);  // No less than the terms' 2-norm.
  const double alike =
      problem.beats.size() > 1 ? terms : part_of_delays(gauges, array) * beat.cotangent_times;
  return last_bit * (bits_of_a_seed * noise * std::sqrt(paths) + bits_of_a_slope * alike / 2);
}

/// The relative error of a loss that sums cotangents times the times. Its terms may cancel while
/// the gradient's do not.
double error_of_summed_times(const Gauges& gauges) {
  double noise = 0;  // No less than the terms' 2-norm.
  for (const SleepingBeat& beat : gauges.beats) {
    if (beat.passage.has_dense_bits) continue;
    noise +=
        beat.passage.amplification * std::sqrt(beat.largest_term) * std::sqrt(beat.cotangent_times);
  }
  return noise > 0 ? margin_of_loss * last_bit * noise / std::abs(gauges.loss) : 0;
}

/// Whether an array that is 0 in all tissue that was computed is 0 in the rest too.
bool is_zero_beyond(const Problem& problem, const Gauges& gauges, const std::string& array) {
  const auto tissue = std::span(problem.parameters).first(tissue_parameters);
  const auto is_given = [](const Parameter& each) { return each.uniform.has_value(); };
  const auto is_straight = [&](const Parameter& each) {
    return !is_fibre(each.name) || is_given(each);
  };
  const auto is_paced_once = [](const Beat& beat) { return beat.stimuli.size() == 1; };
  const auto loses_nothing = [](const SleepingBeat& beat) {
    return !beat.has_edges ||
           beat.cotangent_times + beat.passage.residual + beat.passage.leak.sum == 0;
  };
  if (std::ranges::all_of(gauges.beats, loses_nothing)) return true;
  if (array == sources_name) return true;  // Its cells wake with it.
  const ParameterSize& along = gauges.tissue.at("sigma_l");
  const ParameterSize& across = gauges.tissue.at("sigma_t");
  const bool is_isotropic = along.least == across.least && along.largest == across.largest;
  if (!is_conductivity(array) && is_isotropic) return true;
  const Grid& grid = problem.grid;
  const bool is_a_cable = int{grid.thin(0)} + int{grid.thin(1)} + int{grid.thin(2)} >= 2;
  if (is_a_cable) return std::ranges::all_of(tissue, is_straight);
  // A plane front stays one.
  return std::ranges::all_of(tissue, is_given) && !has_gaps(problem) &&
         std::ranges::all_of(problem.beats, is_paced_once);
}

/// For each beat, how many are paced as it is. They have the same errors, while those of others are
/// independent. Any two regions count as the same.
Values beats_paced_alike(const Problem& problem) {
  std::vector<std::string> paces;
  for (const Beat& beat : problem.beats) {
    std::vector<Stimulus> stimuli = beat.stimuli;
    for (Stimulus& stimulus : stimuli) stimulus.region.clear();
    paces.emplace_back(encode(stimuli).view());
  }
  Values counts;
  for (const std::string& pace : paces)
    counts.push_back(static_cast<double>(std::ranges::count(paces, pace)));
  return counts;
}

/// `alike` is from beats_paced_alike().
Estimate estimate_of(const Problem& problem, const Gauges& gauges, const std::string& array,
                     const Values& alike) {
  const GradientSize& size = gauges.gradients.at(array);
  double squares = 0;
  double hidden = 0;
  double slopes = 0;
  double kinks = 0;
  double leak = 0;
  for (const SleepingBeat& beat : gauges.beats) {
    slopes += last_bit * (beat.passage.amplification - 1);
    if (beat.has_edges) leak += error_of_leak(gauges, beat.passage.leak, array);
    if (beat.passage.has_dense_bits) {
      slopes += share_of_adjoint * error_of_slopes(problem, gauges, beat, array) / size.weighed_sum;
      continue;
    }
    squares += alike[beat.number] * squared(error_of_times(problem, gauges, beat.passage, array));
    hidden += alike[beat.number] * squared(error_on_paths(problem, gauges, beat, array));
    slopes += std::max(error_of_slopes(problem, gauges, beat, array) / size.weighed_sum,
                       error_of_slowest(problem, beat.passage.kinks, size));
    kinks += error_of_kinks(problem, gauges, beat.passage.kinks, size);
  }
  const double bound = dense_bound(problem, gauges.loss);
  const double scale = slack_of(problem) / bound;
  return {.array = array,
          .rounding = scale * std::sqrt(std::max(squares, hidden)),
          .slopes = scale * slopes,
          .kinks = kinks / bound,
          .leak = leak / bound};
}

}  // namespace

void GradientSize::add(double entry, double parameter) {
  sum += std::abs(entry);
  squares += squared(entry);
  peak = std::max(peak, std::abs(entry));
  weighed_sum += std::abs(entry * parameter);
  weighed_peak = std::max(weighed_peak, std::abs(entry * parameter));
}

double dense_bound(const Problem& problem, double loss) {
  // Such a loss has no residual, and may be negative.
  const auto has_cotangent = [](const Beat& beat) {
    return beat.observation == Observation::cotangent ||
           (beat.signals && beat.signals->observation == Observation::cotangent);
  };
  if (std::ranges::any_of(problem.beats, has_cotangent)) return problem.tolerance;
  const double residual = std::sqrt(2 * loss / static_cast<double>(problem.beats.size()));
  return std::clamp(problem.tolerance * least_residual / residual, problem.tolerance, 1.0);
}

double slack_of(const Problem& problem) {
  constexpr double crossings_in_reach = 1e-4;
  const double between = problem.steps * problem.dt / static_cast<double>(tissue_cells(problem));
  const double most = crossings_in_reach * between / greatest_drift(problem);
  return std::min(exp(0.8 * log(problem.tolerance / least_tolerance)), std::max(most, 1.0));
}

double reach_of_kinks(const Problem& problem, double amplification) {
  constexpr double bits_of_a_time = 4;
  // A cell that waits for long may be off by more than its front. So the reach is as wide as it can
  // be while only this share of all jobs has a crossing in it.
  constexpr double needless_reruns = 0.002;
  const double duration = problem.steps * problem.dt;
  const double least =
      needless_reruns / 2 * problem.dt / static_cast<double>(tissue_cells(problem));
  const double off =
      slack_of(problem) * greatest_drift(problem) + bits_of_a_time * last_bit * duration;
  return std::min(std::max(amplification * off, least), problem.tolerance * duration);
}

bool has_passage(const Beat& beat) {
  return beat.of_times() != Observation::none && beat.of_times() != Observation::cotangent;
}

std::uint64_t tissue_cells(const Problem& problem) {
  std::uint64_t cells = 0;
  for (const BlockInfo& block : problem.blocks) cells += block.cells;
  return cells;
}

CellWidths cell_widths(const Problem& problem, const TissueSizes& tissue) {
  const ParameterSize& along = tissue.at("sigma_l");
  const ParameterSize& across = tissue.at("sigma_t");
  const auto length = [&](double sigma, double ParameterSize::*end) {
    return std::sqrt(sigma / (tissue.at("chi").*end * tissue.at("cm").*end) * upstroke_of(problem));
  };
  const double longest = length(std::max(along.largest, across.largest), &ParameterSize::least);
  const double shortest = length(std::min(along.least, across.least), &ParameterSize::largest);
  CellWidths widths{INFINITY, 0};
  for (int axis = 0; axis < 3; ++axis) {
    if (problem.grid.thin(axis)) continue;
    widths.finest = std::min(widths.finest, problem.grid.spacing[axis] / longest);
    widths.coarsest = std::max(widths.coarsest, problem.grid.spacing[axis] / shortest);
  }
  return widths;
}

double contrast_of(const TissueSizes& tissue) {
  const auto below = [&](const char* name) { return tissue.at(name).mean / tissue.at(name).least; };
  const auto above = [&](const char* name) {
    return tissue.at(name).largest / tissue.at(name).mean;
  };
  return std::max(above("chi") * above("cm") * std::max(below("sigma_l"), below("sigma_t")),
                  below("chi") * below("cm") * std::max(above("sigma_l"), above("sigma_t")));
}

bool may_hide_paths(const Problem& problem, const TissueSizes& tissue) {
  constexpr double least_scar = 3;
  constexpr double most_widths = 3;  // At a wider cell the front waits.
  return has_gaps(problem) || contrast_of(tissue) > least_scar ||
         cell_widths(problem, tissue).coarsest > most_widths;
}

bool must_run_densely(const Problem& problem, const Passage& passage, double residual) {
  return !std::isfinite(passage.amplification) || is_too_near_a_fit(problem, passage, residual);
}

const Parameter* second_conductivity(const Problem& problem) {
  const Parameter* second = nullptr;
  int differentiated = 0;
  for (const Parameter& parameter : problem.parameters) {
    if (!is_conductivity(parameter.name)) continue;
    if (parameter.differentiate) {
      ++differentiated;
    } else {
      second = &parameter;
    }
  }
  return problem.sleeps && differentiated == 1 ? second : nullptr;
}

Estimate worst_estimate(const Problem& problem, const Gauges& gauges) {
  const Values alike = beats_paced_alike(problem);
  Estimate worst{"loss", slack_of(problem) * error_of_summed_times(gauges) /
                             dense_bound(problem, gauges.loss)};
  for (const auto& [array, size] : gauges.gradients) {
    if (size.weighed_sum == 0) {
      if (is_zero_beyond(problem, gauges, array)) continue;
      return {.array = array, .leak = INFINITY};
    }
    const Estimate estimate = estimate_of(problem, gauges, array, alike);
    if (std::isnan(estimate.total())) return {array, INFINITY};
    if (estimate.total() > worst.total()) worst = estimate;
  }
  return worst;
}

std::string describe(const Estimate& estimate) {
  std::vector<std::string> terms;
  for (const auto& [name, share] : estimate.terms())
    terms.push_back(fmt::format("{} {:.2g}", name, share));
  return fmt::format("{} may be off by {:.2g} of its bound ({})", estimate.array, estimate.total(),
                     fmt::join(terms, ", "));
}

}  // namespace adhex::model
