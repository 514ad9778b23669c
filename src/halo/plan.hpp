// The plan of a ghost fill: box-to-box copies, found by intersecting boxes. Faces, edges, corners,
// periodic images and ghosts deeper than a neighbour are all just copies.
#pragma once

#include <vector>

#include "grid/grid.hpp"

namespace adhex::halo {

/// The two copies between a block and one image of a neighbour, in the block's coordinates. The
/// neighbour's plan has the same link with the opposite direction and the boxes swapped.
struct Link {
  BlockId neighbour;
  Index direction;  ///< From this block's place to the image's, in blocks.
  Box ghost;        ///< This block's ghosts that the neighbour owns.
  Box edge;         ///< This block's cells that are the neighbour's ghosts.
};

/// A block's links for ghosts `depth` deep, sorted by direction: the order of all additions.
std::vector<Link> plan(const Partition& partition, BlockId block, int depth);

}  // namespace adhex::halo
