// Holds a simulated cluster to two rules of sharing: later jobs pass a waiting one only so often,
// and no inputs take the room that running jobs need for their results.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/host.hpp"
#include "protocol/job.hpp"

namespace adhex::sim {

class SharingAudit {
 public:
  explicit SharingAudit(std::function<void(const std::string&)> violated)
      : violated_(std::move(violated)) {}

  /// What the node's disk holds when it is empty.
  void set_disk(const NodeName& node, std::uint64_t bytes) { disks_[node] = bytes; }
  void submit(JobId id, const Job& job);
  /// `status` shows the job as the first in line, and as waiting for memory.
  void wait_for_memory(JobId id) { waits_.try_emplace(id, Wait{running_}); }
  void start(JobId id);
  void end(JobId id);
  void remove(JobId id) { kept_.erase(id); }

 private:
  struct Wait {
    std::set<JobId> found;  ///< The jobs that ran when it began, until they end.
    int passes = 0;         ///< Since the last of those ended.
  };

  std::function<void(const std::string&)> violated_;
  std::map<NodeName, std::uint64_t> disks_;
  std::map<JobId, Job> kept_;
  std::set<JobId> running_;
  std::map<JobId, Wait> waits_;
};

}  // namespace adhex::sim
