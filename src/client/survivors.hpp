// Which nodes of a temporary cluster are left. One that has ended never comes back, so nothing
// should wait for it. The owner sees the processes. Any other client sees that a port has closed.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "client/local_cluster.hpp"

namespace adhex::client {

/// A cluster of several nodes needs two to save a job.
class TooFewNodes : public Failure {
 public:
  TooFewNodes(const std::string& message, NodeName survivor)
      : Failure(FailureKind::refused, message), survivor_(std::move(survivor)) {}
  const NodeName& survivor() const { return survivor_; }  ///< Empty if all have ended.

 private:
  NodeName survivor_;
};

/// Any thread may use it.
class Survivors {
 public:
  /// `cluster` must outlive it.
  explicit Survivors(LocalCluster& cluster);
  /// Of a lasting cluster, no node ever counts as ended.
  explicit Survivors(const os::ClusterConfig& cluster);

  std::vector<NodeName> ended() const { return ended_(); }

  /// Throws TooFewNodes unless two nodes are left, or the only one.
  void check_can_compute() const;
  /// Throws a refused Failure unless any is left.
  void check_any() const;

 private:
  std::vector<os::ListedNode> nodes_;  ///< Those that compute.
  std::function<std::vector<NodeName>()> ended_;
};

}  // namespace adhex::client
