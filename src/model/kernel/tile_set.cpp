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
  const Box row_starts{padded.lo, {padded.hi[0], padded.hi[1], padded.lo[2] + 1}};
  const std::size_t stride = tiles_.index(rows.along_axes({0, 0, 1}));
  const std::size_t length = padded.extent(2);
  row_starts.for_each([&](Index first) {
    std::uint8_t* const flags = &flags_[tiles_.index(rows.along_axes(first - padded.lo))];
    const band::Life* const lives = &mask[first];
    for (std::size_t i = 0; i < length; ++i) flags[i * stride] = lives[i].awake(period) ? 1 : 0;
  });
}

Range TileSet::span_of_row(int x, int y) const {
  const std::uint8_t* const flags = row(x, y);
  Range tiles{0, tiles_.extent(2)};
  while (tiles.size() > 0 && flags[tiles.begin] == 0) ++tiles.begin;
  while (tiles.size() > 0 && flags[tiles.end - 1] == 0) --tiles.end;
  if (tiles.size() == 0) return {};
  const int shifted = shift_[2] != 0 ? 1 : 0;
  return {std::max(tiles.begin - shifted, 0) * line_width,
          std::min(tiles.end, tiles_.extent(2) - shifted) * line_width};
}

void TileSet::add(const TileSet& other) {
  std::ranges::transform(flags_, other.flags_, flags_.begin(), std::bit_or{});
}

void TileSet::add_to(Guarded& guarded) const {
  guarded.add(flags_);
  guarded.add(std::span(&shift_, 1));
  guarded.add(std::span(&low_lanes_, 1));
  guarded.add(std::span(&tiles_, 1));
}

Parity TileSet::parity() const {
  Guarded all;
  add_to(all);
  return all.actual_parity();
}

}  // namespace adhex::model
