#include "formats/arrays/hdf5_attributes.hpp"

#include <algorithm>
#include <cmath>
#include <filesystem>
#include <functional>
#include <set>
#include <sstream>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "formats/arrays/conventions.hpp"
#include "formats/arrays/labels.hpp"
#include "formats/arrays/side_coordinates.hpp"

namespace adhex::formats {
namespace {

constexpr double rounding = 1e-5;  ///< Of a mesh's places, as a share of their span.
constexpr hssize_t most_entries = 64;
constexpr std::size_t most_text_bytes = std::size_t{1} << 26;

hssize_t entries_in(const Hdf5Id& attribute) {
  return attribute ? H5Sget_simple_extent_npoints(*Hdf5Id(H5Aget_space(*attribute))) : 0;
}

/// `read` fills a buffer with `count` strings of that type. Empty if it fails.
std::vector<std::string> strings_by(const Hdf5Id& type, hssize_t count, const auto& read) {
  const std::size_t length = H5Tget_size(*type);
  if (count <= 0 || H5Tget_class(*type) != H5T_STRING || length > most_text_bytes / count)
    return {};
  std::vector<std::string> found;
  if (H5Tis_variable_str(*type) > 0) {
    std::vector<char*> starts(count);
    if (read(static_cast<void*>(starts.data())) < 0) return {};
    for (char* start : starts) {
      found.emplace_back(start == nullptr ? "" : start);
      H5free_memory(start);
    }
    return found;
  }
  std::string all(count * length, '\0');
  if (read(all.data()) < 0) return {};
  for (std::size_t at = 0; at < all.size(); at += length) {
    const std::string padded = all.substr(at, length);
    found.push_back(padded.substr(0, padded.find('\0')));
  }
  return found;
}

std::vector<std::string> texts(const Hdf5Id& object, const char* name) {
  const Hdf5Id attribute(H5Aopen(*object, name, H5P_DEFAULT));
  const Hdf5Id type(H5Aget_type(*attribute));
  return strings_by(type, entries_in(attribute),
                    [&](void* to) { return H5Aread(*attribute, *type, to); });
}

Attributes attributes_of(const Hdf5Id& object) {
  Attributes found;
  for (const char* name : attribute_names) {
    const Hdf5Id attribute(H5Aopen(*object, name, H5P_DEFAULT));
    const hssize_t count = entries_in(attribute);
    if (count <= 0) continue;
    Attribute& one = found[name];
    one.floats = H5Tget_class(*Hdf5Id(H5Aget_type(*attribute))) == H5T_FLOAT;
    one.numbers.resize(std::min(count, most_entries));
    if (count > most_entries || H5Aread(*attribute, H5T_NATIVE_DOUBLE, one.numbers.data()) < 0) {
      one = {.text = text_attribute(object, name)};
    }
  }
  return found;
}

std::filesystem::path path_of(const Hdf5Id& object) {
  std::array<char, 1024> path{};
  H5Iget_name(*object, path.data(), path.size() - 1);
  return path.data();
}

/// netCDF names a dimension by a dataset, which holds its coordinates if it was ever written. Only
/// enough are read to tell whether there are `extent`, one more, or many.
StoredAxis stored_axis(const Hdf5Id& scale, std::int64_t extent) {
  require_own_values(scale);
  StoredAxis axis{.scale = path_of(scale).filename(), .attributes = attributes_of(scale)};
  const Hdf5Id all(H5Dget_space(*scale));
  const int rank = H5Sget_simple_extent_ndims(*all);
  const hssize_t held = H5Sget_simple_extent_npoints(*all);
  // A column or a row of a matrix will do, if it is whole.
  if (H5Dget_storage_size(*scale) == 0 || held <= 0 || (rank > 1 && held != extent)) return axis;
  const hsize_t first = 0;
  const hsize_t count = std::min<hssize_t>(held, extent + 2);
  if (rank == 1) H5Sselect_hyperslab(*all, H5S_SELECT_SET, &first, nullptr, &count, nullptr);
  const Hdf5Id wanted(H5Screate_simple(1, &count, nullptr));
  const auto read = [&](hid_t type, void* to) {
    return H5Dread(*scale, type, *wanted, *all, H5P_DEFAULT, to);
  };
  const Hdf5Id type(H5Dget_type(*scale));
  axis.labels = strings_by(type, std::min<hssize_t>(held, extent + 2),
                           [&](void* to) { return read(*type, to); });
  axis.coordinates.resize(count);
  if (read(H5T_NATIVE_DOUBLE, axis.coordinates.data()) < 0) axis.coordinates.clear();
  return axis;
}

/// By h5py's labels, and by the first dimension scale of each axis.
std::vector<StoredAxis> axes_of(const Hdf5Id& dataset, const Shape& shape) {
  std::vector<StoredAxis> axes(shape.size());
  const Hdf5Id attribute(H5Aopen(*dataset, "DIMENSION_LIST", H5P_DEFAULT));
  const Hdf5Id type(H5Tvlen_create(H5T_STD_REF_OBJ));
  std::vector<hvl_t> scales(shape.size());
  if (attribute && entries_in(attribute) == std::ssize(shape) &&
      H5Aread(*attribute, *type, scales.data()) >= 0) {
    for (std::size_t i = 0; i < axes.size(); ++i) {
      if (scales[i].len == 0) continue;
      const Hdf5Id scale(H5Rdereference2(*dataset, H5P_DEFAULT, H5R_OBJECT, scales[i].p));
      H5free_memory(scales[i].p);
      if (!scale)
        bad_input("the coordinates of its axis {} are damaged, or of a newer HDF5", i + 1);
      axes[i] = stored_axis(scale, shape[i]);
    }
  }
  const std::vector<std::string> labels = texts(dataset, "DIMENSION_LABELS");
  for (std::size_t i = 0; i < std::min(labels.size(), axes.size()); ++i) axes[i].label = labels[i];
  const auto unnamed = [](const StoredAxis& axis) { return (axis.label + axis.scale).empty(); };
  return std::ranges::all_of(axes, unnamed) ? std::vector<StoredAxis>() : axes;
}

/// The axis that a dataset of one dimension shares with `axes`.
std::optional<int> axis_followed(const Hdf5Id& dataset, const std::vector<StoredAxis>& axes) {
  if (H5Sget_simple_extent_ndims(*Hdf5Id(H5Dget_space(*dataset))) != 1) return std::nullopt;
  const std::vector<StoredAxis> own = axes_of(dataset, {1});
  if (own.empty() || own.front().scale.empty()) return std::nullopt;
  const auto same = std::ranges::find(axes, own.front().scale, &StoredAxis::scale);
  return same == axes.end() ? std::nullopt : std::optional<int>(same - axes.begin());
}

bool is_hidden(double place, const Attributes& attributes) {
  return std::isnan(place) ||
         std::ranges::any_of(std::array{"_FillValue", "missing_value"}, [&](const char* name) {
           return attributes.contains(name) &&
                  std::ranges::count(attributes.at(name).numbers, place) > 0;
         });
}

/// The places of a partly hidden mesh along one axis, or none if they change across it. Those that
/// are wholly hidden are evenly spaced.
std::vector<double> seen_places(const std::vector<double>& mesh, std::size_t extent,
                                std::size_t stride) {
  std::vector<double> places(extent, NAN);
  std::vector<double> least(extent, NAN);
  double across = 0;
  for (std::size_t at = 0; at < mesh.size(); ++at) {
    const std::size_t i = at / stride % extent;
    places[i] = std::fmax(places[i], mesh[at]);
    least[i] = std::fmin(least[i], mesh[at]);
    across = std::fmax(across, places[i] - least[i]);
  }
  std::vector<std::int64_t> seen;
  for (std::int64_t i = 0; i < std::ssize(places); ++i) {
    if (!std::isnan(places[i])) seen.push_back(i);
  }
  if (seen.empty()) return {};
  const double span = places[seen.back()] - places[seen.front()];
  if (!(across < rounding * std::abs(span))) return {};
  const double step = span / static_cast<double>(seen.back() - seen.front());
  for (std::int64_t i = 0; i < std::ssize(places); ++i) {
    if (std::isnan(places[i]))
      places[i] = places[seen.front()] + step * static_cast<double>(i - seen.front());
  }
  return places;
}

/// `alongs` has the array's axis for each of the mesh's.
std::optional<StoredAxis> masked_axis(const Hdf5Id& mesh, StoredAxis found,
                                      const std::vector<int>& alongs, const Shape& shape) {
  std::size_t stride = 1;
  for (const int along : alongs) stride *= shape[along];
  std::vector<double> all(stride);
  if (all.empty() ||
      H5Dread(*mesh, H5T_NATIVE_DOUBLE, H5S_ALL, H5S_ALL, H5P_DEFAULT, all.data()) < 0) {
    return {};
  }
  std::ranges::replace_if(
      all, [&](double one) { return is_hidden(one, found.attributes); }, NAN);
  int count = 0;
  for (const int along : alongs) {
    stride /= shape[along];
    std::vector<double> places = seen_places(all, shape[along], stride);
    if (places.empty()) continue;
    ++count;
    found.along = along;
    found.coordinates = std::move(places);
  }
  return count == 1 ? std::optional(found) : std::nullopt;
}

/// A place for each value, as `meshgrid` gives it, if that changes along one axis only.
std::optional<StoredAxis> meshed_axis(const Hdf5Id& mesh, const std::vector<StoredAxis>& axes,
                                      const Shape& shape) {
  const Hdf5Id all(H5Dget_space(*mesh));
  const int rank = H5Sget_simple_extent_ndims(*all);
  StoredAxis found{.scale = path_of(mesh).filename(), .attributes = attributes_of(mesh)};
  if (rank < 2 || rank > std::ssize(axes) || !spatial_axis(named_axis(found).name)) return {};
  require_own_values(mesh);
  std::vector<hsize_t> extents(rank);
  H5Sget_simple_extent_dims(*all, extents.data(), nullptr);
  const std::vector<StoredAxis> own = axes_of(mesh, Shape(rank, 1));
  std::vector<int> alongs;
  bool is_masked = false;
  double widest = 0;
  double next_widest = 0;
  for (int axis = 0; axis < std::ssize(own); ++axis) {
    const auto same = std::ranges::find(axes, own[axis].scale, &StoredAxis::scale);
    if (own[axis].scale.empty() || same == axes.end()) return {};
    if (std::cmp_not_equal(extents[axis], shape[same - axes.begin()])) return {};
    std::vector<hsize_t> first(rank, 0);
    std::vector<hsize_t> count(rank, 1);
    count[axis] = extents[axis];
    H5Sselect_hyperslab(*all, H5S_SELECT_SET, first.data(), nullptr, count.data(), nullptr);
    std::vector<double> edge(extents[axis]);
    if (H5Dread(*mesh, H5T_NATIVE_DOUBLE, *Hdf5Id(H5Screate_simple(1, &count[axis], nullptr)), *all,
                H5P_DEFAULT, edge.data()) < 0) {
      return {};
    }
    alongs.push_back(static_cast<int>(same - axes.begin()));
    for (const double place : edge) is_masked |= is_hidden(place, found.attributes);
    const double span = edge.empty() ? 0 : std::ranges::max(edge) - std::ranges::min(edge);
    next_widest = std::max(next_widest, std::min(span, widest));
    if (!(span > widest)) continue;
    widest = span;
    found.along = same - axes.begin();
    found.coordinates = std::move(edge);
  }
  if (is_masked) {
    // Each of its axes must be another of the array's, so that it is no larger.
    if (std::set(alongs.begin(), alongs.end()).size() != extents.size()) return {};
    return masked_axis(mesh, std::move(found), alongs, shape);
  }
  return found.along && next_widest <= rounding * widest ? std::optional(found) : std::nullopt;
}

/// Of the datasets beside it that its attribute "coordinates" lists, those with one number, and
/// those along one of its axes.
std::vector<StoredAxis> others_of(const Hdf5Id& dataset, const std::vector<StoredAxis>& axes,
                                  const Shape& shape) {
  std::vector<StoredAxis> others;
  std::istringstream names(text_attribute(dataset, "coordinates"));
  for (std::string name; names >> name;) {
    const std::filesystem::path path = path_of(dataset).parent_path() / name;
    H5L_info_t link{};
    if (name.find('/') != std::string::npos ||
        H5Lget_info(*dataset, path.c_str(), &link, H5P_DEFAULT) < 0 || link.type != H5L_TYPE_HARD) {
      continue;
    }
    const Hdf5Id other(H5Dopen2(*dataset, path.c_str(), H5P_DEFAULT));
    if (!other) continue;
    if (H5Sget_simple_extent_npoints(*Hdf5Id(H5Dget_space(*other))) == 1) {
      others.push_back(stored_axis(other, 1));
    } else if (const auto axis = axis_followed(other, axes)) {
      others.emplace_back(stored_axis(other, shape[*axis])).along = axis;
    } else if (const auto meshed = meshed_axis(other, axes, shape)) {
      others.push_back(*meshed);
    }
  }
  return others;
}

bool is_netcdf(const Hdf5Id& dataset) {
  return H5Aexists(*dataset, "_Netcdf4Coordinates") > 0 ||
         H5Aexists_by_name(*dataset, "/", "_NCProperties", H5P_DEFAULT) > 0;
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
  const char whole = H5Tget_sign(*type) == H5T_SGN_NONE ? 'u' : 'i';
  const std::vector<StoredAxis> axes = axes_of(dataset, array.view.shape);
  const Metadata metadata{.attributes = attributes_of(dataset),
                          .axes = axes,
                          .others = others_of(dataset, axes, array.view.shape),
                          .kind = H5Tget_class(*type) == H5T_FLOAT ? 'f' : whole,
                          .bytes = static_cast<int>(H5Tget_size(*type)),
                          .netcdf = is_netcdf(dataset),
                          .fill = chosen_fill(dataset)};
  return by_labels(decoded(std::move(array), metadata));
}

}  // namespace adhex::formats
