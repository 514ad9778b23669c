#include "setup/doubts/thin_walls.hpp"

#include <tuple>
#include <vector>

namespace adhex::setup {
namespace {

Index moved(Index cell, int axis, int by) {
  cell[axis] += by;
  return cell;
}

/// Whether simulated cells lead from one to the other within `radius` of the first.
bool connected(const Cells& cells, Index from, Index to, int radius) {
  const Box near = cells.grid().pad({from, from + Index{1, 1, 1}}, radius);
  std::vector<bool> seen(near.size());
  seen[near.index(from)] = true;
  std::vector<Index> front{from};
  for (std::size_t i = 0; i < front.size(); ++i) {
    for (int way = 0; way < 6; ++way) {
      const Index next = moved(front[i], way / 2, way % 2 == 0 ? 1 : -1);
      if (next == to) return true;
      if (!near.contains(next) || seen[near.index(next)] || !cells.simulated(next)) continue;
      seen[near.index(next)] = true;
      front.push_back(next);
    }
  }
  return false;
}

/// Of the wall that follows the cell along an axis, or 0 if no thin one does.
int thickness_after(const Cells& cells, Index cell, int axis, int radius) {
  if (cells.grid().thin(axis)) return 0;
  for (int gap = 0; gap < radius; ++gap) {
    const Index beyond = moved(cell, axis, gap + 1);
    if (!cells.simulated(beyond)) continue;
    return gap == 0 || connected(cells, cell, beyond, radius) ? 0 : gap;
  }
  return 0;
}

}  // namespace

void ThinWalls::add(const ThinWalls& other) {
  if (other.cells == 0) return;
  if (cells == 0 || std::tie(other.thickness, other.first) < std::tie(thickness, first)) {
    thickness = other.thickness;
    first = other.first;
  }
  cells += other.cells;
}

ThinWalls find_thin_walls(const Cells& cells, int radius) {
  ThinWalls found;
  cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
    for (int axis = 0; axis < 3; ++axis) {
      const int thickness = thickness_after(cells, cell, axis, radius);
      if (thickness > 0) return found.add({1, thickness, cell});
    }
  });
  return found;
}

}  // namespace adhex::setup
