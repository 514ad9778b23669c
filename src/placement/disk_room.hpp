// Whether the disks can take a job's inputs and result. A job that they can't take would fill them
// and wait, and every other with it.
#pragma once

#include <optional>
#include <string>

#include "placement/occupancy.hpp"

namespace adhex::placement {

/// Why not even empty disks could, those of the nodes that are down included.
std::optional<std::string> outgrows_disks(const control::Demand& demand,
                                          const Occupancy& occupancy);

/// What a job that has not begun must wait for, if its result would find no room beside those of
/// the running jobs.
std::optional<std::string> lacks_disks(const LiveJob& live, const Occupancy& occupancy);

}  // namespace adhex::placement
