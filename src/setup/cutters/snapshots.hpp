// Lays a beat's snapshots on the time steps.
#pragma once

#include "formats/job_file.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Beat::frames. `problem` has its time step. A time after the run's end is bad input.
std::vector<int> steps_of_frames(const BeatSpec& beat, const model::Problem& problem);

}  // namespace adhex::setup
