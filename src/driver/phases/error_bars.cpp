// A fit's ensemble. See fit/error_bars.hpp.
//
// The members run one after another, each as the fit itself did. While one searches, its truth's
// recordings are kept, and stand in for the job's.
#include <algorithm>
#include <cmath>

#include "driver/phases/fitted.hpp"
#include "driver/phases/search.hpp"

namespace adhex::driver {
namespace {

/// Fewer residuals that the fit has left free say next to nothing of the noise.
constexpr double least_freedom = 3;
/// Of a member's progress.
constexpr double planting_share = 0.03;

Ops ops_of(const fit::AnyOps& given) {
  Ops ops;
  add_all(given, ops);
  return ops;
}

/// They refer to the ensemble's textures.
std::vector<fit::ErrorBar> bars_of(const Fit& fit, saves::Ensemble& ensemble) {
  const fit::Settings& settings = fit.settings;
  std::vector<fit::ErrorBar> bars;
  for (std::size_t u = 0; u < settings.unknowns.size(); ++u) {
    if (!settings.unknowns[u].is_fibre())
      bars.emplace_back(settings, settings.unknowns[u], ensemble.textures.at(u));
  }
  return bars;
}

/// Of a time of weight 1. A fit shrinks its residuals, and most of all at the points that count
/// most, so they are pooled.
double member_noise(const Fitted& fitted, const Recording& of) {
  const BeatOutcome& outcome = fitted.ending.beats[of.beat].outcome;
  const model::Beat& given = fitted.problem.beats[of.beat];
  const bool is_late = of.kind == model::Output::repolarisation;
  // An earlier release's pixel is many residuals, with a weight each.
  const bool by_cell = fitted.problem.upgraded && given.recording && given.recording->pixelated;
  if (of.is_waveform() || by_cell) return 0;
  const auto& found = is_late ? outcome.repolarisation.value().findings : outcome.findings;
  const double rms = is_late ? outcome.repolarisation.value().rms.value_or(0) : outcome.rms;
  const fit::Freedom freedom = fitted.freedom();
  const double guessed = rms * std::sqrt(freedom.points / std::max(freedom.left(), 1.0));
  const double noise = of.is_noise_given ? of.noise : guessed;
  return std::max(noise, rms) * std::sqrt(of.weight / found.value().fitted());
}

std::vector<sweep::Rerecord> member_recordings(const Fitted& fitted, int member) {
  std::vector<sweep::Rerecord> recordings;
  for (int beat = 0; beat < std::ssize(fitted.problem.beats); ++beat)
    recordings.push_back(fitted.rerecording(beat, fmt::format("member.{}", member)));
  for (const Recording& of : fitted.recordings())
    recordings[of.beat].noise[of.kind] = member_noise(fitted, of);
  return recordings;
}

/// What every step of the ensemble keeps.
sweep::Names kept_by(const Fit& fit, saves::Ensemble& ensemble) {
  sweep::Names names = fit::trust_names(fit.settings);
  for (const fit::ErrorBar& bar : bars_of(fit, ensemble)) {
    if (ensemble.members > 0) names.push_back(bar.squares_name(ensemble.members));
  }
  return names;
}

/// Goes on to the next member, or writes the error bars. A fit that is stopped has none.
Routine go_on(Fit& fit, saves::Ensemble& ensemble) {
  const Fitted fitted(fit);
  const auto remark =
      std::bind_front(&fit::Verdict::remark, &fitted.ending.verdict, Concern::error_bars);
  if (fit.is_stopping) {
    remark("It was stopped before it had error bars.");
    co_return begin_result(fit, false);
  }
  if (ensemble.members < fit.settings.members)
    co_return fit.become(saves::PlantingMember{ensemble});
  if (fitted.ending.ended_early)
    remark("Its error bars are too narrow, since it was still gaining: give it more iterations.");
  const double left = fitted.freedom().left();
  const bool guesses_noise = fitted.is_heart() && !fit.settings.noise;
  const double widening = guesses_noise ? fit::widening_for(std::max(left, 1.0)) : 1;
  if (guesses_noise && left < least_freedom) {
    remark(
        "Its error bars may be far too narrow, since too few points are left to show the noise: "
        "give fit.noise.");
  }
  fitted.bring_back();
  for (const fit::ErrorBar& bar : bars_of(fit, ensemble))
    add_all(bar.write_ends(ensemble.members, widening), fit.ops);
  co_await fit.settle(Ops());
  begin_result(fit, true);
}

class PlantingMember : public FitPhase {
 public:
  PlantingMember(Fit& fit, saves::PlantingMember& saved)
      : FitPhase(fit), ensemble_(saved.ensemble) {}

  /// Its stages settle no ledger before the evaluation does, since a recovery repeats them.
  Routine run() override {
    fitted_.bring_back();
    for (const fit::ErrorBar& bar : bars_of(fit_, ensemble_)) {
      add_all(bar.draw_detail(ensemble_.members), fit_.ops);
      sweep::Totals drawn;
      co_await fit_.runner.run(std::move(fit_.ops), drawn);
      fit_.ops = ops_of(bar.plant(ensemble_.members, values_of(drawn.sums)));
    }
    co_await fit_.runner.evaluate(fit_.trial(false));
    std::ranges::copy(member_recordings(fitted_, ensemble_.members), std::back_inserter(fit_.ops));
    co_await fit_.settle(Ops());
    fit_.become(saves::FittingMember{ensemble_});
  }
  sweep::Names kept_registers() const override { return kept_by(fit_, ensemble_); }
  Part part() const override { return Part::error_bars; }
  double fraction(double run) const override {
    return (ensemble_.members + planting_share * fit_.if_evaluating(run)) / fit_.settings.members;
  }

 private:
  saves::Ensemble& ensemble_;
  Fitted fitted_{fit_};
};

class FittingMember : public FitPhase {
 public:
  FittingMember(Fit& fit, saves::FittingMember& saved)
      : FitPhase(fit), ensemble_(saved.ensemble), search_(fit, fitted_.start(), saved.optimiser) {}

  Routine run() override {
    co_await search_.step();
    if (!search_.has_ended()) co_return;
    search_.drop_registers();
    for (const fit::ErrorBar& bar : bars_of(fit_, ensemble_))
      add_all(bar.add_error(ensemble_.members), fit_.ops);
    co_await fit_.settle(Ops());
    saves::Ensemble next{ensemble_.textures, ensemble_.members + 1};
    co_await go_on(fit_, next);
  }
  sweep::Names kept_registers() const override {
    sweep::Names names = kept_by(fit_, ensemble_);
    for (const fit::ErrorBar& bar : bars_of(fit_, ensemble_))
      names.push_back(bar.truth_name(ensemble_.members));
    for (const auto& [input, name] : stand_ins().made_up(fit_.problem)) names.push_back(name);
    return names;
  }
  Part part() const override { return Part::error_bars; }
  double fraction(double run) const override {
    return (ensemble_.members + std::lerp(planting_share, 1.0, search_.fraction(run))) /
           fit_.settings.members;
  }
  const Search* search() const override { return &search_; }
  StandIns stand_ins() const override {
    return {fitted_.start().inside, member_recordings(fitted_, ensemble_.members)};
  }

 private:
  saves::Ensemble& ensemble_;
  Fitted fitted_{fit_};
  Search search_;
};

}  // namespace

Routine begin_error_bars(Fit& fit) {
  if (fit.settings.members == 0) co_return begin_result(fit, false);
  saves::Ensemble ensemble;
  ensemble.textures.resize(fit.settings.unknowns.size());
  for (fit::ErrorBar& bar : bars_of(fit, ensemble)) {
    Values sums;
    co_await fit.add_up(ops_of(bar.survey()), sums);
    bar.take_survey(sums, fit.saved.ending.value().radius);
    co_await fit.add_up(ops_of(bar.measure_detail()), sums);
    bar.take_detail(sums);
  }
  fit::share_textures(ensemble.textures);
  co_await go_on(fit, ensemble);
}

PhasePointer make_phase(Fit& fit, saves::PlantingMember& saved) {
  return std::make_unique<PlantingMember>(fit, saved);
}

PhasePointer make_phase(Fit& fit, saves::FittingMember& saved) {
  return std::make_unique<FittingMember>(fit, saved);
}

}  // namespace adhex::driver
