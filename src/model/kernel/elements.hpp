// A block's elements: their coefficients from the tissue's parameters, and the transpose of that,
// which takes the coefficients' sensitivities back to each cell's parameters.
#pragma once

#include <array>
#include <vector>

#include "base/pages.hpp"
#include "model/kernel/pencils.hpp"
#include "model/tissue.hpp"

namespace adhex::model {

/// A parameter, by the place of a cell in a padded vector.
struct PaddedValues {
  const double* values = nullptr;
  bool field = false;

  double operator[](std::size_t index) const { return values[field ? index : 0]; }
};

/// In the equation's order. A gradient is null unless it is wanted.
using TissueValues = std::array<PaddedValues, tissue_parameters>;
using TissueGradients = std::array<double*, tissue_parameters>;

class Elements {
 public:
  explicit Elements(const Pencils& pencils);

  /// Whether the element at `offset` is active and lies wholly within the padded box.
  bool active(std::size_t offset) const {
    return (active_[offset / pencil_width] >> offset % pencil_width & 1) != 0;
  }

  /// Each writes an array of Tensors.
  void assemble(const TissueValues& tissue, double* coefficients) const;
  void assemble_changes(const TissueValues& tissue, const TissueValues& direction,
                        double* changes) const;

  /// Adds to the padded gradients. It leaves `sensitivities` zero.
  void fold(const TissueValues& tissue, double* sensitivities,
            const TissueGradients& gradients) const;

 private:
  void assemble_from(const auto& cell_tensor, double* tensors) const;
  void sum_corners(int x, double* coefficients) const;
  void spread_to_corners(int x, double* sensitivities) const;
  void scale(const Run& run, double* tensors, double factor) const;

  const Pencils& pencils_;
  std::vector<std::uint8_t> active_;  ///< A bit for each lane.
  std::array<double, tensor_lines> scales_;
  std::array<int, tissue_parameters> order_;  ///< The parameter for each of diffusivity()'s.
};

/// The largest eigenvalue of any element's D[a][b] / (h_a h_b), from above and within rounding.
double largest_eigenvalue(std::span<const double> coefficients);

}  // namespace adhex::model
