// Whether the disks can take a job's inputs and result. A job that they can't take would fill them
// and wait, and every other with it.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "placement/occupancy.hpp"

namespace adhex::placement {

/// By then a write shows in the room. A node repeats its offer at most every 10 s.
constexpr Duration lag_of_offers = 15s;

/// Why not even empty disks could, those of the nodes that are down included.
std::optional<std::string> outgrows_disks(const control::Demand& demand,
                                          const Occupancy& occupancy);

/// The bytes of inputs and results that those disks hold beside their other files, once all pieces
/// are removed. Nothing if it is not known.
std::optional<std::uint64_t> room_after_removals(const Occupancy& occupancy);
/// Those for which the disks that take pieces had room when their nodes last said, if third copies
/// make way.
std::optional<std::uint64_t> room_on_disks(const Occupancy& occupancy);
/// The same for saves, which must leave more of a disk free, and displace nothing. The room that
/// those of `jobs` have taken counts as free. Nothing unless two machines take pieces.
std::optional<std::uint64_t> room_for_saves(const Occupancy& occupancy,
                                            const std::set<JobId>& jobs);

}  // namespace adhex::placement
