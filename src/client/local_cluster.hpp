// A temporary cluster for one user, without etcd: node processes on loopback, and a leader that
// computes nothing, on a thread of this process. The nodes end and remove their files when this
// object dies, or when this process does, however it dies.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "os/config.hpp"
#include "protocol/host.hpp"

namespace adhex::client {

/// Nodes that share this machine. With 0, its cores or its memory are split evenly among them.
struct LocalNodes {
  int count = 1;
  int threads = 0;                ///< For each node.
  std::uint64_t memory = 0;       ///< For each node.
  std::filesystem::path program;  ///< The `adhex` command; by default this program.
};

/// `nodes` with its defaults filled in. Numbers out of range are bad input.
LocalNodes with_defaults(LocalNodes nodes);

class LocalCluster {
 public:
  /// Starts the leader on `host`, and returns what keeps it alive. See app/wiring.hpp.
  using StartLeader = std::function<std::shared_ptr<void>(Host& host, const os::ClusterConfig&)>;

  /// Returns at once. Calls can be made straight away, and the nodes join within moments.
  LocalCluster(const LocalNodes& nodes, const StartLeader& start_leader);
  ~LocalCluster();

  /// Its first node is the leader, and its only keeper.
  const os::ClusterConfig& config() const;
  /// Of the computing nodes, in the order in which config() lists them.
  std::vector<pid_t> pids() const;
  /// Throws a Failure once every computing node has ended, since no job can finish then.
  void check_alive();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace adhex::client
