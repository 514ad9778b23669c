// A user's array, wherever it lives: in a file, or in the caller's memory. It is read a box at a
// time, so nothing here ever needs a copy of the whole.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "grid/box.hpp"

namespace adhex::formats {

using Shape = std::vector<std::int64_t>;

/// Where an image's voxels are: voxel v is centred at rows * (v, 1), in mm.
struct Affine {
  std::array<std::array<double, 4>, 3> rows{};
};

class Array {
 public:
  virtual ~Array() = default;
  virtual Shape shape() const = 0;
  /// Only images have one. Other arrays must have the grid's shape.
  virtual std::optional<Affine> affine() const { return std::nullopt; }
  /// Writes the values at first <= index < first + count to `out`, in C order. Any thread may call.
  virtual void read(const Shape& first, const Shape& count, double* out) const = 0;
};

using ArrayPtr = std::shared_ptr<const Array>;

/// Numbers in memory, as NumPy describes them.
struct ArrayView {
  std::shared_ptr<const void> owner;  ///< Keeps `data` alive.
  const void* data = nullptr;
  std::string dtype = "<f8";  ///< As in numpy.dtype.str: "<f4", ">i2", "|b1".
  Shape shape;
  Shape strides;  ///< In bytes, of any sign. If empty, C order.
};

/// Copies nothing. A dtype that is neither real nor boolean is bad input.
ArrayPtr make_array(ArrayView view);

/// Opens a file by its extension. "file.npz:name" picks one of a file's arrays.
ArrayPtr open_array(const std::filesystem::path& path);

/// "(4, 5, 6)"
std::string to_string(const Shape& shape);

}  // namespace adhex::formats
