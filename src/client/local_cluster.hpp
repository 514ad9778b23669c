// A temporary cluster for one user, without etcd: node processes on loopback or on the machines of
// a Slurm allocation, and a leader that computes nothing, on a thread of this process. The nodes
// end and remove their files when this object dies, or when this process does, however it dies.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <vector>

#include "client/local_node.hpp"
#include "client/retry.hpp"
#include "os/config.hpp"
#include "os/real_host.hpp"

namespace adhex::client {

class LocalCluster {
 public:
  /// Starts the leader on `host`, and returns what keeps it alive. See app/wiring.hpp.
  using StartLeader =
      std::function<std::shared_ptr<void>(os::RealHost& host, const os::ClusterConfig&)>;

  /// Waits only for srun. Calls can then be made straight away, and the nodes join within moments.
  LocalCluster(const LocalNodes& nodes, const StartLeader& start_leader,
               const Patience& patience = {});
  ~LocalCluster();

  /// Its first node is the leader, and its only keeper.
  const os::ClusterConfig& config() const;
  /// Where other processes can read that.
  std::filesystem::path config_file() const;
  /// Of the computing nodes, in the order in which config() lists them. None on Slurm.
  std::vector<pid_t> pids() const;
  /// The computing nodes that have ended or are lost. Any thread may call this and check_alive().
  std::vector<NodeName> ended();
  /// Throws what has ended the leader, if anything has.
  void check_alive();
  /// For a job that a notice would save: see slurm::Step::heed_time_limit().
  void heed_time_limit();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace adhex::client
