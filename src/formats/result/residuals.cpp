#include "formats/result/residuals.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <mutex>

#include "formats/limits.hpp"
#include "formats/mapping.hpp"
#include "formats/parallel.hpp"
#include "formats/result/names.hpp"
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

/// Whether the residuals' file has all points, and not only those that were set aside.
bool lists_all(const Result& result, int beat, model::Output kind) {
  const model::Problem& problem = result.job.problem;
  const bool electrodes = observation_of(result, beat, kind) == Observation::electrodes;
  if (kind != model::Output::times)
    return electrodes || std::cmp_less_equal(model::tissue_cells(problem), most_electrodes);
  const auto& recording = problem.beats[beat].recording;
  return recording ? std::cmp_less_equal(recording->points, most_electrodes) : electrodes;
}

/// The points of residuals_of(). It is asked about every cell, so it mostly needs only their turn.
class Choice {
 public:
  Choice(const Result& result, int beat, model::Output kind)
      : set_aside_(findings_of(result, beat, kind)->set_aside), may_be_set_aside_(sieve) {
    const model::Beat& given = result.job.problem.beats[beat];
    if (kind == model::Output::times && given.recording) last_turn_ = last_kriging_turn(given);
    if (lists_all(result, beat, kind)) last_turn_ = UINT64_MAX;
    for (const std::uint64_t point : set_aside_)
      may_be_set_aside_[kriging_turn(point) % sieve] = true;
  }

  bool has(std::uint64_t point) const {
    const std::uint64_t turn = kriging_turn(point);
    return turn <= last_turn_ ||
           (may_be_set_aside_[turn % sieve] && std::ranges::binary_search(set_aside_, point));
  }

 private:
  static constexpr std::size_t sieve = 1 << 20;

  const std::vector<std::uint64_t>& set_aside_;
  std::vector<bool> may_be_set_aside_;
  std::uint64_t last_turn_ = 0;
};

/// The simulated values that a loss compares, at all cells that it may read.
Values all_times(const Cells& cells, const std::vector<const Canvas*>& maps) {
  Values times;
  times.reserve(maps.size() * cells.padded_count());
  for (const Canvas* map : maps) {
    cells.for_each(cells.padded(),
                   [&](Index cell, auto) { times.push_back((*map)[cells.grid().wrap(cell)]); });
  }
  return times;
}

/// The same for a recorded map, but only at the chosen points. The others are taken out of it.
Values chosen_times(const Cells& cells, const std::vector<const Canvas*>& maps,
                    const Choice& choice, const Values* pixels, Values& recorded) {
  Values times(maps.size() * recorded.size());
  std::size_t i = 0;
  cells.for_each_run(cells.owned(), [&](const CellRun& run) {
    const std::uint64_t first = cells.grid().box().index(run.first);
    for (int z = 0; z < run.count; ++z, ++i) {
      if (!choice.has(pixels != nullptr ? static_cast<std::uint64_t>((*pixels)[i]) : first + z))
        recorded[i] = NAN;
      if (std::isnan(recorded[i])) continue;
      for (std::size_t map = 0; map < maps.size(); ++map)
        times[map * recorded.size() + i] = (*maps[map])[run.first + Index{0, 0, z}];
    }
  });
  return times;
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

std::uint64_t last_kriging_turn(const model::Beat& beat) {
  const std::uint64_t count = std::max(beat.recording.value().points, most_kriged_points);
  return UINT64_MAX / count * most_kriged_points;
}

std::vector<Residual> residuals_of(const Result& result, int beat, model::Output kind,
                                   const Canvases& canvases, int threads) {
  const model::Problem& problem = result.job.problem;
  const model::Beat& given = problem.beats[beat];
  const model::Alignment alignment{result.outcome.beats[beat].offset - given.clock};
  const Choice choice(result, beat, kind);
  std::vector<const Canvas*> maps;
  for (const std::string& name : observable(kind).compared_names(given, beat))
    maps.push_back(&canvases.at(name));
  std::mutex mutex;
  std::vector<Residual> points;
  parallel_for(problem.blocks.size(), threads, [&](std::size_t place) {
    trim_mappings();
    const Cells cells = result_cells(result, place);
    Fields inputs = recordings(result, beat, kind, place, cells);
    const model::TimeLoss loss(problem, beat, cells, inputs, kind);
    const auto pixels = inputs.find(model::pixels_name(beat));
    const Values times =
        loss.reads_ghosts()
            ? all_times(cells, maps)
            : chosen_times(cells, maps, choice,
                           loss.has_a_point_for_each_cell() ? nullptr : &pixels->second,
                           inputs.at(input_names(result, beat, kind).front()));
    auto own = loss.residuals(times, loss.offset_in(alignment), cells.owned());
    std::erase_if(own, [&](const Residual& point) { return !choice.has(point.point); });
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

std::string residuals_csv(const Result& result, int beat, model::Output kind,
                          const std::vector<Residual>& residuals) {
  const fit::Findings* found = findings_of(result, beat, kind);
  const model::Problem& problem = result.job.problem;
  const model::Beat& given = problem.beats[beat];
  const bool electrodes = observation_of(result, beat, kind) == Observation::electrodes;
  const bool all = lists_all(result, beat, kind);
  const double clock =
      kind == model::Output::times || given.shifts_repolarisation() ? given.clock : 0;

  std::string text = electrodes ? "electrode" : "i,j,k";
  text += ",x,y,z,recorded,simulated,residual,weight,role\n";
  for (const Residual& point : residuals) {
    if (!all && !std::ranges::binary_search(found->set_aside, point.point)) continue;
    const double simulated = point.reached ? point.simulated : NAN;
    text += fmt::format("{},{:.10g},{},{},{},{},{}\n", name_of(point, problem, electrodes),
                        fmt::join(point.position, ","), clock + point.recorded, clock + simulated,
                        simulated - point.recorded, point.weight,
                        role_of(point, found->leaves_out(point)));
  }
  return text;
}

bool holds_out_of_map(const Result& result, int beat) {
  return result.wants(held_out_name(beat)) && held_out_map(result, beat).has_value();
}

void note_lost_points(Result& result, int beat, const PieceLost& lost) {
  result.unlisted.insert(beat);
  result.notes.push_back(
      fmt::format("the points of beat {} are not listed: {}", beat, lost.what()));
}

void paint_held_out(const Result& result, int beat, const Canvas& canvas, int threads) {
  const model::Problem& problem = result.job.problem;
  const model::Output kind = held_out_map(result, beat).value();
  const auto marks_of = [&](const Strip::Block& block) {
    const Cells& cells = block.cells;
    const auto read = [&](const std::string& name) {
      if (!result.job.inputs.contains(name)) return Values();
      return owned_values(result.input(fitted_input(result, beat, name), block.place), cells, name);
    };
    if (observation_of(result, beat, kind) == Observation::electrodes)
      return read(model::held_out_pixels_name(beat));
    Values marks = read(map_name(beat, kind));
    const Values pixels = kind == model::Output::times ? read(model::pixels_name(beat)) : Values();
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      const std::uint64_t pixel =
          pixels.empty() ? problem.grid.global_index(cell) : static_cast<std::uint64_t>(pixels[i]);
      marks[i] =
          !std::isnan(marks[i]) && is_held_out(problem.beats[beat], problem.grid, pixel) ? 1 : 0;
    });
    return marks;
  };
  for_each_strip(result, canvas, threads, [&](const Strip& strip) {
    const Strip::Pieces marks = strip.pieces(marks_of);
    strip.paint({{&canvas, &marks}}, 0);
  });
}

}  // namespace adhex::formats
