// A user's array, wherever it lives. Every format is brought to one form, numbers at strides in
// memory: the caller's own, a mapped file, or a scratch file that a compressed one was unpacked to.
// So the system pages an array in as it is read, and one loop reads them all.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

namespace adhex::formats {

using Shape = std::vector<std::int64_t>;

/// Numbers in memory, as NumPy describes them.
struct ArrayView {
  std::shared_ptr<const void> owner;  ///< Keeps `data` alive.
  const void* data = nullptr;
  std::string dtype = "<f8";  ///< As in numpy.dtype.str: "<f4", ">i2", "|b1".
  Shape shape;
  Shape strides;  ///< In bytes, of any sign. If empty, C order.
};

/// Where an image's voxels are: voxel v is centred at rows * (v, 1), in mm.
using Affine = std::array<std::array<double, 4>, 3>;

struct Array;
using ArrayPtr = std::shared_ptr<const Array>;

struct Array {
  ArrayView view;                ///< Its strides are never empty.
  std::optional<Affine> affine;  ///< Only images have one. Other arrays have the grid's shape.
  double slope = 1;              ///< A value is slope * stored + intercept.
  double intercept = 0;
  bool electrodes = false;        ///< Whether a header says that the rows are x, y, z, and perhaps
                                  ///< time and weight.
  bool unknown_headings = false;  ///< Whether a table's columns have names that mean nothing here.
  ArrayPtr trimmed;               ///< A table without its empty rows and columns, if it has any.
  std::string note;               ///< What its user should know about how it was read.
  std::vector<std::string> headings;   ///< One for each column of a matrix in a table, or none.
  std::vector<std::string> row_names;  ///< One for each of a table's electrodes, or none.
};

/// Copies nothing. A dtype that is neither real nor boolean is bad input.
ArrayPtr make_array(ArrayView view);

/// Copies no values.
ArrayPtr transposed(Array array);

/// Opens a file by its extension. "file.npz:name" picks one of a file's arrays.
ArrayPtr open_array(const std::filesystem::path& path);

/// "(4, 5, 6)"
std::string to_string(const Shape& shape);

}  // namespace adhex::formats
