// The constants were measured: see journal/band-width.md.
#include "model/band/choice.hpp"

#include <algorithm>
#include <cmath>

#include "band/tiles.hpp"
#include "model/band/equal_bits.hpp"
#include "model/band/lone_cell.hpp"
#include "model/band/premises.hpp"
#include "model/grain.hpp"
#include "model/numbers/math.hpp"

namespace adhex::model {
namespace {

// These times are in upstrokes.
constexpr double settled_age = 60;  ///< Of the plateau, where it freezes.
/// A tile wakes over a hundred before its last crossing, and a detour adds to that.
constexpr double least_horizon = 350;

/// Of a plateau's length. In the rest it damps so weakly that the band would be much wider.
constexpr double damping_share = 0.85;

double power_of(double base, double exponent) { return exp(exponent * log(base)); }

/// By how much longer an e-fold takes, ahead of a front or behind it, in cells of this width.
double slowing_of(double width) { return 1.01 + 0.1 * width * width; }

int first_step_of(const Problem& problem, const Beat& beat) {
  int first = problem.steps;
  for (const Stimulus& stimulus : beat.stimuli) first = std::min(first, stimulus.first_step);
  return first;
}

/// ms until a plateau nears its end, or the run does. It is 0 if a stimulus may find tissue that an
/// earlier one has excited, and that has recovered. Its front would stop at frozen tiles.
double undisturbed_plateau(const Problem& problem) {
  const std::optional<double> peak = band_of(problem).value().peak;
  if (!peak) return 0;
  const auto steps =
      band::period_steps *
      std::ssize(plateau_of(problem, *peak, band::period_of(problem.steps) + 1).damping);
  for (const Beat& beat : problem.beats) {
    const int first = first_step_of(problem, beat);
    for (const Stimulus& stimulus : beat.stimuli) {
      if (std::min(stimulus.end_step, problem.steps) - first > steps) return 0;
    }
  }
  return static_cast<double>(steps) * problem.dt;
}

/// Of the fastest steady front.
double cells_in_a_period(const Problem& problem, const TissueSizes& tissue) {
  const std::optional<double> speed = band_of(problem).value().speed;
  if (!speed) return band::tile_side;
  return *speed * band::period_steps * problem.dt /
         (cell_widths(problem, tissue).finest * std::sqrt(upstroke_of(problem)));
}

/// Ordinary tissue keeps this pace, and a scar is slow.
Pace pace_of(const Problem& problem, const TissueSizes& tissue, const Screen& screen) {
  constexpr double slack = 1.05;
  constexpr double most_widths = 3;  // At a wider cell the front waits.
  constexpr double most_below_mean = 1.5;
  TissueSizes ordinary = tissue;
  for (const char* name : {"sigma_l", "sigma_t"}) {
    ParameterSize& size = ordinary.at(name);
    // The mean's last bits depend on who summed it.
    size.least = std::max<double>(size.least, static_cast<float>(size.mean / most_below_mean));
  }
  const double width = std::min(cell_widths(problem, ordinary).coarsest, most_widths);
  const double upstroke = upstroke_of(problem);
  return {.fold_time = slack * slowing_of(width) * screen.fold_time(),
          .slowest_cell = slack * width * width * upstroke,
          .cells_in_a_period = cells_in_a_period(problem, tissue)};
}

/// Wakes each tile while the `rim` cells beside it still rest exactly.
void wake_at_rest(const Problem& problem, const TissueSizes& tissue, int rim, BandWidth& width) {
  width.floor = 0;
  width.resting_rim = rim;
  // Near the longest stable step, a stimulus's tail runs further before tiles can wake each other.
  const double finest = cell_widths(problem, tissue).finest;
  width.margin = std::clamp(problem.dt / upstroke_of(problem) / (finest * finest) / 0.3, 1.0, 1.6);
}

/// It leaves out only cells that rest exactly, whatever the tolerance.
BandWidth width_for_signals(const Problem& problem, const TissueSizes& tissue) {
  // A sample between two roundings reads what has spread by three cells, and their neighbours.
  constexpr int rim = 4;
  // Beyond a denser scar the voltage may rest, though its slope by the scar's conductivity doesn't.
  constexpr double greatest_contrast = 300;
  constexpr double margin_for_all_tiles = 300;
  BandWidth width{.pace = {.cells_in_a_period = cells_in_a_period(problem, tissue)}};
  wake_at_rest(problem, tissue, rim, width);
  if (!(contrast_of(tissue) <= greatest_contrast) || has_faint_signals(problem))
    width.margin = margin_for_all_tiles;
  return width;
}

/// Widens the band so that it keeps the dense run's bits, if the cell model allows that.
void aim_at_equal_bits(const Problem& problem, const TissueSizes& tissue, BandWidth& width) {
  constexpr double lengths_at_a_stall = 4.0 / 3;
  const CellBand band = band_of(problem).value();
  if (band.least_speed || (band.peak && !band.speed)) return;
  if (band.peak) {
    const Screen screen(problem);
    const std::optional<double> folds = screen.folds_for_equal_bits();
    if (!folds) return;
    width.pace = pace_of(problem, tissue, screen);
    width.edges.wait = *folds * width.pace.fold_time;
    width.edges.lengths = lengths_at_a_stall;
  }
  // Between two roundings a voltage spreads by three cells, and comes back from one of them. An
  // irregular model's gates would notice it.
  wake_at_rest(problem, tissue, band.irregular ? 3 : 2, width);
}

/// From the declared band, at a `share` of 0, to the narrowest, at 1.
BandWidth narrowed_by(const Problem& problem, double share) {
  BandWidth width{.floor = power_of(1e11, share),
                  .wait = std::lerp(1.0, 0.5, share),
                  .lengths = power_of(0.08, share),
                  .early_floor = power_of(1e-6, 1 - 0.85 * share),
                  .margin = std::lerp(1.0, 0.35, share),
                  .grain = power_of(1e10, share)};
  width.checks_horizon = false;
  if (undisturbed_plateau(problem) > 0) width.horizon = 2 * settled_age * upstroke_of(problem);
  return width;
}

}  // namespace

std::optional<double> horizon_of(const Problem& problem) {
  const double plateau = undisturbed_plateau(problem);
  const double horizon = damping_share * plateau;
  if (plateau >= problem.steps * problem.dt || horizon <= least_horizon * upstroke_of(problem))
    return std::nullopt;
  return horizon;
}

BandWidth width_for(const Problem& problem, const TissueSizes& tissue) {
  constexpr double greatest_exponent = 1.4;  // Of the floor, in the drift.
  if (problem.signals) return width_for_signals(problem, tissue);
  const double slack = slack_of(problem);
  const double lengths = band_of(problem).value().lengths;
  BandWidth width{.floor = power_of(slack, 1 / greatest_exponent),
                  .lengths = std::fmax(1 - log(slack) / lengths, 0.25),
                  .grain = slack};
  width.horizon = horizon_of(problem).value_or(width.horizon);
  width.edges.short_folds = short_folds_for_equal_bits(problem) - log(slack);
  if (slack == 1 && !problem.rough) aim_at_equal_bits(problem, tissue, width);
  return width;
}

BandWidth width_for_trials(const Problem& problem, double tolerance) {
  // The edges' drift adds up over the run, and the loss divides it by the residual.
  const double of_times = tolerance * std::min(least_residual / (problem.steps * problem.dt), 1.0);
  const double factor = std::max(of_times / least_tolerance, 1.0);
  return narrowed_by(problem, log(factor) / log(most_tolerance / least_tolerance));
}

std::optional<BandWidth> narrowest_width(const Problem& problem) {
  const CellBand band = band_of(problem).value();
  if (!band.speed || band.irregular) return std::nullopt;
  return narrowed_by(problem, 1);
}

}  // namespace adhex::model
