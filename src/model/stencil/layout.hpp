// Where a block's cells lie in a stencil stepper's arrays: as planes of rows, with enough zeros
// around them that every tap is one fixed distance in memory. A plane is then a plain line of
// cells, and what is no simulated cell is told by a bit alone.
#pragma once

#include <algorithm>
#include <vector>

#include "grid/cells.hpp"
#include "model/stencil/stretch.hpp"

namespace adhex::model::stencil {

struct Interval {
  std::ptrdiff_t begin = 0;
  std::ptrdiff_t end = 0;

  std::ptrdiff_t size() const { return std::max<std::ptrdiff_t>(end - begin, 0); }
  bool contains(std::ptrdiff_t i) const { return begin <= i && i < end; }
  Interval shifted(std::ptrdiff_t by) const { return {begin + by, end + by}; }
  Interval within(Interval other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
};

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

  std::ptrdiff_t planes_apart(Index shift) const { return shift[axes_[0]]; }
  std::ptrdiff_t places_apart(Index shift) const {
    return shift[axes_[1]] * row_ + shift[axes_[2]];
  }
  /// How far a tap can reach across planes, and in whole groups within one.
  std::ptrdiff_t plane_reach() const { return plane_reach_; }
  std::ptrdiff_t reach() const { return reach_; }

  /// How much of each plane is swept at a time, so that the planes which taps read stay in cache.
  std::ptrdiff_t tile() const { return tile_; }

  /// Calls visit(stage, plane, tile) for all tiles of all planes, for each of a round's steps. Each
  /// stage trails the last by a stencil's reach, across the planes and within them. So it finds
  /// what it reads complete and still in the cache, and overwrites nothing that the last needs.
  void sweep(int stages, const auto& visit) const {
    const Interval whole = extent(stages).line;
    for (auto first = whole.begin; first < whole.end + stages * reach_; first += tile_) {
      for (std::ptrdiff_t front = 0; front < planes_ + stages * plane_reach_; ++front) {
        for (int stage = 0; stage < stages; ++stage) {
          const std::ptrdiff_t plane = front - stage * plane_reach_;
          if (plane < 0 || plane >= planes_) continue;
          visit(stage, plane, Interval{first, first + tile_}.shifted(-stage * reach_));
        }
      }
    }
  }

  /// The cells whose first state is known when `left` steps of a round remain.
  const Box& box(int left) const { return boxes_[left]; }
  const Extent& extent(int left) const { return extents_[left]; }

  /// A bit for each simulated cell of box(left).
  std::vector<std::uint8_t> live(const Cells& cells, int left) const;

  /// Calls visit(offset, i) for the i-th value of a padded vector.
  void for_each(const Cells& cells, const auto& visit) const {
    cells.for_each(cells.padded(), [&](Index cell, std::size_t i) { visit(offset(cell), i); });
  }

 private:
  Extent extent_of(const Box& box) const;

  Index axes_;
  std::vector<Box> boxes_;
  Index corner_;
  std::ptrdiff_t row_;
  std::ptrdiff_t reach_;
  std::ptrdiff_t plane_;
  std::ptrdiff_t plane_reach_;
  std::ptrdiff_t planes_;
  std::ptrdiff_t tile_;
  std::vector<Extent> extents_;
};

}  // namespace adhex::model::stencil
