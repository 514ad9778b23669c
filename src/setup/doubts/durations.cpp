#include "setup/doubts/pacing.hpp"

#include <cmath>

namespace adhex::setup {
namespace {

/// On a recording's own clock, 0 and -1 may be true times, but not far from all the others.
bool stands_apart(double value, const RecordedTimes& times) {
  constexpr double least_gap = 20;  // ms
  Values others = times.few();
  std::erase_if(others, [](double time) { return time == 0 || time == -1; });
  if ((value != 0 && value != -1) || others.size() < 4) return false;
  return std::ranges::min(others) > std::max(least_gap, robust_span(others));
}

/// With a fitted offset, only differences between the recorded times mean anything.
std::optional<Doubt> doubt_on_own_clock(const Pacing& pacing, double run) {
  const RepolarisationCutter& cutter = pacing.cutter.repolarisation().value();
  const Values few = cutter.times().few();
  if (robust_span(few) > 2 * run) {
    return Doubt{
        "unreached-tissue",
        fmt::format("{}: four fifths of the times span {:.4g} ms, and the run lasts {:g} ms",
                    cutter.name(), robust_span(few), run),
        "Lengthen the run, and check that the times are in ms"};
  }
  const Spread early = pacing.cutter.times();
  const double usual = median(few);
  if (early.count == 0 || (usual > early.least && usual - early.most <= run)) return std::nullopt;
  if (usual <= early.least) {
    return Doubt{"clock",
                 fmt::format("half of the times in {} come before the first activation in {}",
                             cutter.name(), pacing.cutter.observed_name()),
                 "Give both on one clock and in ms, or give durations as observed_apd"};
  }
  return Doubt{"unreached-tissue",
               fmt::format("half of the times in {} come {:.4g} ms or more after the last "
                           "activation, and the run lasts {:g} ms",
                           cutter.name(), usual - early.most, run),
               "Lengthen the run, and check that both recordings have one clock"};
}

}  // namespace

// Any other wild value is a wrong annotation, which a fit sets aside.
std::optional<Doubt> doubt_repolarisation_marks(const Pacing& pacing) {
  if (!pacing.beat.has_recorded_repolarisation()) return std::nullopt;
  const RepolarisationCutter& cutter = pacing.cutter.repolarisation().value();
  const Spread all = cutter.times().fitted();
  if (stands_apart(all.least, cutter.times())) {
    return Doubt{"time-marks",
                 fmt::format(R"({} has a value of {:g} ms, far below the others, which looks like )"
                             R"(a mark for "no time")",
                             cutter.name(), all.least),
                 "Write NaN where nothing was recorded"};
  }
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
  const model::Beat& beat = pacing.beat;
  if (!beat.has_recorded_repolarisation()) return std::nullopt;
  const RepolarisationCutter& cutter = pacing.cutter.repolarisation().value();
  const bool has_own_clock = beat.shifts_repolarisation() && beat.fit_offset;
  const double offset = beat.shifts_repolarisation() && !has_own_clock ? beat.offset : 0;
  const Spread all = cutter.times().fitted();
  const double run = pacing.problem.dt * pacing.problem.steps;
  if (!has_own_clock && all.least - offset <= 0) {
    return Doubt{"time-marks",
                 fmt::format("{} has a value of {:g} ms, by which no cell can have repolarised",
                             cutter.name(), all.least),
                 "Write NaN where nothing was recorded"};
  }
  if (has_own_clock) return doubt_on_own_clock(pacing, run);
  const double usual = median(cutter.times().few()) - offset;
  if (usual <= run) return std::nullopt;
  return Doubt{"unreached-tissue",
               fmt::format("half of the cells in {} take {:.4g} ms or more to repolarise, and the "
                           "run lasts {:g} ms",
                           cutter.name(), usual, run),
               "Lengthen the run"};
}

}  // namespace adhex::setup
