#include "formats/arrays/hdf5.hpp"

#include <algorithm>
#include <cmath>

#include "formats/arrays/dtype.hpp"
#include "formats/arrays/hdf5_attributes.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

/// With what can't be opened or lies in another file, so that its neighbour is not read instead.
std::vector<std::string> datasets(const Hdf5Id& file) {
  std::vector<std::string> names;
  const auto visit = [](hid_t group, const char* name, const H5L_info_t* link, void* found) {
    // MATLAB keeps the contents of cell arrays under "#refs#".
    if (link->type == H5L_TYPE_SOFT || name[0] == '#') return 0;
    const Hdf5Id object(link->type == H5L_TYPE_HARD ? H5Oopen(group, name, H5P_DEFAULT) : -1);
    if (!object || (H5Iget_type(*object) == H5I_DATASET &&
                    text_attribute(object, "CLASS") != "DIMENSION_SCALE")) {
      static_cast<std::vector<std::string>*>(found)->emplace_back(name);
    }
    return 0;
  };
  if (H5Lvisit(*file, H5_INDEX_NAME, H5_ITER_INC, visit, &names) < 0) bad_input("it is damaged");
  return names;
}

/// Follows links within the file. Negative if there is no such dataset, or it can't be opened.
hid_t open_dataset(const Hdf5Id& file, const std::string& name) {
  bool leaves = false;
  const Hdf5Id access(H5Pcreate(H5P_DATASET_ACCESS));
  H5Pset_elink_cb(
      *access,
      [](const char*, const char*, const char*, const char*, unsigned*, hid_t, void* flag) {
        *static_cast<bool*>(flag) = true;
        return -1;
      },
      &leaves);
  const hid_t dataset = H5Dopen2(*file, name.c_str(), *access);
  if (leaves) {
    bad_input("its \"{}\" is an external link; name the file that holds the values", excerpt(name));
  }
  return dataset;
}

std::string find_dataset(const Hdf5Id& file, const ArraySource& source) {
  const std::string member = source.member.substr(source.member.starts_with('/') ? 1 : 0);
  if (!member.empty() && Hdf5Id(open_dataset(file, member))) return member;
  return pick_member({source.path, member}, datasets(file));
}

Shape shape_of(const Hdf5Id& dataset) {
  const Hdf5Id space(H5Dget_space(*dataset));
  std::array<hsize_t, H5S_MAX_RANK> extents{};
  const int rank = H5Sget_simple_extent_dims(*space, extents.data(), nullptr);
  if (rank < 0) bad_input("it is damaged");
  return {extents.begin(), extents.begin() + rank};
}

/// h5py stores booleans as an enumeration, which HDF5 converts to numbers as it does integers.
void require_numbers(const Hdf5Id& type) {
  const H5T_class_t kind = H5Tget_class(*type);
  if (kind != H5T_FLOAT && kind != H5T_INTEGER && kind != H5T_ENUM) {
    bad_input("it holds values that are not real numbers or booleans");
  }
}

/// MATLAB stores text, objects, empty arrays and the parts of sparse ones as plain integers.
void require_full_array(const Hdf5Id& file, const Hdf5Id& dataset, const std::string& name) {
  const std::string kind = text_attribute(dataset, "MATLAB_class");
  const bool numbers = kind.empty() || kind == "double" || kind == "single" || kind == "logical" ||
                       kind.starts_with("int") || kind.starts_with("uint");
  if (!numbers) bad_input("it holds a MATLAB {}, and not real numbers or logicals", excerpt(kind));
  if (H5Aexists(*dataset, "MATLAB_empty") > 0) bad_input("it is an empty MATLAB array");
  const std::string group = "/" + std::filesystem::path(name).parent_path().string();
  if (H5Aexists_by_name(*file, group.c_str(), "MATLAB_sparse", H5P_DEFAULT) > 0) {
    bad_input("it is part of a sparse MATLAB array; save full() of that");
  }
}

[[noreturn]] void reject_unreadable(const Hdf5Id& dataset) {
  const Hdf5Id layout(H5Dget_create_plist(*dataset));
  for (int i = 0; i < H5Pget_nfilters(*layout); ++i) {
    std::array<char, 64> name{};
    const H5Z_filter_t filter = H5Pget_filter2(*layout, i, nullptr, nullptr, nullptr,
                                               name.size() - 1, name.data(), nullptr);
    if (H5Zfilter_avail(filter) > 0) continue;
    bad_input("it is compressed by the filter {} \"{}\", which is not installed; save it with gzip",
              filter, excerpt(name.data()));
  }
  bad_input("it is cut off or damaged");
}

/// What was never written reads as the fill value, with no error. That is how a sparse mask may
/// be stored, and also what an interrupted writer leaves.
std::string find_gaps(const Hdf5Id& dataset, const Shape& shape) {
  const Hdf5Id layout(H5Dget_create_plist(*dataset));
  std::array<hsize_t, H5S_MAX_RANK> chunk{};
  hsize_t wanted = 1;
  hsize_t written = H5Dget_storage_size(*dataset) == 0 ? 0 : 1;
  if (H5Pget_layout(*layout) == H5D_CHUNKED &&
      H5Pget_chunk(*layout, chunk.size(), chunk.data()) > 0) {
    for (std::size_t i = 0; i < shape.size(); ++i) wanted *= (shape[i] + chunk[i] - 1) / chunk[i];
    H5Dget_num_chunks(*dataset, *Hdf5Id(H5Dget_space(*dataset)), &written);
  }
  if (written >= wanted) return {};
  return fmt::format("{} of its {} chunks were never written", wanted - written, wanted);
}

/// Gaps are meant where the writer chose the value that they read as.
void report_gaps(const Hdf5Id& dataset, const std::string& gaps, Array& array) {
  if (gaps.empty()) return;
  const double fill = chosen_fill(dataset).value_or(0);
  const double value = array.convert ? array.convert(fill) : fill;
  const bool meant = fill != 0 || std::isnan(value);
  (meant ? array.note : array.gaps.unwritten) =
      fmt::format("{}; that part reads as {}", gaps, value);
}

/// In slabs of whole chunks, since the library takes memory for each chunk that a read touches.
void read_in_slabs(const Hdf5Id& dataset, const Shape& shape, char* out) {
  constexpr std::uint64_t slab_bytes = 1 << 26;
  const Hdf5Id space(H5Dget_space(*dataset));
  const hsize_t rows = shape.empty() ? 1 : shape[0];
  const std::uint64_t row_bytes = packed_size(shape, sizeof(double)) / rows;
  std::array<hsize_t, H5S_MAX_RANK> chunk{1};
  H5Pget_chunk(*Hdf5Id(H5Dget_create_plist(*dataset)), chunk.size(), chunk.data());
  const hsize_t chunk_rows = std::max<hsize_t>(chunk[0], 1);
  const hsize_t step = std::max<hsize_t>(slab_bytes / row_bytes / chunk_rows, 1) * chunk_rows;
  std::array<hsize_t, H5S_MAX_RANK> first{};
  std::array<hsize_t, H5S_MAX_RANK> count{};
  std::ranges::copy(shape, count.begin());
  for (; first[0] < rows; first[0] += step) {
    count[0] = std::min(step, rows - first[0]);
    if (!shape.empty()) {
      H5Sselect_hyperslab(*space, H5S_SELECT_SET, first.data(), nullptr, count.data(), nullptr);
    }
    const Hdf5Id slab(H5Screate_simple(static_cast<int>(shape.size()), count.data(), nullptr));
    char* to = out + first[0] * row_bytes;
    if (H5Dread(*dataset, H5T_IEEE_F64LE, *slab, *space, H5P_DEFAULT, to) < 0) {
      reject_unreadable(dataset);
    }
    trim_mappings();
  }
}

Bytes values_of(const Hdf5Id& dataset, const Hdf5Id& type, const Shape& shape,
                const ArraySource& source) {
  const haddr_t offset = H5Dget_offset(*dataset);
  if (H5Tequal(*type, H5T_IEEE_F64LE) > 0 && H5Dget_storage_size(*dataset) != 0 &&
      offset != HADDR_UNDEF) {
    const Bytes file = map_file(source.path);
    if (offset > file.size()) bad_input("it is cut off before its values");
    return file.slice(offset, file.size() - offset);
  }
  const bool placed =
      H5Aexists(*dataset, "DIMENSION_LIST") > 0 || H5Aexists(*dataset, "spacing_mm") > 0;
  if (!placed && packed_size(shape, 1) > source.most_plain_values) {
    bad_input("it has the shape {}, which is larger than the grid's", to_string(shape));
  }
  const Writable room = make_scratch(packed_size(shape, sizeof(double)));
  read_in_slabs(dataset, shape, room.data.get());
  return room.bytes();
}

}  // namespace

std::unique_lock<ForkSafeMutex> lock_hdf5() {
  static constinit ForkSafeMutex mutex;
  std::unique_lock lock(mutex);
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  return lock;
}

void require_own_values(const Hdf5Id& dataset) {
  const Hdf5Id layout(H5Dget_create_plist(*dataset));
  const bool is_virtual = H5Pget_layout(*layout) == H5D_VIRTUAL;
  if (!is_virtual && H5Pget_external_count(*layout) <= 0) return;
  bad_input(
      "it has a {}, whose values can't be checked or hashed; copy them into an ordinary dataset",
      is_virtual ? "virtual dataset" : "dataset in external storage");
}

ArrayView numbers_of(const Hdf5Id& dataset) {
  require_own_values(dataset);
  require_numbers(Hdf5Id(H5Dget_type(*dataset)));
  const Shape shape = shape_of(dataset);
  const Writable room = make_scratch(packed_size(shape, sizeof(double)));
  read_in_slabs(dataset, shape, room.data.get());
  return packed_array(room.bytes(), "<f8", shape, Order::c).view;
}

Array read_hdf5(const ArraySource& source) {
  const auto lock = lock_hdf5();
  const Hdf5Id file(H5Fopen(source.path.c_str(), H5F_ACC_RDONLY, H5P_DEFAULT));
  if (!file)
    bad_input("it is cut off, is open for writing elsewhere, or is neither HDF5 nor netCDF-4");
  const std::string name = find_dataset(file, source);
  const Hdf5Id dataset(open_dataset(file, name));
  if (!dataset) {
    bad_input(
        "its \"{}\" can't be opened: it is damaged, or of a newer HDF5 than {}.{}; in h5py, save "
        "it "
        "without libver=\"latest\"",
        excerpt(name), H5_VERS_MAJOR, H5_VERS_MINOR);
  }
  require_own_values(dataset);
  const Hdf5Id type(H5Dget_type(*dataset));
  const Shape shape = shape_of(dataset);
  require_full_array(file, dataset, name);
  require_numbers(type);
  Array array = packed_array(values_of(dataset, type, shape, source), "<f8", shape, Order::c);
  array = with_attributes(std::move(array), dataset);
  report_gaps(dataset, find_gaps(dataset, shape), array);
  return array;
}

}  // namespace adhex::formats
