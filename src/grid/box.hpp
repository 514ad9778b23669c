// Boxes of cells. Coordinates are global and unwrapped: a ghost beyond a periodic seam has a
// coordinate below 0 or past the last cell.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/fields.hpp"

namespace adhex {

using Index = std::array<int, 3>;
using Point = std::array<double, 3>;

constexpr Index operator+(Index a, Index b) { return {a[0] + b[0], a[1] + b[1], a[2] + b[2]}; }
constexpr Index operator-(Index a, Index b) { return {a[0] - b[0], a[1] - b[1], a[2] - b[2]}; }
constexpr Index operator-(Index a) { return {-a[0], -a[1], -a[2]}; }

/// The cells with lo <= cell < hi.
struct Box {
  Index lo{};
  Index hi{};
  ADHEX_FIELDS(lo, hi)

  int extent(int axis) const { return std::max(hi[axis] - lo[axis], 0); }
  Index shape() const { return {extent(0), extent(1), extent(2)}; }
  std::size_t size() const { return static_cast<std::size_t>(extent(0)) * extent(1) * extent(2); }
  bool empty() const { return size() == 0; }

  Box grown(Index by) const { return {lo - by, hi + by}; }
  Box shifted(Index by) const { return {lo + by, hi + by}; }
  Box intersect(const Box& other) const {
    Box both;
    for (int axis = 0; axis < 3; ++axis) {
      both.lo[axis] = std::max(lo[axis], other.lo[axis]);
      both.hi[axis] = std::min(hi[axis], other.hi[axis]);
    }
    return both;
  }
  bool contains(Index cell) const {
    return cell[0] >= lo[0] && cell[0] < hi[0] && cell[1] >= lo[1] && cell[1] < hi[1] &&
           cell[2] >= lo[2] && cell[2] < hi[2];
  }

  /// A cell's place in C order: z varies fastest.
  std::size_t index(Index cell) const {
    const Index d = cell - lo;
    return (static_cast<std::size_t>(d[0]) * extent(1) + d[1]) * extent(2) + d[2];
  }
  Index cell(std::size_t index) const {
    const std::size_t row = index / extent(2);
    return lo + Index{static_cast<int>(row / extent(1)), static_cast<int>(row % extent(1)),
                      static_cast<int>(index % extent(2))};
  }

  /// Calls visit(cell) in C order.
  template <class Visit>
  void for_each(Visit&& visit) const {
    for (int x = lo[0]; x < hi[0]; ++x) {
      for (int y = lo[1]; y < hi[1]; ++y) {
        for (int z = lo[2]; z < hi[2]; ++z) visit(Index{x, y, z});
      }
    }
  }

  bool operator==(const Box&) const = default;
};

/// The offsets from an element's lowest corner to its eight corners.
inline constexpr Box element_corners{{0, 0, 0}, {2, 2, 2}};

}  // namespace adhex
