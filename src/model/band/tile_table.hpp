// What the rule knows of a block's tiles, and of the layer round them.
#pragma once

#include <cstdint>
#include <vector>

#include "band/mask.hpp"
#include "grid/cells.hpp"
#include "model/guarded.hpp"

namespace adhex::model {

/// The offsets to a tile's neighbours, and to itself. Those at i and 26 - i are opposite.
inline constexpr Box neighbourhood{{-1, -1, -1}, {2, 2, 2}};

/// The depth of a tile that has no tissue, or no path to a cell that has not crossed.
inline constexpr int deepest = 1 << 20;

/// A tile's eight octants, and a set of them, with a bit for each in C order.
inline constexpr Box octants{{}, {2, 2, 2}};
using Octants = std::uint32_t;
inline constexpr Octants all_octants = 0xff;

/// What lingering.hpp keeps of a tile.
struct Lingering {
  int watched_until = -1;  ///< A little after the end of the last stimulus that covers it.
  int looked = 0;          ///< The period of the last look,
  int uncrossed = 0;       ///< the cells that had not crossed then,
  float height = 0;        ///< and how much of its way the highest of them had come.
  int periods = 0;         ///< For which it has lingered.
  int at_stimulus = 0;     ///< 1 if it has not been at rest since it was watched.
};

/// All times are periods. Only an owned tile has the last five.
struct TileRecord {
  int due = band::never;            ///< When it must wake, if it has tissue.
  Octants stirred = 0;              ///< Those that have been seen over the floor.
  int first_stirred = band::never;  ///< When the first of them was.
  /// A lower bound on the parts of a screening length from its far side to an uncrossed cell.
  int depth = deepest;
  /// When it learnt of tissue, near or far, in which a front may be slow. Only some models ask.
  int warned = band::never;
  int cells = 0;
  int uncrossed = 0;
  int first_crossing = band::never;
  int busy_until = 0;  ///< Its last crossing, or the end of the last stimulus near it.
  Lingering lingering;
};

struct TileTable {
  /// Before any stimulus.
  explicit TileTable(const Cells& cells)
      : owned(band::tiles_of(cells.owned())),
        around(owned.grown({1, 1, 1})),
        mask(band::Mask::around(cells.grid(), cells.owned())),
        records(around.size()) {
    owned.for_each([&](Index at) {
      TileRecord& tile = (*this)[at];
      cells.for_each_run(band::cells_of(at), [&](const CellRun& run) { tile.cells += run.count; });
      tile.uncrossed = tile.cells;
      if (tile.cells > 0) tile.depth = 0;
    });
  }

  TileRecord& operator[](Index tile) { return records[around.index(tile)]; }
  const TileRecord& operator[](Index tile) const { return records[around.index(tile)]; }

  Guarded guarded(std::optional<Parity> parity) const {
    Guarded all{"tiles", parity};
    for (const Box* box : {&owned, &around, &mask.tiles}) all.add(std::span(box, 1));
    all.add(mask.lives);
    all.add(records);
    all.add(std::span(&amplification, 1));
    return all;
  }

  Box owned;
  Box around;  ///< With one more layer, beyond walls too.
  band::Mask mask;
  std::vector<TileRecord> records;  ///< For `around`.
  double amplification = 1;         ///< See BandRule::amplification().
};

}  // namespace adhex::model
