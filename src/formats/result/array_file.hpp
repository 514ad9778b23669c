// A new array file of doubles. In every format that is a header and then plain values, so the
// header is written first, and threads fill in the values through a mapping.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "formats/result_folder.hpp"
#include "grid/grid.hpp"

namespace adhex::formats {

/// An array that does not lie on the job's grid has a grid of its own, and may have fewer axes.
struct Frame {
  Grid grid;
  std::size_t axes = 3;
  int components = 1;  ///< More than one make a further axis.

  std::vector<int> shape() const;
  std::uint64_t size() const { return grid.box().size() * components; }
};

/// Room for one value for each cell of a grid.
struct Canvas {
  std::shared_ptr<void> owner;
  double* data = nullptr;
  std::array<std::size_t, 3> strides{};
  std::size_t component_stride = 1;  ///< To the room of the frame's next component.

  static Canvas in_c_order(double* data, const Frame& frame);
  double& operator[](const Index& cell) const {
    return data[cell[0] * strides[0] + cell[1] * strides[1] + cell[2] * strides[2]];
  }
};

/// ".npy"
std::string extension(ArrayFormat format);

/// Makes the file of the array `name` in `folder`, with its geometry where the format keeps one.
Canvas create_array_file(const std::filesystem::path& folder, const std::string& name,
                         const Frame& frame, ArrayFormat format);

/// ITK reads NaN as 0. So a NIfTI array of one component that has any gets a companion
/// "has_NAME.nii", which is 1 where the array has a value.
void write_value_mask(const std::filesystem::path& folder, const std::string& name,
                      const Frame& frame, const Canvas& canvas);

}  // namespace adhex::formats
