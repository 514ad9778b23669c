// A node's place in the tree. It sends heartbeats to its parent, passes updates on to its
// children, and tells the leader which of them are silent. So while nothing changes, no node, not
// even the leader, talks to more than a few dozen others.
#pragma once

#include <functional>
#include <map>

#include "control/messages.hpp"

namespace adhex::membership {

class HeartbeatTree {
 public:
  /// `on_news` gets the new part of each update, after the state has taken it.
  HeartbeatTree(Host& host, Duration period,
                std::function<void(const control::StateUpdate&)> on_news);

  void receive(const NodeName& from, const control::StateUpdate& update);
  void receive(const NodeName& from, const control::Heartbeat& heartbeat);
  /// Back to knowing no leader and no member.
  void forget();

  const control::ClusterState& state() const { return state_; }
  /// The next node towards the leader: the parent, or the leader itself if the parent is silent.
  const NodeName& uplink() const;
  /// Whether neither has answered for the silence limit.
  bool orphaned() const;
  /// Whether a crowd of nodes is joining. That takes all of a small leader's time, so reports that
  /// can wait should.
  bool is_filling() const { return host_.now() < filling_until_; }

 private:
  struct Child {
    Duration heard{};
    control::Heartbeat has;  ///< What it said that it has, or what it was sent since.
  };
  void tick();
  void report_early();
  void adopt_neighbours();
  void send_update(const NodeName& name, Child& child);

  Host& host_;
  std::function<void(const control::StateUpdate&)> on_news_;
  control::ClusterState state_;
  NodeName parent_;
  Duration parent_heard_{};
  Duration leader_heard_{};
  Duration filling_until_{};
  std::map<NodeName, Child> children_;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
