#include "formats/report/movie.hpp"

#include <cmath>

#include "formats/report/figure.hpp"
#include "formats/result/movies.hpp"
#include "model/equation.hpp"
#include "model/observables/names.hpp"

namespace adhex::formats {
namespace {

/// Of all beats together: the frames, and their values at the surface's vertices.
constexpr std::size_t most_frames_shown = 126;
constexpr std::size_t most_surface_values = 3'000'000;
/// The colours span the values in about so many of the frames.
constexpr std::size_t frames_for_scale = 16;

/// Evenly spaced numbers below `count`, from 0 on.
std::vector<std::size_t> some_frames(std::size_t count, std::size_t most) {
  std::vector<std::size_t> frames;
  for (std::size_t frame = 0; frame < count; frame += (count - 1) / most + 1)
    frames.push_back(frame);
  return frames;
}

std::size_t frames_for_a_beat(const model::Problem& problem, const Samples& samples) {
  const auto has_frames = [](const model::Beat& beat) { return !beat.frames.empty(); };
  const std::size_t vertices =
      std::max<std::size_t>(samples.at_vertices(samples.tissue()).size(), 1);
  const std::size_t all = std::min(most_frames_shown, most_surface_values / vertices);
  return std::max<std::size_t>(all / std::ranges::count_if(problem.beats, has_frames), 8);
}

}  // namespace

std::string movie_figure(const Result& result, const Samples& samples, int beat,
                         const Canvases& canvases, Viewer& viewer, const std::string& prefix) {
  if (!canvases.contains(model::frame_name(beat, 0))) return {};
  const model::Problem& problem = result.job.problem;
  const Values all_times = frame_times(problem, problem.beats[beat]);
  const auto picture = [&](std::size_t frame) {
    return samples.of_output(canvases.at(model::frame_name(beat, frame)));
  };
  Values ends;
  for (const std::size_t frame : some_frames(all_times.size(), frames_for_scale)) {
    const Scale own = Scale::spanning(picture(frame));
    ends.insert(ends.end(), {own.low, own.high});
  }
  const auto shown = some_frames(all_times.size(), frames_for_a_beat(problem, samples));
  Map map{.title = shown.size() == all_times.size() ? "Voltage"
                                                    : fmt::format("Voltage in {} of the {} frames",
                                                                  shown.size(), all_times.size()),
          .unit = equation_of(problem).info().is_in_millivolts() ? "mV" : "",
          .scale = Scale::spanning(ends),
          .on_surface = true};
  MovieFigure figure(samples, map);
  Values times;
  std::vector<std::uint8_t> shares;
  for (const std::size_t frame : shown) {
    times.push_back(all_times[frame]);
    map.values = picture(frame);
    figure.add_frame();
    for (const double value : samples.at_vertices(map.values))
      shares.push_back(std::isnan(value) ? 0 : std::lround(255 * map.scale.share(value)));
  }
  viewer.add_movie(map, prefix, shares, player_html(times));
  return figure.html(player_html(times));
}

}  // namespace adhex::formats
