// A fit's ensemble. See fit/error_bars.hpp, and for its samples fit/sampler.hpp.
//
// The members run one after another. While one searches, its truth's recordings are kept, and stand
// in for the job's.
#include <algorithm>
#include <cmath>

#include "driver/phases/checks.hpp"
#include "driver/phases/side_search.hpp"
#include "fit/sampler.hpp"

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

/// Likewise. None unless the fit writes samples.
std::vector<fit::Sampler> samplers_of(const Fit& fit, saves::Ensemble& ensemble) {
  const fit::Settings& settings = fit.settings;
  std::vector<fit::Sampler> samplers;
  for (std::size_t u = 0; settings.sampling && u < settings.unknowns.size(); ++u)
    samplers.emplace_back(settings, settings.unknowns[u], fit.problem.grid,
                          fit.saved.ending.value().radius, ensemble.textures.at(u));
  return samplers;
}

bool is_skewed(const fit::Settings& settings) {
  return settings.sampling && are_skewed(fit::changes_of(settings.unknowns));
}

/// A sample's search starts from the fitted tissue, with an anisotropy of its own. This has each
/// input that says so, and the name under which a Vary writes what stands in for it.
std::map<std::string, std::string> varied_inputs(const Fit& fit) {
  std::map<std::string, std::string> inputs;
  if (!fit.settings.sampling) return inputs;
  for (const std::string& name : varied_parameters(fit::changes_of(fit.settings.unknowns))) {
    const bool is_fitted = std::ranges::count(differentiated(fit.problem), name) > 0;
    inputs[is_fitted ? fit::guess_name(name) : name] = fit::varied_name(name);
  }
  if (fit.runner.assignment.job.inputs.contains(fit::continued_name))
    inputs[fit::continued_name] = fit::varied_name(fit::continued_name);
  return inputs;
}

/// Writes those stand-ins. It needs the fitted targets.
void add_varied_inputs(Fit& fit, const fit::Factors& skew) {
  if (!fit.settings.sampling) return;
  fit.coarse.drop(fit.ops);  // It was made from the inputs.
  fit.ops.emplace_back(fit::Vary{fit::changes_of(fit.settings.unknowns), skew});
  // A factor's bounds and its regulariser count from the first guess, which takes only the skew.
  for (const fit::Unknown& unknown : fit.settings.unknowns) {
    if (!unknown.is_factor()) continue;
    fit.ops.emplace_back(fit::Copy{fit::varied_name(unknown.targets.front()),
                                   fit::varied_name(fit::continued_name)});
    for (const std::string& target : unknown.targets) {
      const std::string varied = fit::varied_name(target);
      fit.ops.insert(fit.ops.end(),
                     {fit::Pair{varied, fit::Pair::quotient, varied, target},
                      fit::Pair{varied, fit::Pair::product, varied, fit::guess_name(target)}});
    }
  }
}

/// Whether a check has found that the fit does not show the tissue at all.
bool is_void(const fit::Verdict::Note& note) {
  return note.fails &&
         (note.concern == Concern::weak_site || note.concern == Concern::moved_site ||
          note.concern == Concern::direction || note.concern == Concern::signal_clock);
}

double unexplained_in(const saves::Ending& search) {
  double most = 0;
  for (const BeatState& beat : search.beats)
    most = std::max(most, fit::unexplained_share(beat.outcome));
  return most;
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
  double guessed = rms * std::sqrt(freedom.points / std::max(freedom.left(), 1.0));
  if (fitted.settings.sampling) guessed = fit::likely_noise(guessed, freedom);
  const double noise = of.is_noise_given ? of.noise : guessed;
  return std::max(noise, rms) * std::sqrt(of.weight / found.value().fitted());
}

std::vector<sweep::Rerecord> member_recordings(const Fitted& fitted, int member) {
  std::vector<sweep::Rerecord> recordings;
  for (int beat = 0; beat < std::ssize(fitted.problem.beats); ++beat)
    recordings.push_back(fitted.rerecording(beat, fmt::format("member.{}", member)));
  for (const Recording& of : fitted.recordings())
    recordings[of.beat].noise[of.kind] = member_noise(fitted, of);
  for (sweep::Rerecord& op : recordings) op.keeps_residuals = fitted.settings.sampling.has_value();
  return recordings;
}

/// What every step of the ensemble keeps.
sweep::Names kept_by(Fit& fit, saves::Ensemble& ensemble) {
  sweep::Names names = fit::trust_names(fit.settings);
  std::ranges::move(Fitted(fit).sample_names(), std::back_inserter(names));
  for (const fit::ErrorBar& bar : bars_of(fit, ensemble)) {
    if (ensemble.members > 0) names.push_back(bar.squares_name(ensemble.members));
  }
  return names;
}

/// A fit whose ensemble has not been finished has no error bars, and keeps its samples if they are
/// enough.
void give_up(Fit& fit, SideEnd end) {
  saves::Ending& ending = fit.saved.ending.value();
  const std::optional<fit::Sampling>& sampling = fit.settings.sampling;
  if (std::ssize(ending.samples) < fit::least_samples) ending.samples.clear();
  const auto remark = [&](const std::string& when) {
    ending.verdict.remark(
        Concern::error_bars,
        fmt::format("It {} {}.", end == SideEnd::failed ? "gave up" : "was stopped", when));
  };
  if (!sampling || sampling->has_error_bars) remark("before it had error bars");
  if (sampling) {
    remark(ending.samples.empty() ? "before it had samples"
                                  : fmt::format("after {} samples", ending.samples.size()));
  }
  begin_result(fit, false);
}

/// It needs the fitted registers, and spoils them.
Routine write_error_bars(Fit& fit, saves::Ensemble& ensemble, double widening) {
  const Fitted fitted(fit);
  const std::string layered = "bar.layered";
  for (const fit::Phase phase : fit::all_phases) {
    const std::vector<fit::Unknown> shown = fitted.trust().unknowns_of(phase);
    if (shown.empty()) continue;
    co_await mark_one_sided_walls(fitted, phase, layered);
    for (const fit::ErrorBar& bar : bars_of(fit, ensemble)) {
      if (std::ranges::count(shown, bar.unknown().name, &fit::Unknown::name) > 0)
        add_all(bar.write_ends(ensemble.members, widening, layered), fit.ops);
    }
  }
  Ops ops{fit::Drop{{layered}}};
  co_await fit.settle(std::move(ops));
}

/// Goes on to the next member, or writes the error bars.
Routine go_on(Fit& fit, saves::Ensemble& ensemble) {
  const Fitted fitted(fit);
  const auto remark =
      std::bind_front(&fit::Verdict::remark, &fitted.ending.verdict, Concern::error_bars);
  const bool has_failed = ensemble.failures >= fit.settings.members;
  if (!fit.is_stopping && !has_failed && ensemble.members < fit.settings.members)
    co_return fit.become(saves::PlantingMember{ensemble});
  if (ensemble.failures > 0) {
    remark(fmt::format(
        "Of {} tissues that it drew for its intervals, {} blew up and were left out, which may "
        "make the intervals too narrow: give a smaller time.dt, or weaker stimuli.",
        ensemble.draw(), ensemble.failures));
  }
  if (fit.is_stopping || has_failed)
    co_return give_up(fit, has_failed ? SideEnd::failed : SideEnd::stopped);
  if (fit.settings.sampling && !fit.settings.sampling->has_error_bars)
    co_return begin_result(fit, false);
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
  co_await write_error_bars(fit, ensemble, widening);
  begin_result(fit, true);
}

/// For a member that has stopped or failed.
Routine leave_out(Fit& fit, saves::Ensemble ensemble, SideEnd end) {
  const Fitted fitted(fit);
  for (const fit::Unknown& unknown : fit.settings.unknowns)
    fit.ops.emplace_back(fit::Drop{{fit::truth_name(unknown, ensemble.draw())}});
  StandIns own{fitted.start().inside};
  co_await fit.substitute(std::move(own));
  fitted.bring_back();
  if (end == SideEnd::failed) {
    ++ensemble.failures;
    ensemble.skew = {};
    if (is_skewed(fit.settings)) co_await draw_skew(fitted, ensemble.draw(), ensemble.skew);
  }
  co_await fit.settle(Ops());
  co_await go_on(fit, ensemble);
}

class PlantingMember : public FitPhase {
 public:
  PlantingMember(Fit& fit, saves::PlantingMember& saved)
      : FitPhase(fit), ensemble_(saved.ensemble) {}

  /// Its stages settle no ledger before the evaluation does, since a recovery repeats them.
  Routine run() override {
    fitted_.bring_back();
    add_varied_inputs(fit_, ensemble_.skew);
    if (fit_.settings.sampling) {
      for (const fit::Sampler& sampler : samplers_of(fit_, ensemble_)) co_await plant(sampler);
    } else {
      for (const fit::ErrorBar& bar : bars_of(fit_, ensemble_)) co_await plant(bar);
    }
    bool has_failed = false;
    Routine evaluation = fit_.runner.evaluate(fit_.trial(false));
    co_await attempt(fit_, std::move(evaluation), has_failed);
    if (has_failed) co_return co_await leave_out(fit_, ensemble_, SideEnd::failed);
    std::ranges::copy(member_recordings(fitted_, ensemble_.draw()), std::back_inserter(fit_.ops));
    co_await fit_.settle(Ops());
    fit_.become(saves::FittingMember{ensemble_});
  }
  sweep::Names kept_registers() const override { return kept_by(fit_, ensemble_); }
  Part part() const override { return Part::error_bars; }
  double fraction(double run) const override {
    return (ensemble_.members + planting_share * fit_.if_evaluating(run)) / fit_.settings.members;
  }

 private:
  template <class Planter>
  Routine plant(const Planter& planter) {
    add_all(planter.draw_detail(ensemble_.draw()), fit_.ops);
    sweep::Totals drawn;
    co_await fit_.runner.run(std::move(fit_.ops), drawn);
    fit_.ops = ops_of(planter.plant(ensemble_.draw(), values_of(drawn.sums)));
  }

  saves::Ensemble& ensemble_;
  Fitted fitted_{fit_};
};

class FittingMember : public FitPhase {
 public:
  FittingMember(Fit& fit, saves::FittingMember& saved)
      : FitPhase(fit), ensemble_(saved.ensemble), search_(fit, start(), saved.optimiser) {}

  Routine run() override {
    SideEnd end = SideEnd::not_yet;
    co_await step_aside(fit_, search_, end);
    if (end == SideEnd::not_yet) co_return;
    search_.drop_registers();
    if (end != SideEnd::decided) co_return co_await leave_out(fit_, ensemble_, end);
    saves::Ensemble next = ensemble_;
    ++next.members;
    saves::Ending found{.history = search_.history(),
                        .beats = fit_.runner.beats,
                        .set_aside = fit_.runner.state.left_out.set_aside,
                        .radius = fitted_.ending.radius};
    if (is_skewed(fit_.settings)) {
      StandIns with_first_guess = stand_ins();
      with_first_guess.others.erase(fit::guess_name("sigma_l"));
      co_await fit_.substitute(std::move(with_first_guess));
      co_await draw_skew(Fitted(fit_, found), next.draw(), next.skew);
      co_await fit_.substitute(stand_ins());
    }
    for (const fit::Sampler& sampler : samplers_of(fit_, ensemble_))
      add_all(sampler.take_found(ensemble_.draw(), ensemble_.members, sweep::fitted_name("")),
              fit_.ops);
    for (const fit::ErrorBar& bar : bars_of(fit_, ensemble_))
      add_all(bar.add_error(ensemble_.draw(), ensemble_.members), fit_.ops);
    if (fit_.settings.sampling) co_await add_sample(found);
    co_await fit_.settle(Ops());
    co_await go_on(fit_, next);
  }
  sweep::Names kept_registers() const override {
    sweep::Names names = kept_by(fit_, ensemble_);
    for (const fit::Unknown& unknown : fit_.settings.unknowns) {
      if (fit_.settings.sampling || !unknown.is_fibre())
        names.push_back(fit::truth_name(unknown, ensemble_.draw()));
    }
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
    return {.inside = fitted_.start().inside,
            .recordings = member_recordings(fitted_, ensemble_.draw()),
            .others = varied_inputs(fit_)};
  }

 private:
  Start start() const {
    Start start = fitted_.start();
    if (fit_.settings.sampling) start.sample = ensemble_.draw();
    return start;
  }

  Routine add_sample(const saves::Ending& found) {
    // A member's search is short, but its anisotropy may explain more than the fit's.
    double unexplained = std::min(unexplained_in(found), unexplained_in(fitted_.ending));
    if (std::ranges::any_of(fitted_.ending.verdict.notes, is_void)) unexplained = 1;
    StandIns own{fitted_.start().inside};
    co_await fit_.substitute(std::move(own));
    fitted_.bring_back();
    for (const fit::Sampler& sampler : samplers_of(fit_, ensemble_))
      add_all(sampler.write_sample(ensemble_.members, unexplained), fit_.ops);
    fitted_.ending.samples.push_back(
        {ensemble_.skew, found.history.empty() ? fitted_.sources() : found.history.back().sources});
  }

  saves::Ensemble& ensemble_;
  Fitted fitted_{fit_};
  Search search_;
};

}  // namespace

Routine begin_error_bars(Fit& fit) {
  const Fitted fitted(fit);
  if (fitted.ending.has_open_trial) co_await fit.settle(fitted.distrusting(fit.settings.unknowns));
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
  for (fit::Sampler& sampler : samplers_of(fit, ensemble)) sampler.lengthen_detail();
  if (is_skewed(fit.settings)) co_await draw_skew(fitted, 0, ensemble.skew);
  co_await go_on(fit, ensemble);
}

PhasePointer make_phase(Fit& fit, saves::PlantingMember& saved) {
  return std::make_unique<PlantingMember>(fit, saved);
}

PhasePointer make_phase(Fit& fit, saves::FittingMember& saved) {
  return std::make_unique<FittingMember>(fit, saved);
}

}  // namespace adhex::driver
