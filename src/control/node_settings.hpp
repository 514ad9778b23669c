// What a node is told when it starts.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/fields.hpp"
#include "protocol/archive.hpp"
#include "protocol/host.hpp"

namespace adhex::control {

/// Of the node's last process, in a job's own code.
struct Crash {
  std::uint64_t job = 0;
  std::uint64_t nonce = 0;  ///< Tells it from the node's other crashes.
  ADHEX_FIELDS(job, nonce)
  bool operator==(const Crash&) const = default;
};

struct NodeSettings {
  std::string address;  ///< Where others reach this node, as "host:port".
  std::string machine;  ///< Nodes of one machine count as one copy.
  std::string zone;     ///< See protocol/zones.hpp.
  /// Names and addresses of nodes to ask for the leader, the first keepers among them. The view
  /// adds to them.
  std::map<NodeName, std::string> seeds;
  /// False for the leader inside `adhex run`, which is no member: it has no blocks and no pieces.
  bool computes = true;
  /// The cluster was made with one machine, so nothing can count as saved until another joins.
  bool single_machine = false;
  /// How many nodes the cluster starts with. The first leader gives them a moment to join, so that
  /// the first job is not given to the quickest few.
  std::uint32_t expected_nodes = 1;
  std::uint64_t memory = std::uint64_t{4} << 30;  ///< For jobs.
  std::optional<std::uint64_t> most_piece_bytes;  ///< If not all of the disk.
  std::uint64_t volume = 0;                       ///< See Capacity::volume.
  double speed = 1;                               ///< See Capacity::speed.
  /// How long a node may be silent before it is suspected. It grows after false suspicions.
  Duration silence = std::chrono::milliseconds(1500);
  /// Whether the system gives this process more memory.
  std::function<bool()> has_memory = [] { return true; };
  std::optional<Crash> crash;
  OpenArchive open_archive;
  std::string archive;  ///< The location of the cluster's own, if it has one.
  /// A node that has been down for so long is forgotten, once it holds nothing that is needed.
  Duration forget_after = std::chrono::hours(24);
  /// The same computation on every node: see membership/speed_trials.hpp. It says whether it ran to
  /// its end. It may be empty.
  std::function<bool()> speed_trial;
};

}  // namespace adhex::control
