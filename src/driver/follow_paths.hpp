// Has the blocks follow a batch's fronts back from the points that count. See model/band/paths.hpp.
#pragma once

#include "driver/stages.hpp"
#include "model/band/paths.hpp"

namespace adhex::driver {

/// Each team's `ops` end with a FindPaths, or are empty. `sizes` gets one for each team.
Routine follow_paths(Stages& stages, TeamOps ops, int tick, std::vector<model::PathSizes>& sizes);

}  // namespace adhex::driver
