// A fit's searches from several starts, one after another. See fit/starts.hpp.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "driver/measures.hpp"
#include "driver/pooling.hpp"
#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/objective.hpp"
#include "fit/search.hpp"
#include "fit/starts.hpp"

namespace adhex::driver {
namespace {

double sum_of(const Values& misfits) {
  return std::accumulate(misfits.begin(), misfits.end(), 0.0);
}

/// With the job's own loss, which the last iteration's is not if that smoothed its signals.
fit::Tried on_own_points(const saves::Ending& search) {
  fit::Tried tried{search.history.back().inside, search.loss.value_or(search.history.back().loss)};
  for (const saves::BeatState& beat : search.beats) tried.misfits.push_back(beat.outcome.misfit);
  return tried;
}

void add_set_aside(const saves::BeatState& beat, std::vector<std::uint64_t>& points) {
  if (const std::optional<fit::Findings>& found = beat.outcome.findings)
    points.insert(points.end(), found->set_aside.begin(), found->set_aside.end());
}

/// From a search's own points to those of `at`. Of the first unknown that is no fibre, if any.
double growth_of_weight(const fit::Settings& settings, const saves::Ending& search,
                        const fit::Evaluated& at) {
  const fit::Objective objective(settings, 1, {.radius = search.radius});
  const fit::Unknown& unknown = weighed(settings);
  const double own = objective.weight(unknown, search.history.back().evaluated);
  return own > 0 ? objective.weight(unknown, at) / own : 1;
}

}  // namespace

fit::InsideBeats Program::start() const {
  if (state_.ending)
    return ending().history.empty() ? fit::InsideBeats() : ending().history.back().inside;
  if (state_.signal_trial) return state_.contest.value().best.history.back().inside;
  const std::vector<fit::Tried> none;
  return fit::next_start(assignment_.job.fit, state_.contest ? state_.contest->tried : none)
      .value();
}

fit::Settings Program::started_settings() const {
  fit::Settings settings = fit::started_from(assignment_.job.fit, start());
  mirror_sites(settings);
  return settings;
}

std::map<std::string, std::string> Program::stand_ins() const {
  std::map<std::string, std::string> by;
  for (const int beat : start()) {
    for (const std::string& input : fit::inputs_of_start(beat)) {
      if (assignment_.job.inputs.contains(input)) by[input] = fit::inside_name(input);
    }
  }
  return by;
}

std::vector<fit::Iteration> Program::search_history() const {
  std::vector<fit::Iteration> history = optimiser_->history();
  if (!history.empty()) history.back().inside = start();
  return history;
}

std::string Program::name_in_best(const std::string& name) const {
  if (state_.signal_trial) return fit::tried_name(name + ".signals", state_.signal_trial->replaced);
  return fit::tried_name(name, fit::best_of(assignment_.job.fit, state_.contest.value().tried));
}

sweep::Names Program::kept_in_contest() const {
  if (!state_.contest) return {};
  sweep::Names names = fitted_registers();
  for (std::string& name : names) name = name_in_best(name);
  return names;
}

void Program::put_by_as_best(sweep::Names earlier, Ops& ops) {
  saves::Contest& contest = state_.contest.value();
  contest.best = ending();
  contest.set_aside = state_.set_aside;
  ops.emplace_back(fit::Drop{std::move(earlier)});
  for (const std::string& name : fitted_registers())
    ops.emplace_back(sweep::Copy{name, name_in_best(name)});
}

void Program::search_again(Ops& ops) {
  for (const std::string& name : fitted_registers())
    ops.emplace_back(fit::Drop{{sweep::fitted_name(name)}});
  state_.ending.reset();
  state_.set_aside.clear();
  optimiser_ = fit::make_optimiser(started_settings());
}

void Program::take_best(Ops& ops) {
  for (const std::string& name : fitted_registers())
    ops.emplace_back(sweep::Copy{name_in_best(name), sweep::fitted_name(name)});
  ops.emplace_back(fit::Drop{kept_in_contest()});
  saves::Contest contest = std::exchange(state_.contest, std::nullopt).value();
  state_.ending = std::move(contest.best);
  state_.set_aside = std::move(contest.set_aside);
}

Routine Program::measure_shared(const saves::Ending& search, sweep::Names maps,
                                fit::Tried& measured) {
  measured = on_own_points(search);
  const double regulariser = measured.loss - sum_of(measured.misfits);
  const saves::Ending& best = state_.contest.value().best;
  std::vector<BeatState> beats = search.beats;
  for (int number = 0; number < std::ssize(beats); ++number) {
    const model::Beat& beat = problem_.beats[number];
    BeatOutcome& outcome = beats[number].outcome;
    if (beats[number].weight == 0 || !beat.timed()) continue;
    sweep::MeasureShared op{number, maps[number], measured.start.contains(number),
                            outcome.offset - beat.clock};
    add_set_aside(best.beats[number], op.set_aside);
    add_set_aside(ending().beats[number], op.set_aside);
    Ops ops{sweep::Substitute{}, std::move(op)};
    Values list;
    co_await add_up(std::move(ops), list);
    const model::LossSums sums =
        model::BeatSums::from(std::vector<ExactSum>(list.begin(), list.end())).times;
    const double weight = sums.weight.value();
    if (weight == 0) continue;
    const double share = beat.fit_offset ? shifted_share(beat, sums) : 0;
    const double shift = share > 0 ? sums.residual.value() / weight / share : 0;
    const double square = std::max(sums.square.value() / weight - shift * shift * share, 0.0);
    measured.misfits[number] += (square - outcome.rms * outcome.rms) / 2;
    // What neither search can move is no part of the loss of which one must save a share.
    measured.misfits[number] -= std::min(best.beats[number].of_unreached.misfit,
                                         ending().beats[number].of_unreached.misfit);
    beats[number].of_unreached.square = sums.unreached_square.value() / weight;
    outcome.rms = std::sqrt(square);
  }
  // The regulariser's weight follows the points too.
  fit::Evaluated shared = best.history.back().evaluated;
  const fit::Evaluated own = pooled(beats);
  shared.rms = own.rms;
  shared.of_unreached.square = own.of_unreached.square;
  const double growth = growth_of_weight(assignment_.job.fit, search, shared);
  measured.loss = sum_of(measured.misfits) + growth * regulariser;
}

Routine Program::enter_contest() {
  if (!state_.contest) {
    state_.contest.emplace().tried = {on_own_points(ending())};
    co_return;
  }
  const fit::Settings& settings = assignment_.job.fit;
  saves::Contest& contest = *state_.contest;
  sweep::Names best_maps;
  sweep::Names last_maps;
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    const std::string name = model::activation_name(beat);
    best_maps.push_back(name_in_best(name));
    last_maps.push_back(sweep::fitted_name(name));
  }
  fit::Tried best;
  fit::Tried last;
  co_await measure_shared(contest.best, std::move(best_maps), best);
  co_await measure_shared(ending(), std::move(last_maps), last);
  fit::add_rival(settings, best, std::move(last), contest.tried);
}

Routine Program::weigh_start() {
  const fit::Settings& settings = assignment_.job.fit;
  const bool was_stopped = ending().verdict.starts_with(fit::stopped_on_request);
  const sweep::Names earlier = kept_in_contest();
  co_await enter_contest();
  Ops ops;
  if (kept_in_contest() != earlier) put_by_as_best(earlier, ops);
  const bool goes_on = fit::next_start(settings, state_.contest.value().tried).has_value();
  if (goes_on && !stopping_) {
    search_again(ops);
  } else {
    take_best(ops);
    if (goes_on || was_stopped || ending().ended_early) {
      ending().verdict = with_fault(ending().verdict,
                                    "It ended before it knew whether a front enters from "
                                    "outside the grid: continue it, or pin the site.");
    }
  }
  co_await substitute(std::move(ops), {});
}

}  // namespace adhex::driver
