// A machine that is lost says nothing, and Slurm notices only after minutes. So a node on another
// machine counts as gone once its leader has not had it up for a while.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "os/config.hpp"

namespace adhex::client {

class Absences {
 public:
  /// Asks the leader of this temporary cluster once a second, on a thread of its own.
  explicit Absences(const os::ClusterConfig& cluster);

  /// Any thread may ask.
  bool is_gone(const NodeName& node);

 private:
  void watch(const std::stop_token& stop, const os::ClusterConfig& cluster);

  std::mutex mutex_;
  /// Counts of the last answers, and not time, so that a suspended allocation loses no node.
  std::map<NodeName, int> missed_;
  std::jthread watcher_;
};

}  // namespace adhex::client
