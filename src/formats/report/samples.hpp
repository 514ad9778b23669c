// The cells that a report shows: a few planes through the tissue, thinned to a picture's size, its
// surface, and some cells from all over it. Their number is bounded, whatever the grid.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "formats/report/surface.hpp"

namespace adhex::formats {

/// One plane of cells. Pixel (column, row) is a cell, and row 0 has the lowest coordinate.
struct Plane {
  int normal = 0;
  int level = 0;
  std::array<int, 2> axes{};  ///< Along the columns, and along the rows.
  std::array<int, 2> strides{};
  std::array<int, 2> size{};

  std::size_t pixels() const { return static_cast<std::size_t>(size[0]) * size[1]; }
  Index cell(std::size_t pixel) const;
};

/// A value for each sample; NaN where there is none. The planes' pixels come first, in their order,
/// then Surface::cells(), then Surface::spread().
using Picture = Values;

class Samples {
 public:
  /// An input is fetched block by block, and the planes cut only some of the blocks.
  enum class Reach : std::uint8_t { planes, all };

  Samples(const Result& result, int threads);

  const Grid& grid() const { return result_.job.problem.grid; }
  const std::vector<Plane>& planes() const { return planes_; }
  const Surface& surface() const { return surface_; }
  std::size_t size() const { return cells_->size(); }
  const Index& cell(std::size_t sample) const { return (*cells_)[sample]; }
  /// For a canvas that is yet to be painted, so that of_output() need not read it.
  std::shared_ptr<Excerpt> new_excerpt() const { return std::make_shared<Excerpt>(cells_); }
  /// 1 at tissue.
  const Picture& tissue() const { return tissue_; }

  /// The place of a plane's first pixel.
  std::size_t first_of(std::size_t plane) const { return starts_[plane]; }
  Values on_plane(const Picture& picture, std::size_t plane) const { return part(picture, plane); }
  Values at_vertices(const Picture& picture) const {
    return surface_.at_vertices(part(picture, planes_.size()));
  }
  Values spread(const Picture& picture) const { return part(picture, planes_.size() + 1); }

  using CellValue = std::function<double(Index cell)>;
  Picture of_output(const Canvas& canvas) const;
  /// `value` reads `canvas` at and around each tissue cell.
  Picture around(const Canvas& canvas, const CellValue& value) const;
  /// On a very large grid it reaches the planes alone.
  Picture of_input(const std::string& name, Reach reach) const;

 private:
  Values part(const Picture& picture, std::size_t number) const;
  /// `open` gives a block's values, from its place and its cells.
  Picture from_blocks(Reach reach,
                      const std::function<CellValue(std::uint32_t, const Cells&)>& open) const;

  const Result& result_;
  int threads_;
  std::vector<Plane> planes_;
  Surface surface_;
  std::shared_ptr<const CellList> cells_;
  std::vector<std::ptrdiff_t> starts_{0};
  Picture tissue_;
};

}  // namespace adhex::formats
