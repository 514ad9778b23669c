// What follows a fit's search: its result is put by, while other recordings stand in for the job's.
#include <algorithm>

#include "driver/pooling.hpp"
#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/lbfgs.hpp"
#include "fit/objective.hpp"
#include "fit/registers.hpp"
#include "fit/turn.hpp"
#include "model/observables/observable.hpp"

namespace adhex::driver {
namespace {

/// Only a site that failed in the later half of the search counts, since the first steps are long.
std::optional<WeakSite> weak_site(const std::optional<saves::LostSite>& lost, int iterations,
                                  std::span<const saves::BeatState> beats) {
  if (!lost || 2 * lost->iterations <= iterations) return std::nullopt;
  const std::vector<fit::Front>& sites = beats[lost->beat].sites;
  return WeakSite{lost->beat, lost->stimulus,
                  lost->stimulus < std::ssize(sites) && sites[lost->stimulus].reach > 0};
}

/// The last iteration may have been judged by a trial step, and the result is by a run of its own.
void take_misfit(const fit::Evaluated& result, fit::Iteration& last) {
  last.loss += result.misfit - last.evaluated.misfit;
  last.evaluated.misfit = result.misfit;
  last.evaluated.rms = result.rms;
  last.evaluated.held_out_rms = result.held_out_rms;
}

/// Each input that it stands in for, with the register that has it.
std::map<std::string, std::string> replacements(const model::Problem& problem,
                                                const std::vector<sweep::Rerecord>& recordings) {
  std::map<std::string, std::string> by;
  for (const sweep::Rerecord& op : recordings) {
    const model::Beat& beat = problem.beats[op.beat];
    for (const model::Observable& output : observables_of(beat)) {
      const std::string& name = op.into[output.kind()];
      if (!name.empty()) by[output.input_names(beat, op.beat).front()] = name;
    }
  }
  return by;
}

}  // namespace

void Program::add_all(const fit::AnyOps& more, Ops& ops) {
  for (const fit::AnyOp& op : more)
    std::visit([&](const auto& known) { ops.emplace_back(known); }, op);
}

Ops Program::ops_of(const fit::AnyOps& given) {
  Ops ops;
  add_all(given, ops);
  return ops;
}

sweep::Names Program::fitted_registers() const {
  sweep::Names names = outputs_of_beats(problem_);
  std::ranges::copy(differentiated(problem_), std::back_inserter(names));
  return names;
}

void Program::add_fitted(Ops& ops) const {
  for (const std::string& name : fitted_registers())
    ops.emplace_back(sweep::Copy{sweep::fitted_name(name), name});
  add_fitted_sources(ops);
}

void Program::add_fitted_sources(Ops& ops) const {
  const std::vector<fit::Iteration>& history = ending().history;
  std::vector<fit::FieldOp> writes;
  fit::add_sources(
      history.empty() ? fit::first_sources(assignment_.job.fit) : history.back().sources, writes);
  ops.insert(ops.end(), writes.begin(), writes.end());
}

void Program::end_search(Ops& ops) {
  fit::Drop drop{optimiser_->kept()};
  std::erase_if(drop.names,
                [&](const auto& name) { return assignment_.job.inputs.contains(name); });
  ops.emplace_back(std::move(drop));
  if (std::exchange(coarse_, std::nullopt)) ops.emplace_back(sweep::Coarsen{});
  optimiser_.reset();
  state_.optimiser = {};
}

/// Those whose fibres the search's last request turned, or more.
Routine Program::count_turned(double& cells) {
  const fit::Settings& settings = assignment_.job.fit;
  std::optional<fit::Anisotropy> before = fit::fitted_anisotropy(settings);
  if (!before || !settings.staged || std::ranges::min(problem_.grid.shape) > 1) co_return;
  for (fit::Unknown* part : {&before->along, &before->across})
    part->name = optimiser_->accepted(part->name);
  Ops ops{fit::CountCrossed{*before, 1}};
  Values sums;
  co_await add_up(std::move(ops), sums);
  cells = sums.front();
}

Routine Program::appraise(const fit::Objective& objective, const fit::Evaluated& at, double& loss) {
  Ops ops;
  for (const fit::Unknown& unknown : assignment_.job.fit.unknowns) {
    if (!unknown.is_fibre())
      ops.emplace_back(fit::TakeLevels{unknown, fit::level_name(unknown.name)});
    ops.emplace_back(fit::Appraise{unknown, objective.term(unknown, at)});
  }
  Values sums;
  co_await add_up(std::move(ops), sums);
  loss = misfit();
  for (std::size_t i = fit::Appraise::penalty; i < sums.size(); i += fit::Appraise::sums)
    loss += sums[i];
}

Routine Program::begin_ending() {
  const fit::Settings& settings = assignment_.job.fit;
  std::vector<BeatOutcome> beats;
  for (const saves::BeatState& beat : beats_) beats.push_back(beat.outcome);
  std::vector<fit::Iteration> history = search_history();
  if (!history.empty()) {
    const Values searched = history.back().sources;
    const bool has_finished = optimiser_->ask().then == fit::Request::Then::finish;
    co_await drop_stranded_sites(
        history.back(), has_finished ? Stranded::beside_the_tissue : Stranded::without_charge);
    if (history.back().sources != searched ||
        (problem_.sleeps && settings.trial_tolerance(problem_.tolerance)))
      take_misfit(evaluated(problem_, beats_), history.back());
  }
  const fit::Course course = optimiser_->course().value_or(fit::Course{
      fit::ended_early(history, optimiser_->converged(), settings.iterations), iterations_done()});
  Evidence evidence{optimiser_->verdict(),
                    optimiser_->converged(),
                    beats,
                    settings.noise,
                    history.empty() ? 0 : history.back().on_bound,
                    course.ended_early};
  evidence.weak_site = weak_site(std::exchange(state_.lost_site, std::nullopt),
                                 course.conducting_iterations, beats_);
  for (const model::Beat& beat : problem_.beats) {
    if (!beat.has_recorded_repolarisation() || beat.repolarisation.value().is_lowered) continue;
    evidence.repolarisation_noise =
        std::max(evidence.repolarisation_noise, 1 / std::sqrt(beat.repolarisation.value().weight));
  }
  saves::Ending ending{.history = history, .beats = beats_, .ended_early = evidence.still_gaining};
  ending.shows_level = course.shows_level;
  ending.has_weak_site = evidence.weak_site && evidence.weak_site->fires;
  ending.was_held_back = optimiser_->was_held_back();
  if (!misses_the_recordings(evidence)) state_.at_guess.clear();
  for (std::size_t beat = 0; beat < state_.at_guess.size(); ++beat)
    ending.beats[beat].outcome.at_guess = state_.at_guess[beat];
  double turned = 0;
  if (!history.empty()) co_await count_turned(turned);
  Ops ops{fit::SumPlaces{}};
  end_search(ops);
  // Nothing reads the search's last levels again.
  for (const fit::Unknown& unknown : settings.unknowns) {
    for (const std::string& component : unknown.components())
      ops.emplace_back(fit::Drop{{fit::level_name(component)}});
  }
  for (const std::string& name : fitted_registers())
    ops.emplace_back(sweep::Copy{name, sweep::fitted_name(name)});
  Values sums;
  co_await add_up(std::move(ops), sums);
  std::span<const double> rest = sums;
  const fit::Extent extent = fit::Extent::take(rest);
  ending.radius = extent.radius;
  const fit::Objective objective(settings, sums[fit::SumPlaces::count], extent);
  evidence.stiffness = stiffness_of(settings, history, extent.radius);
  ending.verdict = verdict(evidence);
  // A turn keeps a cell's tensor, but not the regulariser. A search that is stopped may be
  // smoothing.
  if (turned > 0 || (!history.empty() && history.back().smoothing > 0))
    co_await appraise(objective, history.back().evaluated, ending.loss.emplace());
  state_.ending = std::move(ending);
}

sweep::Names Program::kept_in_ending() {
  const fit::Settings& settings = assignment_.job.fit;
  sweep::Names names = fitted_registers();
  std::ranges::transform(names, names.begin(), sweep::fitted_name);
  if (!ending().has_trust) {
    std::ranges::copy(summed_squares(), std::back_inserter(names));
    if (ending().has_rival) names.emplace_back(agreed_name);
    return names;
  }
  if (const sweep::Names& outputs = ending().outputs; !outputs.empty()) {
    names.insert(names.end(), outputs.begin() + std::ssize(names), outputs.end());
    return names;
  }
  std::ranges::copy(fit::trust_names(settings), std::back_inserter(names));
  for (const fit::ErrorBar& bar : error_bars()) {
    if (ending().members > 0) names.push_back(bar.squares_name(ending().members));
    if (optimiser_) names.push_back(bar.truth_name(ending().members));
  }
  for (const auto& [input, name] : replacements(problem_, member_recordings())) {
    if (optimiser_) names.push_back(name);
  }
  return names;
}

/// `draw` names the random signs.
sweep::Rerecord Program::rerecording(int beat, const std::string& draw) const {
  const model::Beat& given = problem_.beats[beat];
  const BeatOutcome& fitted = ending().beats[beat].outcome;
  const std::string name = fmt::format("rerecorded.{}", beat);
  const model::ByOutput<const char*> parts{".times", ".traces", ".signals", ".repolarisation"};
  sweep::Rerecord op{beat,
                     Digest::key(draw + name),
                     {fitted.offset - given.clock, {1, fitted.gain, fitted.signal_gain}}};
  op.alignment.signal_offset = fitted.signal_offset;
  for (const model::Observable& output : observables_of(given)) {
    if (output.term(given).observation != model::Observation::none)
      op.into[output.kind()] = name + parts[output.kind()];
  }
  return op;
}

/// After the first team's `ops`, has every team take these recordings, or with none the start's
/// own.
Routine Program::substitute(Ops ops, std::vector<sweep::Rerecord> recordings) {
  const std::map<std::string, std::string> made_up = replacements(problem_, recordings);
  sweep::Substitute op{made_up};
  op.by.merge(stand_ins());
  if (state_.ending && ending().site_trial) {
    op.stimuli = ending().site_trial.value().sites;
    op.gain = ending().site_trial.value().gain;
  }
  TeamOps all = stages_.for_first_team(std::move(ops));
  for (Ops& own : all) {
    for (const auto& [input, name] : made_up) own.emplace_back(sweep::HandOut{name});
    own.emplace_back(op);
  }
  sweep::Totals totals;
  co_await stages_.run(std::move(all), totals, saves_.first_tick());
}

Routine Program::film_fitted(bool restored) {
  Ops ops;
  if (!restored) co_await commit(ops);
  add_fitted(ops);
  co_await substitute(std::move(ops), {});
  co_await evaluate(Ops(), false);
}

Routine Program::end_fit(bool restored) {
  if (!ending().has_examined_sites && !ending().has_weak_site) co_await suspect_sites();
  ending().has_examined_sites = true;
  if (ending().site_trial) co_await try_sites(std::exchange(restored, false));
  sweep::Names outputs = ending().outputs;
  const bool was_filming = !outputs.empty();
  if (!was_filming) {
    const bool in_ensemble = ending().has_trust;
    if (!in_ensemble) co_await find_trust(restored);
    outputs = fitted_registers();
    std::ranges::copy(fit::trust_names(assignment_.job.fit), std::back_inserter(outputs));
    co_await find_error_bars(in_ensemble, outputs);
  }
  if (problem_.frame_count() > 0) {
    ending().outputs = outputs;
    co_await film_fitted(was_filming);
  }
  Ops ops;
  add_fitted(ops);
  co_await substitute(std::move(ops), {});
  if (assignment_.job.fit.planted) co_await score_planted();
  beats_ = ending().beats;
  outcome_.history = ending().history;
  outcome_.verdict = ending().verdict;
  outcome_.loss =
      ending().loss.value_or(outcome_.history.empty() ? misfit() : outcome_.history.back().loss);
  co_await finish(std::move(outputs));
}

}  // namespace adhex::driver
