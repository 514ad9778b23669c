#include "formats/result/array_file.hpp"

#include <fmt/ranges.h>
#include <nifti2_io.h>

#include <algorithm>
#include <cmath>

#include "formats/arrays/hdf5.hpp"
#include "formats/mapping.hpp"
#include "formats/result/names.hpp"
#include "formats/text.hpp"
#include "sweep/item.hpp"

namespace adhex::formats {
namespace {

/// What stands before and after the values.
struct Wrapping {
  std::string head;
  std::string tail;
};

template <class T>
std::string bytes_of(const T& value) {
  return {static_cast<const char*>(static_cast<const void*>(&value)), sizeof value};
}

std::uint64_t value_bytes(const Frame& frame) { return frame.size() * sizeof(double); }

/// Spaces that bring `length` to a multiple of 64, so that the values are aligned.
std::string padding(std::size_t length) {
  return fmt::format("{:{}}", "", 63 - (length + 63) % 64);
}

Wrapping npy_wrapping(const Frame& frame) {
  constexpr std::string_view magic("\x93NUMPY\x01\x00", 8);
  std::string header = fmt::format("{{'descr': '<f8', 'fortran_order': False, 'shape': ({}), }}",
                                   fmt::join(frame.shape(), ", "));
  header += padding(magic.size() + sizeof(std::uint16_t) + header.size() + 1) + '\n';
  return {std::string(magic) + bytes_of(static_cast<std::uint16_t>(header.size())) + header};
}

template <class Header>
Wrapping nifti_wrapping(Header* (*make)(const std::int64_t*, int), const Frame& frame, int type) {
  const Grid& grid = frame.grid;
  const bool vectors = frame.components > 1;
  const std::array<std::int64_t, 8> dims{
      vectors ? 5 : 3, grid.shape[0], grid.shape[1], grid.shape[2], 1, frame.components, 1, 1};
  const std::unique_ptr<Header, decltype(&std::free)> header(make(dims.data(), type), std::free);
  ADHEX_CHECK(header != nullptr);
  const std::string no_extensions(4, '\0');
  header->vox_offset = sizeof(Header) + no_extensions.size();
  // ITK takes the components of a plain "vector" for LPS, and converts these from RAS.
  if (vectors) header->intent_code = NIFTI_INTENT_DISPVECT;
  header->xyzt_units = NIFTI_UNITS_MM | NIFTI_UNITS_MSEC;
  header->qform_code = header->sform_code = NIFTI_XFORM_SCANNER_ANAT;
  header->pixdim[0] = 1;
  for (int axis = 0; axis < 3; ++axis) header->pixdim[axis + 1] = grid.spacing[axis];
  header->srow_x[0] = header->pixdim[1];
  header->srow_y[1] = header->pixdim[2];
  header->srow_z[2] = header->pixdim[3];
  header->srow_x[3] = header->qoffset_x = grid.origin[0];
  header->srow_y[3] = header->qoffset_y = grid.origin[1];
  header->srow_z[3] = header->qoffset_z = grid.origin[2];
  return {bytes_of(*header) + no_extensions};
}

/// NIfTI-1 opens everywhere, but counts an axis in 16 bits.
Wrapping nifti_wrapping(const Frame& frame, int type = DT_FLOAT64) {
  return std::ranges::max(frame.grid.shape) <= INT16_MAX
             ? nifti_wrapping(nifti_make_new_n1_header, frame, type)
             : nifti_wrapping(nifti_make_new_n2_header, frame, type);
}

/// VTK's XML image, with the values appended raw.
Wrapping vti_wrapping(const Frame& frame, const std::string& array) {
  // ParaView colours a movie by one name, which all its frames must have.
  const bool is_of_movie = sweep::Item::named(array).kind == sweep::Item::Kind::frame;
  const std::string name = is_of_movie ? "voltage" : array;
  const Grid& grid = frame.grid;
  const std::string head = fmt::format(
      R"(<?xml version="1.0"?>
<VTKFile type="ImageData" version="1.0" byte_order="LittleEndian" header_type="UInt64">
<ImageData WholeExtent="0 {0}" Origin="{1}" Spacing="{2}">
<Piece Extent="0 {0}"><PointData {4}="{3}">
<DataArray type="Float64" Name="{3}" NumberOfComponents="{5}" format="appended" offset="0"/>
</PointData></Piece>
</ImageData>
<AppendedData encoding="raw">)",
      fmt::join(grid.shape - Index{1, 1, 1}, " 0 "), fmt::join(grid.origin, " "),
      fmt::join(grid.spacing, " "), name, frame.components > 1 ? "Vectors" : "Scalars",
      frame.components);
  const std::string start = "_" + bytes_of(value_bytes(frame));
  return {head + padding(head.size() + start.size()) + start, "\n</AppendedData>\n</VTKFile>\n"};
}

bool attach(const Hdf5Id& dataset, const char* name, const Point& point) {
  const hsize_t three = point.size();
  const Hdf5Id space(H5Screate_simple(1, &three, nullptr));
  const Hdf5Id attribute(
      H5Acreate2(*dataset, name, H5T_IEEE_F64LE, *space, H5P_DEFAULT, H5P_DEFAULT));
  return H5Awrite(*attribute, H5T_NATIVE_DOUBLE, point.data()) >= 0;
}

/// Makes the file with one contiguous dataset, and gives the place of its values.
std::uint64_t create_hdf5(const std::filesystem::path& path, const std::string& name,
                          const Frame& frame) {
  const Grid& grid = frame.grid;
  const auto lock = lock_hdf5();
  const Hdf5Id access(H5Pcreate(H5P_FILE_ACCESS));
  H5Pset_alignment(*access, 1, sizeof(double));
  const Hdf5Id layout(H5Pcreate(H5P_DATASET_CREATE));
  H5Pset_alloc_time(*layout, H5D_ALLOC_TIME_EARLY);
  H5Pset_fill_time(*layout, H5D_FILL_TIME_NEVER);
  H5Pset_obj_track_times(*layout, false);
  const std::vector<int> extents = frame.shape();
  const std::vector<hsize_t> shape(extents.begin(), extents.end());
  const Hdf5Id space(H5Screate_simple(static_cast<int>(shape.size()), shape.data(), nullptr));
  const Hdf5Id file(H5Fcreate(path.c_str(), H5F_ACC_EXCL, H5P_DEFAULT, *access));
  const Hdf5Id dataset(
      H5Dcreate2(*file, name.c_str(), H5T_IEEE_F64LE, *space, H5P_DEFAULT, *layout, H5P_DEFAULT));
  const haddr_t offset = H5Dget_offset(*dataset);
  if (offset == HADDR_UNDEF || !attach(dataset, "spacing_mm", grid.spacing) ||
      !attach(dataset, "origin_mm", grid.origin) || H5Fflush(*file, H5F_SCOPE_LOCAL) < 0) {
    fail("cannot write {}", path.string());
  }
  return offset;
}

/// Images have x fastest. VTK keeps a cell's components together, and NIfTI a volume for each.
Canvas canvas_at(const Writable& file, std::uint64_t offset, const Frame& frame,
                 ArrayFormat format) {
  Canvas canvas =
      Canvas::in_c_order(static_cast<double*>(static_cast<void*>(file.data.get() + offset)), frame);
  canvas.mapping = file.data;
  if (format != ArrayFormat::nifti && format != ArrayFormat::vti) return canvas;
  const Index& shape = frame.grid.shape;
  const std::size_t cell = format == ArrayFormat::vti ? frame.components : 1;
  canvas.strides = {cell, cell * shape[0], cell * shape[0] * shape[1]};
  if (format == ArrayFormat::nifti) canvas.component_stride = frame.grid.box().size();
  return canvas;
}

constexpr std::array<std::array<const char*, 2>, 4> names_and_extensions{
    {{"npy", ".npy"}, {"nifti", ".nii"}, {"hdf5", ".h5"}, {"vti", ".vti"}}};

}  // namespace

std::string extension(ArrayFormat format) {
  return names_and_extensions[static_cast<std::size_t>(format)][1];
}

ArrayFormat parse_array_format(std::string_view name) {
  std::vector<std::string> names;
  for (const auto& [known, ending] : names_and_extensions) {
    if (name == known || name == ending + 1) return static_cast<ArrayFormat>(names.size());
    names.emplace_back(known);
  }
  bad_input("there is no format \"{}\"; {}", excerpt(name), suggestion(name, names));
}

Canvas create_array_file(const std::filesystem::path& folder, const std::string& name,
                         const Frame& frame, ArrayFormat format) {
  const std::filesystem::path path = folder / (name + extension(format));
  const auto [head, tail] = format == ArrayFormat::hdf5    ? Wrapping()
                            : format == ArrayFormat::npy   ? npy_wrapping(frame)
                            : format == ArrayFormat::nifti ? nifti_wrapping(frame)
                                                           : vti_wrapping(frame, name);
  const std::uint64_t offset =
      format == ArrayFormat::hdf5 ? create_hdf5(path, name, frame) : head.size();
  const std::uint64_t end = offset + value_bytes(frame);
  const bool is_streamed = frame.axes == 3;
  const auto map = is_streamed ? map_for_streaming : map_for_writing;
  Canvas canvas = canvas_at(map(path, end + tail.size()), offset, frame, format);
  if (is_streamed) canvas.streamed_to = std::make_shared<StreamedFile>(path);
  FileWriter file(path);
  file.write(0, std::as_bytes(std::span(head)));
  file.write(end, std::as_bytes(std::span(tail)));
  file.close();
  return canvas;
}

void write_value_mask(const std::filesystem::path& folder, const std::string& name,
                      const Frame& frame, const Canvas& canvas) {
  constexpr std::uint64_t part = 1 << 22;
  const std::string head = nifti_wrapping(frame, DT_UINT8).head;
  const std::filesystem::path path =
      folder / (value_mask_name(name) + extension(ArrayFormat::nifti));
  const Writable file = map_for_writing(path, head.size() + frame.size());
  char* const flags = std::ranges::copy(head, file.data.get()).out;
  bool complete = true;
  for (std::uint64_t i = 0; i < frame.size(); ++i) {
    if (i % part == 0) trim_mappings();
    flags[i] = std::isnan(canvas.data[i]) ? 0 : 1;
    complete = complete && flags[i] == 1;
  }
  if (complete) std::filesystem::remove(path);
}

}  // namespace adhex::formats
