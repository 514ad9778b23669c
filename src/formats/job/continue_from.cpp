// fit.continue_from: the fields of an earlier result, on the grid that its result.json states.
#include "formats/blame.hpp"
#include "formats/job/record.hpp"
#include "formats/job/sections.hpp"
#include "formats/mapping.hpp"
#include "formats/result/array_file.hpp"

namespace adhex::formats {
namespace {

/// A folder of arrays alone will do, but a newer result's arrays may mean something else.
std::optional<Grid> earlier_grid(const Entry& folder, const Arrays& arrays) {
  const std::filesystem::path file = arrays.folder / folder.text() / "result.json";
  if (!exists(file)) return std::nullopt;
  const Json result = Json::parse(map_file(file).view(), nullptr, false);
  if (!result.contains("format") || !result["format"].is_number_integer()) {
    bad_input("{}: {} is not a result of adhex", folder.key(), file.string());
  }
  if (const std::int64_t format = result["format"]; format > result_format) {
    bad_input("{}: {} has format {}, and this adhex reads only up to format {}", folder.key(),
              file.string(), format, result_format);
  }
  const Entry job = Entry(&result, "").peek("job");
  return blaming(file, [&] {
    return Grid{.spacing = job.peek("spacing").point(), .origin = job.peek("origin").point()};
  });
}

FieldSpec earlier_field(const Entry& folder, const std::string& parameter, const Arrays& arrays) {
  const std::string stem = std::filesystem::path(folder.text()) / parameter;
  for (const ArrayFormat format : {ArrayFormat::npy, ArrayFormat::nifti, ArrayFormat::hdf5}) {
    const std::string name = stem + extension(format);
    if (has_array(arrays, name)) return {folder.key(), name};
  }
  bad_input("{}: there is no {}.npy, .nii or .h5", folder.key(), stem);
}

}  // namespace

void continue_from(const Entry& folder, JobFile& job) {
  const std::optional<Grid> grid = earlier_grid(folder, job.arrays);
  const auto take = [&](const std::string& parameter, const std::optional<FieldSpec>& guess) {
    const FieldSpec field = earlier_field(folder, parameter, job.arrays);
    if (grid) job.arrays.grids[*field.array()] = *grid;
    job.fit.replaced[*field.array()] = guess;
    return field;
  };
  for (const fit::Unknown& unknown : job.fit.settings.unknowns) {
    if (unknown.is_factor()) {
      // A factor keeps the first guess that it multiplies, or its bounds and regulariser would
      // move.
      job.fit.continued = take(unknown.targets.front(), std::nullopt);
    } else if (unknown.is_fibre()) {
      job.fibres = take(unknown.name, job.fibres);
      for (const std::string& name : fibre_names) job.parameters.erase(name);
    } else {
      job.parameters[unknown.name] = take(unknown.name, job.parameters[unknown.name]);
    }
  }
}

}  // namespace adhex::formats
