// What the rule knows of a block's tiles, and of the layer round them.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "band/mask.hpp"
#include "grid/cells.hpp"
#include "model/band/equal_bits.hpp"
#include "model/guarded.hpp"

namespace adhex::model {

/// The offsets to a tile's neighbours, and to itself. Those at i and 26 - i are opposite.
inline constexpr Box neighbourhood{{-1, -1, -1}, {2, 2, 2}};

/// The depth of a tile that has no tissue, or no path to a cell that has not crossed.
inline constexpr int deepest = 1 << 19;

/// A tile's eight octants, and a set of them, with a bit for each in C order.
inline constexpr Box octants{{}, {2, 2, 2}};
using Octants = std::uint32_t;
inline constexpr Octants all_octants = 0xff;

/// The cells of one. With a longer `side` it reaches further into its tile.
inline Box cells_of(Index tile, Index octant, int side = band::tile_side / 2) {
  const int shift = band::tile_side - side;
  const Index lo =
      band::cells_of(tile).lo + Index{octant[0] * shift, octant[1] * shift, octant[2] * shift};
  return {lo, lo + Index{side, side, side}};
}

inline std::size_t octant_of(Index cell) {
  const auto half = [&](int axis) { return cell[axis] % band::tile_side / (band::tile_side / 2); };
  return octants.index({half(0), half(1), half(2)});
}

/// What pace.hpp keeps of a tile's octants.
struct Timing {
  /// In periods after the tile was first stirred. It is 0 until the octant leaves rest.
  std::array<std::uint16_t, 8> deadlines{};
  std::array<std::uint8_t, 8> uncrossed{};
  int is_slow = 0;  ///< 1 if no front can keep its pace in the tile: see Pace::slowest_cell.
};

/// What lingering.hpp keeps of a tile.
struct Lingering {
  int watched_until = -1;  ///< A little after the end of the last stimulus that covers it.
  int looked = 0;          ///< The period of the last look,
  int uncrossed = 0;       ///< the cells that had not crossed then,
  float height = 0;        ///< and how much of its way the highest of them had come.
  int periods = 0;         ///< For which it has lingered.
  int at_stimulus = 0;     ///< 1 if it has not been at rest since it was watched.
};

/// All times are periods. Only an owned tile has the last seven.
struct TileRecord {
  int due = band::never;            ///< When it must wake, if it has tissue.
  Octants stirred = 0;              ///< Those that have been seen over the floor.
  int first_stirred = band::never;  ///< When the first of them was.
  /// A lower bound on the parts of a screening length from its far side to an uncrossed cell. A
  /// cell that is on time counts as further away: see Freezing::head_start().
  int depth = deepest;
  int short_depth = deepest;  ///< The same for the shortest waves, without that head start.
  /// When it learnt of tissue, near or far, in which a front may be slow. Only some models ask.
  int warned = band::never;
  int cells = 0;
  int uncrossed = 0;
  int first_crossing = band::never;
  int busy_until = 0;  ///< Its last crossing, or the end of the last stimulus near it.
  float spread = 0;    ///< Of its voltages, as it froze: see leak.hpp.
  Timing timing;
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
      octants.for_each([&](Index octant) {
        int count = 0;
        cells.for_each_run(cells_of(at, octant), [&](const CellRun& run) { count += run.count; });
        tile.timing.uncrossed[octants.index(octant)] = static_cast<std::uint8_t>(count);
        tile.cells += count;
      });
      tile.uncrossed = tile.cells;
      if (tile.cells > 0) tile.depth = tile.short_depth = 0;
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
    all.add(std::span(&risk, 1));
    return all;
  }

  Box owned;
  Box around;  ///< With one more layer, beyond walls too.
  band::Mask mask;
  std::vector<TileRecord> records;  ///< For `around`.
  double amplification = 1;         ///< See BandRule::amplification().
  Risk risk = 0;                    ///< See BandRule::risk().
};

}  // namespace adhex::model
