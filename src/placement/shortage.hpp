// What a job loses by the memory that other jobs hold, and whether it does better to wait for it.
#pragma once

#include "placement/occupancy.hpp"

namespace adhex::placement {

/// In seconds.
struct Shortage {
  double alone = 0;  ///< What the job would take if it had all the memory of the plan's nodes.
  double wait = 0;   ///< After which a start brings the soonest end.
  double lost = 0;   ///< By how much that end is later than `alone` from now.
};

/// The factor, from 1, by which these running jobs show the machines to be slower than the cost
/// model's.
double lateness(const std::vector<const LiveJob*>& jobs, const Occupancy& occupancy);

/// The seconds that the job would take with ample memory. The cost model's machines may be quicker
/// than these, which the jobs that run on the plan's nodes show.
double expected_seconds(const LiveJob& live, const Plan& plan, const Occupancy& occupancy);

/// If most of the plan's nodes run the large jobs of two users: the seconds until the first ends.
std::optional<double> seconds_until_unshared(const Plan& plan, const Occupancy& occupancy);

/// Supposes that no other job comes. `wanted` is as for Occupancy::shares().
Shortage shortage_of(const LiveJob& live, const Plan& plan, const Occupancy& occupancy,
                     const std::map<NodeName, std::uint64_t>& wanted = {});

/// Whether the job ends sooner with half of what the plan's nodes have above all jobs' least memory
/// than by waiting.
bool gains_by_half(const LiveJob& live, const Plan& plan, const Occupancy& occupancy);

/// The `wanted` with which Occupancy::shares() gives a plan half of what is spare on its nodes.
std::map<NodeName, std::uint64_t> halves_for(const Plan& plan,
                                             std::map<NodeName, std::uint64_t> wanted = {});

/// The seconds until enough jobs have ended for the least memory of `plan` to be free.
double seconds_until_it_fits(const Plan& plan, Occupancy occupancy);

}  // namespace adhex::placement
