#include "fit/transfer.hpp"

#include <algorithm>
#include <cmath>
#include <span>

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

/// For each run of cells along z, calls visit(where it begins in an owned vector, its cells'
/// places, its rows of the frame).
template <class Visit>
void Transfer::for_each_run(Visit visit) const {
  const std::size_t row = frame_.extent(2);
  const std::size_t plane = row * frame_.extent(1);
  const Grid& grid = fine_.grid();
  const std::size_t next_x = grid.thin(0) ? 0 : plane;
  const std::size_t next_y = grid.thin(1) ? 0 : row;
  std::size_t first = 0;
  fine_.for_each_run(fine_.owned(), [&](const CellRun& run) {
    const Index local = run.first - fine_.owned().lo;
    const auto [x, in_x] = places_[0][local[0]];
    const auto [y, in_y] = places_[1][local[1]];
    const std::size_t start = x * plane + y * row;
    visit(first, std::span(places_[2]).subspan(local[2], run.count),
          FrameRows{{{start, (1 - in_x) * (1 - in_y)},
                     {start + next_y, (1 - in_x) * in_y},
                     {start + next_x, in_x * (1 - in_y)},
                     {start + next_x + next_y, in_x * in_y}}});
    first += run.count;
  });
  tables_.check();
}

Values Transfer::prolong(const Values& framed) const {
  const int next = fine_.grid().thin(2) ? 0 : 1;
  Values owned(fine_.owned_count());
  Values line(frame_.extent(2));
  for_each_run([&](std::size_t i, std::span<const Place> places, const FrameRows& rows) {
    for (int z = places.front().element; z <= places.back().element + next; ++z) {
      line[z] = 0;
      for (const auto& [start, share] : rows) line[z] += share * framed[start + z];
    }
    for (const auto& [z, fraction] : places)
      owned[i++] = (1 - fraction) * line[z] + fraction * line[z + next];
  });
  return owned;
}

Values Transfer::restrict(const Values& owned) const {
  const int next = fine_.grid().thin(2) ? 0 : 1;
  Values framed(frame_.size());
  Values line(frame_.extent(2));
  for_each_run([&](std::size_t i, std::span<const Place> places, const FrameRows& rows) {
    for (const auto& [z, fraction] : places) {
      line[z] += (1 - fraction) * owned[i];
      line[z + next] += fraction * owned[i++];
    }
    for (int z = places.front().element; z <= places.back().element + next; ++z) {
      for (const auto& [start, share] : rows) framed[start + z] += share * line[z];
      line[z] = 0;
    }
  });
  return framed;
}

}  // namespace adhex::fit
