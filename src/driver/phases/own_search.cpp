#include "driver/phases/own_search.hpp"

#include <algorithm>

#include "fit/judgement.hpp"
#include "fit/lbfgs.hpp"
#include "fit/pooling.hpp"
#include "fit/registers.hpp"
#include "fit/site_fronts.hpp"
#include "fit/turn.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

/// Only a site that failed in the later half of the search counts, since the first steps are long.
std::optional<fit::WeakSite> weak_site(const std::optional<saves::LostSite>& lost, int iterations,
                                       std::span<const saves::BeatState> beats) {
  if (!lost || 2 * lost->iterations <= iterations) return std::nullopt;
  const std::vector<fit::Front>& sites = beats[lost->beat].sites;
  return fit::WeakSite{lost->beat, lost->stimulus,
                       lost->stimulus < std::ssize(sites) && sites[lost->stimulus].reach > 0};
}

/// The last iteration may have been judged by a trial step, and the result is by a run of its own.
void take_misfit(const fit::Evaluated& result, fit::Iteration& last) {
  last.loss += result.misfit - last.evaluated.misfit;
  last.evaluated.misfit = result.misfit;
  last.evaluated.rms = result.rms;
  last.evaluated.held_out_rms = result.held_out_rms;
}

}  // namespace

Routine OwnSearch::evaluate(const fit::Request& request) {
  const bool is_final = request.then == fit::Request::Then::finish;
  if (is_final && iterations() > 0) {
    fit::Iteration last = optimiser().history().back();
    co_await drop_stranded_sites(last, Stranded::beside_the_tissue);
    if (last.sources != optimiser().history().back().sources)
      fit_.ops.emplace_back(fit::Write{model::sources_name, last.sources});
  }
  co_await run_beats(request, is_final || request.may_be_last);
  note_lost_site();
  if (is_final || iterations() > 0) co_return;
  saved_.at_guess.clear();
  for (const BeatState& beat : fit_.runner.beats)
    saved_.at_guess.push_back({beat.outcome.unactivated, beat.outcome.late});
}

void OwnSearch::note_lost_site() {
  for (int beat = 0; beat < std::ssize(fit_.runner.beats); ++beat) {
    const std::vector<fit::Front>& sites = fit_.runner.beats[beat].sites;
    for (int site = 0; site < std::ssize(sites); ++site) {
      const std::optional<model::Smooth>& smooth = fit_.problem.beats[beat].stimuli[site].smooth;
      const bool is_given = !smooth || !smooth->found;  // The search makes the others wider.
      if (is_given && fit::is_weak(sites[site])) saved_.lost_site = {beat, site, iterations()};
    }
  }
}

/// The cheapest way for a search to be rid of a surplus site is to push it out of the tissue. There
/// it would mean nothing, and no job could take it as a stimulus. So the result has it dropped: it
/// is back where it began, and never starts.
///
/// It settles no ledger, since a recovery repeats it.
Routine OwnSearch::drop_stranded_sites(fit::Iteration& last, Stranded which) {
  if (last.sources.empty()) co_return;
  const std::string near = "stranded.near";
  model::Problem placed = fit_.problem;
  place_sources(last.sources, placed);
  const std::vector<fit::Front>& fronts = last.evaluated.fronts;
  std::vector<std::size_t> idle;  // The place of each one's first number.
  Ops ops;
  std::size_t front = placed.beats.size();
  for (int beat = 0; beat < std::ssize(placed.beats); ++beat) {
    if (!fit::has_several_sites(placed.beats[beat])) continue;
    std::size_t next = first_number(placed, beat);
    for (model::Stimulus site : placed.beats[beat].stimuli) {
      const bool is_idle = front < fronts.size() && fronts[front].reach == 0;
      ++front;
      if (!site.smooth) continue;
      const std::size_t first = std::exchange(next, next + model::source_numbers);
      if (!is_idle || model::enters(site)) continue;
      idle.push_back(first);
      if (which == Stranded::without_charge) site.radius = model::reach_of(site);
      // The nearness is 1 only within the radius.
      ops.insert(ops.end(), {sweep::MarkSite{beat, site, near},
                             fit::Combine{near, {{1, near}}, -std::nextafter(1.0, 0.0)},
                             fit::Map{fit::Map::positive, near}, fit::SumRegions{near}});
    }
  }
  if (idle.empty()) co_return;
  ops.emplace_back(fit::Drop{{near}});
  sweep::Totals covered;
  co_await fit_.runner.run(std::move(ops), covered);
  const Values given = fit::first_sources(fit::started_from(fit_.settings, start().inside));
  for (std::size_t i = 0; i < idle.size(); ++i) {
    if (covered.sums[2 * i].value() > 0) continue;
    std::ranges::copy(std::span(given).subspan(idle[i], model::source_numbers),
                      &last.sources[idle[i]]);
    last.sources[idle[i] + model::source_start] = model::never;
  }
}

/// Those whose fibres the search's last request turned, or more.
Routine OwnSearch::count_turned(double& cells) {
  const fit::Settings& settings = fit_.settings;
  std::optional<fit::Anisotropy> before = fit::fitted_anisotropy(settings);
  if (!before || !settings.staged || std::ranges::min(fit_.problem.grid.shape) > 1) co_return;
  for (fit::Unknown* part : {&before->along, &before->across})
    part->name = optimiser().accepted(part->name);
  Ops ops{fit::CountCrossed{*before, 1}};
  Values sums;
  co_await fit_.add_up(std::move(ops), sums);
  cells = sums.front();
}

/// Of the fitted fields, as they are.
Routine OwnSearch::appraise(const fit::Objective& objective, const fit::Evaluated& at,
                            double& loss) {
  Ops ops;
  for (const fit::Unknown& unknown : fit_.settings.unknowns) {
    if (!unknown.is_fibre())
      ops.emplace_back(fit::TakeLevels{unknown, fit::level_name(unknown.name)});
    ops.emplace_back(fit::Appraise{unknown, objective.term(unknown, at)});
  }
  Values sums;
  co_await fit_.add_up(std::move(ops), sums);
  loss = fit_.runner.misfit();
  for (std::size_t i = fit::Appraise::penalty; i < sums.size(); i += fit::Appraise::sums)
    loss += sums[i];
}

Routine OwnSearch::end() {
  const fit::Settings& settings = fit_.settings;
  std::vector<BeatOutcome> beats;
  for (const saves::BeatState& beat : fit_.runner.beats) beats.push_back(beat.outcome);
  std::vector<fit::Iteration> history = this->history();
  if (!history.empty()) {
    const Values searched = history.back().sources;
    const bool has_finished = optimiser().ask().then == fit::Request::Then::finish;
    co_await drop_stranded_sites(
        history.back(), has_finished ? Stranded::beside_the_tissue : Stranded::without_charge);
    if (history.back().sources != searched ||
        (fit_.problem.sleeps && settings.trial_tolerance(fit_.problem.tolerance)))
      take_misfit(evaluated(fit_.problem, fit_.runner.beats), history.back());
  }
  const int limit = fit_.started_settings(start()).iterations;
  const fit::Course course = optimiser().course().value_or(
      fit::Course{fit::ended_early(history, optimiser().converged(), limit), iterations()});
  fit::Evidence evidence{optimiser().reason(), beats, settings.noise,
                         history.empty() ? 0 : history.back().on_bound, course.ended_early};
  evidence.weak_site = weak_site(saved_.lost_site, course.conducting_iterations, fit_.runner.beats);
  for (const model::Beat& beat : fit_.problem.beats) {
    if (!beat.has_recorded_repolarisation() || beat.repolarisation.value().is_lowered) continue;
    evidence.repolarisation_noise =
        std::max(evidence.repolarisation_noise, 1 / std::sqrt(beat.repolarisation.value().weight));
  }
  saves::Ending ending{.history = history,
                       .beats = fit_.runner.beats,
                       .set_aside = fit_.runner.state.left_out.set_aside,
                       .reading = start().reading,
                       .ended_early = evidence.still_gaining};
  ending.shows_level = course.shows_level;
  ending.has_weak_site = evidence.weak_site && evidence.weak_site->fires;
  ending.was_held_back = optimiser().was_held_back() ||
                         (fit_.goes_on() && settings.continuation.value().earlier.was_held_back);
  if (fit_.goes_on()) ending.earlier_iterations = settings.iterations - limit;
  if (!misses_the_recordings(evidence)) saved_.at_guess.clear();
  for (std::size_t beat = 0; beat < saved_.at_guess.size(); ++beat)
    ending.beats[beat].outcome.at_guess = saved_.at_guess[beat];
  double turned = 0;
  if (!history.empty()) co_await count_turned(turned);
  Ops& ops = fit_.ops;
  ops.emplace_back(fit::SumPlaces{});
  drop_registers();
  // Nothing reads the search's last levels again.
  for (const fit::Unknown& unknown : settings.unknowns) {
    for (const std::string& component : unknown.components())
      ops.emplace_back(fit::Drop{{fit::level_name(component)}});
  }
  for (const std::string& name : fit_.fitted_registers())
    ops.emplace_back(sweep::Copy{name, sweep::fitted_name(name)});
  Values sums;
  co_await fit_.add_up(Ops(), sums);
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
  fit_.saved.ending = std::move(ending);
}

sweep::Names Podium::registers() const {
  sweep::Names names = fit_.fitted_registers();
  for (std::string& each : names) each = name(each);
  return names;
}

FitPhase::Preview Podium::preview(const saves::Ending& best) const {
  return {best.history, std::bind_front(&Podium::name, *this)};
}

void Podium::fill() const {
  for (const std::string& each : fit_.fitted_registers())
    fit_.ops.emplace_back(sweep::Copy{sweep::fitted_name(each), name(each)});
}

void Podium::award(saves::Ending best) const {
  for (const std::string& each : fit_.fitted_registers())
    fit_.ops.emplace_back(sweep::Copy{name(each), sweep::fitted_name(each)});
  clear();
  fit_.saved.ending = std::move(best);
}

void search_again(Fit& fit, saves::FitPhase next) {
  for (const std::string& name : fit.fitted_registers())
    fit.ops.emplace_back(fit::Drop{{sweep::fitted_name(name)}});
  fit.saved.ending.reset();
  fit.become(std::move(next));
}

}  // namespace adhex::driver
