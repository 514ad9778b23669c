#include "formats/inputs/time_step.hpp"

#include <algorithm>
#include <cmath>

#include "formats/limits.hpp"

namespace adhex::formats {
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

double choose_step(const TimeSpec& time, double stable_step, double accurate_step) {
  const double longest = floor_to_digits(std::min(chosen_share * stable_step, accurate_step), 10);
  if (!time.trace_interval) return longest;
  return *time.trace_interval / std::ceil(*time.trace_interval / longest * (1 - 1e-12));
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
  if (steps > limits::steps || std::abs(steps * dt - trace_interval) > 1e-9 * trace_interval) {
    bad_input(
        "time.trace_interval = {} ms must be a whole number of steps of {} ms, {} at most; give "
        "time.duration alone to get a dt that suits it",
        trace_interval, dt, limits::steps);
  }
  return static_cast<int>(steps);
}

void settle_time(const JobFile& file, double stable_step, double accurate_step,
                 model::Problem& problem) {
  const TimeSpec& time = file.time;
  const double duration = time.duration.value_or(0);
  problem.dt = time.dt.value_or(time.steps ? duration / *time.steps
                                           : choose_step(time, stable_step, accurate_step));
  if (!(problem.dt > 0 && problem.dt <= stable_step)) {
    bad_input("time.dt = {} ms is unstable: at this spacing {} allow at most {} ms", problem.dt,
              file.kind == JobKind::fit ? "the fit's bounds" : "the model's parameters",
              floor_to_digits(stable_step, 1000));
  }
  problem.steps = time.steps ? *time.steps : steps_in(duration, problem.dt);
}

}  // namespace adhex::formats
