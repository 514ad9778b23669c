#include "formats/result/stored_inputs.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "formats/job/record.hpp"
#include "formats/result/assemble.hpp"
#include "formats/result/draft.hpp"

namespace adhex::formats {
namespace {

std::string electrodes_csv(const Result& result, const std::string& name) {
  const model::Problem& problem = result.job.problem;
  std::vector<model::Electrode> all;
  for (std::uint32_t place = 0; place < problem.blocks.size(); ++place) {
    std::ranges::copy(result.input(name, place).to_vector<model::Electrode>(),
                      std::back_inserter(all));
  }
  std::ranges::sort(all, {}, &model::Electrode::number);
  std::string text = "x,y,z,lat,weight\n";
  for (const model::Electrode& one : all) {
    text += fmt::format("{},{},{}\n", fmt::join(model::position_of(problem.grid, one), ","),
                        one.observed, one.weight);
  }
  return text;
}

/// `result`, with its inputs but `others` in place of its outputs, so that they assemble alike.
Result with_inputs_as_outputs(const Result& result, const std::set<std::string>& others) {
  Result shown = result;
  shown.preview = true;  // The digest is that of the outputs.
  shown.outcome.outputs.clear();
  for (const auto& [name, pieces] : result.job.inputs) {
    if (!others.contains(name)) shown.outcome.outputs.push_back({.name = name});
  }
  shown.output = [&result](const std::string& name, std::uint32_t place) {
    if (name != model::mask_name) return result.input(name, place);
    return Bytes::adopt(Values(result.job.problem.blocks[place].cells, 1));
  };
  return shown;
}

}  // namespace

void write_stored_inputs(const std::filesystem::path& folder, const Result& result,
                         ArrayFormat format, int threads) {
  const model::Problem& problem = result.job.problem;
  const Draft draft(folder);
  std::set<std::string> others;
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    others.insert({model::pixels_name(beat), model::centres_name(beat)});
    if (problem.beats[beat].observation != model::Observation::electrodes) continue;
    const std::string name = model::observed_name(beat);
    others.insert(name);
    draft.write(name + ".csv", electrodes_csv(result, name));
  }
  const Result shown = with_inputs_as_outputs(result, others);
  Canvases canvases;
  for (const ResultArray& array : arrays_of(shown)) {
    const Frame frame = frame_of(problem, array);
    add_canvases(array, create_array_file(draft.path(), file_stem(array), frame, format), canvases);
  }
  assemble(shown, canvases, threads);
  canvases.clear();
  draft.write("keys.json", recorded_keys(result.job).dump(2) + '\n');
  draft.publish("keys.json");
}

}  // namespace adhex::formats
