#include "driver/recordings.hpp"

#include <algorithm>

#include "fit/objective.hpp"
#include "fit/signatures.hpp"

namespace adhex::driver {

std::vector<Recording> recordings_of(const model::Problem& problem, const fit::Settings& settings,
                                     std::span<const saves::BeatState> beats) {
  constexpr double upstroke_noise = 0.2;  // ms. See journal/earned-trust.md.
  const bool is_timed = std::ranges::any_of(problem.beats, [](const model::Beat& beat) {
    return beat.of_times() != model::Observation::none;
  });
  std::vector<Recording> all;
  for (int number = 0; number < std::ssize(beats); ++number) {
    const model::Beat& given = problem.beats[number];
    const saves::BeatState& fitted = beats[number];
    const auto add = [&](model::Output kind, auto points, double noise, double weight,
                         std::optional<double> told = {}) {
      if (points == 0) return;
      all.push_back({number, kind, static_cast<double>(points), told.value_or(noise), weight,
                     told.has_value()});
    };
    if (const auto& found = fitted.outcome.findings) {
      add(model::Output::times, found->points, std::max(fitted.outcome.rms, fit::least_noise),
          fitted.weight, settings.noise);
    }
    if (const auto& late = fitted.outcome.repolarisation; late && late->findings) {
      add(model::Output::repolarisation, late->findings->points,
          std::max(late->rms.value_or(0), fit::least_repolarisation_noise),
          fitted.repolarisation_weight, is_timed ? std::nullopt : settings.noise);
    }
    if (given.of_traces() == model::Observation::traces)
      add(model::Output::traces, given.receivers.size(), upstroke_noise, fitted.trace_weight);
    if (given.has_recorded_signals()) {
      add(model::Output::signals, problem.signals.value().leads.size(), upstroke_noise,
          fitted.signal_weight);
    }
  }
  return all;
}

fit::Phase phase_of(const fit::Unknown& unknown, std::span<const Recording> recordings) {
  const auto is_shown = [&](fit::Phase phase) {
    return std::ranges::any_of(recordings, [&](const Recording& one) { return one.shows(phase); });
  };
  const bool is_of_front = fit::only_conducts(unknown) || !is_shown(fit::Phase::recovery) ||
                           (unknown.quickens != 0 && is_shown(fit::Phase::front));
  return is_of_front ? fit::Phase::front : fit::Phase::recovery;
}

}  // namespace adhex::driver
