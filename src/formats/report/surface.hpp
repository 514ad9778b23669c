// The tissue's surface, with a bounded number of faces whatever the grid. The grid is cut into
// voxels of several cells, and each voxel that has any tissue takes one cell to stand for it, so
// that a thin wall gets no holes.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "formats/result/assemble.hpp"

namespace adhex::formats {

class Surface {
 public:
  static constexpr std::size_t most_vertices = 60'000;
  using Quad = std::array<std::uint16_t, 4>;

  /// A sheet has no faces.
  Surface(const Result& result, int threads);

  /// The cells from which the vertices take their places and their values.
  const std::vector<Index>& cells() const { return cells_; }
  /// Cells that are spread evenly through the tissue.
  const std::vector<Index>& spread() const { return spread_; }
  /// Anticlockwise, seen from outside.
  const std::vector<Quad>& quads() const { return quads_; }
  /// A voxel's widest side, in mm.
  double detail() const { return detail_; }

  /// From a value for each of cells(), the mean of the finite ones around each vertex.
  Values at_vertices(const Values& values) const;

 private:
  std::vector<Index> cells_;
  std::vector<Index> spread_;
  std::vector<Quad> quads_;
  std::vector<std::vector<std::uint32_t>> around_;  ///< For each vertex, places in cells_.
  double detail_ = 0;
};

}  // namespace adhex::formats
