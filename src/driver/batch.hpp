// The beats that a job's teams run side by side. They go through the same stages, ticks and saves,
// so to all else they are one beat on more blocks.
//
// A team for which no beat is left repeats the last one, from the same saved pieces, and nothing of
// it counts. So any number of teams can go on from any save: fewer leave the last beats, with their
// saved step, for a later batch, and more get beats of their own in the next.
#pragma once

#include <algorithm>

#include "saves/checkpoint_plan.hpp"

namespace adhex::driver {

struct Batch {
  int first = 0;
  int beats = 1;
  ADHEX_FIELDS(first, beats)

  /// With a `rest`, it goes on from a saved step.
  static Batch from(int first, const model::Problem& problem, int teams,
                    const saves::CheckpointPlan::Rest* rest) {
    const int end = rest != nullptr ? rest->beats.end : static_cast<int>(problem.beats.size());
    return {first, std::min(teams, end - first)};
  }

  int end() const { return first + beats; }
  /// The team whose beat this one runs.
  int follows(int team) const { return std::min(team, beats - 1); }
};

}  // namespace adhex::driver
