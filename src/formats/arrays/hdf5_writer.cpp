#include "formats/arrays/hdf5_writer.hpp"

#include <fmt/ranges.h>

#include "base/error.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/hdf5.hpp"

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

hobj_ref_t put_scale(const Hdf5Id& file, const std::string& name, const Axis& axis) {
  const Texts labels(axis.labels);
  const Hdf5Id scale(
      axis.labels.empty()
          ? new_dataset(file, name, H5T_NATIVE_DOUBLE, axis.coordinates.data(),
                        {axis.coordinates.size()})
          : new_dataset(file, name, *labels.type, labels.data(), {axis.labels.size()}));
  put_texts(scale, "CLASS", {"DIMENSION_SCALE"});
  put_texts(scale, "NAME", {axis.name});
  put_texts(scale, "units", {axis.unit});
  hobj_ref_t reference = 0;
  must_succeed(H5Rcreate(&reference, *file, name.c_str(), H5R_OBJECT, -1));
  return reference;
}

/// For each of its axes, one scale or none.
void attach_scales(const Hdf5Id& dataset, const std::vector<hvl_t>& scales) {
  const Hdf5Id type(H5Tvlen_create(H5T_STD_REF_OBJ));
  put_attribute(dataset, "DIMENSION_LIST", *type, scales.data(), scales.size());
}

/// Returns the names of the further lists of labels.
std::vector<std::string> put_axes(const Hdf5Id& file, const Hdf5Id& dataset,
                                  const std::vector<Axis>& axes) {
  std::vector<hobj_ref_t> references(axes.size());
  std::vector<hvl_t> scales(axes.size());
  std::vector<std::string> names;
  std::vector<std::string> lists;
  for (std::size_t i = 0; i < axes.size(); ++i) {
    const Axis& axis = axes[i];
    names.push_back(axis.name);
    if (axis.coordinates.empty() && axis.labels.empty() && axis.other_labels.empty()) continue;
    references[i] = put_scale(file, fmt::format("axis_{}", i), axis);
    scales[i] = {1, &references[i]};
    for (const std::vector<std::string>& labels : axis.other_labels) {
      const Texts texts(labels);
      const std::string& name = lists.emplace_back(fmt::format("list_{}", lists.size()));
      const Hdf5Id list(new_dataset(file, name, *texts.type, texts.data(), {labels.size()}));
      put_texts(list, "CLASS", {"DIMENSION_SCALE"});
      attach_scales(list, {scales[i]});
    }
  }
  put_texts(dataset, "DIMENSION_LABELS", names);
  attach_scales(dataset, scales);
  return lists;
}

void put_affine(const Hdf5Id& dataset, const Affine& affine) {
  const std::array spacing{affine[0][0], affine[1][1], affine[2][2]};
  const std::array origin{affine[0][3], affine[1][3], affine[2][3]};
  put_attribute(dataset, "spacing_mm", H5T_NATIVE_DOUBLE, spacing.data(), spacing.size());
  put_attribute(dataset, "origin_mm", H5T_NATIVE_DOUBLE, origin.data(), origin.size());
}

}  // namespace

void write_hdf5(const std::filesystem::path& path, const Array& array) {
  const std::vector<double> values = all_values(array);
  const Description& description = array.description;
  const auto lock = lock_hdf5();
  const Hdf5Id file(H5Fcreate(path.c_str(), H5F_ACC_EXCL, H5P_DEFAULT, H5P_DEFAULT));
  const Hdf5Id dataset(new_dataset(file, "values", H5T_NATIVE_DOUBLE, values.data(),
                                   Extents(array.view.shape.begin(), array.view.shape.end())));
  put_texts(dataset, "units", {description.unit});
  if (array.resolution > 0) {
    put_attribute(dataset, "stored_step", H5T_NATIVE_DOUBLE, &array.resolution, 1);
  }
  std::vector<std::string> others;
  if (!description.axes.empty()) others = put_axes(file, dataset, description.axes);
  if (array.affine) put_affine(dataset, *array.affine);
  for (const Axis& scalar : description.scalars) {
    put_scale(file, others.emplace_back(fmt::format("scalar_{}", others.size())), scalar);
  }
  put_texts(dataset, "coordinates", {fmt::to_string(fmt::join(others, " "))});
  must_succeed(H5Fflush(*file, H5F_SCOPE_GLOBAL));
}

}  // namespace adhex::formats
