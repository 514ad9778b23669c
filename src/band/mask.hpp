// When each of a block's tiles, and of the layer round them, is awake.
//
// A cell of a tile that is not awake is no tissue for that period: it is not stepped, and an
// element conducts only if all its corners are awake. Masses stay as they are. So no cell reads a
// sleeper, the matrix stays symmetric, and the reverse pass is the exact transpose of what was run.
#pragma once

#include <limits>
#include <vector>

#include "band/tiles.hpp"

namespace adhex::band {

inline constexpr int never = std::numeric_limits<int>::max();

/// A tile goes from asleep to awake to frozen, and never back. One without tissue never wakes.
struct Life {
  int wakes = never;    ///< Its first period.
  int freezes = never;  ///< The period after its last.

  bool awake(int period) const { return wakes <= period && period < freezes; }
  /// Whether it is awake in any of the periods [first, end).
  bool awake_in(int first, int end) const { return wakes < end && first < freezes; }
  bool operator==(const Life&) const = default;
};

/// The first sweep writes it: a period's part is final, for ghosts too, before its first step.
struct Mask {
  Box tiles;
  std::vector<Life> lives;  ///< In C order.

  static Box tiles_around(const Grid& grid, const Box& owned) {
    return tiles_of(grid.pad(owned, tile_side));
  }
  /// With every tile asleep.
  static Mask around(const Grid& grid, const Box& owned) {
    const Box tiles = tiles_around(grid, owned);
    return {tiles, std::vector<Life>(tiles.size())};
  }

  const Life& operator[](Index tile) const { return lives[tiles.index(tile)]; }
  Life& operator[](Index tile) { return lives[tiles.index(tile)]; }
};

}  // namespace adhex::band
