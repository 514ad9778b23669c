// Signals may be explained to their noise by the wrong tissue, in three ways that no residual
// shows.
//
// A recording that begins before or after the run looks like slower or faster tissue. So the search
// is made again with each beat's offset fitted. That fit is taken only if the recordings demand it,
// since an early start in slower tissue is nearly free, and the regulariser would have a sound fit
// drift there.
//
// A recorder's low-pass looks like slow tissue too. So if any would lower the misfit, the search is
// made again with the best filter at every step. That fit is taken if it is at all closer, or has
// the lower loss: false tissue can match a filter as closely as the filter does. A descent keeps
// the form of filter and the clock that it first took, so each has a search of its own. Where those
// that end about as low have other fields, nothing is trusted.
//
// A front that runs backwards gives much the same ECG upside down. So a beat with a negative gain
// is searched again from the opposite side, and that fit is taken unless the recordings rule it
// out.
//
// The figures are in journal/signal-offset.md and recorders-filter.md.
#include "driver/phases/signals.hpp"

#include <algorithm>
#include <cmath>

#include "driver/phases/fitted.hpp"
#include "driver/phases/own_search.hpp"
#include "driver/phases/rival_search.hpp"
#include "driver/phases/side_search.hpp"
#include "fit/lbfgs.hpp"
#include "fit/objective.hpp"
#include "model/observables/delay.hpp"
#include "model/observables/names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using model::has_direction_in_doubt;
using Doubt = saves::TryingSignals::Doubt;

/// The variances of the noise by which one fit must be better, for each beat.
constexpr double telling_variances = 9;
/// Those that a filter must save of a finished search's misfit, to be tried.
constexpr double least_filter_saving = 0.25;

/// The forms match a recorder's filter only roughly, so a loss within this factor decides nothing.
constexpr double undecided_loss = 1.15;

/// A zero-phase filter with a lower cutoff rings for as long as a beat lasts, and from before it.
double ringing_hertz(int order) { return std::max(35, 10 * order); }

/// ms. Behind a zero-phase filter, a beat that is earlier by this has conductivities about a sixth
/// too low. See journal/bugs/truth-19.md.
constexpr double telling_lead = 2;

/// ms. Two fits whose stimuli all start this close together have found the same clock.
constexpr double same_time = 0.25;

bool has_offset_in_doubt(const model::Beat& beat) {
  return beat.signals && beat.signals->offset_rule == model::Term::Offset::doubted;
}

bool has_filter_in_doubt(const model::Beat& beat) {
  return beat.signals && beat.signals->open_filter.in_doubt;
}

/// Whether the job has a filter, and leaves its form open. Beside sites that were found in the
/// signals nothing has any trust, so the form is not worth a search.
bool asks_for_filter(const model::Beat& beat) {
  const model::OpenFilter open = beat.signals ? beat.signals->open_filter : model::OpenFilter();
  return open.causality && !open.in_doubt && !beat.has_sites_from_signals();
}

bool has_found_filter(const model::Problem& problem, const saves::Ending& search) {
  for (std::size_t beat = 0; beat < search.beats.size(); ++beat) {
    const model::Beat& given = problem.beats[beat];
    if ((has_filter_in_doubt(given) || asks_for_filter(given)) &&
        search.beats[beat].outcome.signal_filter.low_pass > 0)
      return true;
  }
  return false;
}

std::optional<int> first_with_found_filter(const model::Problem& problem,
                                           const saves::Ending& search) {
  for (int beat = 0; beat < std::ssize(search.beats); ++beat) {
    if (has_filter_in_doubt(problem.beats[beat]) &&
        search.beats[beat].outcome.signal_filter.low_pass > 0)
      return beat;
  }
  return std::nullopt;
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

/// ms by which a search has the beat begin sooner than the job does, on the recording's clock.
double lead_on_job(int beat, model::Problem problem, const fit::Settings& settings,
                   const saves::Ending& search) {
  const model::Term& term = problem.beats[beat].signals.value();
  if (term.offset_rule == model::Term::Offset::fitted || search.history.empty()) return 0;
  const double later_clock = search.beats[beat].outcome.signal_offset - term.offset;
  const auto start_with = [&](const Values& sources) {
    place_sources(sources, problem);
    double start = problem.steps * problem.dt;
    for (const model::Stimulus& site : problem.beats[beat].stimuli)
      start = std::min(start, site.smooth ? site.smooth->start : site.first_step * problem.dt);
    return start;
  };
  const double given = start_with(fit::first_sources(fit::afresh(settings)));
  return given - start_with(search.history.back().sources) - later_clock;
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

double loss_of(const saves::Ending& search) {
  return search.loss.value_or(search.history.back().loss);
}

/// By how many variances the recordings prefer the `last` search, and how many would decide.
std::pair<double, double> preference_and_margin(const model::Problem& problem,
                                                const saves::Ending& last,
                                                const saves::Ending& best) {
  double preference = 0;
  double margin = 0;
  for (std::size_t beat = 0; beat < best.beats.size(); ++beat) {
    preference += preference_for(last.beats[beat].outcome, best.beats[beat].outcome);
    if (problem.beats[beat].has_recorded_signals()) margin += telling_variances;
  }
  return {preference, margin};
}

/// Whether two searches that have both found a filter may each be the truth. One that needed
/// another clock, and is still clearly worse, is not.
bool are_undecided(const model::Problem& problem, const saves::Ending& winner,
                   const saves::Ending& loser) {
  const auto [preference, margin] = preference_and_margin(problem, loser, winner);
  const bool frees_more = loser.reading.frees_offsets && !winner.reading.frees_offsets;
  return has_found_filter(problem, winner) && has_found_filter(problem, loser) &&
         loser.reading.mirrored == winner.reading.mirrored &&
         loss_of(loser) < undecided_loss * loss_of(winner) && !(frees_more && preference < -margin);
}

/// Whether the search that has just ended beats the best one.
bool is_better(const model::Problem& problem, const saves::Ending& last,
               const saves::Ending& best) {
  auto [preference, margin] = preference_and_margin(problem, last, best);
  const bool is_more_upright =
      beats_upside_down(problem, last).size() < beats_upside_down(problem, best).size();
  if (is_more_upright) return preference > -margin;
  if (has_found_filter(problem, last) || has_found_filter(problem, best)) {
    const double saved = loss_of(best) - loss_of(last);
    const bool frees_more = last.reading.frees_offsets && !best.reading.frees_offsets;
    if (!frees_more) return saved > 0 || (preference > 0 && !has_found_filter(problem, best));
    // False tissue on another clock can make up for what the filter's form lacks. So only the share
    // of the misfit's fall counts that the regulariser has not cost.
    const double closer = Runner::misfit_of(best.beats) - Runner::misfit_of(last.beats);
    if (closer > 0 && saved < closer) preference *= std::max(saved / closer, 0.0);
  }
  // With the same clock it is no rival, but the same fit, and at most a few steps further on.
  const auto is_same = [](double one, double other) { return std::abs(one - other) < same_time; };
  return preference > margin &&
         !std::ranges::equal(onsets_in(last, problem), onsets_in(best, problem), is_same);
}

Podium podium_of(Fit& fit, const saves::TryingSignals& trial) {
  return {fit, ".signals", static_cast<std::size_t>(trial.replaced)};
}

/// Gives the fit's Ending its filter_saving. Its fields have taken up most of any filter, but not
/// all, since the regulariser holds them back.
Routine weigh_filters(Fit& fit) {
  saves::Ending& search = fit.saved.ending.value();
  for (int number = 0; number < std::ssize(fit.problem.beats); ++number) {
    const model::Beat& beat = fit.problem.beats[number];
    if (!has_filter_in_doubt(beat) || search.reading.tries_filters()) continue;
    const BeatOutcome& own = search.beats[number].outcome;
    model::Alignment open;
    open.signal_filter.reset();
    open.chest_gain.reset();
    open.signal_offset = own.signal_offset;
    open.gains.signals = own.signal_gain;
    const std::string signals = sweep::fitted_name(model::signals_name(number));
    Ops ops{sweep::MeasureSignals{number, signals, open}};
    Values list;
    co_await fit.add_up(std::move(ops), list);
    const model::LossSums sums =
        BeatSums::from(std::vector<ExactSum>(list.begin(), list.end())).signals;
    if (sums.low_pass.value() == 0 || !(sums.weight.value() > 0)) continue;
    const double regained = gain_of(beat.signals.value(), sums) - own.signal_gain;
    const double square = sums.square.value() - regained * regained * sums.simulated_square.value();
    BeatOutcome filtered = own;
    filtered.signal_rms = std::sqrt(std::max(square, 0.0) / sums.weight.value());
    search.filter_saving += std::max(preference_for(filtered, own), 0.0);
  }
}

/// A steep causal filter delays so much that tissue which is slow round the sites takes up all of
/// it. No filter then lowers the misfit, and only the regulariser's cost shows that tissue.
bool may_hide_delay(const model::Problem& problem, const saves::Ending& search) {
  const double dearer = loss_of(search) / Runner::misfit_of(search.beats);
  double variances = 0;
  for (std::size_t beat = 0; beat < search.beats.size() && dearer > 1; ++beat) {
    if (!has_filter_in_doubt(problem.beats[beat]) || !problem.beats[beat].has_only_signals())
      continue;
    const BeatOutcome& own = search.beats[beat].outcome;
    BeatOutcome with_cost = own;
    with_cost.signal_rms = own.signal_rms.value_or(0) * std::sqrt(dearer);
    variances += preference_for(own, with_cost);
  }
  return variances > telling_variances;
}

/// The searches that the best one still has to stand, in their order.
std::vector<std::pair<Doubt, saves::SignalReading>> rivals_left(const model::Problem& problem,
                                                                const saves::TryingSignals& trial) {
  std::vector<std::pair<Doubt, saves::SignalReading>> rivals;
  const auto add = [&](Doubt doubt, const saves::SignalReading& reading) {
    if (reading != trial.best.reading && std::ranges::count(trial.tried, reading) == 0)
      rivals.emplace_back(doubt, reading);
  };
  const auto& [frees_offsets, mirrored, forms] = trial.best.reading;
  const bool has_offsets = std::ranges::any_of(problem.beats, has_offset_in_doubt);
  if (trial.best.filter_saving > least_filter_saving || has_found_filter(problem, trial.best)) {
    // Another clock may have stood in for the filter.
    for (const bool is_free : {false, has_offsets}) {
      for (const auto form : {model::FilterForms::zero_phase, model::FilterForms::causal})
        add(is_free ? Doubt::offsets : Doubt::filter, {is_free, mirrored, form});
    }
  } else if (!trial.best.reading.tries_filters() && may_hide_delay(problem, trial.best)) {
    add(Doubt::filter, {false, mirrored, model::FilterForms::causal});
  }
  add(Doubt::offsets, {has_offsets, mirrored, forms});
  std::set<int> turned = beats_upside_down(problem, trial.best);
  turned.insert(mirrored.begin(), mirrored.end());
  add(Doubt::direction, {frees_offsets, turned, forms});
  return rivals;
}

void remark_on_filters(const model::Problem& problem, saves::Ending& best) {
  const std::optional<int> beat = first_with_found_filter(problem, best);
  if (!beat) return;
  best.verdict.remark(
      fit::Concern::signal_clock,
      fmt::format("The signals of beat {} seem to have passed a low-pass at about {:.0f} Hz, so "
                  "the simulation was filtered likewise. The speed rests on that guess: give the "
                  "recorder's own signal_filter, with its order and whether it is causal.",
                  *beat, best.beats[*beat].outcome.signal_filter.low_pass));
}

Question question_of(Doubt doubt) {
  if (doubt == Doubt::offsets)
    return {Concern::signal_clock, "the signals begin with the run", "give signal_offset"};
  if (doubt == Doubt::filter)
    return {Concern::signal_clock, "the signals have passed a low-pass", "give signal_filter"};
  return {Concern::direction, "a front runs the other way", "check the sites"};
}

/// Makes the best search the result. The rivals that are left, if any, have this `end`.
void end_trial(Fit& fit, saves::TryingSignals trial, SideEnd end) {
  std::set<Doubt> open;
  for (const auto& [doubt, reading] : rivals_left(fit.problem, trial)) open.insert(doubt);
  for (const Doubt doubt : open) leave_open(question_of(doubt), end, trial.best);
  remark_on_filters(fit.problem, trial.best);
  podium_of(fit, trial).award(std::move(trial.best));
  fit.become(saves::SuspectingSites{});
}

void try_next_reading(Fit& fit, saves::TryingSignals trial) {
  const auto rivals = rivals_left(fit.problem, trial);
  if (rivals.empty() || fit.is_stopping ||
      trial.best.verdict.reason.kind == fit::Reason::Kind::request)
    return end_trial(fit, std::move(trial), SideEnd::stopped);
  std::tie(trial.doubt, trial.reading) = rivals.front();
  search_again(fit, std::move(trial));
}

/// A rival begins at the same start, and so can't clear it.
void keep_doubt_of_start(const saves::Ending& beaten, saves::Ending& winner) {
  winner.has_open_trial = beaten.has_open_trial;
  for (const fit::Verdict::Note& note : beaten.verdict.notes) {
    if (note.concern == Concern::start) winner.verdict.notes.push_back(note);
  }
}

class TryingSignals : public FitPhase {
 public:
  TryingSignals(Fit& fit, saves::TryingSignals& saved)
      : FitPhase(fit),
        saved_(saved),
        search_(fit, {saved.best.history.back().inside, saved.reading}, saved.search) {}

  Routine run() override {
    SideEnd end = SideEnd::not_yet;
    co_await step_aside(fit_, search_, end);
    if (end == SideEnd::not_yet) co_return;
    if (end != SideEnd::decided) {
      search_.drop_registers();
      co_await fit_.settle(Ops());
      co_return end_trial(fit_, saved_, end);
    }
    co_await search_.end();
    saves::TryingSignals next{
        .best = saved_.best, .replaced = saved_.replaced, .tried = saved_.tried};
    next.tried.push_back(saved_.reading);
    const bool has_won = is_better(fit_.problem, fit_.saved.ending.value(), next.best);
    const std::optional<std::string> disputed = mark_disputes(next, has_won);
    if (has_won) {
      co_await weigh_filters(fit_);
      podium_of(fit_, next).clear();
      ++next.replaced;
      next.best = fit_.saved.ending.value();
      keep_doubt_of_start(saved_.best, next.best);
      podium_of(fit_, next).fill();
    }
    next.best.disputed = disputed;
    try_next_reading(fit_, std::move(next));
  }
  sweep::Names kept_registers() const override {
    sweep::Names names = podium_of(fit_, saved_).registers();
    if (saved_.best.disputed) names.push_back(*saved_.best.disputed);
    return names;
  }
  Part part() const override { return Part::signals; }
  double fraction(double run) const override {
    constexpr double of_first = 0.9;  // Few fits need a further one.
    const double done = static_cast<double>(saved_.tried.size()) + search_.fraction(run);
    return done < 1 ? of_first * done : std::lerp(1.0, of_first, 1 / done);
  }
  const Search* search() const override { return &search_; }
  Preview preview() const override { return podium_of(fit_, saved_).preview(saved_.best); }

 private:
  /// Compares the search that has just ended with the best so far. Returns the winner's marks.
  std::optional<std::string> mark_disputes(const saves::TryingSignals& trial, bool has_won) {
    const saves::Ending& last = fit_.saved.ending.value();
    const saves::Ending& best = trial.best;
    const bool is_undecided =
        are_undecided(fit_.problem, has_won ? last : best, has_won ? best : last);
    if (!is_undecided && !has_won) return best.disputed;
    std::optional<std::string> marks;
    if (is_undecided) {
      // A kept register never changes.
      marks = sweep::fitted_name(fmt::format("disputed.{}", saved_.tried.size()));
      fit_.ops.emplace_back(best.disputed ? fit::Combine{*marks, {{1, *best.disputed}}}
                                          : fit::Combine{*marks});
      for (const std::string& field : fitted_conductivities(fit_.settings)) {
        add_differing(field, {1, podium_of(fit_, trial).name(field)}, agreeing_ratio, *marks,
                      fit_.ops);
      }
    }
    if (best.disputed) fit_.ops.emplace_back(fit::Drop{{*best.disputed}});
    return marks;
  }

  saves::TryingSignals& saved_;
  OwnSearch search_;
};

}  // namespace

bool may_try_signals(const model::Problem& problem) {
  return std::ranges::any_of(problem.beats, has_offset_in_doubt) ||
         std::ranges::any_of(problem.beats, has_filter_in_doubt) ||
         std::ranges::any_of(problem.beats, asks_for_filter) ||
         std::ranges::any_of(problem.beats, has_direction_in_doubt);
}

bool is_speed_open_to_filter(const model::Problem& problem) {
  return std::ranges::all_of(problem.beats, [](const model::Beat& beat) {
    return has_filter_in_doubt(beat) && beat.has_only_signals();
  });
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

std::string doubt_of_filter(const model::Problem& problem, const fit::Settings& settings,
                            const saves::Ending& search) {
  for (std::size_t beat = 0; beat < search.beats.size(); ++beat) {
    const model::Filter& found = search.beats[beat].outcome.signal_filter;
    if (!has_filter_in_doubt(problem.beats[beat]) || found.is_causal || !(found.low_pass > 0))
      continue;
    if (found.low_pass < ringing_hertz(found.order)) {
      return "That filter is so low and steep that a late start in faster tissue looks the same, "
             "so the speed has no trust. Give signal_filter.";
    }
    // A steeper filter spreads the complex to before its beat, as an early start in slow tissue
    // does.
    if (!is_speed_open_to_filter(problem)) continue;
    const double lead = lead_on_job(static_cast<int>(beat), problem, settings, search);
    if (lead > telling_lead) {
      return fmt::format(
          "Beat {} begins {:.1f} ms earlier than the job says. A steeper filter with faster tissue "
          "looks the same, so the speed has no trust. Give signal_filter.",
          beat, lead);
    }
  }
  if (search.filter_saving <= telling_variances) return {};
  return "The signals seem to be filtered, but no fit with a filter was found that is better. The "
         "fields make up for it with false tissue, so the speed has no trust. Give signal_filter.";
}

Routine begin_signal_trial(Fit& fit) {
  const saves::Ending& first = fit.saved.ending.value();
  const bool was_stopped = first.verdict.reason.kind == fit::Reason::Kind::request;
  const bool asks_for_none = Fitted(fit).is_first_look() && !was_stopped;
  if (!may_try_signals(fit.problem) || first.history.empty() || asks_for_none)
    co_return fit.become(saves::SuspectingSites{});
  co_await weigh_filters(fit);
  saves::TryingSignals trial{.best = first};
  podium_of(fit, trial).fill();
  try_next_reading(fit, std::move(trial));
}

PhasePointer make_phase(Fit& fit, saves::TryingSignals& saved) {
  return std::make_unique<TryingSignals>(fit, saved);
}

}  // namespace adhex::driver
