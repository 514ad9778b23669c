#include "driver/program.hpp"

#include <cmath>

#include "base/fingerprint.hpp"
#include "base/planted.hpp"
#include "halo/exchange.hpp"
#include "model/observables/names.hpp"
#include "model/readout.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

Program::Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves)
    : assignment_(assignment),
      problem_(assignment.job.problem),
      plan_(plan),
      saves_(saves),
      state_(saves::decode_state(assignment.progress ? assignment.progress->state : Bytes())),
      stages_(
          plan.teams(), {state_.evaluations, static_cast<int>(state_.evaluation.beats.size())},
          [this] { check_copies(); },
          [this] {
            const Fingerprint seal =
                fingerprint(state_, verified_before_, beats_, outcome_, evaluator_.seal(),
                            optimiser_ ? optimiser_->state() : Bytes());
            for (BeatState& beat : state_.evaluation.beats)
              plant_flip("flip-in-a-finished-beat", {&beat.outcome.misfit, 1});
            return seal;
          }),
      evaluator_(assignment, plan, saves, state_, stages_, [this] { return point(); }) {
  const JobKind kind = assignment.job.kind;
  evaluator_.plan_ahead(kind == JobKind::fit ? starts_with_gradient() : kind != JobKind::forward);
  stages_.port.start(run());
}

Routine Program::run() {
  co_await load();
  const JobKind kind = assignment_.job.kind;
  if (kind == JobKind::fit) {
    co_await fit();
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
    co_await finish(std::move(outputs));
  }
  outcome_.misfit = misfit();
  for (const BeatState& beat : beats_) outcome_.beats.push_back(beat.outcome);
  outcome_.receipt = state_.receipt;
  outcome_.dense_reruns = state_.dense_reruns;
  outcome_.other_reruns = state_.other_reruns;
}

void Program::check_copies() const {
  if ((optimiser_ && !optimiser_->has_its_settings()) || (coarse_ && !coarse_->has_its_problem()))
    throw halo::Corrupted(changed_job_message, true);
}

Routine Program::evaluate(Ops ops, bool reverse) {
  Evaluator::Request request{std::move(ops), reverse};
  if (assignment_.job.kind == JobKind::fit)
    request.trial_tolerance = assignment_.job.fit.trial_tolerance(problem_.tolerance);
  return evaluate(std::move(request));
}

Routine Program::evaluate(Evaluator::Request request) {
  request.screens = assignment_.job.kind == JobKind::fit
                        ? optimiser_ != nullptr
                        : std::ranges::any_of(problem_.beats, fit::sets_aside);
  request.leeway = {optimiser_ ? optimiser_->ask().least_smoothing : 0,
                    signal_reading().frees_offsets};
  return evaluator_.run(std::move(request), beats_);
}

Routine Program::await_kept() {
  if (!saves_.kept()) co_await stages_.port.ask(AwaitKept());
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

Routine Program::sum_source_gradient(Values& gradient) {
  if (!has_sources(problem_)) co_return;
  Ops ops{fit::SumEntries{model::gradient_name(model::sources_name)}};
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  for (const ExactSum& sum : totals.sums) gradient.push_back(sum.value());
}

Progress Program::point() const {
  Progress point{.position = {state_.evaluations, static_cast<int>(state_.evaluation.beats.size())},
                 .state = saves::encode_state(state_)};
  if (!optimiser_ && !state_.ending) return point;
  // A search under way has other points than the best finished one, so their losses say nothing.
  const bool lagging = !state_.ending && state_.contest;
  point.history = state_.ending ? ending().history
                  : lagging     ? state_.contest.value().best.history
                                : search_history();
  const auto register_of = [&](const std::string& name) {
    if (!lagging) return state_.ending ? sweep::fitted_name(name) : optimiser_->accepted(name);
    return name_in_best(name);
  };
  for (const std::string& name : differentiated(problem_)) {
    if (!point.history.empty()) point.preview.push_back({name, register_of(name)});
  }
  return point;
}

double Program::misfit() const {
  double sum = 0;
  for (const BeatState& beat : beats_) sum += beat.outcome.misfit;
  return sum;
}

Routine Program::finish(sweep::Names outputs) {
  co_await await_kept();
  stages_.position.phase = Phase::finishing;
  // What a fit has put by is on the disks already, and they may have no room for it twice.
  const Manifest kept = saves_.manifest();
  sweep::Names items;
  for (const std::string& name : outputs) {
    const std::string fitted = sweep::fitted_name(name);
    items.push_back(kept.find(fitted) != nullptr ? fitted : name);
    outcome_.outputs.push_back({name, items.back()});
  }
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat) {
    for (std::size_t frame = 0; frame < problem_.beats[beat].frames.size(); ++frame)
      outcome_.outputs.push_back({model::frame_name(beat, frame), model::frame_name(beat, frame)});
  }
  Ops ops{saves_.keep(items, std::nullopt), sweep::Seal{outputs}};
  // Reading them back also finds any that have been lost, which are then made again.
  if (problem_.frame_count() > 0) ops.emplace_back(sweep::SealFrames{saves_.inherited_frames()});
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  evaluator_.add_digests_of_frames(totals);
  outcome_.digest = sealed_digest(totals, outcome_);
  if (assignment_.job.kind != JobKind::fit) outcome_.digests = totals.digests;
  co_await await_kept();
  outcome_.manifest = saves_.result_manifest();
  outcome_.saved = !assignment_.single_machine;
}

}  // namespace adhex::driver
