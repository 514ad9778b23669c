#include "formats/report/repolarisation_maps.hpp"

#include "formats/report/beat_maps.hpp"
#include "model/observables/names.hpp"

namespace adhex::formats {
namespace {

Picture difference_of(Picture left, const Picture& right) {
  std::ranges::transform(left, right, left.begin(), std::minus());
  return left;
}

/// Each has its recorded value, less the offset.
std::vector<Mark> repolarisation_marks(const Result& result, int beat, double offset) {
  const auto& outcome = result.outcome.beats.at(beat).repolarisation;
  const std::optional<fit::Findings> found = outcome ? outcome->findings : std::nullopt;
  const std::string input = model::observed_repolarisation_name(beat);
  std::vector<Mark> marks;
  for (const model::Electrode& one : electrodes_of(result, beat, input, 1)) {
    marks.push_back({role_of(result, beat, found, one), position_of(result.job.problem.grid, one),
                     one.observed - offset});
  }
  return marks;
}

}  // namespace

Maps repolarisation_maps(const Result& result, const Samples& samples, int beat,
                         const Canvases& canvases) {
  if (!canvases.contains(model::repolarisation_name(beat))) return {};
  const model::Beat& own = result.job.problem.beats[beat];
  const Picture times = samples.of_output(canvases.at(model::repolarisation_name(beat)));
  const Picture durations =
      difference_of(times, samples.of_output(canvases.at(model::activation_name(beat))));
  Maps maps{{"Simulated repolarisation", "ms", times, Scale::spanning(times, Palette::times)},
            {"Simulated APD", "ms", durations, Scale::spanning(durations)}};
  for (Map& map : maps) map.on_surface = true;
  maps.back().summarised = true;

  const double offset = own.shifts_repolarisation() ? result.outcome.beats.at(beat).offset : 0;
  Map& compared = own.has_recorded_durations() ? maps.back() : maps.front();
  if (own.of_repolarisation() == model::Observation::electrodes)
    compared.marks = repolarisation_marks(result, beat, offset);
  if (own.of_repolarisation() != model::Observation::map) return maps;

  Picture recorded =
      samples.of_input(model::observed_repolarisation_name(beat), Samples::Reach::planes);
  for (double& time : recorded) time -= offset;
  const Picture residuals = difference_of(compared.values, recorded);
  const std::string what = own.has_recorded_durations() ? "APD" : "repolarisation";
  const Scale scale = compared.scale;
  maps.push_back(
      {"Recorded " + what + (offset == 0 ? "" : " on the run's clock"), "ms", recorded, scale});
  maps.push_back(
      {"Simulated less recorded " + what, "ms", residuals, Scale::about_zero(residuals)});
  return maps;
}

}  // namespace adhex::formats
