// NIfTI-1 and NIfTI-2. libnifti2 reads the header only: its own loader turns NaN into 0 and fills
// a cut-off file with zeros.
#include <nifti2_io.h>
#include <zlib.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <mutex>
#include <span>

#include "formats/arrays/dtype.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

using Image = std::unique_ptr<nifti_image, decltype(&nifti_image_free)>;
using RawHeader = std::unique_ptr<void, decltype(&std::free)>;

using Sizes = std::array<double, 3>;

/// libnifti2 trusts the number of axes, and puts 1 for an extent or a size that is not positive.
template <class Header>
Sizes checked_voxel_sizes(Header& header, void (*swap)(Header*)) {
  if (header.sizeof_hdr != sizeof(Header)) swap(&header);
  const std::span dim(header.dim);
  if (dim[0] < 1 || dim[0] > 7 || std::ranges::min(dim.subspan(1, dim[0])) < 1) {
    bad_input("it is damaged: its header gives no shape");
  }
  return {header.pixdim[1], header.pixdim[2], header.pixdim[3]};
}

/// As they are stored. Call it before libnifti2 interprets the header.
Sizes read_voxel_sizes(const std::filesystem::path& path) {
  static std::once_flag quiet;
  std::call_once(quiet, nifti_set_debug_level, 0);
  int version = 0;
  const RawHeader header(nifti_read_header(path.c_str(), &version, 0), std::free);
  if (!header) bad_input("it is cut off, or is not a NIfTI image");
  return version == 2 ? checked_voxel_sizes(*static_cast<nifti_2_header*>(header.get()),
                                            nifti_swap_as_nifti2)
                      : checked_voxel_sizes(*static_cast<nifti_1_header*>(header.get()),
                                            nifti_swap_as_nifti1);
}

Image read_header(const std::filesystem::path& path) {
  Image image(nifti_image_read(path.c_str(), 0), nifti_image_free);
  if (!image || image->iname_offset < 0) bad_input("it is cut off, or is not a NIfTI image");
  return image;
}

/// libnifti2 takes a header whose values are in another file for a whole image, and lets the values
/// start in the four bytes that follow a header. The standard does neither.
std::uint64_t offset_of_values(const nifti_image& image) {
  constexpr std::int64_t extension_flags = 4;
  int version = 0;
  const RawHeader header(nifti_read_header(image.fname, &version, 0), std::free);
  const bool second = version == 2;
  if (!header || (second ? static_cast<nifti_2_header*>(header.get())->magic
                         : static_cast<nifti_1_header*>(header.get())->magic)[1] != '+') {
    bad_input("it is an ANALYZE image or half of a pair, and not a NIfTI image in one file");
  }
  const std::int64_t size = second ? sizeof(nifti_2_header) : sizeof(nifti_1_header);
  return std::max(image.iname_offset, size + extension_flags);
}

std::string voxel_dtype(const nifti_image& image) {
  static const std::map<int, std::string> types{
      {DT_UINT8, "u1"},   {DT_INT8, "i1"},   {DT_UINT16, "u2"}, {DT_INT16, "i2"},
      {DT_UINT32, "u4"},  {DT_INT32, "i4"},  {DT_UINT64, "u8"}, {DT_INT64, "i8"},
      {DT_FLOAT32, "f4"}, {DT_FLOAT64, "f8"}};
  const auto type = types.find(image.datatype);
  if (type == types.end()) {
    bad_input("it holds {} values, not real numbers", nifti_datatype_string(image.datatype));
  }
  return (image.byteorder == nifti_short_order() ? "<" : ">") + type->second;
}

Bytes inflate(const ArraySource& source, std::uint64_t size) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzopen(source.path.c_str(), "rbe"),
                                                           gzclose);
  if (!file) bad_input("cannot read it");
  gzbuffer(file.get(), 1 << 18);
  require_inflatable(source, size);
  const Writable room = make_scratch(size);
  const std::size_t got = gzfread(room.data.get(), 1, size, file.get());
  // The checksum is compared only by a read that reaches past the end.
  std::vector<char> rest(std::size_t{1} << 16);
  while (gzfread(rest.data(), 1, rest.size(), file.get()) > 0) {
  }
  int error = Z_OK;
  gzerror(file.get(), &error);
  if (got != size || error != Z_OK) bad_input("it is cut off or damaged");
  return room.bytes();
}

/// NIfTI-1 holds 0.1 mm as a float. This gives the number that was meant, so that the image and a
/// grid of that spacing coincide.
double as_meant(double value) {
  const auto single = static_cast<float>(value);
  return single == value ? parse_number(fmt::to_string(single)).value_or(value) : value;
}

Affine in_millimetres(const nifti_dmat44& matrix, int units) {
  Affine affine;
  for (int row = 0; row < 3; ++row) {
    for (int column = 0; column < 4; ++column) {
      double& entry = affine[row][column] = as_meant(matrix.m[row][column]);
      if (!std::isfinite(entry)) bad_input("its affine holds {}", entry);
      if (units == NIFTI_UNITS_METER) entry *= 1000;
      if (units == NIFTI_UNITS_MICRON) entry /= 1000;
    }
  }
  return affine;
}

bool forms_disagree(const nifti_image& image) {
  if (image.sform_code <= 0 || image.qform_code <= 0) return false;
  for (int entry = 0; entry < 12; ++entry) {
    const double by_sform = image.sto_xyz.m[entry / 4][entry % 4];
    if (std::abs(by_sform - image.qto_xyz.m[entry / 4][entry % 4]) > 1e-3) return true;
  }
  return false;
}

void place_in_world(const nifti_image& image, const Sizes& sizes, Array& array) {
  const bool formless = image.sform_code <= 0 && image.qform_code <= 0;
  if (formless && std::ranges::all_of(sizes, [](double size) { return size == 1 || size == 0; }))
    return;
  nifti_dmat44 matrix = image.sform_code > 0 ? image.sto_xyz : image.qto_xyz;
  for (int axis = 0; axis < 3 && image.sform_code <= 0; ++axis) {
    if ((formless ? std::abs(sizes[axis]) : sizes[axis]) > 0) continue;
    if (axis < image.ndim && image.dim[axis + 1] > 1) {
      bad_input("its voxel size pixdim[{}] is {}; make it positive, and put a flip in its affine",
                axis + 1, sizes[axis]);
    }
    if (formless && matrix.m[axis][axis] == 0) matrix.m[axis][axis] = 1;
  }
  array.affine = in_millimetres(matrix, image.xyz_units);
  if (forms_disagree(image)) array.note = "its qform and sform disagree; the sform was used";
}

/// ITK writes an RAS affine, but leaves the components of a "vector" in LPS. Its headers have the
/// byte `regular` set, unlike nibabel's, and never count time in ms, as those of adhex do.
VectorAxes vector_axes_of(const nifti_image& image) {
  const std::string name = lowercase(std::data(image.intent_name));
  if (name == "lps") return VectorAxes::lps;
  if (name == "ras" || image.intent_code == NIFTI_INTENT_DISPVECT) return VectorAxes::ras;
  if (image.intent_code != NIFTI_INTENT_VECTOR || image.time_units == NIFTI_UNITS_MSEC) return {};
  int version = 0;
  const RawHeader header(nifti_read_header(image.fname, &version, 0), std::free);
  const bool regular =
      header && version == 1 && static_cast<nifti_1_header*>(header.get())->regular == 'r';
  return regular ? VectorAxes::itk : VectorAxes::unstated;
}

}  // namespace

Array read_nifti(const ArraySource& source) {
  const Sizes sizes = read_voxel_sizes(source.path);
  const Image image = read_header(source.path);
  const Shape shape(image->dim + 1, image->dim + 1 + image->ndim);
  const std::string dtype = voxel_dtype(*image);
  const std::uint64_t offset = offset_of_values(*image);
  const Bytes file = lowercase(source.path.extension().native()) == ".gz"
                         ? inflate(source, offset + packed_size(shape, Dtype(dtype).size()))
                         : map_file(source.path);
  if (offset > file.size()) bad_input("it is cut off before its values");
  Array array =
      packed_array(file.slice(offset, file.size() - offset), dtype, shape, Order::fortran);
  if (image->scl_slope != 0) {
    array = scaled(array, image->scl_slope, image->scl_inter, dtype[1] != 'f');
  }
  array.vector_axes = vector_axes_of(*image);
  if (image->descrip[0] != 0) array.title = std::string(std::data(image->descrip)) + '\n';
  place_in_world(*image, sizes, array);
  return array;
}

}  // namespace adhex::formats
