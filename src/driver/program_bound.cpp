// Holds a gradient whose beats slept to its bound against the dense run.
#include <algorithm>

#include "base/planted.hpp"
#include "driver/program.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

Routine Program::evaluate_within_bound() {
  if (!state_.repeats_densely) {
    co_await evaluate(Ops(), true);
    const auto has_slept = [](const BeatState& beat) { return beat.outcome.computed_share < 1; };
    if (!problem_.sleeps || std::ranges::none_of(beats_, has_slept)) co_return;
    model::Rounding rounding;
    co_await gauge_rounding(rounding);
    if (!model::may_pass_bound(problem_, misfit(), rounding) && !planted("gradient-is-small"))
      co_return;
    state_.repeats_densely = true;
    for (const BeatState& beat : beats_) state_.dense_reruns += beat.outcome.ran_densely ? 0 : 1;
    saves_.forget_shown();
  }
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
    state_.evaluation.dense.insert(beat);
  co_await evaluate(Ops(), true);
}

Routine Program::gauge_rounding(model::Rounding& rounding) {
  const std::size_t beats = problem_.beats.size();
  const auto has_cotangent = [&](int beat) {
    return problem_.beats[beat].observation == model::Observation::cotangent;
  };
  Ops ops;
  for (int beat = 0; std::cmp_less(beat, beats); ++beat) {
    ops.emplace_back(sweep::Gauge{model::activation_name(beat),
                                  has_cotangent(beat) ? model::observed_name(beat) : ""});
  }
  for (const auto& [name, uniform, differentiate] : problem_.parameters) {
    const bool is_weighed = !uniform && !model::is_fibre(name);
    if (differentiate)
      ops.emplace_back(sweep::Gauge{model::gradient_name(name), is_weighed ? name : ""});
  }
  sweep::Totals totals;
  co_await stage(std::move(ops), totals);
  for (int beat = 0; std::cmp_less(beat, beats); ++beat) {
    if (has_cotangent(beat)) {
      rounding.weighted_times += totals.sums[beat].value();
    } else if (problem_.beats[beat].observed()) {
      rounding.squared_latest += totals.maxima[beat] * totals.maxima[beat];
    }
  }
  std::size_t next = beats;
  for (const auto& [name, uniform, differentiate] : problem_.parameters) {
    const double factor = model::is_fibre(name) ? 1 : std::abs(uniform.value_or(1));
    if (differentiate)
      rounding.gradients[model::array_of(name)] += factor * totals.sums[next++].value();
  }
  Values by_sources;
  co_await sum_source_gradient(by_sources);
  for (const double slope : by_sources) rounding.gradients[model::sources_name] += std::abs(slope);
}

}  // namespace adhex::driver
