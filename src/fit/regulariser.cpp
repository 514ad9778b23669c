#include "fit/regulariser.hpp"

#include <cmath>

namespace adhex::fit {
namespace {

/// A cell's term, and twice its derivative by the squared gradient.
std::pair<double, double> term(Regulariser kind, double squared) {
  if (kind == Regulariser::smoothness) return {squared / 2, 1};
  const double length = std::sqrt(squared + gentle_gradient * gentle_gradient);
  return {squared / (length + gentle_gradient), 1 / length};
}

/// The place of the next cell along each axis, or `here` where there is none.
std::array<std::size_t, 3> next_places(const Cells& cells, Index cell, std::size_t here) {
  std::array<std::size_t, 3> places{here, here, here};
  for (int axis = 0; axis < 3; ++axis) {
    Index next = cell;
    ++next[axis];
    if (cells.simulated(next)) places[axis] = cells.padded_index(next);
  }
  return places;
}

}  // namespace

Penalty regularise(Regulariser kind, double cell_weight, const Cells& cells,
                   const Values& padded_levels) {
  const Point& h = cells.grid().spacing;
  const Point inverse_square{1 / (h[0] * h[0]), 1 / (h[1] * h[1]), 1 / (h[2] * h[2])};
  ExactSum value;
  Values slopes(padded_levels.size());
  // The terms of the ghosts below the block reach into it. Their values count in their own blocks.
  const Box reaching{cells.owned().lo - Index{1, 1, 1}, cells.owned().hi};
  cells.for_each(reaching, [&](Index cell, std::size_t /*i*/) {
    const std::size_t here = cells.padded_index(cell);
    const std::array<std::size_t, 3> next = next_places(cells, cell, here);
    Point rise{};
    double squared = 0;
    for (int axis = 0; axis < 3; ++axis) {
      rise[axis] = padded_levels[next[axis]] - padded_levels[here];
      squared += rise[axis] * rise[axis] * inverse_square[axis];
    }
    const auto [cost, stiffness] = term(kind, squared);
    if (cells.owned().contains(cell)) value.add(cell_weight * cost);
    for (int axis = 0; axis < 3; ++axis) {
      const double pull = cell_weight * stiffness * rise[axis] * inverse_square[axis];
      slopes[next[axis]] += pull;
      slopes[here] -= pull;
    }
  });
  return {value, cells.unpad(slopes)};
}

}  // namespace adhex::fit
