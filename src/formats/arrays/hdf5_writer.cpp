#include "formats/arrays/hdf5_writer.hpp"

#include <fmt/ranges.h>

#include "base/error.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/hdf5.hpp"
#include "formats/arrays/side_coordinates.hpp"

namespace adhex::formats {
namespace {

using Extents = std::vector<hsize_t>;

void must_succeed(hid_t outcome) {
  if (outcome < 0) fail("HDF5 cannot write it");
}

Hdf5Id space_of(const Extents& extents) {
  return Hdf5Id(H5Screate_simple(static_cast<int>(extents.size()), extents.data(), nullptr));
}

void put_attribute(const Hdf5Id& object, const char* name, hid_t type, const void* data,
                   hsize_t count) {
  const Hdf5Id attribute(
      H5Acreate2(*object, name, type, *space_of({count}), H5P_DEFAULT, H5P_DEFAULT));
  must_succeed(H5Awrite(*attribute, type, data));
}

/// Strings as HDF5 takes them.
struct Texts {
  explicit Texts(const std::vector<std::string>& texts) {
    H5Tset_size(*type, H5T_VARIABLE);
    H5Tset_cset(*type, H5T_CSET_UTF8);
    for (const std::string& text : texts) starts.push_back(text.c_str());
  }
  const void* data() const { return static_cast<const void*>(starts.data()); }

  Hdf5Id type{H5Tcopy(H5T_C_S1)};
  std::vector<const char*> starts;
};

void put_texts(const Hdf5Id& object, const char* name, const std::vector<std::string>& given) {
  const Texts texts(given);
  put_attribute(object, name, *texts.type, texts.data(), given.size());
}

hid_t new_dataset(const Hdf5Id& file, const std::string& name, hid_t type, const void* data,
                  const Extents& extents) {
  const hid_t dataset = H5Dcreate2(*file, name.c_str(), type, *space_of(extents), H5P_DEFAULT,
                                   H5P_DEFAULT, H5P_DEFAULT);
  const Hdf5Id held(dataset);
  must_succeed(data == nullptr ? dataset
                               : H5Dwrite(dataset, type, H5S_ALL, H5S_ALL, H5P_DEFAULT, data));
  H5Iinc_ref(dataset);
  return dataset;
}

/// The attributes that say what axes and flags mean.
void put_listings(const Hdf5Id& dataset, const Attributes& attributes) {
  for (const char* name : {"axes", "ancillary_variables", "flag_values", "flag_meanings"}) {
    if (!attributes.contains(name)) continue;
    const Attribute& one = attributes.at(name);
    if (one.numbers.empty()) {
      put_texts(dataset, name, {one.text});
    } else {
      put_attribute(dataset, name, H5T_NATIVE_DOUBLE, one.numbers.data(), one.numbers.size());
    }
  }
}

/// As a scale, it does not count among the file's arrays.
void put_names(const Hdf5Id& dataset, const StoredAxis& stored) {
  put_texts(dataset, "CLASS", {"DIMENSION_SCALE"});
  put_texts(dataset, saved_name_attribute, {named_axis(stored).name});
  put_texts(dataset, "units", {named_axis(stored).unit});
  put_texts(dataset, "adhex_variable", {stored.label.empty() ? stored.scale : stored.label});
  put_listings(dataset, stored.attributes);
}

hid_t put_line(const Hdf5Id& file, const std::string& name, const StoredAxis& stored) {
  const Texts labels(stored.labels);
  const std::vector<double> numbers = unpacked_coordinates(stored);
  return stored.labels.empty()
             ? new_dataset(file, name, H5T_NATIVE_DOUBLE, numbers.data(), {numbers.size()})
             : new_dataset(file, name, *labels.type, labels.data(), {stored.labels.size()});
}

/// For each of its axes, one scale.
void attach_scales(const Hdf5Id& dataset, std::vector<hobj_ref_t> references) {
  std::vector<hvl_t> scales;
  scales.reserve(references.size());
  for (hobj_ref_t& reference : references) scales.push_back({1, &reference});
  const Hdf5Id type(H5Tvlen_create(H5T_STD_REF_OBJ));
  put_attribute(dataset, "DIMENSION_LIST", *type, scales.data(), scales.size());
}

std::vector<hobj_ref_t> put_axes(const Hdf5Id& file, const std::vector<StoredAxis>& axes) {
  std::vector<hobj_ref_t> references(axes.size());
  for (std::size_t i = 0; i < axes.size(); ++i) {
    const std::string name = fmt::format("axis_{}", i);
    const Hdf5Id scale(put_line(file, name, axes[i]));
    put_names(scale, axes[i]);
    must_succeed(H5Rcreate(&references[i], *file, name.c_str(), H5R_OBJECT, -1));
  }
  return references;
}

/// Returns their datasets' names.
std::vector<std::string> put_coordinates(const Hdf5Id& file, const Metadata& metadata,
                                         const Shape& shape,
                                         const std::vector<hobj_ref_t>& scales) {
  std::vector<std::string> names;
  const auto next_name = [&] { return names.emplace_back(fmt::format("list_{}", names.size())); };
  for (const StoredAxis& other : metadata.others) {
    const Hdf5Id line(put_line(file, next_name(), other));
    put_names(line, other);
    if (other.along) attach_scales(line, {scales.at(*other.along)});
  }
  for (const StoredMesh& mesh : metadata.meshes) {
    Array once = values_of_mesh(mesh, metadata, shape);
    for (std::size_t i = 0; i < shape.size(); ++i) {
      if (once.view.strides[i] == 0) once.view.shape[i] = 1;
    }
    const Hdf5Id values(new_dataset(file, next_name(), H5T_NATIVE_DOUBLE, all_values(once).data(),
                                    Extents(once.view.shape.begin(), once.view.shape.end())));
    put_names(values, mesh.about);
    if (!scales.empty()) attach_scales(values, scales);
  }
  return names;
}

void put_affine(const Hdf5Id& dataset, const Affine& affine) {
  const std::array spacing{affine[0][0], affine[1][1], affine[2][2]};
  const std::array origin{affine[0][3], affine[1][3], affine[2][3]};
  put_attribute(dataset, "spacing_mm", H5T_NATIVE_DOUBLE, spacing.data(), spacing.size());
  put_attribute(dataset, "origin_mm", H5T_NATIVE_DOUBLE, origin.data(), origin.size());
}

}  // namespace

void write_hdf5(const std::filesystem::path& path, const Array& array, const Metadata& metadata) {
  const std::vector<double> values = all_values(array);
  const Description& description = array.description;
  const auto lock = lock_hdf5();
  const Hdf5Id file(H5Fcreate(path.c_str(), H5F_ACC_EXCL, H5P_DEFAULT, H5P_DEFAULT));
  const Hdf5Id dataset(new_dataset(file, "values", H5T_NATIVE_DOUBLE, values.data(),
                                   Extents(array.view.shape.begin(), array.view.shape.end())));
  put_texts(dataset, "units", {description.unit});
  put_texts(dataset, "adhex_title", {metadata.title});
  put_listings(dataset, metadata.attributes);
  if (array.resolution > 0) {
    put_attribute(dataset, "stored_step", H5T_NATIVE_DOUBLE, &array.resolution, 1);
  }
  const std::vector<hobj_ref_t> scales = put_axes(file, metadata.axes);
  if (!scales.empty()) attach_scales(dataset, scales);
  if (array.affine) put_affine(dataset, *array.affine);
  const auto others = put_coordinates(file, metadata, array.view.shape, scales);
  put_texts(dataset, "coordinates", {fmt::to_string(fmt::join(others, " "))});
  must_succeed(H5Fflush(*file, H5F_SCOPE_GLOBAL));
}

}  // namespace adhex::formats
