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
#include "driver/phases/signals.hpp"

#include <algorithm>
#include <cmath>

#include "driver/phases/own_search.hpp"
#include "fit/objective.hpp"
#include "model/observables/delay.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using model::has_direction_in_doubt;
using Doubt = saves::TryingSignals::Doubt;

/// The variances of the noise by which one fit must be better, for each beat.
constexpr double telling_variances = 9;
/// A search that a lower limit cuts off is only a first look.
constexpr int fewest_iterations = 12;

/// ms. Two fits whose stimuli all start this close together have found the same clock.
constexpr double same_time = 0.25;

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

std::set<int> beats_upside_down(const model::Problem& problem, const saves::Ending& search) {
  std::set<int> found;
  for (int beat = 0; beat < std::ssize(search.beats); ++beat) {
    if (has_direction_in_doubt(problem.beats[beat]) && search.beats[beat].outcome.signal_gain < 0)
      found.insert(beat);
  }
  return found;
}

/// Whether the search that has just ended beats the best one.
bool is_better(const model::Problem& problem, const saves::Ending& last,
               const saves::Ending& best) {
  double preference = 0;
  double margin = 0;
  for (std::size_t beat = 0; beat < best.beats.size(); ++beat) {
    preference += preference_for(last.beats[beat].outcome, best.beats[beat].outcome);
    if (problem.beats[beat].has_recorded_signals()) margin += telling_variances;
  }
  const bool is_more_upright =
      beats_upside_down(problem, last).size() < beats_upside_down(problem, best).size();
  if (is_more_upright) return preference > -margin;
  // With the same clock it is no rival, but the same fit, and at most a few steps further on.
  const auto is_same = [](double one, double other) { return std::abs(one - other) < same_time; };
  return preference > margin &&
         !std::ranges::equal(onsets_in(last, problem), onsets_in(best, problem), is_same);
}

Podium podium_of(Fit& fit, const saves::TryingSignals& trial) {
  return {fit, ".signals", static_cast<std::size_t>(trial.replaced)};
}

/// The best search so far is the result.
void end_trial(Fit& fit, saves::TryingSignals trial) {
  if (fit.is_stopping && trial.doubt == Doubt::offsets && !trial.best.reading.frees_offsets) {
    trial.best.verdict.fail(fit::Concern::signal_clock,
                            "It ended before it knew whether the signals begin with the run: "
                            "continue it, or give signal_offset.");
  }
  podium_of(fit, trial).award(std::move(trial.best));
  fit.become(saves::SuspectingSites{});
}

/// Searches again if the best search has beats upside down, and else ends the trial.
void try_direction(Fit& fit, saves::TryingSignals trial) {
  const std::set<int> upside_down = beats_upside_down(fit.problem, trial.best);
  if (upside_down.empty() || fit.is_stopping) return end_trial(fit, std::move(trial));
  trial.doubt = Doubt::direction;
  trial.reading = {trial.best.reading.frees_offsets, upside_down};
  search_again(fit, std::move(trial));
}

class TryingSignals : public FitPhase {
 public:
  TryingSignals(Fit& fit, saves::TryingSignals& saved)
      : FitPhase(fit),
        saved_(saved),
        search_(fit, {saved.best.history.back().inside, saved.reading}, saved.search) {}

  Routine run() override {
    co_await search_.step();
    if (!search_.has_ended()) co_return;
    co_await search_.end();
    saves::TryingSignals next{
        .doubt = saved_.doubt, .best = saved_.best, .replaced = saved_.replaced};
    if (const saves::Ending& last = fit_.saved.ending.value();
        is_better(fit_.problem, last, next.best)) {
      podium_of(fit_, next).clear();
      ++next.replaced;
      next.best = last;
      podium_of(fit_, next).fill();
    }
    (saved_.doubt == Doubt::offsets ? try_direction : end_trial)(fit_, std::move(next));
  }
  sweep::Names kept_registers() const override { return podium_of(fit_, saved_).registers(); }
  Part part() const override { return Part::signals; }
  double fraction(double run) const override {
    constexpr double of_offsets = 0.9;  // The direction is seldom in doubt.
    const double done = search_.fraction(run);
    return saved_.doubt == Doubt::offsets ? of_offsets * done : std::lerp(of_offsets, 1.0, done);
  }
  const Search* search() const override { return &search_; }
  Preview preview() const override { return podium_of(fit_, saved_).preview(saved_.best); }

 private:
  saves::TryingSignals& saved_;
  OwnSearch search_;
};

}  // namespace

bool may_try_signals(const model::Problem& problem) {
  return std::ranges::any_of(problem.beats, has_offset_in_doubt) ||
         std::ranges::any_of(problem.beats, has_direction_in_doubt);
}

void mirror_sites(const model::Problem& problem, const std::set<int>& beats,
                  fit::Settings& settings) {
  for (const int beat : beats) {
    for (std::size_t i = first_number(problem, beat); i < first_number(problem, beat + 1); ++i) {
      fit::SourceRange& range = settings.sources[i];
      const auto [least, most] = range.bounds;
      if (i % model::source_numbers < model::source_start)
        range.first = std::clamp(least + most - range.first, least, most);
    }
  }
}

std::string doubt_of_direction(const model::Problem& problem, const saves::Ending& search) {
  const std::set<int> beats = beats_upside_down(problem, search);
  if (beats.empty()) return {};
  return fmt::format(
      "Beat {} fits its signals only upside down, as a front that runs backwards would, so nothing "
      "has any trust. Check its sites and the electrodes' order. If the recording's sign is "
      "reversed, negate it.",
      *beats.begin());
}

void begin_signal_trial(Fit& fit) {
  const saves::Ending& first = fit.saved.ending.value();
  const int limit = fit.settings.iterations;
  const bool is_first_look = limit < fewest_iterations && std::ssize(first.history) > limit;
  if (!may_try_signals(fit.problem) || is_first_look) return fit.become(saves::SuspectingSites{});
  const bool has_offsets = std::ranges::any_of(fit.problem.beats, has_offset_in_doubt);
  saves::TryingSignals trial{.doubt = has_offsets ? Doubt::offsets : Doubt::direction,
                             .reading = {.frees_offsets = has_offsets},
                             .best = first};
  podium_of(fit, trial).fill();
  if (!has_offsets) return try_direction(fit, std::move(trial));
  if (fit.is_stopping) return end_trial(fit, std::move(trial));
  search_again(fit, std::move(trial));
}

PhasePointer make_phase(Fit& fit, saves::TryingSignals& saved) {
  return std::make_unique<TryingSignals>(fit, saved);
}

}  // namespace adhex::driver
