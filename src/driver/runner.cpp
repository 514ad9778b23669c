#include "driver/runner.hpp"

#include <algorithm>

#include "model/observables/names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

Runner::Runner(const Assignment& assigned, const CheckpointPlan& planned, SaveTracker& tracker,
               std::function<void()> check, std::function<Fingerprint()> seal,
               std::function<Progress()> point)
    : assignment(assigned),
      problem(assigned.job.problem),
      plan(planned),
      saves(tracker),
      state(saves::decode_state(assigned.progress ? assigned.progress->state : Bytes())),
      stages(plan.teams(), {state.evaluations, static_cast<int>(state.evaluation.beats.size())},
             std::move(check), std::move(seal)),
      evaluator(assignment, plan, saves, state, stages, std::move(point)) {}

Routine Runner::evaluate(Evaluator::Request request) {
  if (assignment.job.kind != JobKind::fit)
    request.screens = std::ranges::any_of(problem.beats, fit::sets_aside);
  return evaluator.run(std::move(request), beats);
}

Routine Runner::run(Ops ops, sweep::Totals& totals) {
  return stages.run(std::move(ops), totals, saves.first_tick());
}

Routine Runner::run(Ops ops) {
  sweep::Totals totals;
  co_await run(std::move(ops), totals);
}

Routine Runner::add_up(Ops ops, Values& sums) {
  ops.emplace_back(sweep::Settle{});
  TeamOps all = stages.for_first_team(std::move(ops));
  sweep::PackedTotals totals;
  co_await stages.run_packed(std::move(all), totals, 0);
  state.receipt.add(totals.receipt);
  sums = totals.sums.values();
}

Routine Runner::sum_source_gradient(Values& gradient) {
  if (!has_sources(problem)) co_return;
  Ops ops{fit::SumEntries{model::gradient_name(model::sources_name)}};
  sweep::Totals totals;
  co_await stages.run(std::move(ops), totals);
  gradient = values_of(totals.sums);
}

Routine Runner::await_kept() {
  if (!saves.kept()) co_await stages.port.ask(AwaitKept());
}

Routine Runner::finish(sweep::Names outputs) {
  co_await await_kept();
  stages.position.phase = Phase::finishing;
  // What a fit has put by is on the disks already, and they may have no room for it twice.
  const Manifest kept = saves.manifest();
  sweep::Names items;
  for (const std::string& name : outputs) {
    const std::string fitted = sweep::fitted_name(name);
    items.push_back(kept.find(fitted) != nullptr ? fitted : name);
    outcome.outputs.push_back({name, items.back()});
  }
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    for (std::size_t frame = 0; frame < problem.beats[beat].frames.size(); ++frame)
      outcome.outputs.push_back({model::frame_name(beat, frame), model::frame_name(beat, frame)});
  }
  Ops ops{saves.keep(items, std::nullopt), sweep::Seal{outputs}};
  // Reading them back also finds any that have been lost, which are then made again.
  if (problem.frame_count() > 0) ops.emplace_back(sweep::SealFrames{saves.inherited_frames()});
  sweep::Totals totals;
  co_await stages.run(std::move(ops), totals);
  evaluator.add_digests_of_frames(totals);
  outcome.digest = sealed_digest(totals, outcome);
  outcome.digests = totals.digests;
  co_await await_kept();
  outcome.manifest = saves.result_manifest();
  outcome.saved = !assignment.single_machine;
}

Progress Runner::point() const {
  return {.position = {state.evaluations, static_cast<int>(state.evaluation.beats.size())},
          .state = saves::encode_state(state)};
}

double Runner::misfit_of(std::span<const BeatState> beats) {
  double sum = 0;
  for (const BeatState& beat : beats) sum += beat.outcome.misfit;
  return sum;
}

Values values_of(const std::vector<ExactSum>& sums) {
  Values values;
  for (const ExactSum& sum : sums) values.push_back(sum.value());
  return values;
}

}  // namespace adhex::driver
