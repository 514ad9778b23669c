// The disks' room for two copies, over the whole cluster. Third copies count as room, since they
// make way. A job whose inputs and result the disks can't take would fill them and wait, and every
// other with it.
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

enum class When : std::uint8_t {
  now,             ///< As the disks that take pieces last said.
  now_for_saves,   ///< Which must leave more free, and need two machines.
  without_pieces,  ///< Beside the other files of all members' disks.
  empty,
};
/// The bytes that the disks hold with a copy in each of two zones, or else on each of two machines,
/// or on the only one. Nothing if that is not known.
std::optional<std::uint64_t> room_on_disks(const Occupancy& occupancy, When when = When::now,
                                           const std::set<JobId>& without_saves_of = {});

/// Each piece needs a copy in another zone, or else on another machine. So one that has more room
/// for saves than all others together can use only a part. This gives its nodes, with that part.
std::map<NodeName, double> unmatched_disks(const Occupancy& occupancy);

}  // namespace adhex::placement
