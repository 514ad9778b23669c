#include "setup/cutters/time_step.hpp"

#include <algorithm>
#include <cmath>

#include "formats/limits.hpp"
#include "model/equation.hpp"

namespace adhex::setup {
namespace {

/// The step that the engine picks, as a share of the stable one.
constexpr double chosen_share = 0.9;

/// Rounds down to a step that can be typed, and that the limit's last bits rarely move.
double floor_to_digits(double value, double least_digits) {
  double unit = 1;
  while (value / unit >= 10 * least_digits && unit < 1e22) unit *= 10;
  if (unit > 1) return std::floor(value / unit) * unit;
  double scale = 1;
  while (value * scale < least_digits && scale < 1e22) scale *= 10;
  return std::floor(value * scale) / scale;
}

bool is_whole_steps(double interval, double dt) {
  return std::abs(std::nearbyint(interval / dt) * dt - interval) <= 1e-9 * interval;
}

bool suits(const FitStep& step, const TimeSpec& time, const Grid& grid, double stable_step) {
  return step.dt > 0 && step.dt <= stable_step &&
         step.spacing.value_or(grid.spacing) == grid.spacing &&
         (!time.trace_interval || is_whole_steps(*time.trace_interval, step.dt));
}

/// An earlier fit chose its step for its own sources and duration, and quicker waves or a longer
/// run need a shorter one. A heart's step needs no such care, and the job's own bounds have had it.
bool is_accurate(const FitStep& step, const model::Problem& problem, double accurate_step) {
  constexpr double leeway = 1.25;  // Fitted speeds move the accurate step a little.
  return !step.spacing || equation_of(problem).scalar_stencil() == nullptr ||
         step.dt <= leeway * accurate_step;
}

/// How many samples each interval between recorded signals needs. A front's spike aliases unless
/// the simulation passes the recorder's low-pass at 1 kHz or more.
double wanted_thinning(const JobFile& file) {
  constexpr double longest_interval = 1;  // ms
  const auto may_have_low_pass = [&](const BeatSpec& beat) {
    const model::Term& term = beat.signal_term;
    const bool tries_one = file.kind == JobKind::fit && !beat.signal_filter_given;
    return beat.has_recorded_signals() &&
           (term.filter.low_pass > 0 || term.open_filter.low_pass || tries_one);
  };
  if (std::ranges::none_of(file.beats, may_have_low_pass)) return 1;
  return std::ceil(file.time.trace_interval.value() / longest_interval * (1 - 1e-9));
}

double choose_step(const JobFile& file, const model::Problem& problem, double stable_step,
                   double accurate_step) {
  const TimeSpec& time = file.time;
  if (time.of_fit && suits(*time.of_fit, time, problem.grid, stable_step) &&
      is_accurate(*time.of_fit, problem, accurate_step)) {
    return time.of_fit->dt;
  }
  const double longest = floor_to_digits(std::min(chosen_share * stable_step, accurate_step), 10);
  if (!time.trace_interval) return longest;
  const double interval = *time.trace_interval / wanted_thinning(file);
  return interval / std::ceil(interval / longest * (1 - 1e-12));
}

}  // namespace

int steps_in(double duration, double dt) {
  const double steps = std::ceil(duration / dt * (1 - 1e-12));
  if (!(steps <= limits::steps)) {
    bad_input("time.duration = {} ms needs {:.3g} steps of {:.3g} ms, past the limit of {}",
              duration, steps, dt, limits::steps);
  }
  return std::max(static_cast<int>(steps), 1);
}

int steps_between_values(double trace_interval, double dt) {
  const double steps = std::nearbyint(trace_interval / dt);
  if (steps > limits::steps || !is_whole_steps(trace_interval, dt)) {
    bad_input(
        "time.trace_interval = {} ms must be a whole number of steps of {} ms, {} at most; give "
        "time.duration alone to get a dt that suits it",
        trace_interval, dt, limits::steps);
  }
  return static_cast<int>(steps);
}

// The samples divide the interval into whole steps, and are fewer than wanted only if so many would
// pass the limit.
void settle_samples(const JobFile& file, model::Problem& problem) {
  model::Signals& signals = problem.signals.value();
  const int steps = steps_between_values(file.time.trace_interval.value(), problem.dt);
  const double wanted = wanted_thinning(file);
  const std::uint64_t rows =
      file.beats.size() * std::max<std::uint64_t>(signals.electrodes(), signals.leads.size());
  signals.stride = steps;
  signals.thinning = 1;
  for (int parts = 2; parts <= steps && signals.thinning < wanted; ++parts) {
    if (steps % parts != 0) continue;
    if (rows * ((problem.steps - 1) / (steps / parts) + 1) > limits::signal_values) return;
    signals.stride = steps / parts;
    signals.thinning = parts;
  }
}

void settle_time(const JobFile& file, double stable_step, double accurate_step,
                 model::Problem& problem) {
  const TimeSpec& time = file.time;
  const double duration = time.duration.value_or(0);
  problem.dt = time.dt.value_or(
      time.steps ? duration / *time.steps : choose_step(file, problem, stable_step, accurate_step));
  if (!(problem.dt > 0 && problem.dt <= stable_step)) {
    bad_input("time.dt = {} ms is unstable: at this spacing {}{} allow at most {} ms", problem.dt,
              file.kind == JobKind::fit ? "the fit's bounds" : "the model's parameters",
              file.fit.settings.sampling ? " and fit.samples" : "",
              floor_to_digits(stable_step, 1000));
  }
  problem.steps = time.steps ? *time.steps : steps_in(duration, problem.dt);
}

}  // namespace adhex::setup
