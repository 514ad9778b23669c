#include "driver/program.hpp"

#include "base/fingerprint.hpp"
#include "base/planted.hpp"
#include "driver/bounded_gradient.hpp"
#include "driver/predictor.hpp"
#include "halo/exchange.hpp"
#include "model/observables/names.hpp"

namespace adhex::driver {

Program::Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves)
    : runner_(
          assignment, plan, saves, [this] { check_copies(); }, [this] { return seal(); },
          [this] { return fit_ ? fit_->point() : runner_.point(); }) {
  const JobKind kind = assignment.job.kind;
  if (kind == JobKind::fit) fit_.emplace(runner_);
  if (kind == JobKind::verify) verifier_.emplace(runner_);
  runner_.evaluator.plan_ahead(fit_ ? fit_->reverses() : kind != JobKind::forward);
  runner_.stages.port.start(run());
}

Routine Program::run() {
  co_await load();
  if (fit_) {
    co_await fit_->run();
  } else if (verifier_) {
    co_await verifier_->run();
  } else {
    co_await evaluate_once();
  }
  runner_.outcome.misfit = runner_.misfit();
  for (const BeatState& beat : runner_.beats) runner_.outcome.beats.push_back(beat.outcome);
  runner_.outcome.receipt = runner_.state.receipt;
  runner_.outcome.dense_reruns = runner_.state.dense_reruns;
  runner_.outcome.other_reruns = runner_.state.other_reruns;
  runner_.outcome.estimates = runner_.state.estimates;
}

Routine Program::evaluate_once() {
  const JobKind kind = runner_.assignment.job.kind;
  const model::Problem& problem = runner_.problem;
  co_await run_samples(runner_);
  Routine run =
      kind == JobKind::gradient ? evaluate_within_bound(runner_) : runner_.evaluate(false);
  co_await run;
  runner_.outcome.loss = runner_.misfit();
  if (kind == JobKind::gradient)
    co_await runner_.sum_source_gradient(runner_.outcome.source_gradient);
  sweep::Names outputs = outputs_of_beats(problem);
  for (const std::string& name : differentiated(problem)) {
    if (kind == JobKind::gradient) outputs.push_back(model::gradient_name(name));
  }
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat)
    std::ranges::move(gradients_of_beat(problem, beat), std::back_inserter(outputs));
  co_await take_intervals(runner_, outputs);
  co_await runner_.finish(std::move(outputs));
}

void Program::check_copies() const {
  if (fit_ && !fit_->has_its_job()) throw halo::Corrupted(changed_job_message, true);
}

Fingerprint Program::seal() {
  const Fingerprint seal =
      fingerprint(runner_.state, runner_.beats, runner_.outcome, runner_.evaluator.seal(),
                  fit_ ? fit_->seal() : 0, verifier_ ? verifier_->seal() : 0);
  for (BeatState& beat : runner_.state.evaluation.beats)
    plant_flip("flip-in-a-finished-beat", {&beat.outcome.misfit, 1});
  return seal;
}

Routine Program::load() {
  sweep::Load load = load_op(runner_.assignment.job);
  load.evaluation = std::max(runner_.state.evaluations - 1, 0);
  TeamOps ops(runner_.plan.teams(), Ops{std::move(load)});
  // A block that is kept from an epoch before the pause has the first cotangents.
  if (runner_.assignment.pause == Pause::over)
    ops.front().emplace_back(sweep::Replace{cotangents_of(runner_.assignment.job)});
  sweep::Totals totals;
  co_await runner_.stages.run(std::move(ops), totals);
  runner_.outcome.computed_cells = static_cast<std::uint64_t>(totals.sums[0].value());
  runner_.stages.position.phase = Phase::forward;
}

Position Program::last_running_beat() const {
  const auto finished = static_cast<int>(runner_.state.evaluation.beats.size());
  return {runner_.state.evaluations, finished + beats_at_once() - 1};
}

double Program::fraction_done(std::uint64_t cell_steps) const {
  if (verifier_) return verifier_->fraction(cell_steps);
  const std::uint64_t planned = planned_cell_steps();
  const auto left = static_cast<double>(planned - std::min(planned, cell_steps));
  const double run = 1 - left / static_cast<double>(evaluation_cell_steps());
  if (fit_) return fit_->fraction(run);
  const auto samples = static_cast<double>(runner_.assignment.job.samples.list.size());
  if (samples == 0) return run;
  const double under_way = runner_.state.evaluation.prepared ? run : 0;
  return (runner_.state.evaluations + under_way) / (samples + 1);
}

}  // namespace adhex::driver
