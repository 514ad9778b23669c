// The values that a report shows: a few planes through the tissue, thinned to a picture's size.
// Only the blocks that those planes cut are read.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "formats/result/assemble.hpp"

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

/// A value for each pixel of each plane; NaN where there is none.
using Picture = std::vector<Values>;

/// An electrode, with the simulated time at its place.
struct Reading {
  Index element;
  double recorded;
  double simulated;
};

class Slices {
 public:
  explicit Slices(const Result& result, int threads);

  const Grid& grid() const { return result_.job.problem.grid; }
  const std::vector<Plane>& planes() const { return planes_; }
  bool is_tissue(std::size_t plane, std::size_t pixel) const { return tissue_[plane][pixel] == 1; }

  Picture of_output(const Canvas& canvas) const;
  Picture of_input(const std::string& name) const;

  std::vector<Reading> readings(int beat, const Canvas& activation) const;
  /// Each reading as a dot on every plane, however far from the plane it is.
  Picture of_readings(const std::vector<Reading>& readings, double Reading::*value) const;

 private:
  using CellValue = std::function<double(Index cell)>;

  Picture blank() const;
  /// `open` gives a block's values, from its place and its cells.
  Picture from_blocks(const std::function<CellValue(std::uint32_t, const Cells&)>& open) const;

  const Result& result_;
  int threads_;
  std::vector<Plane> planes_;
  Picture tissue_;
};

}  // namespace adhex::formats
