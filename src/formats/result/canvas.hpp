// The values of a result's array, in memory or in its file.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "grid/cells.hpp"

namespace adhex::formats {

/// An array that does not lie on the job's grid has a grid of its own, and may have fewer axes.
struct Frame {
  Grid grid;
  std::size_t axes = 3;
  int components = 1;  ///< More than one make a further axis.

  std::vector<int> shape() const;
  std::uint64_t size() const { return grid.box().size() * components; }
};

/// Cells in any order, which can also be had plane by plane.
class CellList {
 public:
  CellList(const Grid& grid, std::vector<Index> cells);

  std::size_t size() const { return cells_.size(); }
  const Index& operator[](std::size_t i) const { return cells_[i]; }
  /// The places in the list of those whose index along `axis` is `level`.
  std::span<const std::uint32_t> in_plane(int axis, int level) const {
    return planes_[axis][level];
  }

 private:
  std::vector<Index> cells_;
  std::array<std::vector<std::vector<std::uint32_t>>, 3> planes_;
};

/// An array's values at some cells, which are taken down as the array is written. To read them
/// afterwards could touch every page of a file that has long left the memory.
struct Excerpt {
  explicit Excerpt(std::shared_ptr<const CellList> of)
      : cells(std::move(of)), values(cells->size()) {}

  std::shared_ptr<const CellList> cells;
  Values values;
};

/// A file whose values are written by Strip::paint().
struct StreamedFile {
  explicit StreamedFile(std::filesystem::path to) : path(std::move(to)) {}

  std::filesystem::path path;
  /// The system lets one thread write to a file at a time. If strips took turns slice by slice,
  /// they would all move from file to file together, and only one file would ever be written to.
  std::mutex turn;
};

/// Room for one value for each cell of a grid.
struct Canvas {
  std::shared_ptr<char> mapping;  ///< Of the whole file, if it has one.
  double* data = nullptr;
  std::array<std::size_t, 3> strides{};
  std::size_t component_stride = 1;           ///< To the room of the frame's next component.
  std::shared_ptr<StreamedFile> streamed_to;  ///< If it is set, the mapping is only for reading.
  std::shared_ptr<Excerpt> excerpt;           ///< It may be null.

  static Canvas in_c_order(double* data, const Frame& frame);
  double& operator[](const Index& cell) const {
    return data[cell[0] * strides[0] + cell[1] * strides[1] + cell[2] * strides[2]];
  }
  /// The grid's axes, from the one that varies fastest. A thin one comes before all others.
  Index axes_in_order(const Grid& grid) const;
};

}  // namespace adhex::formats
