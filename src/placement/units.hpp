// How many threads each large job is due.
//
// Blocks run in lockstep, so a job goes at the pace of its slowest machine, and the fewer it has
// the less of their time it wastes. So while large jobs wait, each runs on about its *unit*: the
// fewest machines on which it recomputes once and survives the loss of one. What the units leave
// goes to the users who hold least, and so a lone job gets all that it can use.
#pragma once

#include <map>

#include "placement/occupancy.hpp"

namespace adhex::placement {

/// On the cluster's typical machine. It is kept in the job until that changes.
Unit& unit_of(const LiveJob& live, const Occupancy& occupancy);

/// Whether a job may go to the nodes of a running one. Jobs on one machine each lose nothing by
/// sharing it, and one that is paused needs no threads. Others share only if neither could get
/// machines of its own.
bool may_share(const LiveJob& live, const LiveJob& other, const Occupancy& occupancy);

/// Each running job is due at least its unit. The user who holds least then gets the unit of their
/// next waiting job, or else one more machine for a job of theirs, until none is left.
///
/// Jobs have more or less than their due for a while, so the questions below take the occupancy of
/// the moment. An Allotment refers to the jobs, and lasts only as long as none of them ends.
class Allotment {
 public:
  Allotment(const LiveJobs& live_jobs, const Occupancy& occupancy);

  /// 0 for a job that has no place beside the running ones.
  double due(const LiveJob& live) const;
  /// The threads that the running jobs would leave if each had only its unit.
  double beyond_units() const { return beyond_units_; }
  /// For a waiting job that can't use its due.
  void withdraw(JobId id) { dues_.erase(id); }

  /// The free threads that no other job is to get. It is negative if they are to get more.
  double unclaimed(const LiveJob& live, const Occupancy& occupancy) const;
  /// With how many threads the job would begin an epoch beside the `others`.
  double size_of(const LiveJob& live, const Occupancy& others) const;
  /// Those that the job lacks of its due, if that is worth a move.
  double shortfall(const LiveJob& live, const Occupancy& occupancy) const;
  /// Whether so many threads have come free for it that it had better move now.
  bool can_grow(const LiveJob& live, const Occupancy& occupancy, double free) const;
  /// The jobs that could give back machines, with the threads beyond their due. The largest comes
  /// first.
  std::vector<std::pair<double, JobId>> surpluses(const Occupancy& occupancy) const;
  /// The threads that those must give back, for the others to get enough of their dues.
  double lacking(const Occupancy& occupancy) const;

 private:
  struct Due {
    const LiveJob* live;
    double threads;
    double goal = 0;  ///< Its due once other users' jobs beyond their shares have ended.
  };
  std::map<JobId, Due> dues_;
  double beyond_units_ = 0;
};

/// A job with this part of its due starts, and keeps no machines free for more.
inline constexpr double enough_of_due = 0.8;

}  // namespace adhex::placement
