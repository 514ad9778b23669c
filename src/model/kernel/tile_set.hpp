// Some of the tiles that a block's padded cells lie in.
#pragma once

#include <vector>

#include "band/mask.hpp"
#include "model/kernel/rows.hpp"
#include "model/kernel/slice.hpp"

namespace adhex::model {

class TileSet {
 public:
  /// With all tiles, or none.
  TileSet(const Rows& rows, bool full);
  /// With those that are awake.
  TileSet(const Rows& rows, const band::Mask& mask, int period);

  /// The layer of tiles that holds plane x, from 0 on.
  int layer_of(int x) const { return (x + shift_[0]) / band::tile_side; }
  std::span<const std::uint8_t> layer(int x) const {
    return {row(x, -shift_[1]), static_cast<std::size_t>(tiles_.extent(1)) * tiles_.extent(2)};
  }
  /// For each tile of a full row, whether it is in the set.
  const std::uint8_t* row(int x, int y) const {
    return &flags_[tiles_.index({layer_of(x), (y + shift_[1]) / band::tile_side, 0})];
  }
  /// A bit for each lane that is in the set, of the row's line that holds z.
  unsigned lanes(const std::uint8_t* row, unsigned z) const {
    const std::uint8_t* tile = row + z / line_width;
    return tile[0] * low_lanes_ | tile[shift_[2] != 0 ? 1 : 0] * (0xff ^ low_lanes_);
  }
  /// Whether any lane of the cell's line is.
  bool reaches(Index local) const { return lanes(row(local[0], local[1]), local[2]) != 0; }

  /// Whole lines of a row, among which are all that reach the set.
  Range span_of_row(int x, int y) const;

  /// One for each tile, 0 or 1.
  std::span<std::uint8_t> flags() { return flags_; }
  std::span<const std::uint8_t> flags() const { return flags_; }
  bool full() const { return std::ranges::count(flags_, 0) == 0; }
  std::size_t count() const { return std::ranges::count(flags_, 1); }
  void add(const TileSet& other);
  void add_to(Guarded& guarded) const;
  Parity parity() const;

 private:
  Index shift_;         ///< From a tile's lowest corner to the local origin.
  unsigned low_lanes_;  ///< Those of a line that lie in its first tile.
  Box tiles_;
  std::vector<std::uint8_t> flags_;
};

}  // namespace adhex::model
