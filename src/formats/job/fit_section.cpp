#include <algorithm>
#include <cmath>
#include <set>

#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "formats/mapping.hpp"
#include "formats/result/array_file.hpp"

namespace adhex::formats {
namespace {

const Names scaled{"sigma_l", "sigma_t"};

/// A fit works in logarithms, which a direction has none of.
Names fittable(const JobFile& job) {
  Names names = varying_parameters(job);
  std::erase_if(names,
                [](const std::string& name) { return std::ranges::count(fibre_names, name); });
  if (job.parameters.contains(scaled[0]) && job.parameters.contains(scaled[1])) {
    names.emplace_back(fit::scale_name);
  }
  return names;
}

std::array<double, 2> read_bounds(const Entry& entry) {
  const std::vector<Entry> ends = entry.list(3);
  if (ends.size() != 2 || ends[0].positive() >= ends[1].positive()) {
    entry.reject("[lower, upper], with 0 < lower < upper");
  }
  return {ends[0].number(), ends[1].number()};
}

void read_unknowns(const Section& table, JobFile& job) {
  const Names choices = fittable(job);
  const Section bounds = table["bounds"].section(choices);
  std::set<std::string> moved;
  for (const Entry& entry : table["parameters"].list(most_unknowns)) {
    fit::Unknown unknown{.name = choices[entry.choice(choices)]};
    unknown.targets = unknown.name == fit::scale_name ? scaled : Names{unknown.name};
    for (const std::string& target : unknown.targets) {
      if (!moved.insert(target).second) bad_input("{} moves {} a second time", entry.key(), target);
      if (target != unknown.name && bounds[target]) {
        job.fit.target_bounds[target] = read_bounds(bounds[target]);
      }
    }
    const bool follows = unknown.name == fit::scale_name && !job.fit.target_bounds.empty();
    unknown.bounds = follows && !bounds[fit::scale_name] ? std::array<double, 2>{0, INFINITY}
                                                         : read_bounds(bounds[unknown.name]);
    job.fit.settings.unknowns.push_back(std::move(unknown));
  }
  if (moved.empty()) table["parameters"].reject("a list of one parameter or more");
}

FieldSpec earlier_field(const Entry& folder, const std::string& parameter, const Arrays& arrays) {
  const std::string stem = std::filesystem::path(folder.text()) / parameter;
  for (const ArrayFormat format : {ArrayFormat::npy, ArrayFormat::nifti, ArrayFormat::hdf5}) {
    const std::string name = stem + extension(format);
    if (exists(arrays.folder / name)) return {folder.key(), name};
  }
  bad_input("{}: there is no {}.npy, .nii or .h5", folder.key(), stem);
}

/// A folder of arrays alone will do, but a newer result's arrays may mean something else.
void check_earlier_format(const Entry& folder, const Arrays& arrays) {
  const std::filesystem::path file = arrays.folder / folder.text() / "result.json";
  if (!exists(file)) return;
  const Json result = Json::parse(map_file(file).view(), nullptr, false);
  if (!result.contains("format") || !result["format"].is_number_integer()) {
    bad_input("{}: {} is not a result of adhex", folder.key(), file.string());
  }
  if (const std::int64_t format = result["format"]; format > result_format) {
    bad_input("{}: {} has format {}, and this adhex reads only up to format {}", folder.key(),
              file.string(), format, result_format);
  }
}

/// A factor keeps the first guess that it multiplies, or its bounds and regulariser would move.
void continue_from(const Entry& folder, JobFile& job) {
  check_earlier_format(folder, job.arrays);
  for (const fit::Unknown& unknown : job.fit.settings.unknowns) {
    const FieldSpec field = earlier_field(folder, unknown.targets.front(), job.arrays);
    if (unknown.is_factor()) {
      job.fit.continued = field;
    } else {
      job.parameters[unknown.name] = field;
    }
  }
}

}  // namespace

void read_fit(const Section& root, JobFile& job) {
  const Section table =
      root["fit"].section({"parameters", "bounds", "iterations", "smoothness", "regulariser",
                           "regions", "held_out", "continue_from"});
  // One file may serve as a fit and, with only its kind changed, as a forward job.
  if (job.kind != JobKind::fit) return;
  read_unknowns(table, job);
  fit::Settings& settings = job.fit.settings;
  if (table["iterations"]) settings.iterations = table["iterations"].whole(0, limits::iterations);
  if (table["smoothness"]) settings.weight = table["smoothness"].between(0, INFINITY);
  if (table["regulariser"] && table["regulariser"].choice({"smoothness", "total_variation"}) == 1) {
    settings.regulariser = fit::Regulariser::total_variation;
  }
  if (table["regions"]) job.fit.regions = table["regions"].array_name();
  if (table["held_out"]) job.fit.held_out = table["held_out"].between(0, 0.9);
  if (table["continue_from"]) continue_from(table["continue_from"], job);
}

}  // namespace adhex::formats
