// The order in which a round's steps visit a block, so that they share one pass through memory.
//
// Planes are cut into tiles, and a front crosses the planes of one tile after another. Each step,
// or stage, trails the last by a stencil's reach, across the planes and within them. So it finds
// what it reads complete and still in the cache, and overwrites nothing that the last needs. A tile
// needs only that the one before it keeps ahead, so the tiles are the stages of a pipeline.
//
// No cell's arithmetic depends on that order, so it may differ between machines and rounds.
#pragma once

#include <functional>

#include "model/stencil/layout.hpp"

namespace adhex::model::stencil {

/// One stage's work on one plane of a tile.
struct Visit {
  int stage;
  std::ptrdiff_t tile;
  std::ptrdiff_t plane;
  Interval line;           ///< It may reach beyond the plane.
  double* room = nullptr;  ///< The tile's own, from its first visit to its last.
};

class Wavefront {
 public:
  /// It has a tile for each thread that can help just now, if the planes are large enough.
  Wavefront(const Layout& layout, int stages);

  static std::ptrdiff_t longest_tile(const Layout& layout, int stages);

  int stages() const { return stages_; }
  std::ptrdiff_t tiles() const { return tiles_; }
  std::ptrdiff_t tile_length() const { return tile_length_; }

  /// `visit` may be called on several threads at once, but for a tile on only one. Each tile has
  /// `room` for so many values.
  void sweep(const std::function<void(const Visit&)>& visit, std::size_t room = 0) const;

 private:
  Visit visit_of(std::ptrdiff_t tile, std::ptrdiff_t number) const;

  const Layout& layout_;
  int stages_;
  std::ptrdiff_t tiles_;
  std::ptrdiff_t tile_length_;
  std::ptrdiff_t stride_;  ///< The planes that a stage takes before the next has its turn.
};

}  // namespace adhex::model::stencil
