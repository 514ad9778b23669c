#include "driver/program.hpp"

#include <numeric>

#include "base/fingerprint.hpp"
#include "base/planted.hpp"
#include "halo/exchange.hpp"
#include "model/observables/names.hpp"
#include "model/readout.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

Program::Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves)
    : runner_(
          assignment, plan, saves, [this] { check_copies(); }, [this] { return seal(); },
          [this] { return point(); }) {
  const JobKind kind = assignment.job.kind;
  if (kind == JobKind::fit) fit_.emplace(runner_);
  evaluator_.plan_ahead(fit_ ? fit_->reverses() : kind != JobKind::forward);
  stages_.port.start(run());
}

Routine Program::run() {
  co_await load();
  const JobKind kind = assignment_.job.kind;
  if (fit_) {
    co_await fit_->run();
  } else if (kind == JobKind::verify) {
    co_await verify();
  } else {
    Routine run = kind == JobKind::gradient ? evaluate_within_bound() : evaluate(Ops(), false);
    co_await run;
    outcome_.loss = misfit();
    if (kind == JobKind::gradient) co_await sum_source_gradient(outcome_.source_gradient);
    sweep::Names outputs = outputs_of_beats(problem_);
    for (const std::string& name : differentiated(problem_)) {
      if (kind == JobKind::gradient) outputs.push_back(model::gradient_name(name));
    }
    for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
      std::ranges::move(gradients_of_beat(problem_, beat), std::back_inserter(outputs));
    co_await runner_.finish(std::move(outputs));
  }
  outcome_.misfit = misfit();
  for (const BeatState& beat : beats_) outcome_.beats.push_back(beat.outcome);
  outcome_.receipt = state_.receipt;
  outcome_.dense_reruns = state_.dense_reruns;
  outcome_.other_reruns = state_.other_reruns;
}

void Program::check_copies() const {
  if (fit_ && !fit_->has_its_job()) throw halo::Corrupted(changed_job_message, true);
}

Fingerprint Program::seal() {
  const Fingerprint seal = fingerprint(state_, verified_before_, beats_, outcome_,
                                       evaluator_.seal(), fit_ ? fit_->seal() : 0);
  for (BeatState& beat : state_.evaluation.beats)
    plant_flip("flip-in-a-finished-beat", {&beat.outcome.misfit, 1});
  return seal;
}

Routine Program::evaluate(Ops ops, bool reverse) {
  return evaluate(Evaluator::Request{std::move(ops), reverse});
}

Routine Program::load() {
  sweep::Load load = load_op(assignment_.job);
  load.evaluation = std::max(state_.evaluations - 1, 0);
  TeamOps ops(plan_.teams(), Ops{std::move(load)});
  // A block that is kept from an epoch before the pause has the first cotangents.
  if (assignment_.pause == Pause::over)
    ops.front().emplace_back(sweep::Replace{cotangents_of(assignment_.job)});
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  outcome_.computed_cells = static_cast<std::uint64_t>(totals.sums[0].value());
  stages_.position.phase = Phase::forward;
}

Position Program::last_running_beat() const {
  const auto finished = static_cast<int>(state_.evaluation.beats.size());
  return {state_.evaluations, finished + beats_at_once() - 1};
}

double Program::fraction_done(std::uint64_t cell_steps) const {
  if (assignment_.job.kind == JobKind::verify) return fraction_of_verify(cell_steps);
  const std::uint64_t planned = planned_cell_steps();
  const auto left = static_cast<double>(planned - std::min(planned, cell_steps));
  const double run = 1 - left / static_cast<double>(evaluation_cell_steps());
  return fit_ ? fit_->fraction(run) : run;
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
