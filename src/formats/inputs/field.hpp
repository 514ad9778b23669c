// A job's field as values on its grid, whether it was a number, an array or an image.
#pragma once

#include <optional>
#include <string>

#include "formats/inputs/image.hpp"
#include "formats/inputs/shelf.hpp"
#include "formats/job_file.hpp"
#include "grid/cells.hpp"

namespace adhex::formats {

/// "cell [3, 4, 5] at (0.3, 0.4, 0.5) mm"
std::string describe(const Grid& grid, const Index& cell);
/// "(0, 0, 0) to (4, 4, 2) mm"
std::string describe_extent(const Grid& grid);
std::string describe(const Point& point);

/// Any thread may read it.
class Field {
 public:
  /// An array of another shape than the grid's is bad input.
  Field(const FieldSpec& spec, ArrayShelf& shelf, const Grid& grid, int components = 1);

  const std::string& name() const { return name_; }
  const Grid& grid() const { return grid_; }
  int components() const { return components_; }
  /// Null unless it is an image whose voxels are not the grid's cells.
  const Image* resampled() const { return image_ && !coincides_ ? &*image_ : nullptr; }

  /// Each cell's components, in C order. `box` may cross periodic seams, but no wall. A cell
  /// outside an image gets NaN.
  Values read(const Box& box) const;

  /// The same for the simulated cells of `box` only.
  Values read(const Cells& cells, const Box& box) const;

 private:
  void take_array(const ArrayPtr& array);
  void take_image(const ArrayPtr& array, const Affine& affine);
  Values read_cells(const Cells& cells, const Box& box) const;
  void sample(const CellRun& run, double* out) const;

  std::string name_;
  Grid grid_;
  int components_;
  double number_ = 0;
  std::optional<Volume> volume_;
  std::optional<Image> image_;
  bool coincides_ = false;
  Memo* memo_ = nullptr;
  std::string memo_key_;
};

}  // namespace adhex::formats
