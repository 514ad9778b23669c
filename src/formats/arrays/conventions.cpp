#include "formats/arrays/conventions.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <iterator>
#include <numeric>
#include <set>

#include "formats/arrays/axis_names.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/flags.hpp"
#include "formats/arrays/meshes.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/arrays/side_coordinates.hpp"
#include "formats/arrays/spellings.hpp"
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

/// NWB's name for a scale. Other writers put a remark there.
double conversion_in(const Attributes& attributes) {
  const auto found = attributes.find("conversion");
  const bool is_remark = found == attributes.end() ||
                         (found->second.numbers.empty() && !parse_number(found->second.text));
  return is_remark ? 1 : number(attributes, "conversion").value_or(1);
}

struct Packing {
  explicit Packing(const Attributes& attributes)
      : slope(number(attributes, "scale_factor").value_or(1) * conversion_in(attributes)),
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

/// xarray keeps a range through arithmetic, which then cuts through the values.
void weigh_range(const Validity& valid, Array& array) {
  constexpr std::size_t most_marks = 2;
  double least = INFINITY;
  double most = -INFINITY;
  std::uint64_t count = 0;
  double kept = 0;
  std::map<double, double> nearest;  // Excluded values, by how far they lie beyond the range.
  for_each_stored(array.view, [&](double stored) {
    const double value = valid.unwrapped(stored);
    if (valid.is_mark(stored) || is_missing_time(value)) return;
    if (const double beyond = std::max(valid.least - value, value - valid.most); beyond > 0) {
      ++count;
      nearest.emplace(beyond, value);
      if (nearest.size() > most_marks + 1) nearest.erase(nearest.rbegin()->first);
    } else {
      ++kept;
      least = std::min(least, value);
      most = std::max(most, value);
    }
  });
  if (count == 0) return;
  array.gaps.out_of_range =
      fmt::format("its valid_range, valid_min or valid_max excludes {} of its values", count);
  const auto [first, value] = *nearest.begin();
  const double last = nearest.rbegin()->first;
  const double span = most - least;
  if (nearest.size() <= most_marks || last > span) return;
  // Outliers stand apart by more than chance or rounding parts neighbouring values.
  const double gap = std::max(least - value, value - most);
  array.gaps.stale_range = gap <= std::max({span / 50, 10 * span / kept, 3 * (last - first)});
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
  if (limited) weigh_range(valid, array);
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
  axis.coordinates = unpacked_coordinates(stored);
  const auto cut = [&](auto& list) {
    if (!list.empty() && std::ssize(list) < extent) {
      bad_input("its axis \"{}\" of {} has only {} coordinates", excerpt(axis.name), extent,
                list.size());
    }
    if (!list.empty()) list.resize(extent);
  };
  // pandas reads the headings of a map's columns as text.
  if (spatial_axis(axis.name)) axis = with_numbers_from_labels(std::move(axis));
  cut(axis.coordinates);
  cut(axis.labels);
  take_ids_as_labels(axis);
  return axis;
}

/// Along a list of points, further coordinates describe the points, and stand for no axis.
Axis axis_of(const Metadata& metadata, int number, std::int64_t extent) {
  const StoredAxis& own = metadata.axes[number];
  const StoredAxis& told = lists_points(metadata, number) ? own : telling_axis(metadata, number);
  Axis axis = axis_from(told, extent);
  const auto add = [&](const StoredAxis& side) {
    if (&side == &told || (side.coordinates.empty() && side.labels.empty())) return;
    axis.beside.push_back(axis_from(side, extent));
  };
  for (const StoredAxis& other : metadata.others) {
    if (other.along == number) add(other);
  }
  add(own);
  return axis;
}

/// A coordinate that names none of the array's axes follows the one that has its length.
void attach_by_length(StoredAxis& other, const Shape& shape) {
  const auto length = std::max(std::ssize(other.coordinates), std::ssize(other.labels));
  if (other.along || length <= 1) return;
  if (std::ranges::count(shape, length) != 1) {
    bad_input(
        "it does not say along which axis its coordinate \"{}\" runs; attach that as a dimension "
        "scale, or remove it from the attribute \"coordinates\"",
        excerpt(named_axis(other).name));
  }
  other.along = std::ranges::find(shape, length) - shape.begin();
}

/// Places from `meshgrid` become coordinates along one axis. Returns the other meshes.
std::vector<Mesh> take_meshes(Metadata& metadata, const Shape& shape) {
  std::vector<Mesh> meshes;
  for (const StoredMesh& mesh : metadata.meshes) {
    Array values = values_of_mesh(mesh, metadata, shape);
    const std::string name = named_axis(mesh.about).name;
    auto line = line_of(values);
    if (!line || (line->along && !spatial_axis(name)) || may_head_flags(name)) {
      meshes.push_back({name, std::make_shared<Array>(std::move(values))});
      continue;
    }
    metadata.others.push_back({.label = name,
                               .attributes = {{"units", {.text = values.description.unit}}},
                               .coordinates = std::move(line->places),
                               .along = line->along});
  }
  return meshes;
}

/// The entries of an attribute such as "valid error" or "y:x".
Words entries_of_list(const Attributes& attributes, const char* name) {
  return pieces_of(text_in(attributes, name), ",: \t\r\n");
}

const std::string& variable_of(const StoredAxis& stored) {
  return stored.label.empty() ? stored.scale : stored.label;
}

/// netCDF's flag_values and flag_meanings become a legend, as in "qc (0 = good, 1 = bad)".
void add_legend(StoredAxis& stored) {
  Words legend = entries_of_list(stored.attributes, "flag_meanings");
  const auto values = stored.attributes.find("flag_values");
  if (legend.empty()) return;
  const bool paired =
      values != stored.attributes.end() && values->second.numbers.size() == legend.size();
  for (std::size_t i = 0; paired && i < legend.size(); ++i)
    legend[i] = fmt::format("{} = {}", values->second.numbers[i], legend[i]);
  stored.label = fmt::format("{} ({})", variable_of(stored), fmt::join(legend, ", "));
  if (stored.saved_name) stored.saved_name = named_axis({.label = stored.label}).name;
}

/// Of netCDF's ancillary variables only the flags matter. Others are errors, counts and the like.
void keep_ancillary_flags(Metadata& metadata) {
  for (const std::string& name : entries_of_list(metadata.attributes, "absent_variables")) {
    if (!may_head_flags(name)) continue;
    bad_input(
        R"(its ancillary_variables name "{}", which may leave values out but did not come with )"
        "it; add that with assign_coords, or remove the attribute if all values count",
        excerpt(name));
  }
  std::set<std::string> listed;
  for (const std::string& path : entries_of_list(metadata.attributes, "ancillary_variables"))
    listed.insert(path.substr(path.rfind('/') + 1));
  const auto prepare = [&](StoredAxis& stored, const Numbers& values) {
    const bool is_ancillary = listed.contains(variable_of(stored));
    add_legend(stored);
    return !is_ancillary || may_head_flags(variable_of(stored)) || are_marks(values);
  };
  for (StoredAxis& other : std::exchange(metadata.others, {})) {
    if (prepare(other, other.coordinates)) metadata.others.push_back(std::move(other));
  }
  for (StoredMesh& mesh : std::exchange(metadata.meshes, {})) {
    const bool is_listed = listed.contains(variable_of(mesh.about));
    if (prepare(mesh.about, is_listed ? all_values(*make_array(mesh.view)) : Numbers()))
      metadata.meshes.push_back(std::move(mesh));
  }
}

/// The attribute "axes" names the axes, as NeXus's "y:x" or a microscope's "YX" does. Variables of
/// those names are their coordinates.
void take_listed_axes(Metadata& metadata, std::size_t rank) {
  Words names = entries_of_list(metadata.attributes, "axes");
  if (names.size() == 1 && rank > 1) {
    const std::string letters = std::exchange(names, {}).front();
    for (const char letter : letters) names.emplace_back(1, letter);
  }
  if (names.empty() || names.size() != rank) return;
  const auto has_meaning = [](const StoredAxis& axis) {
    return understood_axis(named_axis(axis).name).has_value();
  };
  // Axes with names of their own may have been moved since the attribute was written.
  const bool may_be_stale = !metadata.axes.empty();
  if (may_be_stale && std::ranges::none_of(metadata.axes, has_meaning)) {
    std::vector<int> slots;
    for (const std::string& name : names) {
      if (const auto slot = spatial_axis(named_axis({.label = name}).name)) slots.push_back(*slot);
    }
    if (!std::ranges::is_sorted(slots)) {
      bad_input(R"(its attribute "axes" has the order {}; name its axes x, y and z themselves)",
                excerpt(fmt::to_string(fmt::join(names, ", "))));
    }
  }
  metadata.axes.resize(rank);
  for (std::size_t axis = 0; axis < rank && !may_be_stale; ++axis) {
    const auto own = std::ranges::find(metadata.others, names[axis], variable_of);
    if (own != metadata.others.end()) {
      metadata.axes[axis] = std::move(*own);
      metadata.others.erase(own);
    } else if (names[axis] != ".") {
      metadata.axes[axis].label = names[axis];
    }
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

std::vector<double> unpacked_coordinates(const StoredAxis& stored) {
  const Packing unpacked(stored.attributes);
  Numbers marks{netcdf_fill};
  for (const char* name : {"_FillValue", "missing_value"}) {
    if (stored.attributes.contains(name))
      std::ranges::copy(stored.attributes.at(name).numbers, std::back_inserter(marks));
  }
  Numbers places = stored.coordinates;
  for (double& place : places) place = std::ranges::count(marks, place) > 0 ? NAN : unpacked(place);
  return places;
}

Array values_of_mesh(const StoredMesh& mesh, const Metadata& metadata, const Shape& shape) {
  std::vector<int> axes = mesh.axes;
  if (axes.empty() && mesh.view.shape == shape) {
    axes.resize(shape.size());
    std::iota(axes.begin(), axes.end(), 0);
  }
  bool fits = std::set(axes.begin(), axes.end()).size() == mesh.view.shape.size();
  for (std::size_t i = 0; fits && i < axes.size(); ++i)
    fits = mesh.view.shape[i] == 1 || mesh.view.shape[i] >= shape.at(axes[i]);
  if (!fits) {
    bad_input("its coordinate \"{}\" has the shape {}, which does not fit its own",
              excerpt(named_axis(mesh.about).name), to_string(mesh.view.shape));
  }
  // No place is as far out as the default fill, whoever wrote the file.
  Array values = decoded(*make_array(mesh.view), {.attributes = mesh.about.attributes,
                                                  .kind = mesh.kind,
                                                  .bytes = mesh.bytes,
                                                  .netcdf = metadata.netcdf || mesh.kind == 'f'});
  values.view = broadcast(values.view, axes, shape);
  values.description.unit = named_axis(mesh.about).unit;
  values.affine.reset();
  return values;
}

void refuse_mesh_of_text(const std::string& name) {
  if (!may_head_flags(name) && !role_of_heading(name)) return;
  bad_input("its coordinate \"{}\" holds text; give it numbers, or drop it", excerpt(name));
}

Array decoded(Array array, Metadata metadata) {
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
  take_listed_axes(metadata, shape.size());
  keep_ancillary_flags(metadata);
  for (StoredAxis& other : metadata.others) attach_by_length(other, shape);
  description.meshes = take_meshes(metadata, shape);
  const auto follows_an_axis = [](const StoredAxis& other) { return other.along.has_value(); };
  if (!description.meshes.empty() || std::ranges::any_of(metadata.others, follows_an_axis))
    metadata.axes.resize(shape.size());
  for (int i = 0; i < std::ssize(metadata.axes); ++i) {
    description.axes.push_back(axis_of(metadata, i, shape[i]));
  }
  for (const StoredAxis& other : metadata.others) {
    if (!other.along) description.scalars.push_back(axis_from(other, 1));
  }
  array.title = metadata.title;
  if (const std::string text = text_in(metadata.attributes, "conversion");
      !text.empty() && !parse_number(text))
    array.title += "conversion = " + replaced(text, "\n", " ") + '\n';
  if (shape.size() >= 3) array.affine = stated_affine(metadata.attributes);
  return array;
}

}  // namespace adhex::formats
