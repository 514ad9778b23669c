// How a node's disk and links are doing, seen from the traffic that passes anyway. The store and
// the worker use this as their Host.
//
// Twice a second a node answers one message of each peer with an Echo. That tells the peer how long
// its ghosts took, and how quick this node's disk is. Nothing is slow but by comparison: a link
// with the node's other links, and its disk with its peers' disks. The leader hears of that, and of
// what the self-check finds.
#pragma once

#include <deque>
#include <map>

#include "membership/forwarding_host.hpp"
#include "membership/self_check.hpp"
#include "membership/stall_meter.hpp"

namespace adhex::membership {

class HealthMonitor final : public ForwardingHost {
 public:
  HealthMonitor(Host& host, const control::NodeSettings& settings, const Records& records,
                const Joiner& joiner);

  void receive(const NodeName& from, const control::Echo& echo);
  control::Traffic traffic() const;

  void send(const NodeName& to, Channel channel, Bytes message) override;
  void listen(Channel channel, Listener listener) override;
  Disk& disk() override { return disk_; }

 private:
  struct Sent {
    std::uint64_t mark;
    std::size_t bytes;
    Duration time;
  };
  struct Trip {
    Duration took;
    double seconds_per_byte;
  };
  struct Peer {
    std::deque<Sent> sent;   ///< The latest ghosts.
    std::deque<Trip> trips;  ///< The latest few.
    Duration timed{};        ///< When the last of those ended.
    double disk_seconds_per_byte = 0;
    std::map<Channel, Duration> next_echo;
    Duration used{};
  };
  Peer& peer(const NodeName& name);
  void answer(const NodeName& from, Channel channel, const Bytes& message);
  void tick();
  std::vector<NodeName> slow_links() const;
  std::optional<control::DoubtedLink> doubted_link() const;
  bool has_slow_disk() const;

  const Joiner& joiner_;
  MeteredDisk disk_;
  SelfCheck self_check_;
  StallMeter stall_meter_{host_};
  std::int64_t ticks_ = 0;
  bool was_amiss_ = false;
  Duration next_doubt_{};
  std::uint64_t ghost_bytes_ = 0;    ///< Since the last tick.
  std::deque<double> traffic_{0.0};  ///< Smoothed, at the latest ticks.
  std::map<NodeName, Peer> peers_;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
