#include "setup/cutters/snapshots.hpp"

#include <cmath>

#include "protocol/limits.hpp"

namespace adhex::setup {

std::vector<int> steps_of_frames(const BeatSpec& beat, const model::Problem& problem) {
  // A half goes to the even step, as for a stimulus.
  const auto step_at = [&](double time) { return std::nearbyint(time / problem.dt); };
  const double duration = problem.dt * problem.steps;
  std::vector<int> steps;
  for (const double time : beat.snapshots.times) {
    if (step_at(time) > problem.steps) {
      bad_input("{}.snapshot_times[{}] is {} ms, after the run's end at {:g} ms", beat.key,
                steps.size(), time, duration);
    }
    steps.push_back(static_cast<int>(step_at(time)));
  }
  if (!beat.snapshots.interval) return steps;
  const double interval = *beat.snapshots.interval;
  if (step_at(limits::frames_per_beat * interval) <= problem.steps) {
    bad_input("{}.snapshot_interval = {} ms gives over {} frames in {:g} ms, which is the limit",
              beat.key, interval, limits::frames_per_beat, duration);
  }
  for (int frame = 0; step_at(frame * interval) <= problem.steps; ++frame)
    steps.push_back(static_cast<int>(step_at(frame * interval)));
  return steps;
}

}  // namespace adhex::setup
