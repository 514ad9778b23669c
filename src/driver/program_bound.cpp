// Holds a gradient whose beats slept to its bound against the dense run.
#include <algorithm>

#include "base/planted.hpp"
#include "driver/program.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

/// The largest and the least term of one in a list of Gauge ops.
double largest_of(const sweep::Totals& totals, std::size_t op) { return totals.maxima[2 * op]; }
double least_of(const sweep::Totals& totals, std::size_t op) {
  return 1 / totals.maxima[2 * op + 1];
}

}  // namespace

Routine Program::evaluate_within_bound() {
  if (!state_.repeats_densely) {
    model::Gauges gauges;
    if (problem_.sleeps) {
      co_await gauge_tissue(gauges);
      if (model::may_hide_paths(problem_, gauges.tissue)) evaluator_.follow_paths_of_gradients();
    }
    co_await evaluate(Ops(), true);
    // A beat whose tiles all stayed awake counts too, since it has rounded its voltage.
    const auto has_slept = [](const BeatState& beat) { return !beat.outcome.ran_densely; };
    if (!problem_.sleeps || std::ranges::none_of(beats_, has_slept)) co_return;
    gauges.loss = misfit();
    co_await gauge_beats(gauges);
    co_await gauge_gradients(gauges);
    if (model::share_of_bound(problem_, gauges) <= 1 && !planted("gradient-is-small")) co_return;
    state_.repeats_densely = true;
    for (const BeatState& beat : beats_) state_.dense_reruns += beat.outcome.ran_densely ? 0 : 1;
    saves_.forget_shown();
  }
  for (int beat = 0; beat < std::ssize(problem_.beats); ++beat)
    state_.evaluation.dense.insert(beat);
  co_await evaluate(Ops(), true);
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

Routine Program::gauge_tissue(model::Gauges& gauges) {
  for (const model::BlockInfo& block : problem_.blocks)
    gauges.cells += static_cast<double>(block.cells);
  sweep::Names fields;
  Ops ops;
  for (const auto& [name, uniform, differentiate] : problem_.parameters) {
    if (std::ranges::count(model::gauged_parameters, name) == 0) continue;
    if (uniform) {
      gauges.tissue[name] = {*uniform, *uniform, *uniform};
    } else {
      ops.emplace_back(sweep::Gauge{fields.emplace_back(name)});
    }
  }
  if (fields.empty()) co_return;
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    gauges.tissue[fields[i]] = {totals.sums[i].value() / gauges.cells, least_of(totals, i),
                                largest_of(totals, i)};
  }
}

Routine Program::gauge_gradients(model::Gauges& gauges) {
  Ops ops;
  for (const auto& [name, uniform, differentiate] : problem_.parameters) {
    if (!differentiate) continue;
    const std::string gradient = model::gradient_name(name);
    const bool is_weighed = !uniform && !model::is_fibre(name);
    ops.insert(ops.end(), {sweep::Gauge{gradient}, sweep::Gauge{gradient, gradient},
                           sweep::Gauge{gradient, is_weighed ? name : ""}});
  }
  sweep::Totals totals;
  co_await stages_.run(std::move(ops), totals);
  std::size_t next = 0;
  for (const auto& [name, uniform, differentiate] : problem_.parameters) {
    if (!differentiate) continue;
    const double factor = model::is_fibre(name) ? 1 : std::abs(uniform.value_or(1));
    model::GradientSize& size = gauges.gradients[model::array_of(name)];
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
