// Which recorded points a fit takes, and which of a map's cells are one point.
#pragma once

#include <optional>
#include <vector>

#include "model/problem.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

Index nearest_cell(const Grid& grid, const Point& position);

/// Those of any box of the grid.
Cells cells_of(const Grid& grid, const Box& box, const std::optional<Field>& mask);

/// The cells in and next to one block that a stimulus covers or touches. The stimulus decides their
/// times, not the tissue, and a time jumps where its cell only just reaches the threshold.
class PacedCells {
 public:
  explicit PacedCells(const Cells& cells);

  void add_shape(const model::Stimulus& stimulus);
  void add_region(const Field& region);

  bool has(const Index& cell) const { return paced_[box_.index(cell)]; }
  /// By the cell that it is nearest to.
  bool has(const model::Electrode& electrode) const;

 private:
  void add_around(const Index& cell);

  const Cells& cells_;
  Box box_;
  std::vector<bool> paced_;
};

/// The block's piece of model::pixels_name(), for a map that is resampled.
Values pixels_of(const Image& map, const Cells& cells);

}  // namespace adhex::setup
