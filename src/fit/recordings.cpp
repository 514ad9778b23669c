#include "fit/recordings.hpp"

#include <algorithm>

#include "fit/objective.hpp"
#include "fit/signatures.hpp"

namespace adhex::fit {

std::vector<Recording> recordings_of(const model::Problem& problem, const Settings& settings,
                                     std::span<const BeatState> beats) {
  constexpr double upstroke_noise = 0.2;  // ms. See journal/earned-trust.md.
  const bool is_timed = std::ranges::any_of(problem.beats, [](const model::Beat& beat) {
    return beat.of_times() != model::Observation::none;
  });
  std::vector<Recording> all;
  for (int number = 0; number < std::ssize(beats); ++number) {
    const model::Beat& given = problem.beats[number];
    const BeatState& fitted = beats[number];
    const auto add = [&](model::Output kind, auto points, double noise, double weight,
                         std::optional<double> told = {}) {
      if (points == 0) return;
      all.push_back({number, kind, static_cast<double>(points), told.value_or(noise), weight,
                     told.has_value()});
    };
    if (const auto& found = fitted.outcome.findings) {
      add(model::Output::times, found->points, std::max(fitted.outcome.rms, least_noise),
          fitted.weight, settings.noise);
    }
    if (const auto& late = fitted.outcome.repolarisation; late && late->findings) {
      add(model::Output::repolarisation, late->findings->points,
          std::max(late->rms.value_or(0), least_repolarisation_noise), fitted.repolarisation_weight,
          is_timed ? std::nullopt : settings.noise);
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

Phase phase_of(const Unknown& unknown, std::span<const Recording> recordings) {
  const auto is_shown = [&](Phase phase) {
    return std::ranges::any_of(recordings, [&](const Recording& one) { return one.shows(phase); });
  };
  const bool is_of_front = only_conducts(unknown) || !is_shown(Phase::recovery) ||
                           (unknown.quickens != 0 && is_shown(Phase::front));
  return is_of_front ? Phase::front : Phase::recovery;
}

}  // namespace adhex::fit
