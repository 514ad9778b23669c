#include "model/band/pace.hpp"

#include <algorithm>

#include "model/band/share_tiles.hpp"

namespace adhex::model {
namespace {

int lateness(const TileRecord& tile, std::size_t octant, int period) {
  const int deadline = tile.timing.deadlines[octant];
  return deadline == 0 ? 0 : std::max(period - tile.first_stirred - deadline, 0);
}

Octants untimed(const Timing& timing) {
  Octants found = 0;
  for (std::size_t i = 0; i < octants.size(); ++i)
    found |= timing.uncrossed[i] > 0 && timing.deadlines[i] == 0 ? 1U << i : 0;
  return found;
}

}  // namespace

void set_deadlines(int period, int allowed, const std::function<bool(const Box&)>& has_left_rest,
                   TileTable& tiles) {
  const auto is_watched = [&](Index at) {
    return tiles[at].stirred != 0 && untimed(tiles[at].timing) != 0;
  };
  const auto left_in = [&](Index at) {
    Octants left = untimed(tiles[at].timing) & tiles[at].stirred;
    for (std::size_t i = 0; i < octants.size(); ++i) {
      if ((left >> i & 1) != 0 && !has_left_rest(cells_of(at, octants.cell(i)))) left ^= 1U << i;
    }
    return left;
  };
  for (const auto& [at, left] : judge_tiles(tiles.owned, is_watched, left_in)) {
    TileRecord& tile = tiles[at];
    const int deadline = std::clamp(period + allowed - tile.first_stirred, 1, UINT16_MAX);
    for (std::size_t i = 0; i < octants.size(); ++i) {
      if ((left >> i & 1) != 0) tile.timing.deadlines[i] = static_cast<std::uint16_t>(deadline);
    }
  }
}

bool is_overdue(const TileRecord& tile, int period) {
  for (std::size_t i = 0; tile.stirred != 0 && i < octants.size(); ++i) {
    if (tile.timing.uncrossed[i] > 0 && lateness(tile, i, period) > 0) return true;
  }
  return false;
}

int note_crossing(TileRecord& tile, Index cell, int period) {
  --tile.uncrossed;
  tile.first_crossing = std::min(tile.first_crossing, period);
  tile.busy_until = std::max(tile.busy_until, period);
  --tile.timing.uncrossed[octant_of(cell)];
  return lateness(tile, octant_of(cell), period);
}

}  // namespace adhex::model
