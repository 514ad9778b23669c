// A block's copy of the cell model's parameters, in the kernel's layout.
#pragma once

#include <vector>

#include "base/pages.hpp"
#include "model/kernel/rows.hpp"
#include "model/kernel/slice.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// A parameter, by the place of a cell in a padded vector.
struct PaddedValues {
  const double* values = nullptr;
  bool field = false;

  double operator[](std::size_t index) const { return values[field ? index : 0]; }
};

/// A parameter where it lies: in the problem if it is uniform, and otherwise in `padded`.
PaddedValues padded_values(const Parameter& parameter, const Cells& cells, const Fields& padded);
/// Its change along a direction, which is 0 unless it is differentiated.
PaddedValues padded_change(const Parameter& parameter, const Cells& cells, const Fields& direction);

class Parameters {
 public:
  Parameters(const Problem& problem, const Rows& rows);

  /// The doubles that the values, the direction and the sensitivities take.
  static std::size_t values_size(const Problem& problem, const BlockInfo& block);
  static std::size_t direction_size(const Problem& problem, const BlockInfo& block);
  static std::size_t differentiated_in_cell(const Problem& problem);

  void set(const Fields& padded);
  void set_direction(const Fields& padded_direction);
  /// Gives each differentiated parameter of the cell model an array, from `arrays` on.
  void set_sensitivities(double* arrays);

  std::span<const CellParameterArrays> cell() const { return cell_; }

  Guarded guarded() const;
  Guarded guarded_direction() const;

 private:
  CellValues lay_out(PaddedValues values, double*& room) const;

  const Problem& problem_;
  const Rows& rows_;
  Pages values_;
  Parity cell_parity_ = 0;
  Pages direction_;
  Parity direction_parity_ = 0;
  std::vector<CellParameterArrays> cell_;
};

}  // namespace adhex::model
