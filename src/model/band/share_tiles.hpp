// Reading a tile's voltages waits for memory, so the rule shares that with the thread's helpers.
#pragma once

#include <vector>

#include "band/tiles.hpp"
#include "model/kernel/planes.hpp"

namespace adhex::model {

/// Each tile of `all` that is `chosen`, with judge(tile). Several threads may judge at once.
auto judge_tiles(const Box& all, const auto& chosen, const auto& judge) {
  std::vector<std::pair<Index, decltype(judge(Index{}))>> tiles;
  all.for_each([&](Index at) {
    if (chosen(at)) tiles.push_back({at, {}});
  });
  share_planes({0, static_cast<int>(tiles.size())},
               std::ssize(tiles) * band::tile_side * band::tile_side,
               [&](int i) { tiles[i].second = judge(tiles[i].first); });
  return tiles;
}

}  // namespace adhex::model
