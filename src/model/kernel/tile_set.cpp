#include "model/kernel/tile_set.hpp"

#include "base/error.hpp"

namespace adhex::model {

TileSet::TileSet(const Rows& rows, bool full) : shift_(rows.along_axes(rows.cell({}))) {
  for (int& shift : shift_) shift &= band::tile_side - 1;
  tiles_ = band::tiles_of({{}, {rows.planes() + shift_[0], rows.rows() + shift_[1], rows.width()}});
  flags_.assign(tiles_.size(), full ? 1 : 0);
}

TileSet::TileSet(const Rows& rows, const band::Mask& mask, int period) : TileSet(rows, false) {
  ADHEX_CHECK(shift_[2] == 0);
  std::uint8_t* flag = flags_.data();
  // Only thin axes change places, so both boxes have the same C order.
  band::tiles_of(rows.cells().padded()).for_each([&](Index tile) {
    *flag++ = mask[tile].awake(period) ? 1 : 0;
  });
}

void TileSet::add(const TileSet& other) {
  std::ranges::transform(flags_, other.flags_, flags_.begin(), std::bit_or{});
}

}  // namespace adhex::model
