#include "formats/arrays/hdf5_attributes.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>
#include <set>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "formats/arrays/conventions.hpp"
#include "formats/arrays/hdf5_heap.hpp"
#include "formats/arrays/hdf5_writer.hpp"
#include "formats/arrays/labels.hpp"
#include "formats/arrays/side_coordinates.hpp"
#include "formats/arrays/spellings.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

constexpr hssize_t most_entries = 64;
constexpr std::size_t most_text_bytes = std::size_t{1} << 26;

hssize_t entries_in(const Hdf5Id& attribute) {
  return attribute ? H5Sget_simple_extent_npoints(*Hdf5Id(H5Aget_space(*attribute))) : 0;
}

/// `read` fills a buffer with `count` strings of that type from `object`. Empty if it fails.
std::vector<std::string> strings_by(const Hdf5Id& object, const Hdf5Id& type, hssize_t count,
                                    const Hdf5Read& read) {
  const std::size_t length = H5Tget_size(*type);
  if (count <= 0 || H5Tget_class(*type) != H5T_STRING || length > most_text_bytes / count)
    return {};
  std::vector<std::string> found;
  if (H5Tis_variable_str(*type) > 0) {
    require_sound_heaps(object, count, 1, read);
    std::vector<char*> starts(count);
    if (read(*type, static_cast<void*>(starts.data())) < 0) return {};
    for (char* start : starts) {
      found.emplace_back(start == nullptr ? "" : start);
      H5free_memory(start);
    }
    return found;
  }
  std::string all(count * length, '\0');
  if (read(*type, all.data()) < 0) return {};
  for (std::size_t at = 0; at < all.size(); at += length) {
    const std::string padded = all.substr(at, length);
    found.push_back(padded.substr(0, padded.find('\0')));
  }
  return found;
}

std::vector<std::string> texts(const Hdf5Id& object, const char* name) {
  const Hdf5Id attribute(H5Aopen(*object, name, H5P_DEFAULT));
  const Hdf5Id type(H5Aget_type(*attribute));
  return strings_by(attribute, type, entries_in(attribute),
                    [&](hid_t as, void* to) { return H5Aread(*attribute, as, to); });
}

std::string joined_texts(const Hdf5Id& object, const char* name) {
  return fmt::to_string(fmt::join(texts(object, name), " "));
}

Words names_of_attributes(const Hdf5Id& object) {
  Words names;
  const H5A_operator2_t collect = [](hid_t, const char* name, const H5A_info_t*, void* all) {
    static_cast<Words*>(all)->emplace_back(name);
    return herr_t{0};
  };
  H5Aiterate2(*object, H5_INDEX_NAME, H5_ITER_INC, nullptr, collect, &names);
  return names;
}

Attributes attributes_of(const Hdf5Id& object) {
  Attributes found;
  std::vector<const char*> names(attribute_names.begin(), attribute_names.end());
  names.insert(names.end(),
               {"axis", "axes", "ancillary_variables", "flag_values", "flag_meanings"});
  for (const char* name : names) {
    const Hdf5Id attribute(H5Aopen(*object, name, H5P_DEFAULT));
    const hssize_t count = entries_in(attribute);
    if (count <= 0) continue;
    Attribute& one = found[name];
    one.floats = H5Tget_class(*Hdf5Id(H5Aget_type(*attribute))) == H5T_FLOAT;
    one.numbers.resize(std::min(count, most_entries));
    if (count > most_entries || H5Aread(*attribute, H5T_NATIVE_DOUBLE, one.numbers.data()) < 0) {
      const bool is_list = std::ranges::count(attribute_names, std::string_view(name)) == 0;
      one = {.text = is_list ? joined_texts(object, name) : text_attribute(object, name)};
    }
  }
  return found;
}

std::filesystem::path path_of(const Hdf5Id& object) {
  std::array<char, 1024> path{};
  H5Iget_name(*object, path.data(), path.size() - 1);
  return path.data();
}

Shape extents_of(const Hdf5Id& dataset) {
  std::array<hsize_t, H5S_MAX_RANK> extents{};
  const int rank =
      H5Sget_simple_extent_dims(*Hdf5Id(H5Dget_space(*dataset)), extents.data(), nullptr);
  return {extents.begin(), extents.begin() + std::max(rank, 0)};
}

/// netCDF stores a list of names as a matrix of single letters, with a row for each.
bool holds_letters(const Hdf5Id& dataset) {
  const Hdf5Id type(H5Dget_type(*dataset));
  return H5Tget_class(*type) == H5T_STRING && H5Tget_size(*type) == 1 &&
         extents_of(dataset).size() == 2;
}

std::vector<std::string> rows_of_letters(const Hdf5Id& dataset) {
  const Hdf5Id type(H5Dget_type(*dataset));
  const Shape shape = extents_of(dataset);
  const hssize_t count = H5Sget_simple_extent_npoints(*Hdf5Id(H5Dget_space(*dataset)));
  const std::vector<std::string> letters = strings_by(
      dataset, type, count,
      [&](hid_t as, void* to) { return H5Dread(*dataset, as, H5S_ALL, H5S_ALL, H5P_DEFAULT, to); });
  std::vector<std::string> rows(letters.empty() ? 0 : shape[0]);
  for (std::size_t i = 0; i < letters.size(); ++i) rows[i / shape[1]] += letters[i];
  return rows;
}

StoredAxis names_of(const Hdf5Id& dataset) {
  StoredAxis names{.scale = path_of(dataset).filename(), .attributes = attributes_of(dataset)};
  if (H5Aexists(*dataset, saved_name_attribute) > 0) {
    names.saved_name = text_attribute(dataset, saved_name_attribute);
    names.label = text_attribute(dataset, "adhex_variable");  // As other attributes call it.
  }
  return names;
}

/// netCDF names a dimension by a dataset, which holds its coordinates if it was ever written. Only
/// enough are read to tell whether there are `extent`, one more, or many.
StoredAxis stored_axis(const Hdf5Id& scale, std::int64_t extent) {
  require_own_values(scale);
  StoredAxis axis = names_of(scale);
  if (holds_letters(scale)) {
    axis.labels = rows_of_letters(scale);
    return axis;
  }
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
  axis.labels = strings_by(scale, type, std::min<hssize_t>(held, extent + 2), read);
  axis.coordinates.resize(count);
  if (read(H5T_NATIVE_DOUBLE, axis.coordinates.data()) < 0) axis.coordinates.clear();
  return axis;
}

/// By h5py's labels, and by the first dimension scale of each axis. Further scales go to `others`.
std::vector<StoredAxis> axes_of(const Hdf5Id& dataset, const Shape& shape,
                                std::vector<StoredAxis>& others) {
  std::vector<StoredAxis> axes(shape.size());
  const Hdf5Id attribute(H5Aopen(*dataset, "DIMENSION_LIST", H5P_DEFAULT));
  const Hdf5Id type(H5Tvlen_create(H5T_STD_REF_OBJ));
  std::vector<hvl_t> scales(shape.size());
  const auto read = [&](hid_t as, void* to) { return H5Aread(*attribute, as, to); };
  const bool has_scales = attribute && entries_in(attribute) == std::ssize(shape);
  if (has_scales) {
    const Hdf5Id element(H5Tget_super(*Hdf5Id(H5Aget_type(*attribute))));
    require_sound_heaps(attribute, scales.size(), H5Tget_size(*element), read);
  }
  if (has_scales && read(*type, scales.data()) >= 0) {
    for (std::size_t i = 0; i < axes.size(); ++i) {
      const auto* first = static_cast<const hobj_ref_t*>(scales[i].p);
      const std::vector<hobj_ref_t> references(first, first + scales[i].len);
      H5free_memory(scales[i].p);
      for (const hobj_ref_t& reference : references) {
        const Hdf5Id scale(H5Rdereference2(*dataset, H5P_DEFAULT, H5R_OBJECT, &reference));
        if (!scale)
          bad_input("the coordinates of its axis {} are damaged, or of a newer HDF5", i + 1);
        if (&reference == references.data()) {
          axes[i] = stored_axis(scale, shape[i]);
        } else {
          others.emplace_back(stored_axis(scale, shape[i])).along = i;
        }
      }
    }
  }
  const std::vector<std::string> labels = texts(dataset, "DIMENSION_LABELS");
  for (std::size_t i = 0; i < std::min(labels.size(), axes.size()); ++i) axes[i].label = labels[i];
  const auto unnamed = [](const StoredAxis& axis) { return (axis.label + axis.scale).empty(); };
  return std::ranges::all_of(axes, unnamed) ? std::vector<StoredAxis>() : axes;
}

/// For each of a coordinate's first `rank` axes, the one of `axes` that has its scale. Empty if
/// it has no scales, and nothing if they are not those of `axes`.
std::optional<std::vector<int>> axes_followed(const Hdf5Id& coordinate, std::size_t rank,
                                              const std::vector<StoredAxis>& axes) {
  std::vector<StoredAxis> further;
  const std::vector<StoredAxis> own =
      axes_of(coordinate, Shape(extents_of(coordinate).size(), 1), further);
  std::vector<int> followed;
  for (std::size_t i = 0; i < std::min(rank, own.size()); ++i) {
    if (own[i].scale.empty()) return std::vector<int>();
    const auto same = std::ranges::find(axes, own[i].scale, &StoredAxis::scale);
    if (same == axes.end()) return std::nullopt;
    followed.push_back(static_cast<int>(same - axes.begin()));
  }
  return followed;
}

char kind_of(const Hdf5Id& type) {
  if (H5Tget_class(*type) == H5T_FLOAT) return 'f';
  return H5Tget_sign(*type) == H5T_SGN_NONE ? 'u' : 'i';
}

void add_coordinate(const Hdf5Id& coordinate, const Shape& shape, Metadata& metadata) {
  const Shape own = extents_of(coordinate);
  const std::size_t rank = holds_letters(coordinate) ? 1 : own.size();
  const hssize_t count = H5Sget_simple_extent_npoints(*Hdf5Id(H5Dget_space(*coordinate)));
  const auto followed = axes_followed(coordinate, rank, metadata.axes);
  const Hdf5Id type(H5Dget_type(*coordinate));
  if (count == 1) {
    metadata.others.push_back(stored_axis(coordinate, 1));
  } else if (!followed || count <= 0) {
    return;  // It describes other arrays of the file.
  } else if (rank == 1 && followed->empty()) {
    metadata.others.push_back(stored_axis(coordinate, std::min(own[0], std::ranges::max(shape))));
  } else if (rank == 1) {
    const int axis = followed->front();
    metadata.others.emplace_back(stored_axis(coordinate, shape[axis])).along = axis;
  } else if (H5Tget_class(*type) != H5T_STRING) {
    metadata.meshes.push_back({names_of(coordinate), *followed, numbers_of(coordinate),
                               kind_of(type), static_cast<int>(H5Tget_size(*type))});
  } else {
    refuse_mesh_of_text(named_axis(names_of(coordinate)).name);
  }
}

/// Seeks a path in the dataset's group and then in those above it, as netCDF's conventions ask. It
/// follows no link out of the file.
hid_t open_beside(const Hdf5Id& dataset, const std::string& name) {
  const Hdf5Id access(H5Pcreate(H5P_DATASET_ACCESS));
  const H5L_elink_traverse_t stay = [](auto... /*link*/) -> herr_t { return -1; };
  H5Pset_elink_cb(*access, stay, nullptr);
  hid_t found = -1;
  for (auto group = path_of(dataset); found < 0 && group.has_relative_path();) {
    group = group.parent_path();
    found = H5Dopen2(*dataset, (group / name).lexically_normal().c_str(), *access);
  }
  return found;
}

/// NeXus lists the axes of a group's "signal" on the group.
void add_axes_of_group(const Hdf5Id& dataset, Attributes& attributes) {
  const std::filesystem::path path = path_of(dataset);
  const Hdf5Id group(H5Gopen2(*dataset, path.parent_path().c_str(), H5P_DEFAULT));
  if (group && !attributes.contains("axes") && text_attribute(group, "signal") == path.filename())
    attributes["axes"].text = joined_texts(group, "axes");
}

/// Those that its attributes list. Tools that copy one array leave stale names there.
void add_coordinates(const Hdf5Id& dataset, const Shape& shape, Metadata& metadata) {
  std::set<std::string> seen{path_of(dataset).filename()};
  for (const StoredAxis& axis : metadata.axes) seen.insert(axis.scale);
  for (const StoredAxis& other : metadata.others) seen.insert(other.scale);
  const std::string axes = metadata.axes.empty() ? text_in(metadata.attributes, "axes") : "";
  for (const std::string& listed : {joined_texts(dataset, "coordinates"), replaced(axes, ":", " "),
                                    text_in(metadata.attributes, "ancillary_variables")}) {
    for (const std::string& name : pieces_of(shape.empty() ? "" : listed, ", \t\r\n")) {
      const Hdf5Id coordinate(seen.insert(name).second ? open_beside(dataset, name) : -1);
      if (coordinate) add_coordinate(coordinate, shape, metadata);
    }
  }
}

void add_attributes(const Hdf5Id& object, const std::string& prefix, bool may_be_stale,
                    std::vector<Remark>& remarks) {
  for (const std::string& name : names_of_attributes(object)) {
    const Hdf5Id attribute(H5Aopen(*object, name.c_str(), H5P_DEFAULT));
    const hssize_t count = entries_in(attribute);
    if (count <= 0 || is_read_elsewhere(name, H5Iget_type(*object) == H5I_DATASET)) continue;
    Remark remark{prefix + name, {}, texts(object, name.c_str()), may_be_stale};
    remark.numbers.resize(values_to_read(name, {count}, false, {count}).value_or(0));
    if (remark.numbers.empty() || H5Aread(*attribute, H5T_NATIVE_DOUBLE, remark.numbers.data()) < 0)
      remark.numbers.clear();
    if (remark.texts != Words{""}) remarks.push_back(std::move(remark));
  }
}

/// A cell array of MATLAB 7.3 refers to a dataset for each cell. Empty unless all are lines of
/// text.
Words texts_of_cells(const Hdf5Id& cells, std::int64_t count) {
  constexpr std::int64_t most_letters = 4096;
  std::vector<hobj_ref_t> references(count);
  if (H5Dread(*cells, H5T_STD_REF_OBJ, H5S_ALL, H5S_ALL, H5P_DEFAULT, references.data()) < 0)
    return {};
  Words found;
  for (const hobj_ref_t& reference : references) {
    const Hdf5Id cell(H5Rdereference2(*cells, H5P_DEFAULT, H5R_OBJECT, &reference));
    if (!cell || text_attribute(cell, "MATLAB_class") != "char") return {};
    const Shape shape = extents_of(cell);
    if (shape.size() != 2 || shape[1] != 1 || shape[0] > most_letters) return {};
    found.push_back(rows_of_codes(stored_axis(cell, shape[0]).coordinates, 1).front());
  }
  return found;
}

void add_variable(const Hdf5Id& variable, const std::string& name, const Shape& own,
                  std::vector<Remark>& remarks) {
  const Hdf5Id type(H5Dget_type(*variable));
  const std::string matlab = text_attribute(variable, "MATLAB_class");
  const bool is_text = H5Tget_class(*type) == H5T_STRING || matlab == "char" || matlab == "cell";
  const auto count = values_to_read(name, extents_of(variable), is_text, own);
  if (!count || text_attribute(variable, "CLASS") == "DIMENSION_SCALE") return;
  Remark& remark = remarks.emplace_back(Remark{name});
  if (*count == 0 || H5Dget_storage_size(*variable) == 0 ||
      H5Pget_external_count(*Hdf5Id(H5Dget_create_plist(*variable))) != 0)
    return;
  if (matlab == "cell") {
    remark.texts = texts_of_cells(variable, *count);
    return;
  }
  StoredAxis held = stored_axis(variable, *count);
  remark.texts = std::move(held.labels);
  remark.numbers = std::move(held.coordinates);
  if (matlab != "char" || remark.numbers.empty() || extents_of(variable).size() != 2) return;
  remark.texts = rows_of_codes(std::exchange(remark.numbers, {}), extents_of(variable)[1]);
}

/// A search of a file for what it says of one dataset.
struct Search {
  Shape shape;
  Words used;  ///< The dataset's name, and those of its coordinates and its groups.
  bool may_be_stale = false;
  std::vector<Remark> remarks;
  int visits_left = 10'000;
};

/// Whether it has NeXus's "signal", or a dataset of the same name and as many axes.
bool is_another_recording(const Hdf5Id& group, const Search& search) {
  if (H5Aexists(*group, "signal") > 0) return true;
  if (H5Lexists(*group, search.used[0].c_str(), H5P_DEFAULT) <= 0) return false;
  H5L_info_t link{};
  H5Lget_info(*group, search.used[0].c_str(), &link, H5P_DEFAULT);
  if (link.type != H5L_TYPE_HARD) return true;
  const auto axes = [](const Shape& shape) {
    return std::ssize(shape) - std::ranges::count(shape, 1);
  };
  const Hdf5Id twin(H5Dopen2(*group, search.used[0].c_str(), H5P_DEFAULT));
  return !twin || axes(extents_of(twin)) >= axes(search.shape);
}

void add_group(const Hdf5Id& group, const std::string& prefix, Search& search) {
  auto& [shape, used, may_be_stale, remarks, visits_left] = search;
  add_attributes(group, prefix, may_be_stale, remarks);
  Words names;
  const auto collect = [](hid_t, const char* name, const H5L_info_t* link, void* all) {
    if (link->type == H5L_TYPE_HARD && name[0] != '#') static_cast<Words*>(all)->emplace_back(name);
    return herr_t{0};
  };
  H5Literate(*group, H5_INDEX_NAME, H5_ITER_INC, nullptr, collect, &names);
  for (const std::string& name : names) {
    if (std::ranges::count(used, name) > 0 && (prefix.empty() || name != used[0])) continue;
    const Hdf5Id member(H5Oopen(*group, name.c_str(), H5P_DEFAULT));
    if (!member || --visits_left < 0 || std::ranges::count(prefix, '/') > 8) {
      remarks.push_back({prefix + name});
      return;
    }
    if (H5Iget_type(*member) == H5I_DATASET) {
      add_variable(member, prefix + name, shape, remarks);
      // NWB keeps the rate on its starting time.
      if (H5Aexists(*member, "rate") > 0 && extents_of(member).empty())
        add_attributes(member, prefix + name + '/', false, remarks);
    }
    if (H5Iget_type(*member) == H5I_GROUP && !is_another_recording(member, search))
      add_group(member, prefix + name + '/', search);
  }
}

/// Its other attributes, and what stands in its group and in those above it.
std::vector<Remark> remarks_on(const Hdf5Id& dataset, const Metadata& metadata) {
  Search search{extents_of(dataset), {path_of(dataset).filename()}, metadata.netcdf};
  Words& used = search.used;
  add_attributes(dataset, "", metadata.netcdf, search.remarks);
  for (const StoredAxis& other : metadata.others) used.push_back(other.scale);
  for (const StoredMesh& mesh : metadata.meshes) used.push_back(mesh.about.scale);
  for (auto path = path_of(dataset); path.has_relative_path(); path = path.parent_path()) {
    used.push_back(path.filename());
    const Hdf5Id group(H5Gopen2(*dataset, path.parent_path().c_str(), H5P_DEFAULT));
    if (group) add_group(group, "", search);
  }
  return search.remarks;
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
  Metadata metadata{.attributes = attributes_of(dataset),
                    .kind = kind_of(type),
                    .bytes = static_cast<int>(H5Tget_size(*type)),
                    .netcdf = is_netcdf(dataset),
                    .fill = chosen_fill(dataset)};
  metadata.axes = axes_of(dataset, array.view.shape, metadata.others);
  add_axes_of_group(dataset, metadata.attributes);
  add_coordinates(dataset, array.view.shape, metadata);
  metadata.title = text_attribute(dataset, "adhex_title");
  take_remarks(remarks_on(dataset, metadata), array.view.shape, metadata);
  return with_own_name(by_labels(decoded(std::move(array), std::move(metadata))), path_of(dataset));
}

}  // namespace adhex::formats
