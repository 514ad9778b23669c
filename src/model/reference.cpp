#include "model/reference.hpp"

#include <cmath>
#include <limits>

#include "base/numerics.hpp"
#include "model/band/choice.hpp"
#include "model/parameter_names.hpp"
#include "model/reference/beat_run.hpp"
#include "model/reference/misfit.hpp"
#include "model/reference/stencil_reference.hpp"

namespace adhex::model {
namespace {

using reference::BeatRun;
using reference::Simulation;

TissueSizes tissue_sizes(const Problem& problem, const Cells& cells,
                         const ReferenceInputs& inputs) {
  TissueSizes sizes;
  for (const auto& [name, uniform, differentiate] : problem.parameters) {
    if (std::ranges::count(gauged_parameters, name) == 0) continue;
    const Values values = uniform ? Values{*uniform} : reference::input_field(inputs, name, cells);
    ParameterSize& size = sizes[name] = {.least = INFINITY};
    for (const double value : values) {
      size.mean += value / static_cast<double>(values.size());
      if (value > 0) size.least = std::min(size.least, value);
      size.largest = std::max(size.largest, value);
    }
  }
  return sizes;
}

/// Each cell's cotangent, or its share of the loss's weight: what one ms more adds to its pull.
Values weights_of_cells(Problem problem, int beat, const Cells& cells,
                        const ReferenceInputs& inputs, const Values& times) {
  const auto pull = [&] {
    return reference::beat_misfit(problem, beat, cells, inputs, times, {}, nullptr).by_time;
  };
  problem.beats[beat].fit_offset = false;
  Values weights = pull();
  if (!has_passage(problem.beats[beat])) return weights;
  problem.beats[beat].offset += 1;
  std::ranges::transform(pull(), weights, weights.begin(), std::minus());
  return weights;
}

/// A grid that sleeps is not periodic, so its one block has no ghosts.
PathSizes path_sizes(const Problem& problem, int beat, const Cells& cells,
                     const ReferenceInputs& inputs, const BeatRun& run) {
  if (!may_hide_paths(problem, tissue_sizes(problem, cells, inputs))) return {};
  Fields fields;
  for (const Parameter& given : std::span(problem.parameters).first(Paths::parameters)) {
    if (!given.uniform) fields[given.name] = reference::input_field(inputs, given.name, cells);
  }
  const Values times = run.times(std::numeric_limits<double>::quiet_NaN());
  Paths::Tissue tissue;
  for (std::size_t p = 0; p < tissue.size(); ++p) {
    const Parameter& given = problem.parameters[p];
    tissue[p] = given.uniform ? std::span(&*given.uniform, 1) : std::span(fields.at(given.name));
  }
  const Paths paths(problem, cells, tissue, times, run.rises());
  Values weights = weights_for_paths(
      weights_of_cells(problem, beat, cells, inputs, run.times(problem.dt * problem.steps)), times);
  Values flow(weights.size());
  paths.carry(weights, flow);
  return paths.sizes(flow);
}

/// `passages` gets one for each beat.
ReferenceResult run_cardiac(const Problem& problem, const Cells& cells,
                            const ReferenceInputs& inputs, ReferencePass pass, bool dense,
                            std::vector<Passage>& passages) {
  const Equation& equation = equation_of(problem);
  Simulation simulation(problem, equation, cells, inputs);
  std::optional<reference::Sleep> sleep;
  if (!dense && problem.sleeps) sleep.emplace(problem, cells, inputs);
  const TissueSizes tissue = sleep ? tissue_sizes(problem, cells, inputs) : TissueSizes();
  const BandWidth width = sleep ? width_for(problem, tissue) : BandWidth();
  ReferenceResult result;
  reference::Electrodes electrodes(problem, cells, inputs);
  passages.assign(problem.beats.size(), {});
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    reference::Recorder recorder(problem, problem.beats[beat], cells, equation.info());
    BeatRun run(problem, beat, cells, inputs, simulation, recorder, electrodes);
    const auto misfit = [&](Arrivals* arrivals) {
      return reference::beat_misfit(problem, beat, cells, inputs,
                                    run.times(problem.dt * problem.steps), recorder.traces(),
                                    arrivals, run.repolarisation(problem.dt * problem.steps));
    };
    if (sleep) sleep->rule().start(beat, width);
    bool held = !dense && run.forward(pass, sleep ? &*sleep : nullptr);
    if (held && sleep && pass != ReferencePass::gradient)
      held = std::isfinite(sleep->rule().amplification());
    if (held && sleep && pass == ReferencePass::gradient) {
      Arrivals arrivals(problem, cells, run.times(std::numeric_limits<double>::quiet_NaN()));
      const double residual = misfit(&arrivals).summary.rms;
      if (has_passage(problem.beats[beat]))
        passages[beat] = passage_of(problem, arrivals.sums(), 0);
      passages[beat].has_dense_bits = sleep->rule().risk() <= bearable_risk;
      if (!passages[beat].has_dense_bits)
        passages[beat].paths = path_sizes(problem, beat, cells, inputs, run);
      passages[beat].amplification = sleep->rule().amplification();
      held = !must_run_densely(problem, passages[beat], residual);
    }
    if (!held) run.forward(pass, nullptr);
    reference::Misfit found = misfit(nullptr);
    add_signals(problem, beat, inputs, electrodes.signals(), found);
    ReferenceBeat& summary = found.summary;
    summary.misfit += run.term_of_final_states();
    run.count_cells(summary);
    summary.ran_densely = !held;
    if (pass == ReferencePass::gradient) {
      if (held && sleep && !passages[beat].has_dense_bits) {
        const double reach = reach_of_kinks(problem, passages[beat].amplification);
        passages[beat].kinks = find_kinks(run.times(std::numeric_limits<double>::quiet_NaN()),
                                          run.rises(), found.by_time, problem.dt, reach);
      }
      passages[beat].leak = run.reverse(found);
      std::ranges::copy(simulation.source_gradient(), std::back_inserter(result.source_gradient));
    }
    result.loss += summary.misfit;
    result.beats.push_back(summary);
    result.outputs.merge(run.take_outputs());
    if (problem.beats[beat].traced()) result.outputs[traces_name(beat)] = recorder.traces();
    if (problem.signals) result.outputs[signals_name(beat)] = electrodes.signals();
  }
  if (pass == ReferencePass::gradient) result.outputs.merge(simulation.gradients());
  return result;
}

void gauge_cotangent(const Values& cotangent, const Values& times, SleepingBeat& beat) {
  for (std::size_t i = 0; i < times.size(); ++i) {
    const double term = std::fmax(std::abs(cotangent[i] * times[i]), 0.0);
    beat.cotangent_times += term;
    beat.largest_term = std::max(beat.largest_term, term);
    beat.latest = std::fmax(beat.latest, times[i]);
  }
}

Gauges gauges_of(const Problem& problem, const Cells& cells, const ReferenceInputs& inputs,
                 const ReferenceResult& result, const std::vector<Passage>& passages) {
  Gauges gauges{.loss = result.loss,
                .cells = static_cast<double>(cells.owned_count()),
                .tissue = tissue_sizes(problem, cells, inputs)};
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    if (result.beats[beat].ran_densely) continue;
    gauges.beats.push_back({beat, passages[beat],
                            static_cast<double>(result.beats[beat].unactivated),
                            result.beats[beat].computed_share < 1});
    if (problem.beats[beat].observation != Observation::cotangent) continue;
    gauge_cotangent(reference::input_field(inputs, observed_name(beat), cells),
                    result.outputs.at(activation_name(beat)), gauges.beats.back());
  }
  for (const double slope : result.source_gradient) gauges.gradients[sources_name].add(slope, 1);
  const Values table = reference::parameters_by_cell(problem, cells, inputs);
  const std::size_t width = problem.parameters.size();
  for (std::size_t p = 0; p < width; ++p) {
    const std::string& name = problem.parameters[p].name;
    const bool is_second = &problem.parameters[p] == second_conductivity(problem);
    if (!problem.parameters[p].differentiate && !is_second) continue;
    const Values& gradient = result.outputs.at(gradient_name(name));
    GradientSize& size =
        is_second ? gauges.second_conductivity.emplace() : gauges.gradients[array_of(name)];
    for (std::size_t i = 0; i < gradient.size(); ++i)
      size.add(gradient[i], is_fibre(name) ? 1 : table[i * width + p]);
  }
  return gauges;
}

}  // namespace

ReferenceResult run_reference(const Problem& problem, const ReferenceInputs& inputs,
                              ReferencePass pass) {
  ADHEX_CHECK(problem.partition().blocks().size() == 1);
  const FlushSubnormals flush;
  const Equation& equation = equation_of(problem);
  const Cells cells(problem.grid, problem.grid.box(), equation.info().radius * problem.round_steps,
                    inputs.contains(mask_name) ? inputs.at(mask_name) : Bytes{});
  if (equation.scalar_stencil() != nullptr) {
    return reference::run_stencil(problem, equation, cells, inputs, pass);
  }
  std::vector<Passage> passages;
  const bool is_bounded = problem.sleeps && pass == ReferencePass::gradient;
  if (!is_bounded) return run_cardiac(problem, cells, inputs, pass, false, passages);
  const Parameter* second = second_conductivity(problem);
  Problem gauged = problem;
  if (second != nullptr) gauged.parameters[second - problem.parameters.data()].differentiate = true;
  ReferenceResult result = run_cardiac(gauged, cells, inputs, pass, false, passages);
  if (worst_estimate(problem, gauges_of(problem, cells, inputs, result, passages)).total() > 1)
    result = run_cardiac(gauged, cells, inputs, pass, true, passages);
  if (second != nullptr) result.outputs.erase(gradient_name(second->name));
  return result;
}

}  // namespace adhex::model
