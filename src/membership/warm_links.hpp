// Keeps open the links that a node of a large cluster needs at short notice: to the leader, which
// probes all of a job's nodes after a fault, and to the nodes that take the copies of its saves.
#pragma once

#include "membership/heartbeat_tree.hpp"

namespace adhex::membership {

class WarmLinks {
 public:
  WarmLinks(Host& host, const HeartbeatTree& tree, std::size_t expected_nodes)
      : host_(host), tree_(tree), expected_nodes_(expected_nodes) {}

  /// It begins once the cluster is large.
  void members_changed();

 private:
  void renew();

  Host& host_;
  const HeartbeatTree& tree_;
  std::size_t expected_nodes_;
  std::size_t last_size_ = 0;
  bool has_begun_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
