// A block's elements: their coefficients from the tissue's parameters, and the transpose of that,
// which takes the coefficients' sensitivities back to each cell's parameters.
#pragma once

#include <array>
#include <vector>

#include "base/pages.hpp"
#include "model/kernel/selection.hpp"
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
  /// Both must outlive it.
  Elements(const Rows& rows, const Lists& stored);

  /// Of all arrays of Tensors from now on. At first it is solid.
  void set_form(Form form) { form_ = form; }

  /// Its constants.
  void add_to(Guarded& guarded) const {
    guarded.add(scales_);
    guarded.add(order_);
    guarded.add(std::span(&form_, 1));
  }

  /// Each writes an array of Tensors.
  void assemble(const TissueValues& tissue, double* coefficients) const;
  void assemble_changes(const TissueValues& tissue, const TissueValues& direction,
                        double* changes) const;

  /// How a fold has changed the parities of its arrays.
  struct Folded {
    Parity sensitivities = 0;
    Parity gradients = 0;
  };
  /// Adds to the padded gradients. It leaves `sensitivities` zero, which they must be
  /// already outside the selection.
  Folded fold(const Selection& selection, const TissueValues& tissue, double* sensitivities,
              const TissueGradients& gradients) const;

 private:
  /// The record of the line at `offset`, in an array of Tensors.
  double* record_of(double* tensors, std::ptrdiff_t offset) const {
    return tensors + offset * record_lines(form_);
  }
  void assemble_from(const auto& cell_tensor, double* tensors) const;
  void sum_corners(int x, double* coefficients) const;
  void spread(std::span<const Line> lines, double* plane, const auto& add, const auto& next) const;
  void spread_in_plane(std::span<const Line> lines, double* plane) const;
  void scale(const Line& line, double* plane, double factor) const;

  const Rows& rows_;
  const Lists& stored_;
  Form form_ = Form::solid;
  /// What each member of a Tensor is multiplied by, for the grid's spacing.
  std::array<double, tensor_members> scales_;
  std::array<int, tissue_parameters> order_;  ///< The parameter for each of diffusivity()'s.
};

/// The largest eigenvalue of any solid element's D[a][b] / (h_a h_b), from above and within
/// rounding.
double largest_eigenvalue(std::span<const double> coefficients);
/// What takes its place with nodal quadrature: the trace, or up to 4/3 of it with oblique fibres.
double largest_nodal_eigenvalue(std::span<const double> coefficients);

}  // namespace adhex::model
