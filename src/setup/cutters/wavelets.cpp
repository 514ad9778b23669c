#include "setup/cutters/wavelets.hpp"

#include <algorithm>
#include <cmath>

#include "formats/blame.hpp"
#include "model/equation.hpp"
#include "model/interpolation.hpp"
#include "setup/cutters/traces.hpp"

namespace adhex::setup {
namespace {

/// `place` counts the values, which are 0 before the first and after the last.
double sample_at(const Values& values, double place, int radius) {
  if (std::abs(place - std::nearbyint(place)) < 1e-6) place = std::nearbyint(place);
  const auto before = static_cast<std::ptrdiff_t>(std::floor(place));
  double sum = 0;
  for (int node = 1 - radius; node <= radius; ++node) {
    if (before + node < 0 || before + node >= std::ssize(values)) continue;
    sum += model::lagrange(node, place - std::floor(place), radius) * values[before + node];
  }
  return sum;
}

void resample(const StimulusSpec& spec, const Values& values, const model::Problem& problem,
              model::Stimulus& stimulus) {
  if (spec.start < 0) bad_input("{}: a wavelet can't start before 0", spec.key);
  const int radius = equation_of(problem).info().radius;
  const double interval = spec.wavelet_interval.value_or(problem.dt);
  const auto place_of = [&](int step) { return (step * problem.dt - spec.start) / interval; };
  int step = stimulus.first_step;
  while (step > 0 && place_of(step - 1) > 1e-6 - 1) --step;
  while (step < problem.steps && place_of(step) <= 1e-6 - 1) ++step;
  stimulus.first_step = step;
  const double end = static_cast<double>(values.size()) - 1e-6;
  std::vector<double> factors;
  for (; step < problem.steps && place_of(step) < end; ++step) {
    factors.push_back(sample_at(values, place_of(step), radius));
  }
  stimulus.wavelet = std::move(factors);
  stimulus.end_step = step;
}

void give_ricker(const model::Ricker& ricker, int steps, model::Stimulus& stimulus) {
  int step = stimulus.first_step;
  while (step < steps && ricker.periods_at(step) <= 2 * model::Ricker::delay) ++step;
  stimulus.ricker = ricker;
  stimulus.end_step = step;
  if (step > stimulus.first_step && !std::isfinite(ricker.at(stimulus.first_step))) {
    bad_input("a frequency of {} kHz is too high for steps of {} ms", ricker.frequency, ricker.dt);
  }
}

}  // namespace

Values read_wavelet(const StimulusSpec& spec, const ArrayPtr& wavelet) {
  Values values =
      blaming(describe(*spec.wavelet), [&] { return read_rows(wavelet, 1, "one row of factors"); });
  if (!std::ranges::all_of(values, [](double factor) { return std::isfinite(factor); })) {
    bad_input("{}: the wavelet has a value that is not finite", spec.key);
  }
  return values;
}

void shape_in_time(const StimulusSpec& spec, const ArrayPtr& wavelet, const model::Problem& problem,
                   model::Stimulus& stimulus) {
  if (spec.wavelet) resample(spec, read_wavelet(spec, wavelet), problem, stimulus);
  if (!spec.frequency) return;
  blaming(spec.key, [&] {
    give_ricker({*spec.frequency, spec.start, problem.dt}, problem.steps, stimulus);
  });
}

}  // namespace adhex::setup
