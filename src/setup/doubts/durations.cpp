#include "setup/doubts/pacing.hpp"

#include <cmath>

namespace adhex::setup {

// Any other wild value is a wrong annotation, which a fit sets aside.
std::optional<Doubt> doubt_repolarisation_marks(const Pacing& pacing) {
  if (!pacing.beat.has_recorded_repolarisation()) return std::nullopt;
  const RepolarisationCutter& cutter = pacing.cutter.repolarisation().value();
  const Spread all = cutter.times().fitted();
  const double run = pacing.problem.dt * pacing.problem.steps;
  constexpr double least_mark = 999;
  if (all.most - all.least <= run) return std::nullopt;
  for (const double value : {all.most, all.least}) {
    const bool is_round = value == std::round(value) || is_all_nines(value);
    if (!is_round || std::abs(value) < std::max(least_mark, run)) continue;
    return Doubt{"time-marks",
                 fmt::format(R"({} has a value of exactly {:g}, which looks like a mark for )"
                             R"("no time", since the run lasts {:g} ms)",
                             cutter.name(), value, run),
                 "Write NaN where nothing was recorded"};
  }
  return std::nullopt;
}

std::optional<Doubt> doubt_recorded_repolarisation(const Pacing& pacing) {
  // In ms. No action potential is as short as the first, in a run that needs as long as the second.
  constexpr double shortest = 2;
  constexpr double long_run = 20;
  const model::Beat& beat = pacing.beat;
  if (!beat.has_recorded_repolarisation() || (beat.shifts_repolarisation() && beat.fit_offset))
    return std::nullopt;
  const RepolarisationCutter& cutter = pacing.cutter.repolarisation().value();
  const double offset = beat.shifts_repolarisation() ? beat.offset : 0;
  const Spread all = cutter.times().fitted();
  const double run = pacing.problem.dt * pacing.problem.steps;
  if (all.least - offset <= 0) {
    return Doubt{"time-marks",
                 fmt::format("{} has a value of {:g} ms, by which no cell can have repolarised",
                             cutter.name(), all.least),
                 "Write NaN where nothing was recorded"};
  }
  if (all.most - offset < shortest && run > long_run) {
    return Doubt{
        "units",
        fmt::format("{} looks like seconds: its largest value is {:.3g}", cutter.name(), all.most),
        "Give it in ms"};
  }
  const double usual = cutter.times().usual() - offset;
  if (usual <= run) return std::nullopt;
  return Doubt{"unreached-tissue",
               fmt::format("half of the cells in {} take {:.4g} ms or more to repolarise, and the "
                           "run lasts {:g} ms",
                           cutter.name(), usual, run),
               "Lengthen the run"};
}

}  // namespace adhex::setup
