#include "fit/transfer.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::fit {
namespace {

constexpr double least_fraction = 1.0 / 64;
constexpr Box sides{{-1, -1, -1}, {2, 2, 2}};

bool has_cells(const model::Problem& problem, const Index& place) {
  const Box blocks = problem.partition().blocks();
  return blocks.contains(place) &&
         std::ranges::binary_search(problem.blocks, blocks.index(place), {}, &model::BlockInfo::id);
}

}  // namespace

Transfer::Transfer(const Cells& fine, const model::Problem& coarse, BlockId block,
                   const Index& stride)
    : fine_(fine), frame_(coarse.grid.pad(coarse.partition().box(block), 1)) {
  const Box owned = coarse.partition().box(block);
  for (int axis = 0; axis < 3; ++axis) {
    for (int cell = fine.owned().lo[axis]; cell < fine.owned().hi[axis]; ++cell) {
      const double at = (cell + 0.5) / stride[axis] - 0.5;
      const auto place_in = [&](const Box& box) {
        const int last = std::max(box.hi[axis] - 2, box.lo[axis]);
        const int element = std::clamp(static_cast<int>(std::floor(at)), box.lo[axis], last);
        const bool beyond = !coarse.grid.thin(axis) && element + 1 == owned.hi[axis];
        return Place{element - frame_.lo[axis],
                     std::clamp(at - element, least_fraction, 1 - least_fraction),
                     element < owned.lo[axis] ? -1 : int{beyond}};
      };
      axes_[axis].nearest.push_back(place_in(frame_));
      axes_[axis].inner.push_back(place_in(owned));
    }
  }
  const Index here = coarse.partition().blocks().cell(block);
  sides.for_each([&](Index side) {
    bool& whole = whole_[sides.index(side)] = true;
    element_corners.for_each([&](Index corner) {
      const Index step{corner[0] * side[0], corner[1] * side[1], corner[2] * side[2]};
      whole = whole && has_cells(coarse, here + step);
    });
  });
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
    const auto places = [&](std::vector<Place> Axis::*kind) {
      return std::array{(axes_[0].*kind)[local[0]], (axes_[1].*kind)[local[1]],
                        (axes_[2].*kind)[local[2]]};
    };
    std::array<Place, 3> at = places(&Axis::nearest);
    if (!whole_[sides.index({at[0].reaches, at[1].reaches, at[2].reaches})])
      at = places(&Axis::inner);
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
}

Values Transfer::prolong(const Cells& coarse, const Values& padded) const {
  Values framed(frame_.size());
  coarse.for_each(frame_, [&](Index cell, std::size_t /*i*/) {
    framed[frame_.index(cell)] = padded[coarse.padded_index(cell)];
  });
  Values owned(fine_.owned_count());
  for_each_share(
      [&](std::size_t i, std::size_t j, double share) { owned[i] += share * framed[j]; });
  return owned;
}

Values Transfer::restrict(const Cells& coarse, const Values& owned) const {
  Values framed(frame_.size());
  for_each_share(
      [&](std::size_t i, std::size_t j, double share) { framed[j] += share * owned[i]; });
  Values padded(coarse.padded_count());
  coarse.for_each(frame_, [&](Index cell, std::size_t /*i*/) {
    padded[coarse.padded_index(cell)] = framed[frame_.index(cell)];
  });
  return padded;
}

}  // namespace adhex::fit
