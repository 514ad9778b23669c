// Trilinear interpolation from the coarse grid to one block's cells, and the transpose of that.
//
// Every corner of a fine cell's coarse element has some share in it. The coarse tissue is all cells
// that have any, so a wall of any thickness keeps whole elements, and stays in one piece.
#pragma once

#include <array>
#include <vector>

#include "grid/cells.hpp"
#include "model/guarded.hpp"

namespace adhex::fit {

/// The coarse cells that have a share in a box of fine ones. A vector with a value for each of
/// them, tissue or not, is "framed".
Box frame_of(const Box& fine, const Grid& coarse, const Index& stride);

class Transfer {
 public:
  /// `fine` must outlive it.
  Transfer(const Cells& fine, const Grid& coarse, const Index& stride);
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;

  const Box& frame() const { return frame_; }
  /// From a framed vector to an owned one, and the transpose. Both throw halo::Corrupted if a bit
  /// of its tables has flipped.
  Values prolong(const Values& framed) const;
  Values restrict(const Values& owned) const;

 private:
  /// A fine cell's place along one axis.
  struct Place {
    int element;  ///< From the start of frame_.
    double fraction;
  };

  /// The four that surround a run of fine cells: where each begins, and its share.
  using FrameRows = std::array<std::pair<std::size_t, double>, 4>;

  template <class Visit>
  void for_each_run(Visit visit) const;

  const Cells& fine_;
  Box frame_;
  std::array<std::vector<Place>, 3> places_;
  model::Guarded tables_{"places on the coarse grid"};
};

}  // namespace adhex::fit
