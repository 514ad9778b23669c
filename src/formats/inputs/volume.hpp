// An array seen as three axes of voxels, each with one value or three.
#pragma once

#include <optional>

#include "formats/array.hpp"
#include "formats/arrays/dtype.hpp"
#include "grid/box.hpp"

namespace adhex::formats {

class Volume {
 public:
  /// Nothing unless the array has this shape, axes of one aside: a sheet may come as a matrix, and
  /// NIfTI's vectors as (x, y, z, 1, 3).
  static std::optional<Volume> of(const ArrayPtr& array, const Index& shape, int components);

  /// The shape that an array has by itself, if it has at most three axes of voxels.
  static std::optional<Index> own_shape(const Array& array, int components);

  const Box& box() const { return box_; }

  /// Reads one voxel's components.
  void read(const Index& voxel, double* out) const;

  /// Reads the voxels of `part`. `out` has the components of each voxel of `frame`, in C order.
  void read(const Box& part, const Box& frame, double* out) const;

 private:
  explicit Volume(const ArrayPtr& array) : array_(array), dtype_(array->view.dtype) {}
  const char* address(const Index& voxel) const;
  void read_line(const char* first, int axis, int count, double* out, std::int64_t stride) const;

  ArrayPtr array_;
  Dtype dtype_;
  Box box_;
  int components_ = 1;
  std::array<std::int64_t, 4> strides_{};
};

}  // namespace adhex::formats
