#include "formats/inputs/volume.hpp"

#include <algorithm>
#include <climits>

namespace adhex::formats {

std::optional<Volume> Volume::of(const ArrayPtr& array, const Index& shape, int components) {
  Volume volume(array);
  volume.box_ = {{}, shape};
  volume.components_ = components;
  const std::array wanted{shape[0], shape[1], shape[2], components};
  std::size_t axis = 0;
  const auto skip_ones = [&] {
    while (axis < wanted.size() && wanted[axis] == 1) ++axis;
  };
  for (std::size_t own = 0; own < array->view.shape.size(); ++own) {
    if (array->view.shape[own] == 1) continue;
    skip_ones();
    if (axis == wanted.size() || wanted[axis] != array->view.shape[own]) return std::nullopt;
    volume.strides_[axis++] = array->view.strides[own];
  }
  skip_ones();
  return axis == wanted.size() ? std::optional(volume) : std::nullopt;
}

std::optional<Index> Volume::own_shape(const Array& array, int components) {
  Shape shape = array.view.shape;
  if (components > 1) {
    if (shape.empty() || shape.back() != components) return std::nullopt;
    shape.pop_back();
  }
  while (shape.size() > 3 && shape.back() == 1) shape.pop_back();
  const auto unfit = [](std::int64_t extent) { return extent < 1 || extent > INT_MAX; };
  if (shape.empty() || shape.size() > 3 || std::ranges::any_of(shape, unfit)) return std::nullopt;
  shape.resize(3, 1);
  return Index{static_cast<int>(shape[0]), static_cast<int>(shape[1]), static_cast<int>(shape[2])};
}

const char* Volume::address(const Index& voxel) const {
  return static_cast<const char*>(array_->view.data) + voxel[0] * strides_[0] +
         voxel[1] * strides_[1] + voxel[2] * strides_[2];
}

void Volume::read_line(const char* first, int axis, int count, double* out,
                       std::int64_t stride) const {
  dtype_.read(first, strides_[axis], count, out, stride);
  if (!array_->convert) return;
  for (int i = 0; i < count; ++i) out[i * stride] = array_->convert(out[i * stride]);
}

void Volume::read(const Index& voxel, double* out) const {
  read_line(address(voxel), 3, components_, out, 1);
}

void Volume::read(const Box& part, const Box& frame, double* out) const {
  // Lines run along the axis that is contiguous in the array, whichever that is.
  int along = 2;
  for (const int axis : {1, 0}) {
    const bool closer = std::abs(strides_[axis]) < std::abs(strides_[along]);
    if (part.extent(axis) > 1 && (closer || part.extent(along) == 1)) along = axis;
  }
  std::int64_t stride = components_;
  for (int axis = 2; axis > along; --axis) stride *= frame.extent(axis);
  Box starts = part;
  starts.hi[along] = part.lo[along] + 1;
  starts.for_each([&](Index voxel) {
    for (int c = 0; c < components_; ++c) {
      read_line(address(voxel) + c * strides_[3], along, part.extent(along),
                out + frame.index(voxel) * components_ + c, stride);
    }
  });
}

}  // namespace adhex::formats
