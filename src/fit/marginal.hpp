// What the recordings say of one fitted field, once the others have explained all that they can.
//
// The misfit's curvature by the levels of a small patch is a matrix, with a row for each *part*: a
// field has one, and the fibres have three. A field's own entry says whether a change would show if
// all the others were known. They are not, so it counts only with its Schur complement.
#pragma once

#include <span>
#include <vector>

#include "grid/cells.hpp"

namespace adhex::fit {

/// The place of the product of the parts i >= j in a lower triangle, row by row.
constexpr std::size_t triangle_place(std::size_t i, std::size_t j) { return i * (i + 1) / 2 + j; }

/// For one cell at a time. Curvatures are in units in which 1 is a change that just shows, and that
/// is also how far any other field is expected to be off.
class Marginals {
 public:
  /// `parts` has the number of parts of each field.
  explicit Marginals(std::span<const int> parts);

  /// Replaces each field's own curvature by its marginal one. `products` is a lower triangle of the
  /// mean products of the parts' slopes, of which only the correlations count.
  void reduce(std::span<const double> products, std::span<double> curvatures);

 private:
  void scale(std::span<const double> products, std::span<const double> curvatures);
  double complement_of(std::size_t field);

  std::vector<std::size_t> field_of_;  ///< For each part.
  Values matrix_;                      ///< Square, over the parts.
  Values work_;
};

}  // namespace adhex::fit
