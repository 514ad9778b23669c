#include "formats/array.hpp"

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>
#include <fstream>

#include "base/error.hpp"
#include "formats/arrays/dtype.hpp"
#include "formats/arrays/options.hpp"
#include "formats/arrays/readers.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

struct Reader {
  std::string_view extension;
  Array (*read)(const ArraySource&);
  bool has_members = false;
};

constexpr std::array<Reader, 11> readers{{{".npy", read_npy},
                                          {".npz", read_npz, true},
                                          {".nii", read_nifti},
                                          {".nii.gz", read_nifti},
                                          {".h5", read_hdf5, true},
                                          {".hdf5", read_hdf5, true},
                                          {".nc", read_hdf5, true},
                                          {".mat", read_matlab, true},
                                          {".csv", read_csv},
                                          {".tsv", read_csv},
                                          {".txt", read_csv}}};

/// Whether a result.json beside the file lists it.
bool is_output_of_a_result(const std::filesystem::path& file) {
  const std::filesystem::path summary = file.parent_path() / "result.json";
  if (!is_regular_file(summary)) return false;
  std::ifstream text(summary);
  const auto result = nlohmann::json::parse(text, nullptr, false);
  if (!result.contains("outputs")) return false;
  const auto& outputs = result["outputs"];
  return std::find(outputs.begin(), outputs.end(), file.stem().string()) != outputs.end();
}

std::pair<const Reader*, ArraySource> find_reader(const std::string& name) {
  const std::string lower = lowercase(name);
  std::vector<std::string_view> extensions;
  for (const Reader& reader : readers) {
    extensions.push_back(reader.extension);
    const std::size_t at = lower.rfind(std::string(reader.extension) + ':');
    if (reader.has_members && at != std::string::npos) {
      const std::size_t colon = at + reader.extension.size();
      return {&reader, {name.substr(0, colon), name.substr(colon + 1)}};
    }
  }
  for (const Reader& reader : readers) {
    if (lower.ends_with(reader.extension)) return {&reader, {name}};
  }
  bad_input("the name of an array's file ends in one of {}", fmt::join(extensions, " "));
}

/// The longest start of it that is a folder, whose name holds no option, and the rest.
std::pair<std::filesystem::path, std::string> split_folder(const std::string& name) {
  std::error_code unreadable;
  for (std::size_t end = name.rfind('/'); end != name.npos && end > 0;) {
    if (std::filesystem::is_directory(name.substr(0, end), unreadable))
      return {name.substr(0, end + 1), name.substr(end + 1)};
    end = name.rfind('/', end - 1);
  }
  return {{}, name};
}

}  // namespace

std::optional<int> spatial_axis(const std::string& name) {
  const std::string lower = lowercase(name);
  return lower == "x" || lower == "y" || lower == "z" ? std::optional(lower[0] - 'x')
                                                      : std::nullopt;
}

bool is_time_axis(const std::string& name) {
  const std::string lower = lowercase(name);
  return lower == "t" || lower == "time" || lower == "times" || lower == "step" ||
         lower == "sample";
}

ArrayPtr make_array(ArrayView view, Description description) {
  const Dtype dtype(view.dtype);
  if (view.strides.empty()) view.strides = packed_strides(view.shape, dtype.size(), Order::c);
  if (view.strides.size() != view.shape.size()) bad_input("an array needs a stride for each axis");
  if (!description.axes.empty() && description.axes.size() != view.shape.size()) {
    bad_input("an array needs a name for each axis, or for none");
  }
  return std::make_shared<Array>(
      Array{.view = std::move(view), .description = std::move(description)});
}

ArrayPtr transposed(Array array) {
  std::ranges::reverse(array.view.shape);
  std::ranges::reverse(array.view.strides);
  std::ranges::reverse(array.description.axes);
  for (Mesh& mesh : array.description.meshes) mesh.values = transposed(*mesh.values);
  array.headings.clear();
  array.lists.clear();
  return std::make_shared<Array>(std::move(array));
}

Array converted(Array array, const std::function<double(double)>& next) {
  if (array.trimmed) array.trimmed = std::make_shared<Array>(converted(*array.trimmed, next));
  if (!array.convert) {
    array.convert = next;
  } else {
    array.convert = [first = array.convert, next](double stored) { return next(first(stored)); };
  }
  return array;
}

ArrayPtr open_array(const std::filesystem::path& path, std::uint64_t most_plain_values) {
  const auto [folder, rest] = split_folder(path);
  const auto [name, options] = split_options(rest);
  auto [reader, source] = find_reader(name);
  source.path = folder / source.path;
  source.most_plain_values = most_plain_values;
  if (!std::filesystem::is_regular_file(source.path)) {
    bad_input("there is no such file (looked for {})", absolute(source.path).string());
  }
  Array array = reader->read(source);
  array.description.in_grid_order = is_output_of_a_result(source.path);
  return std::make_shared<Array>(with_options(std::move(array), options));
}

std::filesystem::path array_file_of(const std::filesystem::path& path) {
  const auto [folder, rest] = split_folder(path);
  return folder / find_reader(split_options(rest).name).second.path;
}

std::string pick_member(const ArraySource& source, const std::vector<std::string>& names) {
  if (names.empty()) bad_input("it holds no array");
  const std::string& wanted = source.member.empty() ? names.front() : source.member;
  if (std::ranges::count(names, wanted) > 1) {
    bad_input("it holds several arrays named \"{}\"; save it anew with only the one that is meant",
              excerpt(wanted));
  }
  if (source.member.empty() && names.size() == 1) return names.front();
  if (std::ranges::find(names, source.member) != names.end()) return source.member;
  const std::string held = excerpt(fmt::to_string(fmt::join(names, ", ")), 300);
  if (!source.member.empty()) bad_input("it has no array \"{}\", only {}", source.member, held);
  bad_input("it holds several arrays ({}); name one, as in \"{}:{}\"", held,
            source.path.filename().string(), excerpt(names.front()));
}

std::string to_string(const Shape& shape) { return fmt::format("({})", fmt::join(shape, ", ")); }

}  // namespace adhex::formats
