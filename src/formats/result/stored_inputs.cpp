#include "formats/result/stored_inputs.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "fit/starts.hpp"
#include "formats/job/record.hpp"
#include "formats/limits.hpp"
#include "formats/result/assemble.hpp"
#include "formats/result/draft.hpp"
#include "model/observables/names.hpp"
#include "model/readout.hpp"

namespace adhex::formats {
namespace {

/// An input's piece, and that of its stand-in if it has one. Each leaves out other points.
std::vector<Bytes> pieces_of(const Result& result, const std::string& name, std::uint32_t place) {
  std::vector<Bytes> pieces{result.input(name, place)};
  if (result.job.inputs.contains(fit::inside_name(name)))
    pieces.push_back(result.input(fit::inside_name(name), place));
  return pieces;
}

/// In the order of the user's rows. One that had no time keeps its place, which decides whether the
/// later ones are held out.
std::string electrodes_csv(const Result& result, const std::string& name, bool centred,
                           std::string_view heading) {
  const model::Problem& problem = result.job.problem;
  std::map<std::uint64_t, model::Electrode> all;
  const auto add = [&](std::uint64_t number, const model::Electrode& one) {
    if (one.weight >= all[number].weight) all[number] = one;
  };
  for (std::uint32_t place = 0; place < problem.blocks.size(); ++place) {
    for (const Bytes& piece : pieces_of(result, name, place)) {
      if (centred) {
        for (const auto& [one, pixel] : piece.to_vector<model::Centre>()) add(pixel, one);
      } else {
        for (const model::Electrode& one : piece.to_vector<model::Electrode>())
          add(one.number, one);
      }
    }
  }
  std::string text = fmt::format("x,y,z,{},weight\n", heading);
  std::uint64_t rows = 0;
  for (const auto& [number, one] : all) {
    const auto place = fmt::to_string(fmt::join(model::position_of(problem.grid, one), ","));
    for (; !centred && rows < std::min<std::uint64_t>(number, most_electrodes); ++rows)
      text += place + ",NaN,0\n";
    text += fmt::format("{},{},{}\n", place, one.observed, one.weight);
    ++rows;
  }
  return text;
}

std::string positions_csv(const std::vector<Point>& positions) {
  std::string text = "x,y,z\n";
  for (const Point& place : positions) text += fmt::format("{}\n", fmt::join(place, ","));
  return text;
}

std::string receivers_csv(const Grid& grid, const model::Beat& beat) {
  std::vector<Point> places;
  for (const auto& [element, fraction] : beat.receivers)
    places.push_back(model::position_of(grid, {.element = element, .fraction = fraction}));
  return positions_csv(places);
}

/// With a column for each `interval`, as the job's keys say, and not for each step.
void write_recording(const Draft& draft, const Result& result, int beat, double interval,
                     ArrayFormat format) {
  const model::Problem& problem = result.job.problem;
  const model::Beat& own = problem.beats[beat];
  const std::string name = model::observed_traces_name(own, beat);
  const auto stride = static_cast<int>(std::lround(interval / problem.dt));
  ADHEX_CHECK(stride > 0);
  const Index shape{static_cast<int>(own.receivers.size()), (problem.steps - 1) / stride + 1, 1};
  const Canvas canvas = create_array_file(
      draft.path(), name, {{.shape = shape, .spacing = {1, interval, 1}}, 2}, format);
  for (std::uint32_t place = 0; place < problem.blocks.size(); ++place) {
    const auto receivers = model::receivers_in(own, result_cells(result, place).owned());
    if (receivers.empty()) continue;
    const Values rows = result.input(name, place).to_vector<double>();
    if (rows.size() != receivers.size() * problem.steps) refuse("a piece of {} is cut off", name);
    for (std::size_t row = 0; row < receivers.size(); ++row) {
      for (int column = 0; column < shape[1]; ++column)
        canvas[{receivers[row], column, 0}] =
            rows[row * problem.steps + std::size_t{1} * column * stride];
    }
  }
}

/// `result`, with its inputs but `others` in place of its outputs, so that they assemble alike.
Result with_inputs_as_outputs(const Result& result, const std::set<std::string>& others) {
  Result shown = result;
  shown.preview = true;  // The digest is that of the outputs.
  shown.outcome.outputs.clear();
  // Velocities are worked out from a fit's outputs, and are none of its inputs.
  shown.job.provenance.speed_tables.clear();
  shown.job.provenance.speed_curves.clear();
  for (const auto& [name, pieces] : result.job.inputs) {
    if (!others.contains(name)) shown.outcome.outputs.push_back({.name = name});
  }
  shown.output = [&result](const std::string& name, std::uint32_t place) {
    if (name == model::mask_name)
      return Bytes::adopt(Values(result.job.problem.blocks[place].cells, 1));
    const std::vector<Bytes> pieces = pieces_of(result, name, place);
    if (pieces.size() == 1 || pieces[0].size() != pieces[1].size()) return pieces.front();
    Values values = pieces[0].to_vector<double>();
    std::ranges::transform(values, pieces[1].to_vector<double>(), values.begin(),
                           [](double one, double other) { return std::fmax(one, other); });
    return Bytes::adopt(std::move(values));
  };
  return shown;
}

}  // namespace

void write_stored_inputs(const std::filesystem::path& folder, const Result& result,
                         ArrayFormat format, int threads) {
  const model::Problem& problem = result.job.problem;
  const Draft draft(folder);
  const nlohmann::json keys = recorded_keys(result.job);
  const nlohmann::json::json_pointer interval("/time/trace_interval");
  std::set<std::string> others;
  for (int beat = 0; beat < std::ssize(problem.beats); ++beat) {
    const model::Beat& own = problem.beats[beat];
    others.insert(
        {model::pixels_name(beat), model::centres_name(beat), model::held_out_pixels_name(beat)});
    for (const std::string& name : fit::inputs_of_start(beat))
      others.insert(fit::inside_name(name));
    if (own.of_traces() == model::Observation::traces && keys.contains(interval)) {
      others.insert(model::observed_traces_name(own, beat));
      write_recording(draft, result, beat, keys[interval], format);
    }
    if (!own.receivers.empty())
      draft.write(fmt::format("receivers_{}.csv", beat), receivers_csv(problem.grid, own));
    if (own.of_repolarisation() == model::Observation::electrodes) {
      const std::string name = model::observed_repolarisation_name(beat);
      others.insert(name);
      draft.write(name + ".csv", electrodes_csv(result, name, false, "time"));
    }
    if (!own.listed()) continue;
    others.insert({model::observed_name(beat), model::weights_name(beat)});
    draft.write(model::observed_name(beat) + ".csv",
                electrodes_csv(result, model::recorded_name(own, beat), own.centred(), "lat"));
  }
  if (problem.signals && !problem.signals->positions.empty())
    draft.write("positions.csv", positions_csv(problem.signals->positions));
  Result shown = with_inputs_as_outputs(result, others);
  Canvases canvases;
  for (const ResultArray& array : assembled_arrays(shown)) {
    const Frame frame = frame_of(problem, array);
    add_canvases(array, create_array_file(draft.path(), file_stem(array), frame, format), canvases);
  }
  assemble(shown, canvases, threads);
  canvases.clear();
  draft.write("keys.json", keys.dump(2) + '\n');
  draft.publish("keys.json");
}

}  // namespace adhex::formats
