#include "formats/result/residuals.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <mutex>

#include "formats/limits.hpp"
#include "formats/parallel.hpp"
#include "formats/result/sources.hpp"
#include "model/observables/time_loss.hpp"

namespace adhex::formats {
namespace {

using model::Observation;
using model::Residual;

const fit::Findings* findings_of(const Result& result, int beat) {
  if (beat >= std::ssize(result.outcome.beats) || result.unlisted.contains(beat)) return nullptr;
  // A benchmark's recording is made on the nodes, and stays there.
  if (!result.job.inputs.contains(model::observed_name(beat))) return nullptr;
  const Observation kind = result.job.problem.beats[beat].of_times();
  const std::optional<fit::Findings>& found = result.outcome.beats[beat].findings;
  return found && (kind == Observation::map || kind == Observation::electrodes) ? &*found : nullptr;
}

Fields recordings(const Result& result, int beat, std::uint32_t place, const Cells& cells) {
  const model::Beat& given = result.job.problem.beats[beat];
  const std::string recorded = model::recorded_name(given, beat);
  const auto piece = [&](const std::string& name) {
    return result.input(fitted_input(result, beat, name), place);
  };
  if (given.listed()) return {{recorded, piece(recorded).to_vector<double>()}};
  Fields inputs;
  for (const std::string& name : {recorded, model::weights_name(beat), model::pixels_name(beat)}) {
    if (result.job.inputs.contains(name)) inputs[name] = owned_values(piece(name), cells, name);
  }
  return inputs;
}

/// Calls visit(cells, loss, times) for each block, on several threads.
void for_each_loss(const Result& result, int beat, const Canvases& canvases, int threads,
                   const auto& visit) {
  const model::Problem& problem = result.job.problem;
  const Canvas& activation = canvases.at(model::activation_name(beat));
  parallel_for(problem.blocks.size(), threads, [&](std::size_t place) {
    const Cells cells = result_cells(result, place);
    const Fields inputs = recordings(result, beat, place, cells);
    const model::TimeLoss loss(problem, beat, cells, inputs);
    Values times;
    cells.for_each(loss.reads_ghosts() ? cells.padded() : cells.owned(),
                   [&](Index cell, auto) { times.push_back(activation[problem.grid.wrap(cell)]); });
    visit(cells, loss, times);
  });
}

std::string_view role_of(const Residual& point, bool set_aside) {
  if (point.weight == 0) return "left out";
  if (set_aside) return "set aside";
  if (point.held_out) return "held out";
  return point.reached ? "fitted" : "unreached";
}

/// An electrode's row in the user's list, or a pixel's cell.
std::string name_of(const Residual& point, const model::Problem& problem, bool electrode) {
  if (electrode) return std::to_string(point.point + 1);
  return fmt::to_string(fmt::join(problem.grid.box().cell(point.point), ","));
}

}  // namespace

std::optional<std::string> residuals_csv(const Result& result, int beat, const Canvases& canvases,
                                         int threads) {
  const fit::Findings* found = findings_of(result, beat);
  if (found == nullptr) return std::nullopt;
  const model::Problem& problem = result.job.problem;
  const auto& recording = problem.beats[beat].recording;
  const bool electrodes = problem.beats[beat].observation == Observation::electrodes;
  const bool all = recording ? std::cmp_less_equal(recording->points, most_electrodes) : electrodes;
  const auto aside = [&](const Residual& point) {
    return std::ranges::binary_search(found->set_aside, point.point);
  };
  const double clock = problem.beats[beat].clock;
  std::mutex mutex;
  std::vector<Residual> points;
  for_each_loss(result, beat, canvases, threads, [&](auto& cells, auto& loss, auto& times) {
    auto own = loss.residuals(times, result.outcome.beats[beat].offset - clock, cells.owned());
    std::erase_if(own, [&](const Residual& point) { return !all && !aside(point); });
    const std::lock_guard lock(mutex);
    points.insert(points.end(), own.begin(), own.end());
  });
  model::join_pixels(points);

  std::string text = electrodes ? "electrode" : "i,j,k";
  text += ",x,y,z,recorded,simulated,residual,weight,role\n";
  for (const Residual& point : points) {
    const double simulated = point.reached ? point.simulated : NAN;
    text += fmt::format("{},{:.10g},{},{},{},{},{}\n", name_of(point, problem, electrodes),
                        fmt::join(point.position, ","), clock + point.recorded, clock + simulated,
                        simulated - point.recorded, point.weight, role_of(point, aside(point)));
  }
  return text;
}

bool holds_out_of_map(const Result& result, int beat) {
  const model::Beat& settings = result.job.problem.beats[beat];
  return findings_of(result, beat) != nullptr && settings.held_out > 0 &&
         settings.observation == Observation::map;
}

void note_lost_points(Result& result, int beat, const PieceLost& lost) {
  result.unlisted.insert(beat);
  result.notes.push_back(
      fmt::format("the points of beat {} are not listed: {}", beat, lost.what()));
}

void paint_held_out(const Result& result, int beat, const Canvas& canvas, int threads) {
  const model::Problem& problem = result.job.problem;
  parallel_for(problem.blocks.size(), threads, [&](std::size_t place) {
    const Cells cells = result_cells(result, place);
    const auto read = [&](const std::string& name) {
      if (!result.job.inputs.contains(name)) return Values();
      return owned_values(result.input(fitted_input(result, beat, name), place), cells, name);
    };
    const Values times = read(model::observed_name(beat));
    const Values pixels = read(model::pixels_name(beat));
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      if (std::isnan(times[i])) return;
      const std::uint64_t pixel =
          pixels.empty() ? problem.grid.global_index(cell) : static_cast<std::uint64_t>(pixels[i]);
      if (is_held_out(problem.beats[beat], problem.grid, pixel)) canvas[cell] = 1;
    });
  });
}

}  // namespace adhex::formats
