#include "model/monodomain.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "model/kernel/eigenvalues.hpp"
#include "model/kernel/monodomain_stepper.hpp"
#include "model/vectors.hpp"

namespace adhex::model {
namespace {

std::vector<ParameterInfo> shared_parameters(double threshold) {
  return {{"sigma_l", "S/m", {}, true, positive, "conductivity along the fibres"},
          {"sigma_t", "S/m", {}, true, positive, "conductivity across the fibres"},
          {"fibre_x", "1", 1, true, any_sign, "the fibre's x component"},
          {"fibre_y", "1", 0, true, any_sign, "the fibre's y component"},
          {"fibre_z", "1", 0, true, any_sign, "the fibre's z component"},
          {"chi", "1/mm", 140, true, positive, "membrane area for each volume of tissue"},
          {"cm", "uF/mm^2", 0.01, true, positive, "membrane capacitance"},
          {"threshold", "as v", threshold, false, any_sign, "voltage that counts as activation"}};
}

bool suits_uniform_kernels(const Problem& problem) {
  return std::all_of(problem.parameters.begin() + first_cell_parameter, problem.parameters.end(),
                     [](const Parameter& p) { return p.uniform && !p.differentiate; });
}

}  // namespace

Monodomain::Monodomain(const CompiledCell& cell)
    : cell_(cell),
      info_{.name = std::string(cell.summary.name),
            .version = std::string(cell.summary.version),
            .summary = std::string(cell.summary.summary),
            .round_steps = cell.summary.round_steps,
            .longest_step = cell.summary.longest_step,
            .parameters = shared_parameters(cell.summary.threshold)} {
  for (const CellState& state : cell.states) {
    info_.states.push_back({std::string(state.name), info_.states.empty(), state.initial});
  }
  for (const CellParameter& p : cell.parameters) {
    info_.parameters.push_back({std::string(p.name), std::string(p.unit), p.fallback, true, p.sign,
                                std::string(p.meaning)});
  }
}

std::unique_ptr<Stepper> Monodomain::stepper(const Problem& problem, const Cells& cells) const {
  ADHEX_CHECK(std::ranges::equal(problem.parameters, info_.parameters, {}, &Parameter::name,
                                 &ParameterInfo::name));
  ADHEX_CHECK(cells.depth() == problem.round_steps);
  const Vectors vectors = usable_vectors();
  const Kernels& kernels = *cell_.kernels[static_cast<int>(vectors)];
  const bool uniform = suits_uniform_kernels(problem);
  const KernelChoice choice{uniform ? kernels.advance_uniform : kernels.advance,
                            kernels.advance_tangent,
                            uniform ? kernels.reverse_uniform : kernels.reverse,
                            uniform ? kernels.gates_uniform : kernels.gates,
                            vectors,
                            cell_.tables};
  return std::make_unique<MonodomainStepper>(info_, choice, problem, cells);
}

std::uint64_t Monodomain::stored_cells(const Cells& cells) const { return Rows(cells).size(); }

StepperMemory Monodomain::memory(const Problem& problem, const BlockInfo& block) const {
  return MonodomainStepper::memory(info_, problem, block);
}

StepLimit Monodomain::step_limit(const Problem& problem, const Cells& cells,
                                 const Fields& padded) const {
  return {.diffusion = 4 * largest_eigenvalue(problem, cells, padded),
          .reaction = largest_stiffness(problem, cells, padded)};
}

double Monodomain::largest_stiffness(const Problem& problem, const Cells& cells,
                                     const Fields& padded) const {
  std::vector<PaddedValues> parameters;
  for (const Parameter& parameter : std::span(problem.parameters).subspan(first_cell_parameter)) {
    parameters.push_back(padded_values(parameter, cells, padded));
  }
  const bool varies = std::ranges::any_of(parameters, &PaddedValues::field);
  Values values(parameters.size());
  double largest = 0;
  for (std::size_t index = 0; index < (varies ? cells.padded_count() : 1); ++index) {
    std::ranges::transform(parameters, values.begin(), [&](auto p) { return p[index]; });
    largest = std::max(largest, cell_.scalar.stiffness(values.data()));
  }
  return largest;
}

}  // namespace adhex::model
