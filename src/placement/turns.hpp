// Which running jobs give their turn to a waiting one, by turn_rules.hpp. Such a job stops at a
// save, frees all its machines, and joins the line.
#pragma once

#include <functional>

#include "placement/occupancy.hpp"

namespace adhex::placement {

/// Keeps a running job's Turn up to date.
void follow_turn(LiveJob& live, Duration now);
/// It is better left to end than moved.
bool is_about_to_end(const LiveJob& live, Duration now);
/// It has long waited for its caller, a lost piece or room on the disks, and computes nothing.
bool stands_idle(const LiveJob& live, Duration now);

/// Whether the waiting job could start without those jobs.
using IsEnough = std::function<bool(const std::vector<const LiveJob*>&)>;

/// Jobs that make enough room for `waiting`, or none. One that `can_share` a machine takes the
/// turns only of a user who then still holds as much.
std::vector<const LiveJob*> turns_to_end(const LiveJob& waiting, const Occupancy& occupancy,
                                         Duration now, bool can_share, const IsEnough& is_enough);

}  // namespace adhex::placement
