// One grid of tiles covers the job, whatever its blocks. A tile is asleep, awake or frozen, and
// that changes only between periods, whatever the rounds.
#pragma once

#include "grid/grid.hpp"

namespace adhex::band {

inline constexpr int tile_side = 8;
inline constexpr int period_steps = 8;

constexpr int period_of(int step) { return step / period_steps; }

/// Of a cell of the grid. Tiles never sleep where an axis is periodic.
constexpr Index tile_of(Index cell) {
  return {cell[0] / tile_side, cell[1] / tile_side, cell[2] / tile_side};
}

/// Those that hold any of `cells`.
inline Box tiles_of(const Box& cells) {
  if (cells.empty()) return {};
  return {tile_of(cells.lo), tile_of(cells.hi - Index{1, 1, 1}) + Index{1, 1, 1}};
}

/// The last tile along an axis may reach beyond the grid.
constexpr Box cells_of(Index tile) {
  const Index lo{tile[0] * tile_side, tile[1] * tile_side, tile[2] * tile_side};
  return {lo, lo + Index{tile_side, tile_side, tile_side}};
}

}  // namespace adhex::band
