// Which jobs may start ahead of one that waits for memory.
//
// Estimates of time say whether a job should be over before the waiting one can start, but they may
// be wrong by any factor. So the wait is bounded without them: a job passes only while the waiting
// one is kept out anyway, by jobs that it found running or that have twice the newcomer's work.
// Each job in a chain of passers is then at most half of the one before.
#pragma once

#include <functional>

#include "placement/occupancy.hpp"

namespace adhex::placement {

class Leeway {
 public:
  /// The plan by which the waiting job would start beside those jobs, if it would.
  using Start = std::function<std::optional<Plan>(const Occupancy&)>;
  Leeway(const LiveJob& waiting, const Occupancy& occupancy, const Start& start);

  JobId waiting() const { return waiting_; }
  /// Whether a job can use the time for which the waiting one is kept out, with so many threads.
  bool has_time_for(const LiveJob& live, double threads) const;
  /// A quick test, without which has_memory_for() is not worth a plan.
  bool may_have_memory_for(const LiveJob& live) const;
  /// Whether these shares leave the waiting job all that it would get, however long they are held.
  bool has_memory_for(const Placement& placement, const std::vector<Share>& shares) const;
  /// Counts a job that has just been given its nodes.
  void add(const LiveJob& live);

 private:
  JobId waiting_;
  double seconds_ = 0;            ///< Until the waiting job should start.
  double most_core_seconds_ = 0;  ///< Of a job that passes for that time.
  double lateness_ = 1;
  bool awaits_large_job_ = false;
  std::map<NodeName, std::uint64_t> spare_;  ///< The memory that it will leave.
};

}  // namespace adhex::placement
