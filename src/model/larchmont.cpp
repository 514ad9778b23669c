#include "model/larchmont.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "model/equation.hpp"
#include "model/parameter_names.hpp"

namespace adhex::model {
namespace {

constexpr double spacing = 0.125;    // mm
constexpr double step = 0.025;       // ms
constexpr double most_sigma = 0.35;  // S/m
constexpr int full_site_count = 24;
constexpr double site_radius = 1.5;  // mm
constexpr int pulse_steps = 80;
constexpr double latency = 1;    // ms from a pulse's start until its cells cross the threshold.
constexpr double wall_gain = 2;  // ms by which a front is early where it runs into a corner.

/// In mm/ms. Fibres lie in the xy plane, so no front is faster than this.
constexpr Point fastest_front{0.47, 0.47, 0.234};
/// The recordings are of a uniform tissue, which is about a tenth off the simulated one.
constexpr Point recorded_front{0.38, 0.33, 0.23};

double length(const Point& p) { return std::sqrt(p[0] * p[0] + p[1] * p[1] + p[2] * p[2]); }
double fraction(double x) { return x - std::floor(x); }
Point extent(const Grid& grid) { return grid.position(grid.shape - Index{1, 1, 1}); }

Stimulus site(const Point& center, double radius, int first_step) {
  return {.center = center,
          .radius = radius,
          .first_step = first_step,
          .end_step = first_step + pulse_steps,
          .amplitude = 0.5};
}

/// One site on a diagonal, as near the middle and as early as leaves the far corner unreached.
/// Beats take the corners in turn.
Stimulus lone_site(const Grid& grid, int steps, int beat) {
  const Point size = extent(grid);
  const double diagonal = std::max(length(size), spacing);
  const double radius = std::min(site_radius, diagonal / 2);
  const double crossing =
      length({size[0] / fastest_front[0], size[1] / fastest_front[1], size[2] / fastest_front[2]});
  const double travel = std::max(crossing * (1 - radius / diagonal) - wall_gain, 0.0);
  const double spare = steps * step - latency - travel;
  const double place = spare < 0 && crossing > 0 ? std::min(-spare / crossing, 0.5) : 0;
  const int delay = static_cast<int>(std::max(spare, 0.0) / step);
  Point center = size;
  for (int axis = 0; axis < 3; ++axis) center[axis] *= (beat >> axis & 1) != 0 ? 1 - place : place;
  return site(center, radius, delay);
}

/// Sites from a randomly shifted low-discrepancy sequence, so that no seed leaves a large gap.
std::vector<Stimulus> spread_sites(const Grid& grid, int count, std::uint64_t seed, int beat) {
  constexpr Point stride{0.8191725133961645, 0.6710436067037893, 0.5497004779019703};
  std::vector<Stimulus> sites;
  for (int i = 0; i < count; ++i) {
    Point center = extent(grid);
    for (int axis = 0; axis < 3; ++axis) {
      center[axis] *= fraction(seeded_uniform(seed, 3 * beat + axis) + i * stride[axis]);
    }
    sites.push_back(site(center, site_radius, 0));
  }
  return sites;
}

/// Each site gets the volume that it has in the full run, and more if its front runs for longer.
std::vector<Stimulus> pacing_sites(const Grid& grid, int steps, std::uint64_t seed, int beat) {
  const double longer = std::max(static_cast<double>(steps) / larchmont_steps, 1.0);
  const double share =
      static_cast<double>(grid.box().size()) / static_cast<double>(Box{{}, larchmont_shape}.size());
  const auto count = static_cast<int>(full_site_count * share / (longer * longer * longer));
  if (count < 2) return {lone_site(grid, steps, beat)};
  return spread_sites(grid, count, seed, beat);
}

/// A smooth wave between -1 and 1, of period 1.
double wave(double x) {
  const double t = 2 * std::abs(fraction(x) - 0.5);
  return 2 * t * t * (3 - 2 * t) - 1;
}

/// A product of one wave along each axis, between 0 and 1, tabulated over a box.
class Pattern {
 public:
  Pattern(const Box& box, std::uint64_t seed) : lo_(box.lo) {
    for (int axis = 0; axis < 3; ++axis) {
      const double period = 14 + 5 * seeded_uniform(seed, axis);  // mm
      const double phase = seeded_uniform(seed, 3 + axis);
      for (int i = box.lo[axis]; i < box.hi[axis]; ++i) {
        waves_[axis].push_back(wave(phase + i * spacing / period));
      }
    }
  }
  double operator()(Index cell) const {
    const Index i = cell - lo_;
    return (1 + waves_[0][i[0]] * waves_[1][i[1]] * waves_[2][i[2]]) / 2;
  }

 private:
  Index lo_;
  std::array<Values, 3> waves_;
};

/// The recorded time, along one row of cells, of the front from one site.
class Arrival {
 public:
  Arrival(const Stimulus& site, const Point& row)
      : z_(site.center[2]),
        start_(site.first_step * step + latency),
        head_start_(site.radius / recorded_front[0]) {
    for (int axis = 0; axis < 2; ++axis) {
      const double time = (row[axis] - site.center[axis]) / recorded_front[axis];
      squared_ += time * time;
    }
  }
  double at(double z) const {
    const double time = (z - z_) * (1 / recorded_front[2]);
    return start_ + std::max(std::sqrt(squared_ + time * time) - head_start_, 0.0);
  }
  double earliest(double lo, double hi) const { return at(std::clamp(z_, lo, hi)); }

 private:
  double z_;
  double start_;
  double head_start_;
  double squared_ = 0;
};

/// Times are capped at the run's end, which is what the loss takes for a cell that is not reached.
void append_recorded_times(const Problem& problem, const Beat& beat, const CellRun& run,
                           Values& times) {
  const Point row = problem.grid.position(run.first);
  const double last = (run.first[2] + run.count - 1) * spacing;
  double latest = problem.steps * step;
  times.resize(times.size() + run.count, latest);
  const auto out = times.end() - run.count;
  for (const Stimulus& site : beat.stimuli) {
    const Arrival arrival(site, row);
    if (arrival.earliest(row[2], last) >= latest) continue;
    latest = std::min(latest, std::max(arrival.at(row[2]), arrival.at(last)));
    for (int z = 0; z < run.count; ++z) {
      out[z] = std::min(out[z], arrival.at((run.first[2] + z) * spacing));
    }
  }
}

}  // namespace

// The angle grows linearly in the tangent of its half, which needs no sine.
Point larchmont_fibre(int layer, int layers) {
  const double t = std::numbers::inv_sqrt3 * (2 * layer + 1 - layers) / std::max(layers - 1, 1);
  return {(1 - t * t) / (1 + t * t), 2 * t / (1 + t * t), 0};
}

Problem larchmont_problem(Index shape, int steps, std::uint64_t seed, int beats) {
  if (std::ranges::min(shape) < 1 || steps < 1) {
    bad_input("the Larchmont run needs at least one cell along each axis, and one step");
  }
  const EquationInfo& info = find_equation(larchmont_model)->info();
  Problem problem{.grid = {.shape = shape, .spacing = {spacing, spacing, spacing}},
                  .round_steps = info.round_steps,
                  .dt = step,
                  .steps = steps,
                  .model = info.name,
                  .model_version = info.version};
  if (shape == larchmont_shape) problem.block_counts = {8, 8, 8};
  for (const ParameterInfo& parameter : info.parameters) {
    const bool conductivity = is_conductivity(parameter.name);
    const bool field = conductivity || is_fibre(parameter.name);
    problem.parameters.push_back(
        {parameter.name, field ? std::nullopt : parameter.fallback, conductivity});
  }
  for (int beat = 0; beat < beats; ++beat)
    problem.beats.push_back({pacing_sites(problem.grid, steps, seed, beat), Observation::map});
  return problem;
}

Fields larchmont_inputs(const Problem& problem, const Cells& cells, std::uint64_t seed) {
  Fields inputs;
  const auto input = [&](const std::string& name) -> Values& {
    inputs[name].reserve(cells.owned_count());
    return inputs[name];
  };
  Values& sigma_l = input("sigma_l");
  Values& sigma_t = input("sigma_t");
  const std::array fibre{&input("fibre_x"), &input("fibre_y"), &input("fibre_z")};
  const Pattern along(cells.owned(), mix(seed + 1));
  const Pattern across(cells.owned(), mix(seed + 2));
  std::vector<Point> fibres(problem.grid.shape[2]);
  for (int z = 0; z < std::ssize(fibres); ++z)
    fibres[z] = larchmont_fibre(z, problem.grid.shape[2]);
  cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
    sigma_l.push_back(most_sigma * (1 - 0.2 * along(cell)));
    sigma_t.push_back(sigma_l.back() * (0.25 - 0.03 * across(cell)));
    for (int axis = 0; axis < 3; ++axis) fibre[axis]->push_back(fibres[cell[2]][axis]);
  });
  for (int number = 0; const Beat& beat : problem.beats) {
    Values& times = input(observed_name(number++));
    cells.for_each_run(cells.owned(), [&](const CellRun& run) {
      append_recorded_times(problem, beat, run, times);
    });
  }
  return inputs;
}

Fields planted_fields(const Cells& cells, std::uint64_t seed, bool one_factor) {
  Fields fields;
  for (const auto& field : planted_guess) {
    const Pattern pattern(cells.owned(), mix(seed + 3 + (one_factor ? 0 : fields.size())));
    Values& values = fields[field.first];
    cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
      values.push_back(field.second * (1 + planted_contrast * (2 * pattern(cell) - 1)));
    });
  }
  return fields;
}

// The sum of twelve uniform numbers is nearly normal, and needs no logarithm or sine.
Values with_noise(Values times, const Cells& cells, std::uint64_t seed) {
  constexpr double noise = 0.2;  // ms
  constexpr int terms = 12;
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    const std::uint64_t first = terms * cells.grid().global_index(cell);
    for (int term = 0; term < terms; ++term)
      times[i] += noise / 2 * seeded_uniform(mix(seed + 5), first + term);
  });
  return times;
}

}  // namespace adhex::model
