#include "model/stencil_equation.hpp"

#include <algorithm>
#include <cmath>
#include <map>

#include "model/stencil/stepper.hpp"
#include "model/vectors.hpp"

namespace adhex::model {

std::vector<Tap> taps_of(const ScalarStencil& model, int radius, const Grid& grid) {
  std::map<Index, double> weights;
  Box{{}, {1, 1, 1}}.grown({radius, radius, radius}).for_each([&](Index offset) {
    const double weight = model.weight(offset, grid.spacing);
    for (int axis = 0; axis < 3; ++axis) {
      if (grid.thin(axis)) offset[axis] = 0;
    }
    if (weight != 0) weights[offset] += weight;
  });
  if (weights.empty()) weights[{}] = 0;
  std::vector<Tap> taps;
  taps.reserve(weights.size());
  for (const auto& [offset, weight] : weights) taps.push_back({offset, weight});
  return taps;
}

StencilEquation::StencilEquation(const CompiledStencil& model)
    : model_(model),
      info_{.name = std::string(model.summary.name),
            .version = std::string(model.summary.version),
            .summary = std::string(model.summary.summary),
            .radius = model.summary.radius,
            .round_steps = 4,
            .longest_step = model.summary.longest_step,
            .readout = ReadoutKind::traces,
            .wave_speed = std::string(model.summary.wave_speed),
            .homogeneous = model.kernels[0]->homogeneous,
            .wide_adjoint = true} {
  for (const CellState& state : model.states) {
    info_.states.push_back({std::string(state.name), info_.states.empty(), state.initial});
  }
  for (const CellParameter& p : model.parameters) {
    info_.parameters.push_back({std::string(p.name), std::string(p.unit), p.fallback, true, p.sign,
                                std::string(p.meaning)});
  }
}

std::unique_ptr<Stepper> StencilEquation::stepper(const Problem& problem,
                                                  const Cells& cells) const {
  ADHEX_CHECK(cells.depth() == info_.radius * problem.round_steps);
  return std::make_unique<stencil::StencilStepper>(
      info_, *model_.kernels[static_cast<int>(usable_vectors())],
      taps_of(model_.scalar, info_.radius, problem.grid), problem, cells);
}

std::uint64_t StencilEquation::stored_cells(const Cells& cells) const {
  const int round_steps = cells.depth() / info_.radius;
  return stencil::Layout(cells.grid(), cells.owned(), info_.radius, round_steps).size();
}

StepperMemory StencilEquation::memory(const Problem& problem, const BlockInfo& block) const {
  return stencil::StencilStepper::memory(info_, *model_.kernels[0], problem, block);
}

StepLimit StencilEquation::step_limit(const Problem& problem, const Cells& cells,
                                      const Fields& padded) const {
  double norm = 0;
  for (const Tap& tap : taps_of(model_.scalar, info_.radius, problem.grid)) {
    norm += std::abs(tap.weight);
  }
  Values values;
  std::vector<std::pair<std::size_t, const Values*>> fields;
  for (const Parameter& parameter : problem.parameters) {
    if (!parameter.uniform) fields.emplace_back(values.size(), &padded.at(parameter.name));
    values.push_back(parameter.uniform.value_or(0));
  }
  double least = INFINITY;
  for (std::size_t i = 0; i < (fields.empty() ? 1 : cells.padded_count()); ++i) {
    for (const auto& [place, field] : fields) values[place] = (*field)[i];
    least = std::min(least, model_.scalar.stable_step(values.data(), norm));
  }
  return {.longest = least};
}

}  // namespace adhex::model
