// Signals may be explained to their noise by the wrong tissue, in two ways that no residual shows.
//
// A recording that begins before or after the run looks like slower or faster tissue. So the search
// is made again with each beat's offset fitted. That fit is taken only if the recordings demand it,
// since an early start in slower tissue is nearly free, and the regulariser would have a sound fit
// drift there.
//
// A front that runs backwards gives much the same ECG upside down. So a beat with a negative gain
// is searched again from the opposite side, and that fit is taken unless the recordings rule it
// out.
//
// The figures are in journal/signal-offset.md.
#include <algorithm>
#include <cmath>
#include <ranges>

#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/objective.hpp"
#include "model/observables/delay.hpp"
#include "model/observables/names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using model::has_direction_in_doubt;
using Stage = saves::SignalTrial::Stage;

/// The variances of the noise by which one fit must be better, for each beat.
constexpr double telling_variances = 9;
/// A search that a lower limit cuts off is only a first look.
constexpr int fewest_iterations = 12;

/// ms. Two fits whose stimuli all start this close together have found the same clock.
constexpr double same_time = 0.25;

/// A recording that outlasts the run by this share of it can move the speed by about as much.
constexpr double least_overhang = 0.02;
/// ms. A cell's upstroke shows in the signals for so long after it has activated.
constexpr double upstroke = 2;

bool has_offset_in_doubt(const model::Beat& beat) {
  return beat.signals && beat.signals->offset_rule == model::Term::Offset::doubted;
}

/// Of each stimulus, on its recording's clock.
Values onsets_in(const saves::Ending& search, model::Problem problem) {
  place_sources(search.history.back().sources, problem);
  Values onsets;
  for (std::size_t beat = 0; beat < problem.beats.size(); ++beat) {
    for (const model::Stimulus& site : problem.beats[beat].stimuli) {
      onsets.push_back(search.beats[beat].outcome.signal_offset +
                       (site.smooth ? site.smooth->start : site.first_step * problem.dt));
    }
  }
  return onsets;
}

/// By how many variances of the noise `rival` is the better. Values that are alike count as fewer.
double preference_for(const BeatOutcome& rival, const BeatOutcome& best) {
  const fit::Findings found = rival.findings.value_or(fit::Findings());
  const auto saved = [](double values, double before, double now, double least) {
    return 2 * values * std::log(std::max(before, least) / std::max(now, least));
  };
  const auto of_waveforms = [&](const fit::WaveformFindings& own, auto rms) {
    const double alike = std::clamp(own.correlation.value_or(0), 0.0, 1.0);
    return saved(own.values * (1 - alike) / (1 + alike), (best.*rms).value_or(0),
                 (rival.*rms).value_or(0), fit::least_trace_residual);
  };
  const RepolarisationOutcome later = rival.repolarisation.value_or(RepolarisationOutcome());
  const double of_durations = saved(later.findings.value_or(fit::Findings()).fitted(),
                                    best.repolarisation.value_or(later).rms.value_or(0),
                                    later.rms.value_or(0), fit::least_repolarisation_noise);
  // A point that is set aside counts as one that is just too far off.
  const double set_aside = static_cast<double>(found.suspects) -
                           static_cast<double>(best.findings.value_or(found).suspects);
  return of_durations - telling_variances * set_aside +
         saved(found.fitted(), best.rms, rival.rms, fit::least_noise) +
         of_waveforms(found.traces(), &BeatOutcome::trace_rms) +
         of_waveforms(found.signals, &BeatOutcome::signal_rms);
}

}  // namespace

saves::SignalReading Program::signal_reading() const {
  return state_.signal_trial ? state_.signal_trial->reading : saves::SignalReading();
}

bool Program::may_try_signals() const {
  return std::ranges::any_of(problem_.beats, has_offset_in_doubt) ||
         std::ranges::any_of(problem_.beats, has_direction_in_doubt);
}

void Program::mirror_sites(fit::Settings& settings) const {
  for (const int beat : signal_reading().mirrored) {
    for (std::size_t i = first_number(problem_, beat); i < first_number(problem_, beat + 1); ++i) {
      fit::SourceRange& range = settings.sources[i];
      const auto [least, most] = range.bounds;
      if (i % model::source_numbers < model::source_start)
        range.first = std::clamp(least + most - range.first, least, most);
    }
  }
}

std::set<int> Program::beats_upside_down(const saves::Ending& search) const {
  std::set<int> found;
  for (int beat = 0; beat < std::ssize(search.beats); ++beat) {
    if (has_direction_in_doubt(problem_.beats[beat]) && search.beats[beat].outcome.signal_gain < 0)
      found.insert(beat);
  }
  return found;
}

std::string Program::doubt_of_direction() const {
  const std::set<int> beats = beats_upside_down(ending());
  if (beats.empty()) return {};
  return fmt::format(
      "Beat {} fits its signals only upside down, as a front that runs backwards would, so nothing "
      "has any trust. Check its sites and the electrodes' order. If the recording's sign is "
      "reversed, negate it.",
      *beats.begin());
}

/// Beyond the run's end the simulation keeps its last value, which is right only if no front is
/// under way. Else the fit shortens the overhang with a false offset, and makes up with the speed.
Routine Program::doubt_overhangs() {
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    if (!problem_.beats[beat].has_recorded_signals() || !problem_.beats[beat].timed()) continue;
    const double end = problem_.steps * problem_.dt;
    const double overhang = -ending().beats[beat].outcome.signal_offset;
    if (overhang < least_overhang * end) continue;
    std::map<int, Values> recorded;
    co_await find_recorded_spans(beat, recorded);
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
    co_await add_up(std::move(ops), sums);
    if (sums.front() == 0) continue;
    Ops voiding{fit::Combine{last}};
    add_trust_only_in(last, voiding);
    co_await add_up(std::move(voiding), sums);
    const std::string fault = fmt::format(
        "The signals of beat {} begin at least {:.1f} ms after the run, and go on after it has "
        "ended with a front under way. That bends the speed, so nothing has any trust. Lengthen "
        "time.duration until it outlasts the fronts or the recording.",
        beat, overhang);
    ending().verdict = with_fault(ending().verdict, fault);
    co_return;
  }
}

/// Whether the search that has just ended beats the best one.
bool Program::has_better_signals() const {
  const saves::Ending& best = state_.contest.value().best;
  double preference = 0;
  double margin = 0;
  for (std::size_t beat = 0; beat < best.beats.size(); ++beat) {
    preference += preference_for(ending().beats[beat].outcome, best.beats[beat].outcome);
    if (problem_.beats[beat].has_recorded_signals()) margin += telling_variances;
  }
  const bool is_more_upright = beats_upside_down(ending()).size() < beats_upside_down(best).size();
  if (is_more_upright) return preference > -margin;
  // With the same clock it is no rival, but the same fit, and at most a few steps further on.
  const auto is_same = [](double one, double other) { return std::abs(one - other) < same_time; };
  return preference > margin &&
         !std::ranges::equal(onsets_in(ending(), problem_), onsets_in(best, problem_), is_same);
}

Routine Program::weigh_signals() {
  const bool is_first = !state_.signal_trial;
  const int limit = assignment_.job.fit.iterations;
  if (is_first && limit < fewest_iterations && std::ssize(ending().history) > limit) co_return;
  Ops ops;
  if (is_first) {
    state_.signal_trial.emplace();
    state_.contest.emplace();
    put_by_as_best({}, ops);
  } else if (has_better_signals()) {
    const sweep::Names earlier = kept_in_contest();
    ++state_.signal_trial.value().replaced;
    put_by_as_best(earlier, ops);
    state_.signal_trial.value().of_best = signal_reading();
  }

  saves::SignalTrial& trial = state_.signal_trial.value();
  const bool has_offsets = std::ranges::any_of(problem_.beats, has_offset_in_doubt);
  const bool was_testing_offsets = !is_first && trial.stage == Stage::offsets;
  const std::set<int> upside_down = beats_upside_down(state_.contest.value().best);
  if (is_first && has_offsets) {
    trial.reading.frees_offsets = true;
  } else if (trial.stage == Stage::offsets && !upside_down.empty()) {
    trial.stage = Stage::direction;
    trial.reading = {trial.of_best.frees_offsets, upside_down};
  } else {
    trial.stage = Stage::ended;
  }
  if (trial.stage != Stage::ended && !stopping_) {
    search_again(ops);
  } else {
    const bool is_untested = stopping_ && ((is_first && has_offsets) || was_testing_offsets);
    trial.stage = Stage::ended;
    trial.reading = trial.of_best;
    take_best(ops);
    if (is_untested && !trial.reading.frees_offsets) {
      ending().verdict = with_fault(ending().verdict,
                                    "It ended before it knew whether the signals begin with the "
                                    "run: continue it, or give signal_offset.");
    }
  }
  co_await substitute(std::move(ops), {});
}

}  // namespace adhex::driver
