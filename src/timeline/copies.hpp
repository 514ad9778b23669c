// The latest copy that this node has of each unfinished job's timeline, for the job's next driver.
//
// A driver's node keeps one, and sends one to the leader, which passes it on to the other
// keepers. They are only in memory, so a running job's timeline puts no load on the records.
#pragma once

#include <map>

#include "protocol/assignment.hpp"

namespace adhex::timeline {

class Copies {
 public:
  /// Returns whether it is the latest.
  bool keep(const TimelineCopy& copy, Duration now) {
    // A node that was away may have missed the end of a job.
    std::erase_if(kept_, [&](const auto& old) { return now - old.second.when > longest_kept; });
    Kept& kept = kept_[copy.job];
    if (!copy.is_later_than(kept.copy)) return false;
    kept = {copy, now};
    return true;
  }
  /// An empty one if it has none.
  TimelineCopy of(JobId job) const {
    const auto found = kept_.find(job);
    return found == kept_.end() ? TimelineCopy{job} : found->second.copy;
  }
  void forget(JobId job) { kept_.erase(job); }

 private:
  static constexpr Duration longest_kept = std::chrono::hours(24);

  struct Kept {
    TimelineCopy copy;
    Duration when{};
  };
  std::map<JobId, Kept> kept_;
};

}  // namespace adhex::timeline
