#include "formats/job/earlier_result.hpp"

#include "formats/blame.hpp"
#include "formats/job/record.hpp"
#include "formats/mapping.hpp"
#include "formats/result/array_file.hpp"
#include "formats/result_folder.hpp"

namespace adhex::formats {
namespace {

/// A result in memory has its result.json as an array of bytes.
std::string_view text_of(const ArrayView& bytes) {
  if (bytes.shape.size() != 1 || bytes.strides != Shape{1}) return {};
  return {static_cast<const char*>(bytes.data), static_cast<std::size_t>(bytes.shape.front())};
}

}  // namespace

Names array_names(const std::string& folder, const std::string& name) {
  const std::string stem = std::filesystem::path(folder) / name;
  return {stem + extension(ArrayFormat::npy), stem + extension(ArrayFormat::nifti),
          stem + extension(ArrayFormat::hdf5)};
}

EarlierResult::EarlierResult(const Entry& folder, const Arrays& arrays)
    : key_(folder.key()), folder_(folder.text()) {
  const std::filesystem::path file = arrays.folder / json_name();
  const auto held = arrays.memory.find(json_name());
  if (held == arrays.memory.end() && !exists(file)) {
    if (!arrays.hashes.contains(json_name())) return;
    bad_input("{}: there is no {}, which inputs.hashes lists. Put the file back", key_,
              file.string());
  }
  json_ = held == arrays.memory.end() ? Json::parse(map_file(file).view(), nullptr, false)
                                      : Json::parse(text_of(held->second->view), nullptr, false);
  if (!at("/format").is_number_integer())
    bad_input("{}: {} is not a result of adhex", key_, file.string());
  if (const std::int64_t format = at("/format"); format > result_format) {
    bad_input("{}: {} has format {}, and this adhex reads only up to format {}", key_,
              file.string(), format, result_format);
  }
  const Entry job = Entry(&json_, "").peek("job");
  grid_ = blaming(key_ + ": result.json", [&] {
    return Grid{.spacing = job.peek("spacing").point(), .origin = job.peek("origin").point()};
  });
}

const Json& EarlierResult::at(const std::string& path) const {
  static const Json none;
  const Json::json_pointer pointer(path);
  return json_.contains(pointer) ? json_[pointer] : none;
}

std::optional<FieldSpec> EarlierResult::find(const std::string& name, const Arrays& arrays) const {
  for (const std::string& array : array_names(folder_, name)) {
    if (has_array(arrays, array)) return FieldSpec{key_, array};
  }
  return std::nullopt;
}

FieldSpec EarlierResult::field(const std::string& name, const Arrays& arrays) const {
  if (const std::optional<FieldSpec> found = find(name, arrays)) return *found;
  bad_input("{}: there is no {}, .nii or .h5", key_, array_names(folder_, name).front());
}

}  // namespace adhex::formats
