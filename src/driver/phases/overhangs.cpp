// Beyond the run's end the simulation keeps its last value, which is right only if no front is
// under way. Else a fit to signals shortens the overhang with a false offset, and makes up with the
// speed. The figures are in journal/signal-offset.md.
#include <algorithm>
#include <ranges>

#include "driver/phases/checks.hpp"
#include "model/observables/names.hpp"

namespace adhex::driver {
namespace {

/// A recording that outlasts the run by this share of it can move the speed by about as much.
constexpr double least_overhang = 0.02;
/// ms. A cell's upstroke shows in the signals for so long after it has activated.
constexpr double upstroke = 2;

}  // namespace

Routine doubt_overhangs(const Fitted& fitted) {
  for (int beat = 0; beat < std::ssize(fitted.problem.beats); ++beat) {
    if (!fitted.problem.beats[beat].has_recorded_signals() || !fitted.problem.beats[beat].timed())
      continue;
    const double end = fitted.problem.steps * fitted.problem.dt;
    const double overhang = -fitted.ending.beats[beat].outcome.signal_offset;
    if (overhang < least_overhang * end) continue;
    std::map<int, Values> recorded;
    co_await fitted.find_recorded_spans(beat, recorded);
    const auto outlasts = [&](const Values& spans) {
      return spans.size() % 2 == 1 || spans.back() > (1 + least_overhang) * end;
    };
    if (std::ranges::none_of(recorded | std::views::values, outlasts)) continue;
    const std::string times = model::activation_name(beat);
    const std::string last = "overhang.last";
    Ops ops{fit::Copy{times, last}, fit::Map{fit::Map::known, last},
            fit::KeepWithin{last, times, {end - upstroke, end + upstroke}}, fit::SumRegions{last},
            fit::Drop{{last}}};
    Values sums;
    co_await fitted.fit.add_up(std::move(ops), sums);
    if (sums.front() == 0) continue;
    Ops voiding{fit::Combine{last}};
    fitted.add_trust_only_in(last, voiding);
    co_await fitted.fit.add_up(std::move(voiding), sums);
    const std::string fault = fmt::format(
        "The signals of beat {} begin at least {:.1f} ms after the run, and go on after it has "
        "ended with a front under way. That bends the speed, so nothing has any trust. Lengthen "
        "time.duration until it outlasts the fronts or the recording.",
        beat, overhang);
    fitted.ending.verdict.fail(Concern::overhang, fault);
    co_return;
  }
}

}  // namespace adhex::driver
