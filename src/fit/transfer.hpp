// Trilinear interpolation from a block's coarse twin to its own cells, and the transpose of that.
//
// Every corner of a fine cell's coarse element has some share in it. The coarse tissue is all cells
// that have any, so a wall of any thickness keeps whole elements, and stays in one piece.
#pragma once

#include <array>
#include <vector>

#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::fit {

class Transfer {
 public:
  /// `fine` must outlive it. `coarse` is the problem that coarsened() made with this `stride`.
  Transfer(const Cells& fine, const model::Problem& coarse, BlockId block, const Index& stride);

  /// From a padded vector of the twin's cells, with its ghosts filled, to an owned one.
  Values prolong(const Cells& coarse, const Values& padded) const;
  /// The transpose. Its ghosts have yet to be added to their owners.
  Values restrict(const Cells& coarse, const Values& owned) const;

 private:
  /// A fine cell's place along one axis.
  struct Place {
    int element;  ///< From the start of frame_.
    double fraction;
    int reaches;  ///< The side, -1 or 1, on which the element leaves the block; or 0.
  };
  struct Axis {
    std::vector<Place> nearest;
    std::vector<Place> inner;  ///< In an element that does not leave the block.
  };

  template <class Visit>
  void for_each_share(Visit visit) const;

  const Cells& fine_;
  Box frame_;  ///< The twin's cells, and one layer of its ghosts.
  std::array<Axis, 3> axes_;
  /// By the sides that an element reaches to, whether all the blocks that it touches have cells.
  std::array<bool, 27> whole_{};
};

}  // namespace adhex::fit
