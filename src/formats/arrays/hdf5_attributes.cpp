#include "formats/arrays/hdf5_attributes.hpp"

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <vector>

#include "formats/arrays/readers.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Numbers = std::vector<double>;

/// What netCDF writes for a missing float where no _FillValue is given.
constexpr double netcdf_fill = 9.969209968386869e36;
constexpr hssize_t most_entries = 64;

hssize_t entries_in(const Hdf5Id& attribute) {
  return attribute ? H5Sget_simple_extent_npoints(*Hdf5Id(H5Aget_space(*attribute))) : 0;
}

/// Empty if there is no such attribute.
Numbers numbers(const Hdf5Id& object, const char* name) {
  const Hdf5Id attribute(H5Aopen(*object, name, H5P_DEFAULT));
  const hssize_t count = entries_in(attribute);
  if (count <= 0) return {};
  Numbers values(std::min(count, most_entries));
  if (count <= most_entries && H5Aread(*attribute, H5T_NATIVE_DOUBLE, values.data()) >= 0) {
    return values;
  }
  const auto written = parse_number(trimmed(text_attribute(object, name)));
  if (!written) bad_input("its attribute {} is not a number", name);
  return {*written};
}

std::optional<double> number(const Hdf5Id& object, const char* name) {
  const Numbers values = numbers(object, name);
  if (values.size() > 1) bad_input("its attribute {} holds {} numbers", name, values.size());
  return values.empty() ? std::nullopt : std::optional(values.front());
}

std::vector<std::string> texts(const Hdf5Id& object, const char* name) {
  const Hdf5Id attribute(H5Aopen(*object, name, H5P_DEFAULT));
  const hssize_t count = entries_in(attribute);
  const Hdf5Id type(H5Aget_type(*attribute));
  if (count <= 0 || count > most_entries || H5Tget_class(*type) != H5T_STRING) return {};
  std::vector<std::string> found;
  if (H5Tis_variable_str(*type) > 0) {
    std::vector<char*> starts(count);
    if (H5Aread(*attribute, *type, static_cast<void*>(starts.data())) < 0) return {};
    for (char* start : starts) {
      found.emplace_back(start == nullptr ? "" : start);
      H5free_memory(start);
    }
    return found;
  }
  const std::size_t length = H5Tget_size(*type);
  if (length > 1 << 16) return {};
  std::string all(count * length, '\0');
  if (H5Aread(*attribute, *type, all.data()) < 0) return {};
  for (std::size_t at = 0; at < all.size(); at += length) {
    const std::string padded = all.substr(at, length);
    found.push_back(padded.substr(0, padded.find('\0')));
  }
  return found;
}

/// The stored numbers that are values.
struct Validity {
  Numbers marks;
  double least = -INFINITY;
  double most = INFINITY;
  double wrap = 0;  ///< Added to a negative integer that stands for an unsigned one.

  double unwrapped(double stored) const { return stored < 0 ? stored + wrap : stored; }
  double operator()(double stored) const {
    const double value = unwrapped(stored);
    const bool marked = std::ranges::count(marks, stored) + std::ranges::count(marks, value) > 0;
    return marked || value < least || value > most ? NAN : value;
  }
};

Array with_validity(Array array, const Hdf5Id& dataset, const Hdf5Id& type) {
  const bool floats = H5Tget_class(*type) == H5T_FLOAT;
  const int bytes = static_cast<int>(H5Tget_size(*type));
  Validity valid{.marks = numbers(dataset, "missing_value")};
  std::ranges::copy(numbers(dataset, "_FillValue"), std::back_inserter(valid.marks));
  const bool netcdf = H5Aexists(*dataset, "DIMENSION_LIST") > 0;
  if (const auto fill = chosen_fill(dataset); fill && netcdf && bytes > 1) {
    if (*fill == netcdf_fill || *fill <= -32767 || *fill >= 65535) valid.marks.push_back(*fill);
  }
  std::erase_if(valid.marks, [](double mark) { return std::isnan(mark); });
  if (!floats && lowercase(text_attribute(dataset, "_Unsigned")) == "true") {
    valid.wrap = std::ldexp(1, 8 * bytes);
  }
  Numbers range = numbers(dataset, "valid_range");
  if (range.size() != 2) {
    range = {number(dataset, "valid_min").value_or(valid.least),
             number(dataset, "valid_max").value_or(valid.most)};
  }
  for (Numbers* list : {&valid.marks, &range}) {
    // A double attribute names the nearest number that the dataset can hold.
    for (double& value : *list) value = floats && bytes == 4 ? static_cast<float>(value) : value;
  }
  valid.least = valid.unwrapped(range[0]);
  valid.most = valid.unwrapped(range[1]);
  const bool limited = std::isfinite(valid.least) || std::isfinite(valid.most);
  if (valid.marks.empty() && valid.wrap == 0 && !limited) return array;
  return converted(std::move(array), valid);
}

/// netCDF names a dimension by a dataset, which holds its coordinates if it was ever written.
Axis axis_from(const Hdf5Id& scale, std::int64_t extent) {
  std::array<char, 256> path{};
  H5Iget_name(*scale, path.data(), path.size() - 1);
  Axis axis{.name = std::filesystem::path(path.data()).filename(),
            .unit = text_attribute(scale, "units")};
  if (H5Dget_storage_size(*scale) == 0 ||
      H5Sget_simple_extent_npoints(*Hdf5Id(H5Dget_space(*scale))) != extent) {
    return axis;
  }
  Numbers places(extent);
  if (H5Dread(*scale, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, places.data()) < 0) {
    return axis;
  }
  const double slope = number(scale, "scale_factor").value_or(1);
  const double intercept = number(scale, "add_offset").value_or(0);
  for (const double place : places) axis.coordinates.push_back(slope * place + intercept);
  return axis;
}

/// By h5py's labels, or else by the first dimension scale of each axis.
std::vector<Axis> axes_of(const Hdf5Id& dataset, const Shape& shape) {
  std::vector<Axis> axes(shape.size());
  const Hdf5Id attribute(H5Aopen(*dataset, "DIMENSION_LIST", H5P_DEFAULT));
  const Hdf5Id type(H5Tvlen_create(H5T_STD_REF_OBJ));
  std::vector<hvl_t> scales(shape.size());
  if (attribute && entries_in(attribute) == std::ssize(shape) &&
      H5Aread(*attribute, *type, scales.data()) >= 0) {
    for (std::size_t i = 0; i < axes.size(); ++i) {
      if (scales[i].len == 0) continue;
      const Hdf5Id scale(H5Rdereference2(*dataset, H5P_DEFAULT, H5R_OBJECT, scales[i].p));
      H5free_memory(scales[i].p);
      if (scale) axes[i] = axis_from(scale, shape[i]);
    }
  }
  const std::vector<std::string> labels = texts(dataset, "DIMENSION_LABELS");
  for (std::size_t i = 0; i < std::min(labels.size(), axes.size()); ++i) {
    if (!labels[i].empty()) axes[i].name = labels[i];
  }
  const auto unnamed = [](const Axis& axis) { return axis.name.empty(); };
  return std::ranges::all_of(axes, unnamed) ? std::vector<Axis>() : axes;
}

/// That of adhex's own results.
std::optional<Affine> affine_of(const Hdf5Id& dataset) {
  const Numbers spacing = numbers(dataset, "spacing_mm");
  const Numbers origin = numbers(dataset, "origin_mm");
  if (spacing.size() != 3 || origin.size() != 3) return std::nullopt;
  return Affine{{{spacing[0], 0, 0, origin[0]},
                 {0, spacing[1], 0, origin[1]},
                 {0, 0, spacing[2], origin[2]}}};
}

}  // namespace

std::string text_attribute(const Hdf5Id& object, const char* name) {
  const std::vector<std::string> found = texts(object, name);
  return found.empty() ? "" : found.front();
}

std::optional<double> chosen_fill(const Hdf5Id& dataset) {
  const Hdf5Id layout(H5Dget_create_plist(*dataset));
  H5D_fill_value_t state = H5D_FILL_VALUE_UNDEFINED;
  H5Pfill_value_defined(*layout, &state);
  double fill = 0;
  const bool chosen = state == H5D_FILL_VALUE_USER_DEFINED &&
                      H5Pget_fill_value(*layout, H5T_NATIVE_DOUBLE, &fill) >= 0;
  return chosen ? std::optional(fill) : std::nullopt;
}

Array with_attributes(Array array, const Hdf5Id& dataset) {
  const Hdf5Id type(H5Dget_type(*dataset));
  array = scaled(with_validity(std::move(array), dataset, type),
                 number(dataset, "scale_factor").value_or(1),
                 number(dataset, "add_offset").value_or(0), H5Tget_class(*type) != H5T_FLOAT);
  for (const char* name : {"units", "unit", "Units", "Unit", "UNITS"}) {
    if (array.description.unit.empty()) array.description.unit = text_attribute(dataset, name);
  }
  array.description.axes = axes_of(dataset, array.view.shape);
  if (array.view.shape.size() >= 3) array.affine = affine_of(dataset);
  return array;
}

}  // namespace adhex::formats
