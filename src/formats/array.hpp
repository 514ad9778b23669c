// A user's array, wherever it lives. Every format is brought to one form, numbers at strides in
// memory: the caller's own, a mapped file, or a scratch file that a compressed one was unpacked to.
// So the system pages an array in as it is read, and one loop reads them all.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include <map>
#include "formats/arrays/unit.hpp"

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

/// An axis as xarray and netCDF describe one.
struct Axis {
  std::string name;
  std::vector<double> coordinates;  ///< One for each index, or none.
  std::string unit;                 ///< Of the coordinates.
  std::vector<std::string> labels;  ///< In place of coordinates.
  std::vector<Axis> beside;         ///< The further coordinates along it.
  bool is_unit_assumed = false;     ///< See settle_clock().
};

/// 0, 1 or 2 for the name x, y or z.
std::optional<int> spatial_axis(const std::string& name);
bool is_time_axis(const std::string& name);

/// How an array with named axes was stored, before they were put in the order x, y, z and rising.
struct Storage {
  std::vector<int> order;  ///< Which of those each of its axes is, but for axes of one cell.
  std::array<bool, 3> falling{};
};

struct Array;
using ArrayPtr = std::shared_ptr<const Array>;

/// A coordinate that changes along several axes, as x(row, col) does in a turned map.
struct Mesh {
  std::string name;
  ArrayPtr values;  ///< In the shape of the array that it describes, and with their unit.
};

/// What came with an array's numbers. The key that takes the array uses it, or refuses it.
struct Description {
  std::vector<Axis> axes;      ///< One for each axis, or none.
  std::string unit;            ///< Empty if none was given.
  bool in_grid_order = false;  ///< Whether adhex laid it out, with x, y and z rising.
  std::vector<Axis> scalars;   ///< Coordinates that all of it shares, as a slice does.
  std::vector<Mesh> meshes;
};

/// The directions of a vector's three components. `itk` is most likely LPS, but does not say.
enum class VectorAxes : std::uint8_t { unstated, itk, ras, lps, voxel };

/// What reading left open. Whether that matters depends on the key that takes the array.
struct Gaps {
  std::string cut_off;             ///< Why a table's last number seems to be cut short.
  std::string unwritten;           ///< Which part was never written, and reads as a number.
  std::string unsure_row;          ///< Which line of a table may or may not be a row of values.
  bool text_under_header = false;  ///< Whether rows of text were passed over there.
  bool numbered_rows = false;      ///< Whether a table's first column may number its rows.
  std::string mixed_units;         ///< Two headings of a matrix that differ in their units.
  std::vector<std::string> unknown_flags;  ///< The columns or coordinates that may be flags.
  std::string out_of_range;  ///< How many values its valid range excludes, beside its marks.
  bool stale_range = false;  ///< Whether those go on from the others, as no marks or outliers do.
  bool shuffled_receivers = false;  ///< Whether nothing ties traces to receivers that were sorted.
};

/// A column of a table, a row of its header or a coordinate, which may name points or traces.
struct NameList {
  std::string heading;  ///< It may be empty.
  std::vector<std::string> names;
  bool main = false;  ///< Whether it is meant to: a header, an axis's labels or a column "name".
};

/// What a column of times in a table of points may hold, beside activation times.
enum class LaterTimes : std::uint8_t { repolarisation, durations };

/// A table as it is read for such times, or else why it can't be.
struct LaterReading {
  ArrayPtr points;
  std::string fault;
  std::string at_other_level;  ///< Their heading, if it has a percentage but 90, as "APD50" has.
};

struct Array {
  ArrayView view;                ///< Its strides are never empty.
  std::optional<Affine> affine;  ///< Only images have one. Other arrays have the grid's shape.
  /// From a stored number to its value, if they differ. See converted().
  std::function<double(double)> convert;
  double resolution = 0;  ///< The step between values, if they are stored as scaled integers.
  /// From the file's units: one for each column of electrodes, one for all values, or none.
  std::vector<UnitChange> unit_changes;
  Description description;
  Storage storage;
  VectorAxes vector_axes = VectorAxes::unstated;
  std::optional<Affine> turn;  ///< From a vector's components to the world's, if they differ.
  Gaps gaps;
  bool electrodes = false;        ///< Whether a header says that the rows are x, y, z, and perhaps
                                  ///< time and weight.
  bool unknown_headings = false;  ///< Whether a table's columns have names that mean nothing here.
  ArrayPtr trimmed;               ///< A table without its empty rows and columns, if it has any.
  std::string note;               ///< What its user should know about how it was read.
  std::vector<std::string> headings;  ///< One for each column of a matrix in a table, or none.
  /// For points, the columns beside x, y and z. For a matrix, each row of its header.
  std::vector<NameList> lists;
  std::string title;  ///< A line for each thing that its file says beside it: see statements.hpp.
  std::map<std::string, std::string> declared;  ///< The keys by which the job describes it.
  std::string given_unit;                       ///< That of ":unit=", which replaces the file's.
  std::vector<std::string> column_units;        ///< For points, those that their headings give.
  bool packed = false;                          ///< Whether its file's own scale has been applied.
  std::map<LaterTimes, LaterReading> later;     ///< Where that is not the array itself.
};

/// Copies nothing. A dtype that is neither real nor boolean is bad input.
ArrayPtr make_array(ArrayView view, Description description = {});

struct TableColumn {
  std::string heading;  ///< With its unit, if it has one: "lat (s)".
  std::variant<std::vector<double>, std::vector<std::string>> cells;
};

/// Reads a table in memory as its file would be read. Headings that count from 0 are none.
ArrayPtr make_table(const std::vector<TableColumn>& columns);

bool is_table_of_points(const std::vector<TableColumn>& columns);

/// Copies no values.
ArrayPtr transposed(Array array);

/// With each value passed through `next` as it is read.
Array converted(Array array, const std::function<double(double)>& next);

/// Opens a file by its extension. "file.npz:name" picks one of a file's arrays, and options such as
/// ":unit=s" may follow: see arrays/options.hpp. HDF5 of more than `most_plain_values` is
/// refused before it is unpacked, unless it is an image.
ArrayPtr open_array(const std::filesystem::path& path,
                    std::uint64_t most_plain_values = UINT64_MAX);

/// The file that open_array() would open.
std::filesystem::path array_file_of(const std::filesystem::path& path);

/// NaN, the infinities, and the numbers that mapping systems write for "no time".
inline bool is_missing_time(double time) {
  return !std::isfinite(time) || time == -10000 || time == -9999;
}

/// "(4, 5, 6)"
std::string to_string(const Shape& shape);

}  // namespace adhex::formats
