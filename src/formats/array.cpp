#include "formats/array.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/error.hpp"
#include "formats/arrays/dtype.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

struct Reader {
  std::string_view extension;
  Array (*read)(const ArraySource&);
  bool has_members = false;
};

constexpr std::array<Reader, 10> readers{{{".npy", read_npy},
                                          {".npz", read_npz, true},
                                          {".nii", read_nifti},
                                          {".nii.gz", read_nifti},
                                          {".h5", read_hdf5, true},
                                          {".hdf5", read_hdf5, true},
                                          {".mat", read_matlab, true},
                                          {".csv", read_csv},
                                          {".tsv", read_csv},
                                          {".txt", read_csv}}};

Array read_file(const Reader& reader, const ArraySource& source) {
  if (!std::filesystem::is_regular_file(source.path)) {
    bad_input("there is no such file (looked for {})", absolute(source.path).string());
  }
  return reader.read(source);
}

}  // namespace

ArrayPtr make_array(ArrayView view) {
  const Dtype dtype(view.dtype);
  if (view.strides.empty()) view.strides = packed_strides(view.shape, dtype.size(), Order::c);
  if (view.strides.size() != view.shape.size()) bad_input("an array needs a stride for each axis");
  return std::make_shared<Array>(Array{.view = std::move(view)});
}

ArrayPtr transposed(Array array) {
  std::ranges::reverse(array.view.shape);
  std::ranges::reverse(array.view.strides);
  array.headings.clear();
  return std::make_shared<Array>(std::move(array));
}

ArrayPtr open_array(const std::filesystem::path& path) {
  const std::string& name = path.native();
  const std::string lower = lowercase(name);
  std::vector<std::string_view> extensions;
  for (const Reader& reader : readers) {
    extensions.push_back(reader.extension);
    const std::size_t at = lower.rfind(std::string(reader.extension) + ':');
    if (reader.has_members && at != std::string::npos) {
      const std::size_t colon = at + reader.extension.size();
      return std::make_shared<Array>(
          read_file(reader, {name.substr(0, colon), name.substr(colon + 1)}));
    }
  }
  for (const Reader& reader : readers) {
    if (lower.ends_with(reader.extension))
      return std::make_shared<Array>(read_file(reader, {path}));
  }
  bad_input("the name of an array's file ends in one of {}", fmt::join(extensions, " "));
}

std::string pick_member(const ArraySource& source, const std::vector<std::string>& names) {
  if (names.empty()) bad_input("it holds no array");
  if (source.member.empty() && names.size() == 1) return names.front();
  if (std::ranges::find(names, source.member) != names.end()) return source.member;
  const std::string held = excerpt(fmt::to_string(fmt::join(names, ", ")), 300);
  if (!source.member.empty()) bad_input("it has no array \"{}\", only {}", source.member, held);
  bad_input("it holds several arrays ({}); name one, as in \"{}:{}\"", held,
            source.path.filename().string(), excerpt(names.front()));
}

std::string to_string(const Shape& shape) { return fmt::format("({})", fmt::join(shape, ", ")); }

}  // namespace adhex::formats
