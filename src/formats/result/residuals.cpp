#include "formats/result/residuals.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <mutex>

#include "formats/limits.hpp"
#include "formats/parallel.hpp"
#include "formats/result/sources.hpp"
#include "model/band/bound.hpp"
#include "model/observables/names.hpp"
#include "model/observables/time_loss.hpp"

namespace adhex::formats {
namespace {

using model::Observation;
using model::Residual;

Observation observation_of(const Result& result, int beat, model::Output kind) {
  return observable(kind).term(result.job.problem.beats[beat]).observation;
}

std::vector<std::string> input_names(const Result& result, int beat, model::Output kind) {
  return observable(kind).input_names(result.job.problem.beats[beat], beat);
}

std::string map_name(int beat, model::Output kind) {
  return kind == model::Output::times ? model::observed_name(beat)
                                      : model::observed_repolarisation_name(beat);
}

Fields recordings(const Result& result, int beat, model::Output kind, std::uint32_t place,
                  const Cells& cells) {
  const model::Beat& given = result.job.problem.beats[beat];
  const std::vector<std::string> names = input_names(result, beat, kind);
  const auto piece = [&](const std::string& name) {
    return result.input(fitted_input(result, beat, name), place);
  };
  if (kind == model::Output::times ? given.listed()
                                   : given.of_repolarisation() == Observation::electrodes)
    return {{names.front(), piece(names.front()).to_vector<double>()}};
  Fields inputs;
  for (const std::string& name : names) {
    if (result.job.inputs.contains(name)) inputs[name] = owned_values(piece(name), cells, name);
  }
  return inputs;
}

/// Calls visit(cells, loss, times) for each block, on several threads.
void for_each_loss(const Result& result, int beat, model::Output kind, const Canvases& canvases,
                   int threads, const auto& visit) {
  const model::Problem& problem = result.job.problem;
  parallel_for(problem.blocks.size(), threads, [&](std::size_t place) {
    const Cells cells = result_cells(result, place);
    const Fields inputs = recordings(result, beat, kind, place, cells);
    const model::TimeLoss loss(problem, beat, cells, inputs, kind);
    Values times;
    for (const std::string& name : observable(kind).compared_names(problem.beats[beat], beat)) {
      const Canvas& map = canvases.at(name);
      cells.for_each(loss.reads_ghosts() ? cells.padded() : cells.owned(),
                     [&](Index cell, auto) { times.push_back(map[problem.grid.wrap(cell)]); });
    }
    visit(cells, loss, times);
  });
}

/// The first of the beat's recordings that is a map, if a part of it was held out.
std::optional<model::Output> held_out_map(const Result& result, int beat) {
  if (!(result.job.problem.beats[beat].held_out > 0)) return std::nullopt;
  for (const model::Output kind : timed_outputs) {
    const bool is_map = observation_of(result, beat, kind) == Observation::map ||
                        (kind == model::Output::repolarisation &&
                         result.job.inputs.contains(model::held_out_pixels_name(beat)));
    if (is_map && findings_of(result, beat, kind) != nullptr) return kind;
  }
  return std::nullopt;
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

const fit::Findings* findings_of(const Result& result, int beat, model::Output kind) {
  if (beat >= std::ssize(result.outcome.beats) || result.unlisted.contains(beat)) return nullptr;
  // A benchmark's recording is made on the nodes, and stays there.
  if (!result.job.inputs.contains(map_name(beat, kind))) return nullptr;
  const Observation form = observation_of(result, beat, kind);
  if (form != Observation::map && form != Observation::electrodes) return nullptr;
  const BeatOutcome& outcome = result.outcome.beats[beat];
  if (kind != model::Output::times && !outcome.repolarisation) return nullptr;
  const std::optional<fit::Findings>& found =
      kind == model::Output::times ? outcome.findings : outcome.repolarisation.value().findings;
  return found ? &*found : nullptr;
}

std::vector<Residual> residuals_of(const Result& result, int beat, model::Output kind,
                                   const Canvases& canvases, int threads,
                                   const std::function<bool(const Residual&)>& wanted) {
  const model::Beat& given = result.job.problem.beats[beat];
  const model::Alignment alignment{result.outcome.beats[beat].offset - given.clock};
  std::mutex mutex;
  std::vector<Residual> points;
  for_each_loss(result, beat, kind, canvases, threads, [&](auto& cells, auto& loss, auto& times) {
    auto own = loss.residuals(times, loss.offset_in(alignment), cells.owned());
    std::erase_if(own, [&](const Residual& point) { return !wanted(point); });
    const std::lock_guard lock(mutex);
    points.insert(points.end(), own.begin(), own.end());
  });
  model::join_pixels(points);
  return points;
}

std::string residuals_name(int beat, model::Output kind) {
  return fmt::format("residuals_{}{}.csv", kind == model::Output::times ? "" : "repolarisation_",
                     beat);
}

std::optional<std::string> residuals_csv(const Result& result, int beat, model::Output kind,
                                         const Canvases& canvases, int threads) {
  const fit::Findings* found = findings_of(result, beat, kind);
  if (found == nullptr) return std::nullopt;
  const model::Problem& problem = result.job.problem;
  const model::Beat& given = problem.beats[beat];
  const bool electrodes = observation_of(result, beat, kind) == Observation::electrodes;
  bool all = electrodes;
  if (kind != model::Output::times) {
    all = all || std::cmp_less_equal(model::tissue_cells(problem), most_electrodes);
  } else if (given.recording) {
    all = std::cmp_less_equal(given.recording->points, most_electrodes);
  }
  const auto is_listed = [&](const Residual& point) {
    return std::ranges::binary_search(found->set_aside, point.point);
  };
  const double clock =
      kind == model::Output::times || given.shifts_repolarisation() ? given.clock : 0;
  const std::vector<Residual> points =
      residuals_of(result, beat, kind, canvases, threads,
                   [&](const Residual& one) { return all || is_listed(one); });

  std::string text = electrodes ? "electrode" : "i,j,k";
  text += ",x,y,z,recorded,simulated,residual,weight,role\n";
  for (const Residual& point : points) {
    const double simulated = point.reached ? point.simulated : NAN;
    text += fmt::format("{},{:.10g},{},{},{},{},{}\n", name_of(point, problem, electrodes),
                        fmt::join(point.position, ","), clock + point.recorded, clock + simulated,
                        simulated - point.recorded, point.weight,
                        role_of(point, found->leaves_out(point)));
  }
  return text;
}

bool holds_out_of_map(const Result& result, int beat) {
  return held_out_map(result, beat).has_value();
}

void note_lost_points(Result& result, int beat, const PieceLost& lost) {
  result.unlisted.insert(beat);
  result.notes.push_back(
      fmt::format("the points of beat {} are not listed: {}", beat, lost.what()));
}

void paint_held_out(const Result& result, int beat, const Canvas& canvas, int threads) {
  const model::Problem& problem = result.job.problem;
  const model::Output kind = held_out_map(result, beat).value();
  parallel_for(problem.blocks.size(), threads, [&](std::size_t place) {
    const Cells cells = result_cells(result, place);
    const auto read = [&](const std::string& name) {
      if (!result.job.inputs.contains(name)) return Values();
      return owned_values(result.input(fitted_input(result, beat, name), place), cells, name);
    };
    if (observation_of(result, beat, kind) == Observation::electrodes) {
      const Values marks = read(model::held_out_pixels_name(beat));
      cells.for_each(cells.owned(), [&](Index cell, std::size_t i) { canvas[cell] = marks[i]; });
      return;
    }
    const Values times = read(map_name(beat, kind));
    const Values pixels = kind == model::Output::times ? read(model::pixels_name(beat)) : Values();
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      if (std::isnan(times[i])) return;
      const std::uint64_t pixel =
          pixels.empty() ? problem.grid.global_index(cell) : static_cast<std::uint64_t>(pixels[i]);
      if (is_held_out(problem.beats[beat], problem.grid, pixel)) canvas[cell] = 1;
    });
  });
}

}  // namespace adhex::formats
