#include "setup/cutters/coarse_cuts.hpp"

#include <atomic>

#include "formats/parallel.hpp"
#include "setup/cutters/fitted_points.hpp"
#include "setup/doubts/islands.hpp"

namespace adhex::setup {
namespace {

// In coarse elements along each axis: those whose tissue is read together, and those whose ways
// round are looked for together.
constexpr int chunk_side = 24;
constexpr int group_side = 4;

/// The parts of `box` with sides of at most `side`.
std::vector<Box> parts_of(const Box& box, int side) {
  Box places;
  for (int axis = 0; axis < 3; ++axis) places.hi[axis] = (box.extent(axis) + side - 1) / side;
  std::vector<Box> parts;
  places.for_each([&](Index place) {
    const Index first = box.lo + Index{side * place[0], side * place[1], side * place[2]};
    parts.push_back(Box{first, first + Index{side, side, side}}.intersect(box));
  });
  return parts;
}

class CutFinder {
 public:
  CutFinder(const Grid& grid, const Index& stride) : grid_(grid), stride_(stride) {}

  bool finds_in(const Box& chunk, const std::optional<Field>& mask) const {
    const Cells cells = cells_of(grid_, window_of(chunk), mask);
    std::vector<CellRun> runs;
    cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
      if (cells.element_active(cell)) append_cell(runs, cell);
    });
    const Islands elements(grid_, std::move(runs));
    for (const Box& group : parts_of(chunk, group_side)) {
      const Islands near = elements.within(window_of(group));
      if (near.count() < 2) continue;
      for (const Box& coarse : parts_of(group, 1)) {
        if (has_two(near, support_of(coarse))) return true;
      }
    }
    return false;
  }

 private:
  /// The job's elements with a corner that has a share in a corner of these coarse ones.
  Box support_of(const Box& coarse) const {
    Box box;
    for (int axis = 0; axis < 3; ++axis) {
      const int stride = stride_[axis];
      box.lo[axis] = coarse.lo[axis] * stride - (stride + 1) / 2 - 1;
      box.hi[axis] = (coarse.hi[axis] + 2) * stride - (stride + 1) / 2;
    }
    return box.intersect(grid_.box());
  }
  Box window_of(const Box& coarse) const { return support_of(coarse.grown({1, 1, 1})); }

  static bool has_two(const Islands& islands, const Box& box) {
    std::optional<std::size_t> first;
    bool other = false;
    box.for_each([&](Index element) {
      const std::optional<std::size_t> island = islands.at(element);
      if (!first) first = island;
      other = other || (island && island != first);
    });
    return other;
  }

  const Grid& grid_;
  Index stride_;
};

}  // namespace

bool closes_a_cut(const Grid& grid, const Index& stride, const std::optional<Field>& mask) {
  if (!mask) return false;
  Box elements;
  for (int axis = 0; axis < 3; ++axis)
    elements.hi[axis] = std::max((grid.shape[axis] - 1) / stride[axis], 1);
  const std::vector<Box> chunks = parts_of(elements, chunk_side);
  std::atomic<bool> found = false;
  parallel_for(chunks.size(), 0, [&](std::size_t i) {
    if (!found && CutFinder(grid, stride).finds_in(chunks[i], mask)) found = true;
  });
  return found;
}

}  // namespace adhex::setup
