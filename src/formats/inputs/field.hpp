// A job's field as values on its grid, whether it was a number, an array or an image.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "formats/inputs/image.hpp"
#include "formats/job_file.hpp"
#include "grid/cells.hpp"

namespace adhex::formats {

/// Opens each of a job's arrays once.
class ArrayShelf {
 public:
  /// `arrays` must outlive it.
  explicit ArrayShelf(const Arrays& arrays) : arrays_(arrays) {}
  /// Null for a number.
  ArrayPtr get(const FieldSpec& spec);
  const std::vector<std::string>& notes() const { return notes_; }
  /// Of the arrays that have been asked for.
  std::vector<std::string> names() const;

 private:
  const Arrays& arrays_;
  std::map<std::string, ArrayPtr> open_;
  std::vector<std::string> notes_;
};

/// "tissue.sigma_l (sigma.npy)"
std::string describe(const FieldSpec& spec);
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
  void sample(const CellRun& run, double* out) const;

  std::string name_;
  Grid grid_;
  int components_;
  double number_ = 0;
  std::optional<Volume> volume_;
  std::optional<Image> image_;
  bool coincides_ = false;
};

/// A mask's or a region's cell counts if it holds any number but 0.
inline bool is_set(double value) { return value < 0 || value > 0; }

}  // namespace adhex::formats
