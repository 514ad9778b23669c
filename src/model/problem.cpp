#include "model/problem.hpp"

#include <numbers>

#include "base/hash.hpp"
#include "model/numbers/math.hpp"

namespace adhex::model {

double Ricker::at(int step) const {
  const double phase = std::numbers::pi * (periods_at(step) - delay);
  return (1 - 2 * phase * phase) * exp(-phase * phase);
}

Box Stimulus::bounds(const Grid& grid, const Box& among) const {
  Box found{among.hi, among.lo};
  for (int axis = 0; axis < 3; ++axis) {
    Point nearest = shape == Shape::sphere ? center : lo;
    for (Index cell = among.lo; cell[axis] < among.hi[axis]; ++cell[axis]) {
      nearest[axis] = grid.position(cell)[axis];
      if (!covers(nearest)) continue;
      found.lo[axis] = std::min(found.lo[axis], cell[axis]);
      found.hi[axis] = cell[axis] + 1;
    }
  }
  return found;
}

bool is_held_out(const Beat& beat, std::uint64_t place) {
  return beat.held_out > 0 && (seeded_uniform(0x401d, place) + 1) / 2 < beat.held_out;
}

}  // namespace adhex::model
