#include "driver/predictor.hpp"

#include "fit/error_bars.hpp"
#include "model/observables/observable.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

/// For each output that gets an interval, after so many samples.
std::vector<fit::TakeInterval> intervals_of(const model::Problem& problem, int samples) {
  std::vector<fit::TakeInterval> intervals;
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    for (const model::Observable& output : observables_of(problem.beats[beat])) {
      if (!output.traits().is_sampled) continue;
      intervals.push_back({{output.output_name(beat), samples, problem.dt * problem.steps},
                           output.traits().has_gaps});
    }
  }
  return intervals;
}

sweep::Names moments_of(const model::Problem& problem, int samples) {
  sweep::Names names;
  for (const fit::TakeInterval& interval : intervals_of(problem, samples))
    std::ranges::move(fit::moment_names(interval.of.output, samples), std::back_inserter(names));
  return names;
}

/// Has every team take a sample's tissue and sources, or with no `number` the job's own.
Routine take_sample(Runner& runner, std::optional<int> number) {
  const fit::Samples& samples = runner.assignment.job.samples;
  Ops ops{sweep::Substitute{}};
  if (has_sources(runner.problem)) {
    ops.emplace_back(fit::Write{
        model::sources_name, number ? samples.list[*number].sources : numbers_of(runner.problem)});
  }
  if (number) {
    sweep::Substitute substitute;
    fit::Drop drop;
    for (const std::string& name : varied_parameters(samples.changes))
      drop.names.push_back(substitute.by[name] = fit::varied_name(name));
    ops.insert(ops.end(),
               {fit::Vary{samples.changes, samples.list[*number].skew, number}, substitute, drop});
  }
  TeamOps all(runner.plan.teams(), ops);
  sweep::Totals totals;
  co_await runner.stages.run(std::move(all), totals, runner.saves.first_tick());
}

/// Nothing is lost without the save, so it waits for no disk.
Routine add_sample(Runner& runner, int number) {
  Ops ops;
  for (const fit::TakeInterval& interval : intervals_of(runner.problem, number))
    ops.emplace_back(interval.of);
  if (runner.assignment.job.resources.save_every == 0 || !runner.saves.kept()) {
    runner.saves.skip_keep();
  } else {
    ops.emplace_back(runner.saves.keep(moments_of(runner.problem, number + 1), runner.point()));
  }
  runner.stages.position = {runner.state.evaluations, 0, Phase::forward};
  co_await runner.run(std::move(ops));
}

}  // namespace

Routine run_samples(Runner& runner) {
  const auto count = static_cast<int>(runner.assignment.job.samples.list.size());
  if (count == 0) co_return;
  if (runner.state.evaluations > 0) {
    Ops ops{sweep::Recall{moments_of(runner.problem, runner.state.evaluations)}};
    co_await runner.run(std::move(ops));
  }
  for (int number = runner.state.evaluations; number < count; ++number) {
    co_await take_sample(runner, number);
    co_await runner.evaluate(false);
    co_await add_sample(runner, number);
  }
  co_await take_sample(runner, std::nullopt);
}

Routine take_intervals(Runner& runner, sweep::Names& outputs) {
  const auto count = static_cast<int>(runner.assignment.job.samples.list.size());
  if (count == 0) co_return;
  Ops ops;
  for (const fit::TakeInterval& interval : intervals_of(runner.problem, count)) {
    ops.emplace_back(interval);
    for (const auto name_of : {fit::mean_name, fit::low_name, fit::high_name})
      outputs.push_back(name_of(interval.of.output));
  }
  co_await runner.run(std::move(ops));
}

}  // namespace adhex::driver
