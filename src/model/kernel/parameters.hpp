// A block's copy of the parameters: the tissue's as padded vectors, for the elements, and the cell
// model's in the kernel's layout.
#pragma once

#include <vector>

#include "base/pages.hpp"
#include "model/kernel/elements.hpp"
#include "model/kernel/slice.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// A parameter where it lies: in the problem if it is uniform, and otherwise in `padded`.
PaddedValues padded_values(const Parameter& parameter, const Cells& cells, const Fields& padded);
TissueValues tissue_values(const Problem& problem, const Cells& cells, const Fields& padded);

class Parameters {
 public:
  Parameters(const Problem& problem, const Rows& rows);

  /// The doubles that the values, the direction and the sensitivities take.
  static std::size_t values_size(const Problem& problem, const BlockInfo& block);
  static std::size_t direction_size(const Problem& problem, const BlockInfo& block);
  static std::size_t differentiated_in_cell(const Problem& problem);

  void set(const Fields& padded);
  /// Returns the tissue's part, which points into `padded_direction`.
  TissueValues set_direction(const Fields& padded_direction);
  /// Gives each differentiated parameter of the cell model an array, from `arrays` on.
  void set_sensitivities(double* arrays);

  const TissueValues& tissue() const { return tissue_; }
  std::span<const CellParameterArrays> cell() const { return cell_; }

  Guarded guarded_of_cell() const;
  Guarded guarded_of_tissue() const;
  Guarded guarded_direction() const;

 private:
  CellValues lay_out(PaddedValues values, double*& room) const;

  const Problem& problem_;
  const Rows& rows_;
  Pages values_;
  std::size_t tissue_start_ = 0;  ///< In values_.
  Parity cell_parity_ = 0;
  Parity tissue_parity_ = 0;
  Pages direction_;
  Parity direction_parity_ = 0;
  TissueValues tissue_;
  std::vector<CellParameterArrays> cell_;
};

}  // namespace adhex::model
