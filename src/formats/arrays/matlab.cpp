// MATLAB's .mat files, versions 4 to 7.3, indexed as MATLAB indexes them.
#include <matio.h>
#include <zlib.h>

#include <algorithm>
#include <map>

#include "formats/arrays/dtype.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/arrays/hdf5.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/arrays/statements.hpp"

namespace adhex::formats {
namespace {

using File = std::unique_ptr<mat_t, decltype(&Mat_Close)>;

/// matio tells of some damage only in its log, and returns as if all were well.
bool& complained() {
  static bool flag = false;
  return flag;
}

void listen_to_matio() {
  complained() = false;
  Mat_LogInitFunc("adhex", [](int level, char* /*message*/) {
    complained() |= (level & (MATIO_LOG_LEVEL_ERROR | MATIO_LOG_LEVEL_CRITICAL)) != 0;
  });
}

std::vector<std::string> variables(const File& file) {
  std::size_t count = 0;
  char* const* directory = Mat_GetDir(file.get(), &count);
  std::vector<std::string> names;
  for (std::size_t i = 0; directory != nullptr && i < count; ++i) {
    if (directory[i] != nullptr) names.emplace_back(directory[i]);
  }
  return names;
}

std::string dtype_of(const matvar_t& variable) {
  static const std::map<matio_classes, std::string> types{
      {MAT_C_DOUBLE, "f8"}, {MAT_C_SINGLE, "f4"}, {MAT_C_INT8, "i1"},  {MAT_C_UINT8, "u1"},
      {MAT_C_INT16, "i2"},  {MAT_C_UINT16, "u2"}, {MAT_C_INT32, "i4"}, {MAT_C_UINT32, "u4"},
      {MAT_C_INT64, "i8"},  {MAT_C_UINT64, "u8"}};
  const auto type = types.find(variable.class_type);
  if (type == types.end() || variable.isComplex != 0) {
    bad_input("it is not a full array of real numbers or logicals; save one as its own variable");
  }
  return type->second;
}

/// matio stops inflating at the last value, and so never reaches the stream's checksum.
void require_checksum(const Bytes& deflated) {
  z_stream stream{.next_in = static_cast<const Bytef*>(static_cast<const void*>(deflated.data())),
                  .avail_in = static_cast<uInt>(deflated.size())};
  std::vector<Bytef> discarded(std::size_t{1} << 16);
  int status = inflateInit(&stream);
  while (status == Z_OK) {
    stream.next_out = discarded.data();
    stream.avail_out = discarded.size();
    status = inflate(&stream, Z_NO_FLUSH);
  }
  inflateEnd(&stream);
  if (status != Z_STREAM_END) bad_input("it is damaged: its checksum does not match");
}

/// Version 5 is a header and elements, each with its type and length.
void require_whole(const Bytes& file) {
  constexpr std::size_t header = 128;
  constexpr std::size_t tag = 8;
  if (file.size() < header + tag) bad_input("it is cut off: it has {} bytes", file.size());
  const auto word = [&](std::size_t at) {
    std::uint32_t value = 0;
    std::memcpy(&value, file.data() + at, sizeof value);
    return file.data()[header - 2] == 'I' ? value : __builtin_bswap32(value);
  };
  for (std::size_t at = header; at + tag <= file.size(); at += tag + word(at + 4)) {
    if (word(at + 4) > file.size() - at - tag) bad_input("it is cut off, or is not a MATLAB file");
    if (word(at) == MAT_T_COMPRESSED) require_checksum(file.slice(at + tag, word(at + 4)));
  }
}

/// Version 4 starts with a small number, where the later ones have text.
bool is_version_4(std::string_view file) {
  return file.substr(0, 4).find('\0') != std::string_view::npos;
}

/// Of a variable that has been read. Text has a number for each byte or letter.
std::vector<double> numbers_held(const matvar_t& variable) {
  if (variable.data == nullptr || variable.data_size <= 0) return {};
  const std::string dtype = variable.class_type == MAT_C_CHAR
                                ? fmt::format("u{}", variable.data_size)
                                : dtype_of(variable);
  const auto count = static_cast<std::int64_t>(variable.nbytes / variable.data_size);
  return all_values(*make_array({.data = variable.data, .dtype = dtype, .shape = {count}}));
}

Words texts_in(matvar_t& variable) {
  if (variable.class_type == MAT_C_CHAR)
    return rows_of_codes(numbers_held(variable), variable.dims[0]);
  Words texts;
  for (int i = 0; matvar_t* const cell = Mat_VarGetCell(&variable, i); ++i) {
    if (cell->class_type != MAT_C_CHAR || cell->dims == nullptr || cell->dims[0] != 1) return {};
    texts.push_back(texts_in(*cell).front());
  }
  return texts;
}

std::vector<Remark> other_variables(const File& file, const std::string& own, const Shape& shape) {
  std::vector<Remark> remarks;
  for (const std::string& name : variables(file)) {
    if (name == own) continue;
    const std::shared_ptr<matvar_t> other(Mat_VarReadInfo(file.get(), name.c_str()), Mat_VarFree);
    const auto kind = other && other->dims != nullptr ? other->class_type : MAT_C_EMPTY;
    const bool is_text = kind == MAT_C_CHAR || kind == MAT_C_CELL;
    const bool is_real = kind >= MAT_C_DOUBLE && kind <= MAT_C_UINT64 && other->isComplex == 0;
    const auto count =
        is_text || is_real || kind == MAT_C_SPARSE
            ? values_to_read(name, {other->dims, other->dims + other->rank}, is_text, shape)
            : 0;
    if (!count) continue;
    Remark& remark = remarks.emplace_back(Remark{name});
    if (*count == 0 || kind == MAT_C_SPARSE || Mat_VarReadDataAll(file.get(), other.get()) != 0)
      continue;
    is_text ? void(remark.texts = texts_in(*other)) : void(remark.numbers = numbers_held(*other));
  }
  return remarks;
}

/// Before version 7.3 a variable has at most 2 GiB, so it is read whole.
Array read_with_matio(const ArraySource& source, const Bytes& bytes) {
  if (!is_version_4(bytes.view())) require_whole(bytes);
  const auto lock = lock_hdf5();
  listen_to_matio();
  const File file(Mat_Open(source.path.c_str(), MAT_ACC_RDONLY), Mat_Close);
  if (!file) bad_input("it is cut off or damaged, or is not a MATLAB file");
  const std::string name = pick_member(source, variables(file));
  const std::shared_ptr<matvar_t> variable(Mat_VarReadInfo(file.get(), name.c_str()), Mat_VarFree);
  if (!variable || variable->dims == nullptr) bad_input("it is cut off or damaged");
  const std::string dtype = dtype_of(*variable);
  const Shape shape(variable->dims, variable->dims + variable->rank);
  require_inflatable(source, packed_size(shape, 1));
  if (Mat_VarReadDataAll(file.get(), variable.get()) != 0 || complained())
    bad_input("it is cut off or damaged");
  Array array = with_remarks(
      packed_array({variable, variable->data, variable->nbytes}, dtype, shape, Order::fortran),
      other_variables(file, name, shape));
  return with_own_name(std::move(array), name);
}

/// By the header's version field, in either byte order. Its text may name any version.
bool is_hdf5(std::string_view file) {
  using namespace std::string_view_literals;
  const std::string_view version = file.substr(std::min<std::size_t>(file.size(), 124), 4);
  return version == "\0\2IM"sv || version == "\2\0MI"sv;
}

}  // namespace

Array read_matlab(const ArraySource& source) {
  const Bytes bytes = map_file(source.path);
  if (!is_hdf5(bytes.view())) return read_with_matio(source, bytes);
  // Version 7.3 is HDF5 with the axes reversed.
  return *transposed(read_hdf5(source));
}

}  // namespace adhex::formats
