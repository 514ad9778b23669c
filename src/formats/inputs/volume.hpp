// An array seen as three axes of voxels, each with one value or three.
#pragma once

#include <functional>
#include <optional>

#include "formats/array.hpp"
#include "formats/arrays/dtype.hpp"
#include "grid/cells.hpp"

namespace adhex::formats {

class Volume {
 public:
  /// Nothing unless the array has this shape, axes of one aside: a sheet may come as a matrix, and
  /// NIfTI's vectors as (x, y, z, 1, 3).
  static std::optional<Volume> of(const ArrayPtr& array, const Index& shape, int components);

  /// With the array's own shape.
  static std::optional<Volume> of(const ArrayPtr& array, int components);

  /// The shape that an array has by itself, if it has at most three axes of voxels.
  static std::optional<Index> own_shape(const Array& array, int components);

  const Box& box() const { return box_; }

  /// Reads one voxel's components.
  void read(const Index& voxel, double* out) const;

  /// Reads the voxels of `part`. `out` has the components of each voxel of `frame`, in C order.
  void read(const Box& part, const Box& frame, double* out) const;

  Values read(const Box& part) const;

  /// Calls `visit` on several threads, with parts of the box that each lie together in memory.
  void for_each_slab(const std::function<void(const Box&)>& visit) const;

  /// The array with all of this volume's axes, and that affine.
  ArrayPtr as_image(const Affine& affine) const;

 private:
  explicit Volume(const ArrayPtr& array) : array_(array), dtype_(array->view.dtype) {}
  const char* address(const Index& voxel) const;
  void read_line(const char* first, int axis, int count, double* out, std::int64_t stride) const;
  void turn(double* vector) const;

  ArrayPtr array_;
  Dtype dtype_;
  Box box_;
  int components_ = 1;
  std::array<std::int64_t, 4> strides_{};
};

/// A direction under an affine, which its offset does not move.
inline Point turned(const Affine& m, const Point& v) {
  const auto row = [&](int i) { return m[i][0] * v[0] + m[i][1] * v[1] + m[i][2] * v[2]; };
  return {row(0), row(1), row(2)};
}

/// A mask's or a region's cell counts if it holds any number but 0.
inline bool is_set(double value) { return value < 0 || value > 0; }

}  // namespace adhex::formats
