// A fit's searches from several starts, one after another. See fit/starts.hpp.
#include <algorithm>

#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/search.hpp"
#include "fit/starts.hpp"

namespace adhex::driver {

fit::InsideBeats Program::start() const {
  if (state_.ending)
    return ending().history.empty() ? fit::InsideBeats() : ending().history.back().inside;
  const std::vector<fit::Tried> none;
  return fit::next_start(assignment_.job.fit, state_.contest ? state_.contest->tried : none)
      .value();
}

fit::Settings Program::started_settings() const {
  return fit::started_from(assignment_.job.fit, start());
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

bool Program::lags() const {
  if (!state_.contest) return false;
  if (optimiser_->history().empty()) return true;
  const fit::Settings& settings = assignment_.job.fit;
  const fit::Tried& best = state_.contest->tried[fit::best_of(settings, state_.contest->tried)];
  return !(fit::score(settings, start(), optimiser_->history().back().loss) <
           fit::score(settings, best.start, best.loss));
}

sweep::Names Program::kept_in_contest() const {
  if (!state_.contest) return {};
  sweep::Names names = fitted_registers();
  const std::size_t best = fit::best_of(assignment_.job.fit, state_.contest->tried);
  for (std::string& name : names) name = fit::tried_name(name, best);
  return names;
}

Routine Program::weigh_start() {
  const fit::Settings& settings = assignment_.job.fit;
  fit::Tried last{start(), ending().history.back().loss};
  for (const BeatState& beat : ending().beats) last.misfits.push_back(beat.outcome.misfit);
  const bool was_stopped = ending().verdict.starts_with(fit::stopped_on_request);
  const fit::Drop earlier{kept_in_contest()};
  saves::Contest& contest = state_.contest ? *state_.contest : state_.contest.emplace();
  contest.tried.push_back(std::move(last));

  const sweep::Names names = fitted_registers();
  const sweep::Names best = kept_in_contest();
  Ops ops;
  if (best != earlier.names) {
    contest.best = ending();
    contest.set_aside = state_.set_aside;
    ops.emplace_back(earlier);
    for (std::size_t i = 0; i < names.size(); ++i) ops.emplace_back(sweep::Copy{names[i], best[i]});
  }
  const bool goes_on = fit::next_start(settings, contest.tried).has_value();
  if (goes_on && !stopping_) {
    for (const std::string& name : names) ops.emplace_back(fit::Drop{{sweep::fitted_name(name)}});
    state_.ending.reset();
    state_.set_aside.clear();
    optimiser_ = fit::make_optimiser(started_settings());
  } else {
    for (std::size_t i = 0; i < names.size(); ++i)
      ops.emplace_back(sweep::Copy{best[i], sweep::fitted_name(names[i])});
    ops.emplace_back(fit::Drop{best});
    state_.ending = std::move(contest.best);
    state_.set_aside = std::move(contest.set_aside);
    state_.contest.reset();
    if (goes_on || was_stopped || ending().ended_early) {
      ending().verdict = with_fault(ending().verdict,
                                    "It ended before it knew whether a front enters from "
                                    "outside the grid: continue it, or pin the site.");
    }
  }
  co_await substitute(std::move(ops), {});
}

}  // namespace adhex::driver
