// Everything that one node runs: its store, its worker, its drivers, the agent that ties them to
// the leader and, on a keeper, the leader itself. It starts when it is made.
#pragma once

#include <memory>

#include "control/node_settings.hpp"
#include "protocol/records.hpp"

namespace adhex::node {

class Node {
 public:
  /// Make it on the event thread, or before that starts. `host` and `records` must outlive it.
  Node(Host& host, Records& records, const control::NodeSettings& settings);
  ~Node();

  /// The last view that it got. Its term is 0 until it has found a leader.
  const View& view() const;
  bool leads() const;
  /// Whether a leader counts it as a member, and is heard from.
  bool has_leader() const;
  /// Has it ask this node who leads.
  void introduce(const NodeName& node, const std::string& address);
  /// The process ends within `length`. `handed_over` runs once nodes that stay have its blocks, its
  /// seat among the keepers and copies of its pieces, which may be never.
  void take_notice(const Callback& handed_over, Duration length = std::chrono::seconds(30));

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace adhex::node
