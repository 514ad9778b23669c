#include "setup/cutters/stimuli.hpp"

#include <algorithm>
#include <cmath>

#include "model/sources.hpp"

namespace adhex::setup {
namespace {

constexpr double slack = 1e-9;

}  // namespace

Box cells_near(const model::Stimulus& stimulus, const Grid& grid) {
  const bool sphere = stimulus.shape == model::Stimulus::Shape::sphere;
  const double radius = stimulus.smooth ? model::reach_of(stimulus) : stimulus.radius;
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    const auto cell = [&](double position, int spare) {
      const double place = std::floor((position - grid.origin[axis]) / grid.spacing[axis]) + spare;
      return static_cast<int>(std::clamp(place, 0.0, 1.0 * grid.shape[axis]));
    };
    box.lo[axis] = cell(sphere ? stimulus.center[axis] - radius : stimulus.lo[axis], -1);
    box.hi[axis] = cell(sphere ? stimulus.center[axis] + radius : stimulus.hi[axis], 2);
  }
  return box;
}

model::Stimulus with_slack(model::Stimulus stimulus, const Grid& grid) {
  stimulus.radius += slack * std::ranges::min(grid.spacing);
  for (int axis = 0; axis < 3; ++axis) {
    stimulus.lo[axis] -= slack * grid.spacing[axis];
    stimulus.hi[axis] += slack * grid.spacing[axis];
  }
  return stimulus;
}

Spread covered_by_shape(const model::Stimulus& stimulus, const Cells& cells) {
  Spread covered;
  cells.for_each(cells_near(stimulus, cells.grid()).intersect(cells.owned()),
                 [&](Index cell, auto) {
                   if (stimulus.covers(cells.grid().position(cell))) ++covered.count;
                 });
  return covered;
}

void lay_on_steps(const StimulusSpec& spec, const model::Problem& problem,
                  model::Stimulus& stimulus) {
  if (stimulus.smooth) return lay_source_on_steps(problem, stimulus);
  // A half goes to the even step, as in Python's and NumPy's round().
  const double first = std::nearbyint(spec.start / problem.dt);
  const double end = std::max(std::nearbyint((spec.start + spec.duration) / problem.dt), first + 1);
  const auto in_run = [&](double step) {
    return static_cast<int>(std::clamp(step, 0.0, 1.0 * problem.steps));
  };
  stimulus.first_step = in_run(first);
  stimulus.end_step = in_run(end);
  const double length = (end - first) * problem.dt;
  if (spec.duration > 0 && std::isfinite(length) && length > 0 &&
      std::abs(length - spec.duration) > slack * spec.duration) {
    stimulus.amplitude *= spec.duration / length;
  }
}

}  // namespace adhex::setup
