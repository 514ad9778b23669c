#include "fit/freedom.hpp"

#include <algorithm>

#include "model/sources.hpp"

namespace adhex::fit {

Freedom freedom_of(const model::Problem& problem, const Settings& settings,
                   std::span<const BeatState> beats) {
  Freedom freedom;
  double receivers = 0;
  for (std::size_t number = 0; number < beats.size(); ++number) {
    const model::Beat& beat = problem.beats[number];
    freedom.points += beats[number].outcome.findings.value_or(Findings()).fitted();
    if (beat.of_traces() == model::Observation::traces)
      receivers += static_cast<double>(beat.receivers.size());
    if (beat.has_recorded_signals())
      freedom.points += values_in_trace * static_cast<double>(problem.signals.value().leads.size());
    if (const auto& repolarisation = beats[number].outcome.repolarisation)
      freedom.points += repolarisation->findings.value_or(Findings()).fitted();
    if (beat.fit_offset) ++freedom.unknowns;
  }
  freedom.placed = freedom.points;
  freedom.points += values_in_trace * receivers;
  const auto fields = static_cast<double>(settings.unknowns.size());
  freedom.placed += receivers * (settings.regions > 1 ? fields : values_in_trace);
  const bool sheet = std::ranges::min(problem.grid.shape) == 1;
  for (const Unknown& unknown : settings.unknowns)
    freedom.unknowns += std::max(settings.regions, 1) * (unknown.is_fibre() && !sheet ? 2 : 1);
  // A source's speed changes nothing within the grid.
  for (std::size_t i = 0; i < settings.sources.size(); ++i) {
    const auto [least, most] = settings.sources[i].bounds;
    if (least < most && i % model::source_numbers != model::source_speed) ++freedom.unknowns;
  }
  return freedom;
}

}  // namespace adhex::fit
