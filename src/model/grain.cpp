#include "model/grain.hpp"

#include <algorithm>
#include <cmath>

#include "model/band/premises.hpp"
#include "model/equation.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

double power_of_two_under(double most) { return std::ldexp(1, std::ilogb(most)); }

double shift_for(double grain) { return 0x1.8p52 * power_of_two_under(grain); }

}  // namespace

double voltage_range(const Problem& problem) {
  const double threshold = problem.parameters[threshold_parameter].uniform.value();
  return 2 * std::abs(threshold - equation_of(problem).info().states[0].initial);
}

bool has_faint_signals(const Problem& problem) {
  constexpr double least_share = 0.1;  // Of the voltage's range.
  const auto is_strong = [&](const Stimulus& stimulus) {
    const int steps = std::min(stimulus.end_step, problem.steps) - std::max(stimulus.first_step, 0);
    const double time = std::min(steps * problem.dt, band_of(problem).value().wait);
    return stimulus.amplitude * time >= least_share * voltage_range(problem);
  };
  const auto is_faint = [&](const Beat& beat) {
    return std::ranges::none_of(beat.stimuli, is_strong);
  };
  return problem.signals &&
         (problem.signals->has_flat_field || std::ranges::any_of(problem.beats, is_faint));
}

VoltageGrain voltage_grain(const Problem& problem, double factor) {
  constexpr double of_range = 0x1p-58;
  constexpr double of_floor = 0x1p-11;
  // These three are shares of the plateau's height.
  constexpr double start_of_plateau = 15.0 / 16;
  constexpr double grain_on_plateau = 0x1p-46;
  constexpr double largest_cut = 0x1p-53;
  // A shorter step, in upstrokes, brings a resting cell less at a time, so its cut is lower.
  constexpr double usual_step = 0.04;
  const bool rounds = problem.sleeps || problem.kept_awake;
  const std::optional<CellBand> band = rounds ? band_of(problem) : std::nullopt;
  if (!band || has_faint_signals(problem)) return {};
  const double most = factor * std::min(of_range * voltage_range(problem), of_floor * band->floor);
  if (!std::isnormal(most)) return {};
  const double shift = shift_for(most);
  if (!band->peak || *band->peak <= 0 || equation_of(problem).info().states[0].initial != 0)
    return {.shift = shift, .plateau_shift = shift};
  const double shortness = std::min(problem.dt / upstroke_of(problem) / usual_step, 1.0);
  return {.shift = shift,
          .plateau = problem.signals ? INFINITY : start_of_plateau * *band->peak,
          .plateau_shift = std::max(shift, shift_for(grain_on_plateau * *band->peak)),
          .cut = power_of_two_under(shortness * largest_cut * *band->peak)};
}

VoltageGrain grain_at(VoltageGrain grain, const Beat& beat, int step) {
  const auto is_to_come = [&](const Stimulus& stimulus) {
    return step < stimulus.first_step && stimulus.first_step < stimulus.end_step;
  };
  if (std::ranges::any_of(beat.stimuli, is_to_come)) grain.cut = 0;
  return grain;
}

}  // namespace adhex::model
