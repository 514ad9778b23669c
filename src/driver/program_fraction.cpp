// How much of a job is done. Moves are judged by it, so it must grow in every long stretch of work,
// and stay below 1 while one is left.
#include <algorithm>
#include <cmath>
#include <numeric>

#include "driver/program.hpp"
#include "fit/passes.hpp"

namespace adhex::driver {

double Program::fraction_done(std::uint64_t cell_steps) const {
  if (assignment_.job.kind == JobKind::verify) return fraction_of_verify(cell_steps);
  const std::uint64_t planned = planned_cell_steps();
  const auto left = static_cast<double>(planned - std::min(planned, cell_steps));
  const double run = 1 - left / static_cast<double>(evaluation_cell_steps());
  return assignment_.job.kind == JobKind::fit ? fraction_of_fit(run) : run;
}

/// Nobody knows how many evaluations a coarse descent will take, so each adds less than the last.
double Program::fraction_of_search(double run) const {
  if (const fit::Settings& settings = assignment_.job.fit; settings.recovery)  // It has several.
    return (iterations_done() + run) / (iterations_done() + run + settings.iterations + 1);
  const bool has_passed = optimiser_ && !optimiser_->history().empty();
  const double coarse = has_passed ? optimiser_->coarse_evaluations() -
                                         optimiser_->history().back().coarse_evaluations
                                   : 0;
  const double descent = coarse / (coarse + fit::coarse_iterations);
  const double iteration = descent + (1 - descent) * run;
  return std::min((iterations_done() + iteration) / (assignment_.job.fit.iterations + 1), 1.0);
}

double Program::fraction_of_fit(double run) const {
  const fit::Settings& settings = assignment_.job.fit;
  const double trust = fit::probes_after(settings.iterations) / (settings.iterations + 1.0);
  const double contested = fit::searches_counted(settings, INFINITY);
  const double starts = contested + (may_try_signals() ? 1 : 0);
  const double whole = starts + trust + settings.members;
  const auto tried = static_cast<double>(state_.contest ? state_.contest->tried.size() : 0);
  if (!state_.ending && state_.signal_trial) {
    constexpr double of_offsets = 0.9;  // The direction is seldom in doubt.
    const double part = fraction_of_search(run);
    const bool is_first = state_.signal_trial->stage == saves::SignalTrial::Stage::offsets;
    return (contested + (is_first ? of_offsets * part : std::lerp(of_offsets, 1.0, part))) / whole;
  }
  if (!state_.ending)
    return fit::searches_counted(settings, tried + fraction_of_search(run)) / whole;
  if (ending().has_trust)
    return (starts + trust + ending().members + (optimiser_ ? fraction_of_search(run) : 0)) / whole;
  const double probe = stages_.position.evaluation == state_.evaluations ? run : 0;
  // A trial of the sites has the first part of the trust's share.
  constexpr double of_trial = 0.25;
  const double part = ending().site_trial
                          ? of_trial * (optimiser_ ? 1 + fraction_of_search(run) : probe) / 2
                          : std::lerp(of_trial, 1.0, (ending().probes + probe) / probes().count);
  return (starts + trust * part) / whole;
}

/// The dense run and the job's own, the tangent run, its transpose, and the Taylor test's two
/// forward runs for each variable.
double Program::fraction_of_verify(std::uint64_t cell_steps) const {
  const auto of_all_beats = [this](bool reverse) {
    return static_cast<double>(plan_.cell_steps(plan_.whole(), reverse) * problem_.beats.size());
  };
  const double forward = of_all_beats(false);
  const double gradient = of_all_beats(true);
  const std::array runs{problem_.sleeps ? gradient : 0, gradient, forward, gradient};
  const auto before = [&](std::size_t next, std::size_t shifted) {
    return std::accumulate(runs.begin(), runs.begin() + static_cast<int>(next),
                           static_cast<double>(shifted) * forward);
  };
  const double saved = before(static_cast<std::size_t>(verified_before_.next),
                              verified_before_.shifted_misfits.size());
  return (saved + static_cast<double>(cell_steps)) /
         before(runs.size(), 2 * variables_and_states(problem_).size());
}

}  // namespace adhex::driver
