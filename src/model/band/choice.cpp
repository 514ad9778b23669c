// The constants were measured: see journal/band-width.md.
#include "model/band/choice.hpp"

#include <algorithm>
#include <cmath>

#include "band/tiles.hpp"
#include "base/planted.hpp"
#include "model/band/equal_bits.hpp"
#include "model/band/lone_cell.hpp"
#include "model/band/premises.hpp"
#include "model/grain.hpp"
#include "model/numbers/math.hpp"
#include "model/sources.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

// These times are in upstrokes.
constexpr double usual_run = 333;
constexpr double usual_step = 0.1;    ///< The laws' factors cover the lag of so long a step.
constexpr double longest_step = 0.5;  ///< With which the laws hold.
/// By which the drift of a whole run may delay the front, and not show beside its rounding.
constexpr double unseen_delay = 3e-16;
/// The age of the plateau where it freezes, and that of a beat when its residuals are looked at.
constexpr double settled_age = 60;
constexpr double shortest_far_stretch = 100;
/// A tile wakes over a hundred before its last crossing, and a detour adds to that.
constexpr double least_horizon = 350;

/// Of a plateau's length. In the rest it damps so weakly that the band would be much wider.
constexpr double damping_share = 0.85;

/// On average, from when a voltage passes the floor until the next tile is awake.
constexpr double periods_to_wake = 1.5;

/// The front edge's share of the drift. That edge costs more cells for each digit.
constexpr double drift_ahead = 0.7;

/// The share of a gradient that the front edge of a core is set to lose, far from a fit.
constexpr double usual_leak = 1.2e-14;

/// Of a plateau's height, in an upstroke. On a flatter one the upstroke's own tail counts.
constexpr double least_descent = 1e-4;

double power_of(double base, double exponent) { return exp(exponent * log(base)); }

/// By how much longer an e-fold takes, ahead of a front or behind it, in cells of this width.
double slowing_of(double width) { return 1.01 + 0.1 * width * width; }

double run_in_upstrokes(const Problem& problem) {
  return std::max(problem.steps * problem.dt / upstroke_of(problem), usual_run);
}

/// The drift of a plane front along an axis, which has the most. Lengths are in those over which
/// the voltage diffuses in an upstroke.
class SteadyFront {
 public:
  SteadyFront(const Problem& problem, const CellBand& band, const Plateau& plateau,
              const CellWidths& cells)
      : upstroke_(upstroke_of(problem)),
        period_(band::period_steps * problem.dt),
        speed_(band.speed.value()) {
    const LoneCell cell(problem);
    const double rest = cell.initial_state()[0];
    height_ = band.peak.value() - rest;

    // Ahead of the front the voltage falls off, and the adjoint too, but less steeply by the speed.
    const double falloff = steepness(speed_, cell.damping(cell.initial_state()));
    exponent_ = 2 - speed_ / falloff;
    at_full_height_ = 4.2 * (exponent_ - 1) * exp(-3.3 * cells.finest);
    // The front moves on while a tile waits for the period in which it wakes.
    const double lag =
        periods_to_wake * band::period_steps * std::max(problem.dt - usual_step * upstroke_, 0.0);
    growth_ = falloff * speed_;
    at_full_height_ *= exp(exponent_ * growth_ * lag);

    // A frozen tile no longer follows the plateau's slow descent, and the front outruns that.
    const std::size_t periods = plateau.voltage.size() / 2;
    const double descent =
        (plateau.voltage.rbegin()[static_cast<std::ptrdiff_t>(periods)] - plateau.voltage.back()) /
        (static_cast<double>(periods) * band::period_steps * problem.dt);
    const double threshold = problem.parameters[threshold_parameter].uniform.value();
    const double earliness = std::max(0.5 - (threshold - rest) / height_, 0.0);
    const double coarseness = cells.coarsest * cells.coarsest;
    descent_ = std::max(descent * upstroke_ / height_, least_descent);
    at_no_wait_ = 8 * descent_ * exp(8 * earliness) / (1 + 2 * coarseness);
    rate_ = speed_ * steepness(speed_, plateau.damping.back()) / slowing_of(cells.coarsest);
  }

  Edges edges(double drift) const {
    const double folds = log(std::max(at_no_wait_ / ((1 - drift_ahead) * drift), 1.0));
    return {height_ * power_of(drift_ahead * drift / at_full_height_, 1 / exponent_),
            folds / rate_};
  }

  /// Of a core whose front edge loses this share of the adjoint in an upstroke.
  double floor_of_core(double leak) const {
    constexpr double leak_at_full_height = 0.015;
    // A tile's voltage is looked at once a period, and so has passed the floor by half of one.
    return height_ * power_of(leak / leak_at_full_height, 1 / exponent_) *
           exp(-growth_ * period_ / 2);
  }

  /// What the adjoint of a tile behind it gains in one period, it gains in each that follows.
  Core core(const Edges& usual, const Edges& far) const {
    return {usual, far, growth_, descent_ * height_ / period_, upstroke_};
  }

 private:
  double upstroke_;
  double period_;
  double speed_;
  double height_;
  double growth_;   ///< The e-folds of the voltage ahead of it, in a ms.
  double descent_;  ///< The share of its height that its plateau loses in an upstroke.
  // The front edge's drift is at_full_height_ * (floor / height_)^exponent_.
  double exponent_;
  double at_full_height_;
  // The back edge's is at_no_wait_ * exp(-rate_ * wait).
  double at_no_wait_;
  double rate_;
};

/// Whether no front can lose its pace.
bool is_even(const Problem& problem, const TissueSizes& tissue) {
  // A front hesitates where it turns from across the fibres to along them.
  constexpr double greatest_step_in_width = 4;
  const CellWidths cells = cell_widths(problem, tissue);
  return !may_hide_paths(problem, tissue) &&
         cells.coarsest <= greatest_step_in_width * cells.finest;
}

std::optional<SteadyFront> steady_front(const Problem& problem, const CellWidths& cells) {
  const CellBand band = band_of(problem).value();
  if (!band.speed || band.irregular || !band.peak) return std::nullopt;
  if (problem.dt > longest_step * upstroke_of(problem) || !(cells.finest <= cells.coarsest))
    return std::nullopt;
  const double steps = settled_age * upstroke_of(problem) / problem.dt;
  if (steps > problem.steps) return std::nullopt;
  const int periods = band::period_of(static_cast<int>(steps));
  const Plateau plateau = plateau_of(problem, *band.peak, periods);
  if (std::ssize(plateau.damping) < periods) return std::nullopt;
  return SteadyFront(problem, band, plateau, cells);
}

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
    width.usual = {
        .wait = *folds * width.pace.fold_time, .is_wary = true, .lengths = lengths_at_a_stall};
  }
  // Between two roundings a voltage spreads by three cells, and comes back from one of them. An
  // irregular model's gates would notice it.
  wake_at_rest(problem, tissue, band.irregular ? 3 : 2, width);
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
  constexpr double densest_scar = 8;  // In a denser one, the estimates for far edges often fail.
  constexpr double greatest_exponent = 1.4;  // Of the floor, in the drift.
  if (problem.signals) return width_for_signals(problem, tissue);
  const double slack = slack_of(problem);
  const double lengths = band_of(problem).value().lengths;
  BandWidth width{.floor = power_of(slack, 1 / greatest_exponent),
                  .lengths = std::fmax(1 - log(slack) / lengths, 0.25),
                  .grain = slack};
  width.horizon = horizon_of(problem).value_or(width.horizon);
  if (slack == 1 && !problem.rough) aim_at_equal_bits(problem, tissue, width);
  const std::optional<SteadyFront> front = steady_front(problem, cell_widths(problem, tissue));
  if (!front) return width;
  const double run = run_in_upstrokes(problem);
  if (is_even(problem, tissue)) {
    if (width.resting_rim == 0) width.usual = front->edges(slack * unseen_delay / run);
    width.far = front->edges(slack * far_delay / run);
  } else if (width.usual.is_wary && contrast_of(tissue) <= densest_scar) {
    // A front that is slow or stalls lies further from its tail's end, so the floor's law holds.
    // That of the wait does not, and a stall amplifies what frozen tiles leave out. So the back
    // edge is the usual one: see journal/bugs/band-stalls.md.
    constexpr double folds = 24;
    const double floor = front->edges(share_of_far_delay(problem, tissue) * far_delay / run).floor;
    width.far = width.usual;
    width.far.floor = std::min(floor, band_of(problem).value().peak.value() * exp(-folds));
  }
  return width;
}

std::optional<Core> core_for(const Problem& problem, const TissueSizes& tissue,
                             const BandWidth& width) {
  // Beyond a denser scar the voltage stays under the floor, though its slope by the scar's doesn't.
  constexpr double greatest_contrast = 300;
  constexpr double folds_in_even_tissue = 16;
  constexpr double folds_at_gaps = 18;  // A front may wait there for some ms, and be on time.
  // An optimiser leaves residuals whose slopes cancel, so their gradient is this much smaller.
  constexpr double room_near_a_fit = 8;
  const double contrast = contrast_of(tissue);
  // A source's slopes are not gauged against the conductivities'.
  if (!width.usual.is_wary || has_sources(problem) || !(contrast <= greatest_contrast))
    return std::nullopt;
  const std::optional<SteadyFront> front = steady_front(problem, cell_widths(problem, tissue));
  if (!front) return std::nullopt;
  const double folds = is_even(problem, tissue) ? folds_in_even_tissue : folds_at_gaps;
  const auto edges = [&](double room) {
    // A slope by a scar's conductivity is larger by the contrast, and beats' gradients may cancel.
    room *= contrast * static_cast<double>(problem.beats.size());
    if (planted("core-is-narrow")) room = 1e-6;
    return Edges{.floor = front->floor_of_core(usual_leak / room / run_in_upstrokes(problem)),
                 .wait = (folds + log(room) / 2) * width.pace.fold_time,
                 .lengths = 1 + log(room) / band_of(problem).value().lengths};
  };
  return front->core(edges(room_near_a_fit), edges(1));
}

std::vector<int> looks_at_residuals(const Problem& problem, const BandWidth& width) {
  constexpr double growth = 1.5;
  constexpr double least_share_left = 0.4;
  std::vector<int> looks;
  if (!width.far.has_wait() || !std::ranges::all_of(problem.beats, has_passage)) return looks;
  int begun = 0;
  for (const Beat& beat : problem.beats) begun = std::max(begun, first_step_of(problem, beat));
  const double upstroke = upstroke_of(problem) / problem.dt;
  const double left =
      std::max(shortest_far_stretch * upstroke, least_share_left * (problem.steps - begun));
  for (double age = settled_age * upstroke; begun + age + left <= problem.steps; age *= growth)
    looks.push_back(band::period_of(static_cast<int>(begun + age)) * band::period_steps);
  return looks;
}

BandWidth width_for_trials(const Problem& problem, double tolerance) {
  // The edges' drift adds up over the run, and the loss divides it by the residual.
  const double of_times = tolerance * std::min(least_residual / (problem.steps * problem.dt), 1.0);
  const double factor = std::max(of_times / least_tolerance, 1.0);
  const double share = log(factor) / log(most_tolerance / least_tolerance);
  BandWidth width{.floor = power_of(1e11, share),
                  .wait = std::lerp(1.0, 0.5, share),
                  .lengths = power_of(0.08, share),
                  .early_floor = power_of(1e-6, 1 - 0.85 * share),
                  .margin = std::lerp(1.0, 0.35, share),
                  .grain = factor * power_of(100, share)};
  width.checks_horizon = false;
  if (undisturbed_plateau(problem) > 0) width.horizon = 2 * settled_age * upstroke_of(problem);
  return width;
}

bool is_far_from_a_fit(const Problem& problem, const Beat& beat, std::span<const ExactSum> sums,
                       double amplification) {
  constexpr double least_upstrokes = 2;
  constexpr double most_amplification = 4;  // An ordinary stimulus has up to 3.
  constexpr double most_noise = 2.5;  // Times the residual that adds up along the front's way.
  constexpr double deviations = 3;  // By which that must exceed what a noise would give by chance.
  const Passage passage = passage_so_far(problem, sums, beat.fit_offset);
  if (planted("beat-seems-far"))
    return planted_place() != 0 && passage.latest >= planted_place() - 1;
  const double of_noise =
      passage.residual * std::max(1 / most_noise, deviations * std::sqrt(passage.squared_weights));
  return amplification <= most_amplification &&
         passage.pull > passage.delays * std::max(least_upstrokes * upstroke_of(problem), of_noise);
}

}  // namespace adhex::model
