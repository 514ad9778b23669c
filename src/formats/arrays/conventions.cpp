#include "formats/arrays/conventions.hpp"

#include <algorithm>
#include <cmath>

#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/point_rows.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/arrays/side_coordinates.hpp"
#include "formats/arrays/unit.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Numbers = std::vector<double>;

/// What netCDF writes for a missing float where no _FillValue is given.
constexpr double netcdf_fill = 9.969209968386869e36;

/// Empty if there is no such attribute.
Numbers numbers(const Attributes& attributes, const char* name) {
  const auto found = attributes.find(name);
  if (found == attributes.end()) return {};
  if (!found->second.numbers.empty()) return found->second.numbers;
  const auto written = parse_number(trimmed(found->second.text));
  if (!written) bad_input("its attribute {} is not a number", name);
  return {*written};
}

std::optional<double> number(const Attributes& attributes, const char* name) {
  const Numbers values = numbers(attributes, name);
  if (values.size() > 1) bad_input("its attribute {} holds {} numbers", name, values.size());
  return values.empty() ? std::nullopt : std::optional(values.front());
}

struct Packing {
  explicit Packing(const Attributes& attributes)
      : slope(number(attributes, "scale_factor").value_or(1)),
        intercept(number(attributes, "add_offset").value_or(0)) {}
  double operator()(double stored) const { return slope * stored + intercept; }
  bool changes() const { return slope != 1 || intercept != 0; }

  double slope;
  double intercept;
};

/// The stored numbers that are values.
struct Validity {
  Numbers marks;
  double least = -INFINITY;
  double most = INFINITY;
  double wrap = 0;  ///< Added to a negative integer that stands for an unsigned one.

  double unwrapped(double stored) const { return stored < 0 ? stored + wrap : stored; }
  bool is_mark(double stored) const {
    return std::ranges::count(marks, stored) + std::ranges::count(marks, unwrapped(stored)) > 0;
  }
  double operator()(double stored) const {
    const double value = unwrapped(stored);
    return is_mark(stored) || value < least || value > most ? NAN : value;
  }
};

/// Bytes have none, since masks use 255.
std::optional<double> default_fill(const Metadata& metadata) {
  if (metadata.bytes == 1) return std::nullopt;
  const int bits = 8 * metadata.bytes;
  const double of_type = metadata.kind == 'f'   ? netcdf_fill
                         : metadata.kind == 'u' ? std::ldexp(1, bits) - 1
                                                : 1 - std::ldexp(1, bits - 1);
  if (metadata.netcdf && !metadata.attributes.contains("_FillValue")) return of_type;
  const auto fill = metadata.fill;
  const bool far_out = fill && (*fill == netcdf_fill || *fill <= -32767 || *fill >= 65535);
  return far_out && !metadata.axes.empty() ? fill : std::nullopt;
}

/// The conventions give a range in the stored numbers, but some writers give it unpacked, as
/// floats. Where that matters, nothing tells which it is.
void refuse_unclear_range(const ArrayView& view, const Metadata& metadata, const Validity& valid,
                          const Numbers& range) {
  const Attributes& attributes = metadata.attributes;
  const auto as_floats = [&](const char* name) {
    return attributes.contains(name) && attributes.at(name).floats;
  };
  const Packing unpacked(attributes);
  if (metadata.kind == 'f' || !unpacked.changes()) return;
  if (std::ranges::none_of(std::array{"valid_range", "valid_min", "valid_max"}, as_floats)) return;
  for_each_stored(view, [&](double stored) {
    const double value = unpacked(valid.unwrapped(stored));
    if (valid.is_mark(stored)) return;
    if (std::isnan(valid(stored)) == (value < range[0] || value > range[1])) return;
    bad_input(
        "its valid_range, valid_min or valid_max is in floats, so it may limit the stored "
        "integers or the unpacked values; give it in the integers' type, or remove it");
  });
}

Array with_validity(Array array, const Metadata& metadata) {
  const Attributes& attributes = metadata.attributes;
  const bool floats = metadata.kind == 'f';
  Validity valid{.marks = numbers(attributes, "missing_value")};
  std::ranges::copy(numbers(attributes, "_FillValue"), std::back_inserter(valid.marks));
  if (const auto fill = default_fill(metadata)) valid.marks.push_back(*fill);
  std::erase_if(valid.marks, [](double mark) { return std::isnan(mark); });
  if (!floats && lowercase(text_in(attributes, "_Unsigned")) == "true") {
    valid.wrap = std::ldexp(1, 8 * metadata.bytes);
  }
  Numbers range = numbers(attributes, "valid_range");
  if (range.size() != 2) {
    range = {number(attributes, "valid_min").value_or(valid.least),
             number(attributes, "valid_max").value_or(valid.most)};
  }
  for (Numbers* list : {&valid.marks, &range}) {
    // A double attribute names the nearest number that the dataset can hold.
    if (!floats || metadata.bytes != 4) break;
    for (double& value : *list) value = static_cast<float>(value);
  }
  valid.least = valid.unwrapped(range[0]);
  valid.most = valid.unwrapped(range[1]);
  refuse_unclear_range(array.view, metadata, valid, range);
  const bool limited = std::isfinite(valid.least) || std::isfinite(valid.most);
  if (valid.marks.empty() && valid.wrap == 0 && !limited) return array;
  return converted(std::move(array), valid);
}

/// Whole numbers along an axis of receivers are their names, unless they only count from 0.
void take_ids_as_labels(Axis& axis) {
  if (axis.coordinates.empty() || counts_from(0, axis.coordinates)) return;
  std::vector<std::string> labels;
  for (const double id : axis.coordinates) {
    if (!is_axis_of_ids(axis.name) || id != std::floor(id)) return;
    labels.push_back(fmt::to_string(id));
  }
  axis.labels = std::move(labels);
  axis.coordinates.clear();
}

/// Along an unlimited axis, an array may end before the coordinates do.
Axis axis_from(const StoredAxis& stored, std::int64_t extent) {
  Axis axis = named_axis(stored);
  axis.labels = stored.labels;
  if (spatial_axis(axis.name) && std::ssize(stored.coordinates) == extent + 1) {
    bad_input(
        "its axis {} of {} has {} coordinates, which may be its pixels' edges; give their centres",
        axis.name, extent, extent + 1);
  }
  axis.coordinates = stored.coordinates;
  std::ranges::transform(axis.coordinates, axis.coordinates.begin(), Packing(stored.attributes));
  const auto cut = [&](auto& list) {
    if (!list.empty() && std::ssize(list) < extent) {
      bad_input("its axis \"{}\" of {} has only {} coordinates", excerpt(axis.name), extent,
                list.size());
    }
    if (!list.empty()) list.resize(extent);
  };
  cut(axis.coordinates);
  cut(axis.labels);
  take_ids_as_labels(axis);
  return axis;
}

/// Along a list of points, further coordinates describe the points, and stand for no axis.
Axis axis_of(const Metadata& metadata, int number, std::int64_t extent) {
  if (!lists_points(metadata, number)) {
    Axis told = axis_from(telling_axis(metadata, number), extent);
    if (!is_time_axis(told.name)) told.other_labels = lists_of_names(metadata, number, extent);
    std::erase(told.other_labels, told.labels);
    return told;
  }
  Axis axis = axis_from(metadata.axes[number], extent);
  for (const StoredAxis& other : metadata.others) {
    if (other.along != number || (other.coordinates.empty() && other.labels.empty())) continue;
    axis.beside.push_back(axis_from(other, extent));
  }
  return axis;
}

/// Whether a flag or a weight beside rows of x, y, z and time would change how they count.
bool changes_points(const StoredAxis& side, bool are_flags, const Numbers& values,
                    std::size_t width) {
  Numbers said = side.coordinates;
  for (const std::string& label : side.labels) {
    const std::optional<bool> flag = are_flags ? flag_in(label) : std::nullopt;
    said.push_back(flag ? static_cast<double>(*flag) : cell_value(label).value_or(0));
  }
  if (std::ranges::all_of(said, [](double one) { return std::isnan(one); })) return false;
  std::optional<double> common;  // Equal weights change nothing.
  for (std::size_t row = 0; row < std::min(said.size(), values.size() / width); ++row) {
    const double own = are_flags || width == 4 ? 1 : values[row * width + 4];
    if (is_missing_time(values[row * width + 3]) || (own == 0 && said[row] == 0)) continue;
    if (!are_flags && width == 4 && !common) common = said[row];
    if (said[row] != common.value_or(own) || said[row] <= 0) return true;
  }
  return false;
}

/// Without labels, rows of four or five numbers may be electrodes or not, so no flag can apply.
void refuse_unused_flags(const Array& array, const Metadata& metadata) {
  const Shape& shape = array.view.shape;
  const std::vector<Axis>& axes = array.description.axes;
  const auto has_meaning = [](const Axis& axis) {
    return spatial_axis(axis.name) || is_time_axis(axis.name);
  };
  if (axes.size() != 2 || (shape[1] != 4 && shape[1] != 5) || !axes[1].labels.empty() ||
      std::ranges::any_of(axes, has_meaning)) {
    return;
  }
  for (const StoredAxis& side : metadata.others) {
    const std::string name = named_axis(side).name;
    if (side.along != 0) continue;
    const bool are_flags = heads_flags(name);
    if (!are_flags && role_of_heading(name) != Role::weight) continue;
    if (!changes_points(side, are_flags, all_values(array), shape[1])) continue;
    bad_input(
        "its coordinate {} counts only if its columns are labelled x, y, z and lat; label them, "
        "or {}",
        excerpt(name), are_flags ? "leave out those rows" : "drop it");
  }
}

/// That of adhex's own results.
std::optional<Affine> stated_affine(const Attributes& attributes) {
  const Numbers spacing = numbers(attributes, "spacing_mm");
  const Numbers origin = numbers(attributes, "origin_mm");
  if (spacing.size() != 3 || origin.size() != 3) return std::nullopt;
  return Affine{{{spacing[0], 0, 0, origin[0]},
                 {0, spacing[1], 0, origin[1]},
                 {0, 0, spacing[2], origin[2]}}};
}

}  // namespace

std::string text_in(const Attributes& attributes, const char* name) {
  return attributes.contains(name) ? attributes.at(name).text : "";
}

std::string unit_in(const Attributes& attributes) {
  for (const char* name : {"units", "unit", "Units", "Unit", "UNITS"}) {
    if (std::string unit = text_in(attributes, name); !unit.empty()) return unit;
  }
  return {};
}

Array decoded(Array array, const Metadata& metadata) {
  const Packing packing(metadata.attributes);
  array = scaled(with_validity(std::move(array), metadata), packing.slope, packing.intercept,
                 metadata.kind != 'f');
  array.resolution = number(metadata.attributes, "stored_step").value_or(array.resolution);
  Description& description = array.description;
  description.unit = unit_in(metadata.attributes);
  const Shape& shape = array.view.shape;
  if (!metadata.axes.empty() && metadata.axes.size() != shape.size()) {
    bad_input("an array needs a name for each axis, or for none");
  }
  for (int i = 0; i < std::ssize(metadata.axes); ++i) {
    description.axes.push_back(axis_of(metadata, i, shape[i]));
  }
  for (const StoredAxis& other : metadata.others) {
    if (!other.along) description.scalars.push_back(axis_from(other, 1));
  }
  refuse_unused_flags(array, metadata);
  if (shape.size() >= 3) array.affine = stated_affine(metadata.attributes);
  return array;
}

}  // namespace adhex::formats
