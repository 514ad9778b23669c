// An explicit equation that is given by a stencil model. Its readout is traces at receivers.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "model/equation.hpp"
#include "model/stencil/stretch.hpp"
#include "model/stencil_model.hpp"

namespace adhex::model {

/// A stencil model with its types erased. ADHEX_STENCIL_MODEL makes one.
struct CompiledStencil {
  StencilSummary summary;
  std::span<const CellState> states;
  std::span<const CellParameter> parameters;
  ScalarStencil scalar;
  std::array<const stencil::Kernels*, 3> kernels;  ///< By Vectors.
};

struct Tap {
  Index offset;
  double weight;
};

/// The weights that are not 0, in the order of their sum. Along a thin axis a cell is its own
/// neighbour, so those that fall on one cell are one tap. There is at least one.
std::vector<Tap> taps_of(const ScalarStencil& model, int radius, const Grid& grid);

class StencilEquation final : public Equation {
 public:
  explicit StencilEquation(const CompiledStencil& model);

  const EquationInfo& info() const override { return info_; }
  std::unique_ptr<Stepper> stepper(const Problem& problem, const Cells& cells) const override;
  std::uint64_t stored_cells(const Cells& cells) const override;
  StepperMemory memory(const Problem& problem, const BlockInfo& block) const override;
  StepLimit step_limit(const Problem& problem, const Cells& cells,
                       const Fields& padded) const override;
  const ScalarStencil* scalar_stencil() const override { return &model_.scalar; }

 private:
  CompiledStencil model_;
  EquationInfo info_;
};

}  // namespace adhex::model
