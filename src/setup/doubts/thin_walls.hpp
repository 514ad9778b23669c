// Walls in a mask that a wide stencil reaches across.
#pragma once

#include "grid/cells.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

struct ThinWalls {
  std::uint64_t cells = 0;  ///< Those that read a cell beyond one.
  int thickness = 0;        ///< Of the thinnest, in cells.
  Index first{};            ///< The first cell beside one so thin.

  void add(const ThinWalls& other);
};

/// Among the owned cells. A corner or a small obstacle is no wall: there is a way round it within
/// the stencil's own reach.
ThinWalls find_thin_walls(const Cells& cells, int radius);

}  // namespace adhex::setup
