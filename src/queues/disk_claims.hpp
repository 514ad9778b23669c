// Who gets the room on the disks. A job's inputs and result can't be removed until all before it in
// its queue have ended. So it may take only the room that those jobs, and the running ones, leave.
// The first of a queue then always has its room, or can be given it by removing results.
#pragma once

#include <span>

#include "placement/occupancy.hpp"
#include "queues/job_table.hpp"

namespace adhex::queues {

/// Whether its result would stay until another job has ended.
bool is_behind_others(const JobTable& job_table, const placement::LiveJob& live);

/// The room that a job that has not begun must wait for, if any.
std::optional<std::string> start_waits_for(JobTable& job_table, const placement::LiveJob& live,
                                           const placement::Occupancy& occupancy);

/// Whether a running job could still end if it saved steps. A saved step is never given up, so a
/// job whose result alone has room runs without.
bool has_room_for_steps(JobTable& job_table, const placement::LiveJob& live,
                        const placement::Occupancy& occupancy);

/// Counts the `missing` inputs of a new job as coming, or else says why they must wait. They
/// leave room for the saves and results of all running jobs, and for the results of those that wait
/// in `queue`, if one is given.
std::optional<std::string> admit_inputs(JobTable& job_table, const Job& job,
                                        const std::optional<std::string>& queue,
                                        std::span<const Hash> missing,
                                        const placement::Occupancy& occupancy);

/// Counts inputs of a job that is not yet known as coming, unless the room might become short.
bool lend_room(JobTable& job_table, std::uint64_t bytes, const placement::Occupancy& occupancy);

}  // namespace adhex::queues
