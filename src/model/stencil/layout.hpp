// Where a block's cells lie in a stencil stepper's arrays: as planes of rows, with enough room
// around them that every tap is one fixed distance in memory. A plane is then a plain line of
// cells, and what is no simulated cell is told by a bit alone.
#pragma once

#include <utility>
#include <vector>

#include "grid/cells.hpp"
#include "model/guarded.hpp"
#include "model/stencil/stretch.hpp"

namespace adhex::model::stencil {

/// In doubles. A processor takes a load for dependent on a store to the same place in another page,
/// and such lines compete for one set of its cache. So each array starts at another place.
inline constexpr std::ptrdiff_t page = 512;
inline constexpr std::ptrdiff_t stagger = 104;

inline std::ptrdiff_t round_up(std::ptrdiff_t count, std::ptrdiff_t unit) {
  return (count + unit - 1) / unit * unit;
}

/// Whole groups that hold the cells of a box.
struct Extent {
  Interval planes;
  Interval line;  ///< The same part of each plane.

  std::ptrdiff_t size() const { return planes.size() * line.size(); }
};

class Layout {
 public:
  Layout(const Grid& grid, const Box& owned, int radius, int round_steps);

  std::size_t size() const { return planes_ * plane_; }
  std::ptrdiff_t planes() const { return planes_; }
  std::ptrdiff_t offset(std::ptrdiff_t plane, std::ptrdiff_t place) const {
    return plane * plane_ + place;
  }
  std::ptrdiff_t offset(Index cell) const {
    return offset(planes_apart(cell - corner_) + plane_reach_,
                  places_apart(cell - corner_) + reach_);
  }
  std::ptrdiff_t plane_of(std::ptrdiff_t offset) const { return offset / plane_; }

  /// From one row to the next: whole cache lines.
  std::ptrdiff_t row() const { return row_; }
  std::ptrdiff_t planes_apart(Index shift) const { return shift[axes_[0]]; }
  std::ptrdiff_t places_apart(Index shift) const {
    return shift[axes_[1]] * row_ + shift[axes_[2]];
  }
  /// How far a tap can reach across planes, and in whole groups within one.
  std::ptrdiff_t plane_reach() const { return plane_reach_; }
  std::ptrdiff_t reach() const { return reach_; }

  /// The cells whose first state is known when `left` steps of a round remain.
  const Box& box(int left) const { return boxes_[left]; }
  const Extent& extent(int left) const { return extents_[left]; }

  /// A bit for each simulated cell of box(left).
  std::vector<std::uint8_t> live(const Cells& cells, int left) const;

  /// Where to read each plane of an array that no longer changes. A plane that repeats the last is
  /// read from there, in the cache. Most planes of an absorbing layer or a layered medium do.
  std::vector<Line> lines_of(const double* array) const;

  /// Calls visit(offset, i) for the i-th value of a padded vector.
  void for_each(const Cells& cells, const auto& visit) const {
    const std::ptrdiff_t step = z_step();
    std::size_t i = 0;
    cells.for_each_run(cells.padded(), [&](const CellRun& run) {
      const std::ptrdiff_t first = offset(run.first);
      for (int z = 0; z < run.count; ++z) visit(first + z * step, i++);
    });
  }

  /// Calls visit(offset, box) for each part of a padded row that lies in one group.
  void for_each_piece(const auto& visit) const {
    const int along = axes_[2];
    Box starts = boxes_.back();
    const int end = std::exchange(starts.hi[along], starts.lo[along] + 1);
    starts.for_each([&](Index start) {
      for (Box piece{start, start + Index{1, 1, 1}}; piece.lo[along] < end;) {
        const std::ptrdiff_t first = offset(piece.lo);
        piece.hi[along] = std::min<int>(piece.lo[along] + group - first % group, end);
        visit(first, piece);
        piece.lo[along] = piece.hi[along];
      }
    });
  }

  /// Adds all its numbers, which never change.
  void add_to(Guarded& guarded) const {
    guarded.add(boxes_);
    guarded.add(extents_);
    guarded.add_values(axes_, corner_, row_, reach_, plane_, plane_reach_, planes_);
  }

 private:
  Extent extent_of(const Box& box) const;
  std::ptrdiff_t z_step() const { return offset(corner_ + Index{0, 0, 1}) - offset(corner_); }

  Index axes_;
  std::vector<Box> boxes_;
  Index corner_;
  std::ptrdiff_t row_;
  std::ptrdiff_t reach_;
  std::ptrdiff_t plane_;
  std::ptrdiff_t plane_reach_;
  std::ptrdiff_t planes_;
  std::vector<Extent> extents_;
};

}  // namespace adhex::model::stencil
