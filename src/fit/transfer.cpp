#include "fit/transfer.hpp"

#include <algorithm>
#include <cmath>

#include "base/planted.hpp"

namespace adhex::fit {
namespace {

constexpr double least_fraction = 1.0 / 64;

/// Along one axis, in coarse cells.
double position_of(int cell, int stride) { return (cell + 0.5) / stride - 0.5; }

int element_of(int cell, int stride, int coarse_cells) {
  return std::clamp(static_cast<int>(std::floor(position_of(cell, stride))), 0,
                    std::max(coarse_cells - 2, 0));
}

}  // namespace

Box frame_of(const Box& fine, const Grid& coarse, const Index& stride) {
  Box frame;
  for (int axis = 0; axis < 3; ++axis) {
    frame.lo[axis] = element_of(fine.lo[axis], stride[axis], coarse.shape[axis]);
    frame.hi[axis] = element_of(fine.hi[axis] - 1, stride[axis], coarse.shape[axis]) + 2;
  }
  return frame.intersect(coarse.box());
}

Transfer::Transfer(const Cells& fine, const Grid& coarse, const Index& stride)
    : fine_(fine), frame_(frame_of(fine.owned(), coarse, stride)) {
  for (int axis = 0; axis < 3; ++axis) {
    for (int cell = fine.owned().lo[axis]; cell < fine.owned().hi[axis]; ++cell) {
      const int element = element_of(cell, stride[axis], coarse.shape[axis]);
      const double fraction = position_of(cell, stride[axis]) - element;
      places_[axis].push_back(
          {element - frame_.lo[axis], std::clamp(fraction, least_fraction, 1 - least_fraction)});
    }
    tables_.add(places_[axis]);
  }
  tables_.add_values(frame_);
  tables_.parity = tables_.actual_parity();
  plant_flip_at("flip-in-a-coarse-place", &places_[0].front().fraction);
}

/// Calls visit(place in an owned vector, place in the frame, share) for each cell's eight corners.
template <class Visit>
void Transfer::for_each_share(Visit visit) const {
  const std::size_t row = frame_.extent(2);
  const std::size_t plane = row * frame_.extent(1);
  const Grid& grid = fine_.grid();
  const std::array<std::size_t, 3> next{grid.thin(0) ? 0 : plane, grid.thin(1) ? 0 : row,
                                        grid.thin(2) ? 0U : 1U};
  fine_.for_each(fine_.owned(), [&](Index cell, std::size_t i) {
    const Index local = cell - fine_.owned().lo;
    const std::array at{places_[0][local[0]], places_[1][local[1]], places_[2][local[2]]};
    const std::size_t first = at[0].element * plane + at[1].element * row + at[2].element;
    const auto share = [&](int axis, int up) {
      return up == 1 ? at[axis].fraction : 1 - at[axis].fraction;
    };
#pragma GCC unroll 8
    for (int corner = 0; corner < 8; ++corner) {
      const Index up{corner / 4, corner / 2 % 2, corner % 2};
      visit(i, first + up[0] * next[0] + up[1] * next[1] + up[2] * next[2],
            share(0, up[0]) * share(1, up[1]) * share(2, up[2]));
    }
  });
  tables_.check();
}

Values Transfer::prolong(const Values& framed) const {
  Values owned(fine_.owned_count());
  for_each_share(
      [&](std::size_t i, std::size_t j, double share) { owned[i] += share * framed[j]; });
  return owned;
}

Values Transfer::restrict(const Values& owned) const {
  Values framed(frame_.size());
  for_each_share(
      [&](std::size_t i, std::size_t j, double share) { framed[j] += share * owned[i]; });
  return framed;
}

}  // namespace adhex::fit
