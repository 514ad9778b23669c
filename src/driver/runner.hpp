// What every kind of job runs with: its saved state, and its ways to the blocks.
#pragma once

#include "driver/evaluator.hpp"
#include "driver/register_names.hpp"

namespace adhex::driver {

struct Runner {
  /// The first three must outlive it. The others are as for Stages and an Evaluator.
  Runner(const Assignment& assigned, const CheckpointPlan& planned, SaveTracker& tracker,
         std::function<void()> check, std::function<Fingerprint()> seal,
         std::function<Progress()> point);
  Runner(const Runner&) = delete;
  Runner& operator=(const Runner&) = delete;

  /// One forward or gradient evaluation. It leaves its beats in `beats`.
  Routine evaluate(Evaluator::Request request);
  Routine evaluate(bool reverse) { return evaluate(Evaluator::Request{.reverse = reverse}); }
  /// Runs them on the first team. It settles no ledger, so a recovery may repeat it.
  Routine run(Ops ops, sweep::Totals& totals);
  Routine run(Ops ops);
  /// Runs them on the first team, and settles the ledger.
  Routine add_up(Ops ops, Values& sums);
  Routine sum_source_gradient(Values& gradient);
  Routine await_kept();
  /// Saves these registers as the result, and seals the outcome.
  Routine finish(sweep::Names outputs);

  /// The job as it stands, for a save.
  Progress point() const;
  double misfit() const { return misfit_of(beats); }
  static double misfit_of(std::span<const BeatState> beats);

  const Assignment& assignment;
  const model::Problem& problem;
  const CheckpointPlan& plan;
  SaveTracker& saves;
  JobState state;
  std::vector<BeatState> beats;
  Outcome outcome;
  Stages stages;
  Evaluator evaluator;
};

Values values_of(const std::vector<ExactSum>& sums);

}  // namespace adhex::driver
