// The monodomain equation: a voltage that diffuses through tissue, and a cell model at each cell.
#pragma once

#include <array>
#include <span>

#include "model/cell_model.hpp"
#include "model/equation.hpp"
#include "model/kernel/slice.hpp"
#include "model/numbers/built_tables.hpp"

namespace adhex::model {

/// A cell model with its types erased. ADHEX_CELL_MODEL makes one.
struct CompiledCell {
  CellSummary summary;
  std::span<const CellState> states;
  std::span<const CellParameter> parameters;
  ScalarCell scalar;
  std::array<const Kernels*, 3> kernels;  ///< By Vectors.
  const BuiltTables* tables;
};

class Monodomain final : public Equation {
 public:
  explicit Monodomain(const CompiledCell& cell);

  const EquationInfo& info() const override { return info_; }
  std::unique_ptr<Stepper> stepper(const Problem& problem, const Cells& cells) const override;
  std::uint64_t stored_cells(const Cells& cells) const override;
  StepperMemory memory(const Problem& problem, const BlockInfo& block) const override;
  StepLimit step_limit(const Problem& problem, const Cells& cells,
                       const Fields& padded) const override;
  const ScalarCell* scalar_cell() const override { return &cell_.scalar; }

 private:
  double largest_stiffness(const Problem& problem, const Cells& cells, const Fields& padded) const;

  CompiledCell cell_;
  EquationInfo info_;
};

}  // namespace adhex::model
