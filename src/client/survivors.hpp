// Which nodes of a temporary cluster are left. One that has ended never comes back, so nothing
// should wait for it. The owner sees the processes. Any other client sees that a port has closed.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "client/local_cluster.hpp"

namespace adhex::client {

/// Any thread may use it.
class Survivors {
 public:
  /// `cluster` must outlive it.
  explicit Survivors(LocalCluster& cluster);
  /// Of a lasting cluster, no node ever counts as ended.
  explicit Survivors(const os::ClusterConfig& cluster);

  std::vector<NodeName> ended() const { return ended_(); }

  /// These throw a refused Failure unless two nodes are left, or the only one; and unless any is.
  void check_can_compute() const;
  void check_any() const;

 private:
  std::size_t count_;
  std::function<std::vector<NodeName>()> ended_;
};

}  // namespace adhex::client
