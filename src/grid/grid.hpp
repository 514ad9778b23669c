// The grid, and its partition into blocks. Neither knows where a block is computed.
#pragma once

#include <array>
#include <cstdint>

#include "grid/box.hpp"

namespace adhex {

struct Grid {
  Index shape{1, 1, 1};
  Point spacing{1, 1, 1};  ///< mm
  Point origin{};
  std::array<bool, 3> periodic{};
  ADHEX_FIELDS(shape, spacing, origin, periodic)

  Box box() const { return {{}, shape}; }
  /// A sheet's axis of one cell. It is periodic and has no ghosts: a cell is its own neighbour.
  bool thin(int axis) const { return shape[axis] == 1; }
  bool wraps(int axis) const { return periodic[axis] || thin(axis); }

  /// The cell of the grid that an unwrapped coordinate stands for. Beyond a wall there is none,
  /// and the coordinate stays outside box().
  Index wrap(Index cell) const {
    for (int axis = 0; axis < 3; ++axis) {
      if (wraps(axis)) cell[axis] = (cell[axis] % shape[axis] + shape[axis]) % shape[axis];
    }
    return cell;
  }
  std::uint64_t global_index(Index cell) const { return box().index(wrap(cell)); }

  /// Where wrap(cell) is, in mm.
  Point position(Index cell) const;

  /// `box` grown by `depth`, except along thin axes and beyond walls.
  Box pad(const Box& box, int depth) const;
};

/// A block's place in C order among all blocks, empty ones included.
using BlockId = std::uint32_t;

/// Cuts each axis at multiples of `granule`, into `counts` parts of as many granules or one more.
struct Partition {
  Grid grid;
  Index counts{1, 1, 1};
  int granule = 1;  ///< Over 1 only without periodic axes. The last may be short.

  Box blocks() const { return {{}, counts}; }
  /// The cells of the block at `place`, which may lie beyond a periodic seam.
  Box box_at(Index place) const;
  Box box(BlockId block) const { return box_at(blocks().cell(block)); }
  /// The place of the block that holds the unwrapped `cell`.
  Index place_of(Index cell) const;
  /// The block that a place beyond a periodic seam is an image of.
  BlockId block_at(Index place) const;
};

}  // namespace adhex
