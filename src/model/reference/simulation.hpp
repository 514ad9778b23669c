// The reference's time stepping and its adjoint, one cell after another.
#pragma once

#include <vector>

#include "base/exact_sum.hpp"
#include "model/band/rule.hpp"
#include "model/cell_model.hpp"
#include "model/equation.hpp"
#include "model/reference.hpp"
#include "model/reference/mesh.hpp"
#include "model/sources.hpp"

namespace adhex::model::reference {

/// An input as an owned vector.
Values input_field(const ReferenceInputs& inputs, const std::string& name, const Cells& cells);

/// For each cell, its cell model's states, or their adjoints. The voltage comes first.
using State = Values;

State initial_state(const EquationInfo& info, const Cells& cells);

/// For each cell, all of the parameters.
Values parameters_by_cell(const Problem& problem, const Cells& cells,
                          const ReferenceInputs& inputs);
/// The differentiated parameters' columns of such a table.
Fields gradient_fields(const Problem& problem, const Values& table);

struct Source {
  Stimulus stimulus;
  std::vector<std::pair<std::size_t, double>> cells;  ///< Each with its share.
  std::vector<Paced> paced;                           ///< For each of them, if it is smooth.
};
std::vector<Source> sources_of(const Beat& beat, const Cells& cells, const ReferenceInputs& inputs);
/// Each cell's sum of the stimuli.
Values amplitudes(const std::vector<Source>& sources, std::size_t cells, int step, double dt);

class Simulation {
 public:
  /// All arguments must outlive it. `cells` own the whole grid.
  Simulation(const Problem& problem, const Equation& equation, const Cells& cells,
             const ReferenceInputs& inputs);

  /// Sets the beat's stimuli, and returns the initial state. Only the cells that `rule` has awake
  /// take part, or all if it is null.
  State start(const Beat& beat, const BandRule* rule);
  void advance(State& state, int step);
  /// The Mesh's product with the voltage before that step.
  const Values& last_product() const { return mesh_.last_product(); }
  /// Takes `adjoint` back through the step that began at `state`, and adds to the gradient.
  /// `by_product` is the loss's own derivative by that step's product, or is empty.
  void reverse(const State& state, int step, const Values& by_product, State& adjoint);
  /// What the edges of the band lose of the `adjoint` before this step.
  Leak leak(int step, const State& adjoint) const;
  /// How many cells took part in the latest step.
  std::size_t awake_cells() const { return awake_cells_; }

  /// Where a cell's voltage is in a State.
  std::size_t voltage(std::size_t cell) const { return cell * info_.states.size(); }
  double threshold(std::size_t cell) const { return parameters(cell)[threshold_parameter]; }

  /// The gradient by each differentiated parameter, summed over all calls of reverse().
  Fields gradients() const;
  /// The same by the numbers of the sources of the beat that was started last.
  Values source_gradient() const;

 private:
  const double* parameters(std::size_t cell) const { return &parameters_[cell * width_]; }
  std::array<int, tissue_parameters> tissue_order() const;
  std::vector<Components> diffusivities() const;
  Values voltages(const State& state) const;
  void pull_sources(int step, const State& adjoint);
  Values recent_gradient() const;
  void add_recent_to_total();
  void enter(const band::Mask* mask, int period);
  void wake(State& state, int period) const;

  const Problem& problem_;
  const EquationInfo& info_;
  const ScalarCell& cell_model_;
  const Cells& cells_;
  const ReferenceInputs& inputs_;
  std::size_t width_;  ///< The number of parameters.
  Values parameters_;  ///< For each cell, all of them.
  /// Likewise the gradient of the last few steps. The tissue's part is still in the mesh.
  Values recent_;
  Values total_;        ///< That of all other steps.
  Values total_error_;  ///< What its additions have rounded away.
  Values rates_;
  Mesh mesh_;
  std::vector<Source> sources_;
  std::vector<ExactSum> by_numbers_;
  const Beat* beat_ = nullptr;
  const BandRule* rule_ = nullptr;
  std::optional<std::pair<const band::Mask*, int>> entered_;  ///< What `awake_` is for.
  std::vector<bool> awake_;
  std::size_t awake_cells_ = 0;
};

}  // namespace adhex::model::reference
