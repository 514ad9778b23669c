// Small jobs with uneven tissue, cut into pieces without any file.
#pragma once

#include "protocol/job.hpp"
#include "support/random_grid.hpp"

namespace adhex::testing {

struct Scene {
  Grid grid{{18, 15, 12}, {0.25, 0.27, 0.23}};
  Index blocks{3, 3, 3};
  int round_steps = 2;
  int steps = 120;
  JobKind kind = JobKind::gradient;
  Tissue tissue = [](Index) { return true; };
  /// The second beat, if there is one, has these in place of a map.
  std::vector<model::Electrode> electrodes;
  int beats = 1;
  bool fit_offset = false;
  /// By default, a box around the first cells that is on for the first 40 steps.
  std::vector<model::Stimulus> stimuli;
  Resources resources;
  bool sleeps = false;
};

struct CutJob {
  Job job;
  std::map<Hash, Bytes> pieces;
};

CutJob cut(const Scene& scene);

/// A scene on a random partition of a random grid, with holes in its tissue.
Scene random_scene(std::uint64_t seed);

}  // namespace adhex::testing
