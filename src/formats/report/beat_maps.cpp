#include "formats/report/beat_maps.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>

#include "fit/error_bars.hpp"
#include "formats/parallel.hpp"
#include "formats/result/names.hpp"
#include "formats/result/sources.hpp"

namespace adhex::formats {
namespace {

using Role = Mark::Role;

constexpr int most_isochrones = 16;
constexpr std::size_t most_sources = 32;

std::optional<Point> middle_of_region(const Samples& samples, const std::string& region) {
  Picture covered;
  try {
    covered = samples.of_input(region, Samples::Reach::all);
  } catch (const PieceLost&) {
    return std::nullopt;
  }
  std::vector<Point> places;
  Point sum{};
  for (std::size_t i = 0; i < covered.size(); ++i) {
    if (covered[i] == 0 || std::isnan(covered[i])) continue;
    places.push_back(samples.grid().position(samples.cell(i)));
    for (int axis = 0; axis < 3; ++axis) sum[axis] += places.back()[axis];
  }
  if (places.empty()) return std::nullopt;
  const auto count = static_cast<double>(places.size());
  return std::ranges::min(places, {}, [&](const Point& at) {
    return std::hypot(at[0] - sum[0] / count, at[1] - sum[1] / count, at[2] - sum[2] / count);
  });
}

/// Of its part on the grid.
Point middle_of_box(const Grid& grid, const model::Stimulus& box) {
  const Point last = grid.position(grid.shape - Index{1, 1, 1});
  Point middle{};
  for (int axis = 0; axis < 3; ++axis) {
    middle[axis] = std::midpoint(std::max(box.lo[axis], grid.origin[axis]),
                                 std::min(box.hi[axis], last[axis]));
  }
  return middle;
}

double interpolate(const Canvas& times, const model::Problem& problem,
                   const model::Electrode& electrode) {
  double sum = 0;
  element_corners.for_each([&](Index corner) {
    double weight = 1;
    for (int axis = 0; axis < 3; ++axis) {
      weight *= corner[axis] == 1 ? electrode.fraction[axis] : 1 - electrode.fraction[axis];
    }
    if (weight == 0) return;
    const double time = times[problem.grid.wrap(electrode.element + corner)];
    sum += weight * (std::isnan(time) ? problem.dt * problem.steps : time);
  });
  return sum;
}

void check_place(const Grid& grid, const model::Electrode& electrode) {
  Index last = electrode.element;
  for (int axis = 0; axis < 3; ++axis) last[axis] += electrode.fraction[axis] == 0 ? 0 : 1;
  if (!grid.box().contains(electrode.element) || !grid.box().contains(grid.wrap(last)))
    refuse("an electrode lies outside the grid, so the result is refused");
}

Map residual_map() { return {"Residual (simulated − recorded)", "ms"}; }

Maps with_electrodes(const Result& result, int beat, const Canvas& activation, Map simulated,
                     int threads) {
  const model::Problem& problem = result.job.problem;
  Map residuals = residual_map();
  Values sizes;
  for (const model::Electrode& electrode :
       electrodes_of(result, beat, model::observed_name(beat), threads)) {
    const Role role = role_of(result, beat, result.outcome.beats[beat].findings, electrode);
    const Point place = position_of(problem.grid, electrode);
    const double residual = interpolate(activation, problem, electrode) +
                            result.outcome.beats[beat].offset - electrode.observed;
    simulated.marks.push_back({role, place, electrode.observed});
    residuals.marks.push_back({role, place, residual});
    if (role != Role::set_aside) sizes.push_back(residual);
  }
  residuals.title += fmt::format(" at {} electrodes, projected", residuals.marks.size());
  residuals.scale = Scale::about_zero(sizes);
  residuals.projected = true;
  return {simulated, residuals};
}

Picture held_out_pixels(const Result& result, const Samples& samples, int beat,
                        const Picture& recorded) {
  const model::Beat& settings = result.job.problem.beats[beat];
  if (settings.held_out == 0) return {};
  const Picture pixels = result.job.inputs.contains(model::pixels_name(beat))
                             ? samples.of_input(model::pixels_name(beat), Samples::Reach::planes)
                             : Picture();
  Picture held_out(samples.size());
  for (std::size_t i = 0; i < held_out.size(); ++i) {
    if (std::isnan(recorded[i])) continue;
    const std::uint64_t pixel = pixels.empty() ? samples.grid().global_index(samples.cell(i))
                                               : static_cast<std::uint64_t>(pixels[i]);
    held_out[i] = is_held_out(settings, samples.grid(), pixel) ? 1 : 0;
  }
  return held_out;
}

/// The simulated time at the centre of each sample's pixel, on the recording's clock.
Picture at_centres(const Result& result, const Samples& samples, int beat, const Canvas& activation,
                   int threads) {
  const model::Problem& problem = result.job.problem;
  Picture values = samples.of_input(model::pixels_name(beat), Samples::Reach::planes);
  std::map<double, double> times;
  for (const double pixel : values) {
    if (!std::isnan(pixel)) times[pixel] = NAN;
  }
  parallel_for(problem.blocks.size(), threads, [&](std::size_t place) {
    const Bytes piece = result.input(fitted_input(result, beat, model::centres_name(beat)), place);
    for (const auto& [electrode, pixel] : piece.to_vector<model::Centre>()) {
      const auto shown = times.find(static_cast<double>(pixel));
      if (shown == times.end()) continue;
      check_place(problem.grid, electrode);
      shown->second = interpolate(activation, problem, electrode);
    }
  });
  for (double& value : values) {
    if (!std::isnan(value)) value = times[value] + result.outcome.beats[beat].offset;
  }
  return values;
}

void set_time_scale(Map& map, const Values& times) {
  map.scale = Scale::spanning(times, Palette::times);
  map.isochrone_step = round_step(map.scale.high - map.scale.low, most_isochrones);
}

Maps with_map(const Result& result, const Samples& samples, int beat, const Canvas& activation,
              Map simulated, int threads) {
  Map recorded{"Recorded activation", "ms",
               samples.of_input(fitted_input(result, beat, model::observed_name(beat)),
                                Samples::Reach::planes)};
  recorded.hatched = held_out_pixels(result, samples, beat, recorded.values);
  recorded.hatching = "held out";
  Values both = simulated.values;
  both.insert(both.end(), recorded.values.begin(), recorded.values.end());
  set_time_scale(simulated, both);
  set_time_scale(recorded, both);

  Map residuals = residual_map();
  const Picture compared = result.job.problem.beats[beat].centred()
                               ? at_centres(result, samples, beat, activation, threads)
                               : simulated.values;
  std::ranges::transform(compared, recorded.values, std::back_inserter(residuals.values),
                         std::minus());
  residuals.scale = Scale::about_zero(residuals.values);
  return {simulated, recorded, residuals};
}

/// In ms/mm. Beside a wall it is one-sided.
double slope(const Grid& grid, const Canvas& times, const Index& cell, int axis) {
  double sum = 0;
  int sides = 0;
  for (const int side : {-1, 1}) {
    Index next = cell;
    next[axis] += side;
    next = grid.wrap(next);
    if (!grid.box().contains(next) || std::isnan(times[next])) continue;
    sum += side * (times[next] - times[cell]) / grid.spacing[axis];
    ++sides;
  }
  return sides == 0 ? NAN : sum / sides;
}

}  // namespace

std::vector<model::Electrode> electrodes_of(const Result& result, int beat,
                                            const std::string& input, int threads) {
  const Grid& grid = result.job.problem.grid;
  std::vector<Bytes> pieces(result.job.problem.blocks.size());
  parallel_for(pieces.size(), threads, [&](std::size_t place) {
    pieces[place] = result.input(fitted_input(result, beat, input), place);
  });
  std::vector<model::Electrode> found;
  for (const Bytes& piece : pieces) {
    for (const model::Electrode& electrode : piece.to_vector<model::Electrode>()) {
      check_place(grid, electrode);
      if (electrode.weight != 0) found.push_back(electrode);
    }
  }
  std::ranges::sort(found, {}, &model::Electrode::number);
  return found;
}

Role role_of(const Result& result, int beat, const std::optional<fit::Findings>& found,
             const model::Electrode& electrode) {
  const auto point = static_cast<std::uint64_t>(electrode.number);
  if (found && std::ranges::binary_search(found->set_aside, point)) return Role::set_aside;
  const model::Problem& problem = result.job.problem;
  return is_held_out(problem.beats[beat], problem.grid, electrode) ? Role::held_out : Role::fitted;
}

std::vector<Mark> source_marks(const Result& result, const Samples& samples, int beat) {
  using Shape = model::Stimulus::Shape;
  std::vector<Mark> marks;
  const model::Problem fitted = fitted_problem(result);
  for (const model::Stimulus& stimulus : fitted.beats[beat].stimuli) {
    if (marks.size() == most_sources) break;
    std::optional<Point> place = stimulus.center;
    if (stimulus.shape == Shape::box) place = middle_of_box(samples.grid(), stimulus);
    if (stimulus.shape == Shape::region) place = middle_of_region(samples, stimulus.region);
    const double start = stimulus.smooth ? stimulus.smooth->start : stimulus.first_step * fitted.dt;
    if (place) marks.push_back({Role::source, *place, start});
  }
  return marks;
}

Maps time_maps(const Result& result, const Samples& samples, int beat, const Canvas& activation,
               int threads) {
  const bool recorded = result.job.inputs.contains(model::observed_name(beat)) &&
                        beat < std::ssize(result.outcome.beats);
  const auto kind = recorded ? result.job.problem.beats[beat].of_times() : model::Observation::none;
  const double offset = recorded ? result.outcome.beats[beat].offset : 0;
  Map map{.title = offset == 0 ? "Simulated activation"
                               : "Simulated activation on the recording's clock",
          .unit = "ms",
          .values = samples.of_output(activation),
          .on_surface = true};
  for (double& time : map.values) time += offset;
  if (kind == model::Observation::map)
    return with_map(result, samples, beat, activation, map, threads);
  set_time_scale(map, map.values);
  if (kind != model::Observation::electrodes) return {map};
  return with_electrodes(result, beat, activation, map, threads);
}

Map interval_map(const Samples& samples, const Canvas& low, const Canvas& high) {
  Picture widths = samples.of_output(high);
  std::ranges::transform(widths, samples.of_output(low), widths.begin(), std::minus());
  return {.title = "Activation: the width of its 90% interval",
          .unit = "ms",
          .values = widths,
          .scale = Scale::spanning(widths),
          .on_surface = true,
          .summarised = true};
}

Maps predicted_maps(const Samples& samples, int beat, const Canvases& canvases, const Map& like) {
  const std::string name = predicted_name(beat);
  if (!canvases.contains(name)) return {};
  Map map{.title = "Predicted map: the fit and the recording together",
          .unit = "ms",
          .values = samples.of_output(canvases.at(name)),
          .marks = like.marks,
          .on_surface = true};
  set_time_scale(map, map.values);
  Map widths =
      interval_map(samples, canvases.at(fit::low_name(name)), canvases.at(fit::high_name(name)));
  widths.title = "Predicted map: the width of its 90% interval";
  return {map, widths};
}

Map speed_map(const Samples& samples, const Canvas& activation) {
  Picture speeds = samples.around(activation, [&](Index cell) {
    const auto along = [&](int axis) { return slope(samples.grid(), activation, cell, axis); };
    return 1 / std::sqrt(along(0) * along(0) + along(1) * along(1) + along(2) * along(2));
  });
  Scale scale = Scale::spanning(speeds, Palette::rising, 0.05);
  scale.high = std::fmin(scale.high, 2 * quantile(speeds, 0.5));
  for (double& speed : speeds) speed = std::min(speed, 10 * scale.high);
  return {.title = "The front's apparent speed",
          .unit = "m/s",
          .values = speeds,
          .scale = scale,
          .on_surface = true,
          .summarised = true};
}

}  // namespace adhex::formats
