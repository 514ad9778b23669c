// The beats that a job's teams run side by side. They go through the same stages, ticks and saves,
// so to all else they are one beat on more blocks.
//
// A team for which no beat is left repeats the last one, from the same saved pieces, and nothing of
// it counts. So any number of teams can go on from any save: fewer leave the last beats for a later
// batch, and more get beats of their own in the next.
#pragma once

#include <algorithm>

#include "saves/job_state.hpp"

namespace adhex::driver {

struct Batch {
  int first = 0;
  int beats = 1;

  /// The first that the evaluation has not finished. If it is `resumed`, a saved step is part of
  /// it.
  static Batch next(const model::Problem& problem, const saves::EvaluationState& evaluation,
                    int teams, bool resumed) {
    const auto first = static_cast<int>(evaluation.beats.size());
    const int left = static_cast<int>(problem.beats.size()) - first;
    return {first, std::min(teams, resumed ? evaluation.batch_beats : left)};
  }

  int end() const { return first + beats; }
  /// The team whose beat this one runs.
  int follows(int team) const { return std::min(team, beats - 1); }
};

}  // namespace adhex::driver
