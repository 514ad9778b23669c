#include "grid/grid.hpp"

namespace adhex {
namespace {

int floor_divide(std::int64_t a, std::int64_t b) {
  return static_cast<int>(a / b - (a % b < 0 ? 1 : 0));
}

}  // namespace

Point Grid::position(Index cell) const {
  cell = wrap(cell);
  Point point;
  for (int axis = 0; axis < 3; ++axis) point[axis] = origin[axis] + cell[axis] * spacing[axis];
  return point;
}

Box Grid::pad(const Box& box, int depth) const {
  Box padded = box;
  for (int axis = 0; axis < 3; ++axis) {
    if (thin(axis)) continue;
    padded.lo[axis] -= depth;
    padded.hi[axis] += depth;
    if (periodic[axis]) continue;
    padded.lo[axis] = std::max(padded.lo[axis], 0);
    padded.hi[axis] = std::min(padded.hi[axis], shape[axis]);
  }
  return padded;
}

Box Partition::box_at(Index place) const {
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    const std::int64_t granules = (grid.shape[axis] + granule - 1) / granule;
    box.lo[axis] = floor_divide(place[axis] * granules, counts[axis]) * granule;
    box.hi[axis] = floor_divide((place[axis] + 1) * granules, counts[axis]) * granule;
    if (granule > 1) box.hi[axis] = std::min(box.hi[axis], grid.shape[axis]);
  }
  return box;
}

Index Partition::place_of(Index cell) const {
  Index place;
  for (int axis = 0; axis < 3; ++axis) {
    const std::int64_t before = floor_divide(cell[axis], granule);
    place[axis] =
        floor_divide((before + 1) * counts[axis] - 1, (grid.shape[axis] + granule - 1) / granule);
  }
  return place;
}

BlockId Partition::block_at(Index place) const {
  for (int axis = 0; axis < 3; ++axis) {
    place[axis] -= floor_divide(place[axis], counts[axis]) * counts[axis];
  }
  return static_cast<BlockId>(blocks().index(place));
}

}  // namespace adhex
