// What nodes do differently when there are many of them.
//
// A handshake costs a small machine milliseconds, so a thousand nodes must not call one at once.
// And some networks of many machines open the path between two only when it is used. A path that
// has long carried nothing is cold, and its first packet can take seconds.
#pragma once

#include <cstddef>
#include <vector>

#include "protocol/host.hpp"

namespace adhex::crowd {

/// So many nodes may all call one at once.
inline constexpr std::size_t few = 64;
/// From this size on, a cluster allows for cold paths, and spares its leader.
inline bool is_large(std::size_t nodes) { return nodes >= 128; }

/// The time over which so many nodes spread their calls to one. It is 0 for a few.
Duration time_for_calls(std::size_t nodes);
/// A random part of that time.
Duration draw_turn(Host& host, std::size_t nodes);
/// How long a node whose relays are of no help waits between calls to the keepers.
Duration draw_long_pause(Host& host, std::size_t nodes);

/// Each doubling of the nodes beyond 64 adds half of the configured limit of silence, since some
/// node stalls more often.
Duration least_silence(Duration configured, std::size_t nodes);

/// A path stays warm if it is used this often.
inline constexpr Duration warming_period = std::chrono::seconds(20);
/// Whether the cluster is large, and `peer` has been silent for longer than that.
bool is_long_unheard(const Host& host, const NodeName& peer, std::size_t nodes);
/// The same, with no link open to it. Its first answer may take seconds though nothing is wrong.
bool may_be_cold(const Host& host, const NodeName& peer, std::size_t nodes);
/// The limits of silence that such an answer gets.
inline constexpr int limits_for_a_cold_path = 3;

/// The two nodes that `self` asks in place of the keepers, the usual one first. They follow from
/// the names in the cluster's file, so they are known before there is a leader, and form a tree.
/// The nodes at its top have none, and nor has any among a few.
std::vector<NodeName> relays_of(const NodeName& self, std::vector<NodeName> listed);

}  // namespace adhex::crowd
