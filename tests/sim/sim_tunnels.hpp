// The network of many small virtual machines, whose traffic goes through tunnels on their one core.
//
// Each message and each handshake takes time from the event threads at both ends. A path that has
// carried nothing for half a minute is cold: its first message waits, and the longer the more paths
// are being opened in the whole cluster.
#pragma once

#include <map>
#include <queue>
#include <set>
#include <unordered_map>

#include "sim/sim_process.hpp"

namespace adhex::sim {

class Tunnels {
 public:
  struct End {
    const NodeName& name;
    Process& process;
  };
  /// Of one node, sent and received.
  struct Traffic {
    std::set<const Process*> peers;
    std::size_t handshakes = 0;
    std::size_t messages = 0;
  };
  Tunnels(Clock& clock, Random& random) : clock_(clock), random_(random) {}

  static Duration cost_of(std::size_t bytes);
  /// Charges the sender, opens the path if it is cold, and returns when the message can leave.
  Duration pass(End from, End to, std::size_t bytes);
  bool is_open(const Process& one, const Process& other) const;

  struct Counts {
    std::size_t peers;
    std::size_t handshakes;
    std::size_t messages;
  };
  /// Each count of the node at this rank in it: 0.5 is the median node, and 1 the busiest.
  Counts ranked(double rank) const;
  std::string describe() const;

  Duration slowest_alone{};  ///< A path takes up to this long even while no other is being opened.
  std::unordered_map<NodeName, Traffic> traffic;  ///< A test may clear it.

 private:
  struct Path {
    Duration open{};
    std::optional<Duration> used;
    bool has_link = false;
  };
  Duration open_path();

  Clock& clock_;
  Random& random_;
  std::map<std::pair<const Process*, const Process*>, Path> paths_;
  /// When each of the paths that are being opened will be open.
  std::priority_queue<Duration, std::vector<Duration>, std::greater<>> opening_;
};

}  // namespace adhex::sim
