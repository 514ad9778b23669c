#include "model/kernel/tile_set.hpp"

namespace adhex::model {

TileSet::TileSet(const Rows& rows, bool full) : shift_(rows.along_axes(rows.cell({}))) {
  for (int& shift : shift_) shift &= band::tile_side - 1;
  low_lanes_ = 0xff >> shift_[2];
  tiles_ = band::tiles_of({{}, shift_ + Index{rows.planes(), rows.rows(), rows.width()}});
  flags_.assign(tiles_.size(), full ? 1 : 0);
}

TileSet::TileSet(const Rows& rows, const band::Mask& mask, int period) : TileSet(rows, false) {
  const Box padded = band::tiles_of(rows.cells().padded());
  padded.for_each([&](Index tile) {
    flags_[tiles_.index(rows.along_axes(tile - padded.lo))] = mask[tile].awake(period) ? 1 : 0;
  });
}

void TileSet::add(const TileSet& other) {
  std::ranges::transform(flags_, other.flags_, flags_.begin(), std::bit_or{});
}

}  // namespace adhex::model
