// Finds out whether this node loses long packets while short ones pass, as behind a switch port
// without jumbo frames. Heartbeats are short, so nothing else need show it.
//
// Now and then it has a neighbour return a short probe and a long one. While no long one comes
// back, it tries other nodes in quick succession. On a real connection a lost packet holds up all
// that follows it, so any bytes from such a node show that short packets pass.
#pragma once

#include <map>

#include "membership/heartbeat_tree.hpp"
#include "protocol/records.hpp"

namespace adhex::membership {

class PacketCheck {
 public:
  /// `loses_long_packets` is called twice a second while that holds.
  PacketCheck(Host& host, const Records& records, const HeartbeatTree& tree,
              Callback loses_long_packets);

  /// A probe of no leader's term is one of these.
  static bool is_its_own(const control::Probe& probe) { return probe.stamp.term == 0; }
  void receive(const control::Probe& probe);

 private:
  void tick();
  NodeName choose_peer();

  Host& host_;
  const Records& records_;
  const HeartbeatTree& tree_;
  Callback loses_long_packets_;
  Duration last_sent_;
  int unanswered_ = 0;                  ///< Long probes, since one last came back.
  std::map<NodeName, Duration> tried_;  ///< Since then, and when each first was.
  Lifetime lifetime_;
};

}  // namespace adhex::membership
