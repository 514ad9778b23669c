#include "formats/inputs/volume.hpp"

#include <algorithm>
#include <climits>

#include "formats/mapping.hpp"
#include "formats/parallel.hpp"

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

std::optional<Volume> Volume::of(const ArrayPtr& array, int components) {
  const auto shape = own_shape(*array, components);
  return shape ? of(array, *shape, components) : std::nullopt;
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
  if (array_->turn) turn(out);
}

void Volume::turn(double* vector) const {
  if (!array_->turn || components_ != 3) return;
  std::ranges::copy(turned(*array_->turn, {vector[0], vector[1], vector[2]}), vector);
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
  const bool interleaved =
      components_ > 1 && along == 2 && strides_[2] == components_ * strides_[3];
  starts.for_each([&](Index voxel) {
    if (interleaved) {
      return read_line(address(voxel), 3, part.extent(2) * components_,
                       out + frame.index(voxel) * components_, 1);
    }
    for (int c = 0; c < components_; ++c) {
      read_line(address(voxel) + c * strides_[3], along, part.extent(along),
                out + frame.index(voxel) * components_ + c, stride);
    }
  });
  if (!array_->turn) return;
  part.for_each([&](Index voxel) { turn(out + frame.index(voxel) * components_); });
}

Values Volume::read(const Box& part) const {
  Values values(part.size() * components_);
  read(part, part, values.data());
  return values;
}

void Volume::for_each_slab(const std::function<void(const Box&)>& visit) const {
  constexpr std::uint64_t fewest_voxels = 1 << 18;
  const int axis =
      std::ranges::max(Index{0, 1, 2}, {}, [&](int a) { return std::abs(strides_[a]); });
  const int length = box_.hi[axis];
  const int thickness =
      static_cast<int>(std::clamp<std::uint64_t>(fewest_voxels * length / box_.size(), 1, length));
  parallel_for((length - 1) / thickness + 1, 0, [&](std::size_t i) {
    Box slab = box_;
    slab.lo[axis] = static_cast<int>(i) * thickness;
    slab.hi[axis] = slab.lo[axis] + std::min(thickness, length - slab.lo[axis]);
    trim_mappings();
    visit(slab);
  });
}

ArrayPtr Volume::as_image(const Affine& affine) const {
  Array image = *array_;
  image.view.shape = {box_.hi[0], box_.hi[1], box_.hi[2], components_};
  image.view.strides.assign(strides_.begin(), strides_.end());
  image.affine = affine;
  return std::make_shared<Array>(std::move(image));
}

}  // namespace adhex::formats
