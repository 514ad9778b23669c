// A fit's last two phases.
#include "driver/phases/fit_phase.hpp"
#include "driver/phases/fitted.hpp"
#include "driver/phases/planted.hpp"

namespace adhex::driver {
namespace {

/// The result's registers beside the fitted ones.
sweep::Names ratings_of(Fit& fit, bool has_error_bars) {
  const fit::Settings& settings = fit.settings;
  sweep::Names names = fit::trust_names(settings);
  for (const fit::Unknown& unknown : settings.unknowns) {
    if (!has_error_bars || unknown.is_fibre()) continue;
    for (const std::string& target : unknown.targets)
      names.insert(names.end(), {fit::low_name(target), fit::high_name(target)});
  }
  std::ranges::move(Fitted(fit).sample_names(), std::back_inserter(names));
  return names;
}

class Filming : public FitPhase {
 public:
  Filming(Fit& fit, const saves::Filming& saved) : FitPhase(fit), saved_(saved) {}

  Routine run() override {
    Fitted(fit_).bring_back();
    co_await fit_.runner.evaluate(fit_.trial(false));
    fit_.become(saves::Finishing{saved_.has_error_bars});
  }
  sweep::Names kept_registers() const override { return ratings_of(fit_, saved_.has_error_bars); }
  Part part() const override { return Part::frames; }
  double fraction(double run) const override { return fit_.if_evaluating(run); }

 private:
  const saves::Filming& saved_;
};

class Finishing : public FitPhase {
 public:
  Finishing(Fit& fit, const saves::Finishing& saved) : FitPhase(fit), saved_(saved) {}

  Routine run() override {
    const Fitted fitted(fit_);
    const saves::Ending& ending = fitted.ending;
    Runner& runner = fit_.runner;
    fitted.bring_back();
    co_await runner.run(std::exchange(fit_.ops, {}));
    if (fit_.settings.planted) co_await score_planted(runner);
    runner.beats = ending.beats;
    runner.outcome.history = ending.history;
    runner.outcome.samples = ending.samples;
    runner.outcome.handover = fitted.handover();
    runner.outcome.verdict = ending.verdict.text();
    runner.outcome.loss =
        ending.loss.value_or(ending.history.empty() ? fitted.misfit() : ending.history.back().loss);
    sweep::Names outputs = fit_.fitted_registers();
    std::ranges::move(ratings_of(fit_, saved_.has_error_bars), std::back_inserter(outputs));
    co_await runner.finish(std::move(outputs));
  }
  Part part() const override { return Part::result; }
  Saving saving() const override { return Saving::never; }

 private:
  const saves::Finishing& saved_;
};

}  // namespace

void begin_result(Fit& fit, bool has_error_bars) {
  if (fit.problem.frame_count() > 0) return fit.become(saves::Filming{has_error_bars});
  fit.become(saves::Finishing{has_error_bars});
}

PhasePointer make_phase(Fit& fit, saves::Filming& saved) {
  return std::make_unique<Filming>(fit, saved);
}

PhasePointer make_phase(Fit& fit, saves::Finishing& saved) {
  return std::make_unique<Finishing>(fit, saved);
}

}  // namespace adhex::driver
