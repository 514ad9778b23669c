// What attributes and axes say about an array's numbers, by the conventions of netCDF (CF), HDF5
// and xarray. A file and a value in Python's memory each fill a Metadata, so they are read alike.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "formats/array.hpp"

namespace adhex::formats {

/// Those that have a meaning here. The last is the scale of values that were unpacked before.
inline constexpr std::array attribute_names{
    "scale_factor", "add_offset", "_Unsigned", "_FillValue", "missing_value", "valid_range",
    "valid_min",    "valid_max",  "units",     "unit",       "Units",         "Unit",
    "UNITS",        "spacing_mm", "origin_mm", "NAME",       "conversion",    "stored_step"};

struct Attribute {
  std::vector<double> numbers;
  bool floats = false;  ///< Whether those are stored as floats.
  std::string text;
};

using Attributes = std::map<std::string, Attribute>;

/// Each is empty if there is none.
std::string text_in(const Attributes& attributes, const char* name);
std::string unit_in(const Attributes& attributes);

struct StoredAxis {
  std::string label;  ///< The name that the array gives it.
  std::string scale;  ///< The name of the variable that holds its coordinates.
  Attributes attributes;
  std::vector<double> coordinates;
  std::vector<std::string> labels;  ///< In place of coordinates.
  /// For one of Metadata::others, the axis that it follows, if the file says so.
  std::optional<int> along;
  std::optional<std::string> saved_name;  ///< If adhex wrote it. That holds against the others.
};

/// A coordinate that spans several axes.
struct StoredMesh {
  StoredAxis about;       ///< Its names and attributes.
  std::vector<int> axes;  ///< The array's axis for each of its own. Empty if the file does not say.
  ArrayView view;
  char kind = 'f';  ///< As in Metadata.
  int bytes = 8;
};

struct Metadata {
  Attributes attributes;
  std::vector<StoredAxis> axes;    ///< One for each axis, or none.
  std::vector<StoredAxis> others;  ///< Further coordinates: along an axis, or of the whole.
  std::vector<StoredMesh> meshes;
  char kind = 'f';  ///< Of the stored numbers, as in numpy.dtype.kind.
  int bytes = 8;
  bool netcdf = false;         ///< Whether the default fill of the type marks a missing value.
  std::optional<double> fill;  ///< What unwritten values read as, if the writer chose it.
  std::string title;           ///< As in Array.
};

/// Both apply the coordinate's packing, and give NaN for its fill value. A mesh gets the array's
/// `shape`.
std::vector<double> unpacked_coordinates(const StoredAxis& stored);
Array values_of_mesh(const StoredMesh& mesh, const Metadata& metadata, const Shape& shape);

/// Text that spans several axes is not read, so it must be no flag and no place.
void refuse_mesh_of_text(const std::string& name);

/// With its marks for no value, its scale and offset, its unit, and its axes or geometry.
Array decoded(Array array, Metadata metadata);

}  // namespace adhex::formats
