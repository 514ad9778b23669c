// Holds a gradient that took shortcuts to its bound: one whose beats slept, or whose adjoint was
// plain.
#include <algorithm>

#include "base/planted.hpp"
#include "driver/gauges.hpp"
#include "driver/program.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

Routine Program::evaluate_within_bound() {
  using model::Care;
  for (;;) {
    const Care care = state_.repeats_densely ? Care::dense
                      : state_.repeats_wider ? Care::usual
                                             : Care::least;
    for (int beat = 0; care == Care::dense && beat < std::ssize(problem_.beats); ++beat)
      state_.evaluation.dense.insert(beat);
    Evaluator::Request request{.reverse = true, .care = care};
    co_await evaluate(std::move(request));
    // A beat whose tiles all stayed awake counts too, since it has rounded its voltage.
    const auto has_slept = [](const BeatState& beat) { return !beat.outcome.ran_densely; };
    if (!problem_.sleeps || std::ranges::none_of(beats_, has_slept)) co_return;
    model::Gauges gauges{.loss = misfit(),
                         .cells = static_cast<double>(model::tissue_cells(problem_)),
                         .tissue = evaluator_.tissue(),
                         .aims_at_equal_bits = evaluator_.width().resting_rim > 0};
    co_await gauge_beats(gauges);
    co_await gauge_gradients(gauges);
    const Care needed = planted("gradient-is-small") ? Care::dense : care_needed(problem_, gauges);
    if (needed == Care::least) co_return;
    ADHEX_CHECK(needed > care);
    (needed == Care::dense ? state_.repeats_densely : state_.repeats_wider) = true;
    const auto made_dense = needed == Care::dense ? std::ranges::count_if(beats_, has_slept) : 0;
    state_.dense_reruns += made_dense;
    state_.other_reruns += std::ssize(beats_) - made_dense;
    saves_.forget_shown();
  }
}

Routine Program::gauge_beats(model::Gauges& gauges) {
  for (int beat = 0; beat < std::ssize(beats_); ++beat) {
    if (beats_[beat].outcome.ran_densely) continue;
    gauges.beats.push_back(
        {beat, beats_[beat].passage, static_cast<double>(beats_[beat].outcome.unactivated)});
    if (problem_.beats[beat].observation != model::Observation::cotangent) continue;
    const std::string times = model::activation_name(beat);
    Ops ops{sweep::Gauge{times, model::observed_name(beat)}, sweep::Gauge{times}};
    sweep::Totals totals;
    co_await stages_.run(std::move(ops), totals);
    gauges.beats.back().cotangent_times = totals.sums[0].value();
    gauges.beats.back().largest_term = largest_of(totals, 0);
    gauges.beats.back().latest = largest_of(totals, 1);
  }
}

Routine Program::gauge_gradients(model::Gauges& gauges) {
  const model::Parameter* second = model::second_conductivity(problem_);
  std::vector<model::Parameter> gauged;
  std::ranges::copy_if(problem_.parameters, std::back_inserter(gauged),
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
  co_await stages_.run(std::move(ops), totals);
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
  co_await sum_source_gradient(by_sources);
  for (const double slope : by_sources) gauges.gradients[model::sources_name].add(slope, 1);
}

}  // namespace adhex::driver
