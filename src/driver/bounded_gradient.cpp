#include "driver/bounded_gradient.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"
#include "driver/gauges.hpp"
#include "model/band/bound.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

Routine gauge_beats(Runner& runner, model::Gauges& gauges) {
  for (int beat = 0; beat < std::ssize(runner.beats); ++beat) {
    if (runner.beats[beat].outcome.ran_densely) continue;
    gauges.beats.push_back({beat, runner.beats[beat].passage,
                            static_cast<double>(runner.beats[beat].outcome.unactivated),
                            runner.beats[beat].outcome.computed_share < 1});
    if (runner.problem.beats[beat].observation != model::Observation::cotangent) continue;
    const std::string times = model::activation_name(beat);
    Ops ops{sweep::Gauge{times, model::observed_name(beat)}, sweep::Gauge{times}};
    sweep::Totals totals;
    co_await runner.run(std::move(ops), totals);
    gauges.beats.back().cotangent_times = totals.sums[0].value();
    gauges.beats.back().largest_term = largest_of(totals, 0);
    gauges.beats.back().latest = largest_of(totals, 1);
  }
}

Routine gauge_gradients(Runner& runner, model::Gauges& gauges) {
  const model::Parameter* second = model::second_conductivity(runner.problem);
  std::vector<model::Parameter> gauged;
  std::ranges::copy_if(runner.problem.parameters, std::back_inserter(gauged),
                       &model::Parameter::differentiate);
  if (second != nullptr) gauged.push_back(*second);
  Ops ops;
  for (const auto& [name, uniform, differentiate] : gauged) {
    const std::string gradient = model::gradient_name(name);
    const bool is_weighed = !uniform && !model::is_fibre(name);
    ops.insert(ops.end(), {sweep::Gauge{gradient}, sweep::Gauge{gradient, gradient},
                           sweep::Gauge{gradient, is_weighed ? name : ""}});
  }
  sweep::Totals totals;
  co_await runner.run(std::move(ops), totals);
  std::size_t next = 0;
  for (const auto& [name, uniform, differentiate] : gauged) {
    const double factor = model::is_fibre(name) ? 1 : std::abs(uniform.value_or(1));
    model::GradientSize& size = differentiate ? gauges.gradients[model::array_of(name)]
                                              : gauges.second_conductivity.emplace();
    size.peak = std::max(size.peak, largest_of(totals, next));
    size.sum += totals.sums[next++].value();
    size.squares += totals.sums[next++].value();
    size.weighed_peak = std::max(size.weighed_peak, factor * largest_of(totals, next));
    size.weighed_sum += factor * totals.sums[next++].value();
  }
  Values by_sources;
  co_await runner.sum_source_gradient(by_sources);
  for (const double slope : by_sources) gauges.gradients[model::sources_name].add(slope, 1);
}

void log_rerun(const Runner& runner, const model::Gauges& gauges) {
  std::string inputs;
  for (const auto& [array, size] : gauges.gradients) {
    inputs += fmt::format(" {} has the sum {:.3g} and the peak {:.3g}.", array, size.weighed_sum,
                          size.weighed_peak);
  }
  for (const model::SleepingBeat& beat : gauges.beats) {
    const model::Passage& passage = beat.passage;
    inputs += fmt::format(
        " Beat {} leaks {:.3g} with the peak {:.3g}, has {} kinks, and amplifies by {:.3g}.",
        beat.number, passage.leak.sum, passage.leak.peak, passage.kinks.count,
        passage.amplification);
  }
  spdlog::info("job {} computes its gradient again, densely: {}.{}", runner.assignment.id,
               describe(runner.state.estimates.back()), inputs);
}

}  // namespace

Routine evaluate_within_bound(Runner& runner) {
  for (;;) {
    for (int beat = 0; runner.state.repeats_densely && beat < std::ssize(runner.problem.beats);
         ++beat)
      runner.state.evaluation.dense.insert(beat);
    Evaluator::Request request{.reverse = true, .is_bounded = true};
    co_await runner.evaluate(std::move(request));
    // A beat whose tiles all stayed awake counts too, since it has rounded its voltage.
    const auto has_slept = [](const BeatState& beat) { return !beat.outcome.ran_densely; };
    if (!runner.problem.sleeps || std::ranges::none_of(runner.beats, has_slept)) co_return;
    model::Gauges gauges{.loss = runner.misfit(),
                         .cells = static_cast<double>(model::tissue_cells(runner.problem)),
                         .tissue = runner.evaluator.tissue()};
    co_await gauge_beats(runner, gauges);
    co_await gauge_gradients(runner, gauges);
    runner.state.estimates.push_back(worst_estimate(runner.problem, gauges));
    if (runner.state.estimates.back().total() <= 1 && !planted("gradient-is-small")) co_return;
    log_rerun(runner, gauges);
    runner.state.repeats_densely = true;
    runner.state.dense_reruns += std::ranges::count_if(runner.beats, has_slept);
    runner.saves.forget_shown();
  }
}

}  // namespace adhex::driver
