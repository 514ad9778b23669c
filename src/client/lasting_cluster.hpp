// A cluster of node processes on this machine that outlive the command that starts them. It is a
// rehearsal: each node counts as a machine of its own.
//
// A process counts as one of its nodes only if it is named in nodes/<name>/pid and its command
// line names that node's data folder, so a stale pid never gets a stranger killed.
#pragma once

#include <filesystem>
#include <map>

#include "client/local_node.hpp"
#include "os/config.hpp"

namespace adhex::client {

/// Takes the ports of one node on loopback, within ADHEX_PORTS, and listens on the first.
Descriptor listen_on_free_ports(const std::vector<os::ListedNode>& listed);

class LastingCluster {
 public:
  /// Makes the folder's files, unless it holds a cluster already. It starts nothing.
  static void create(const std::filesystem::path& folder, int nodes);

  /// Keeps other commands out of the folder while it lives.
  explicit LastingCluster(const std::filesystem::path& folder);

  ~LastingCluster();

  const os::ClusterConfig& config() const { return config_; }
  const ClusterFolder& folder() const { return folder_; }

  /// Sets the threads and the memory of nodes that start from now on. 0 leaves one as it was.
  void resize(int threads, std::uint64_t memory);
  /// Likewise. Node i is in zone i mod `count`.
  void set_zones(int count);
  /// Likewise, the time that a node may take to hand over after SIGTERM.
  void set_notice(double seconds);
  /// Likewise, the location of the cluster's archive.
  void set_archive(const std::string& location);

  /// Lists a new node, which is not started yet.
  NodeName add_node();
  /// Does nothing if the node is running.
  void start(const NodeName& name);
  /// Returns how many of them were running, once they have all ended. They get no notice.
  int stop(const std::vector<NodeName>& names);

  /// Returns once the cluster takes jobs on all of its nodes.
  void wait_for_all();
  /// Returns once this node answers, even if the cluster does not.
  void wait_for(const NodeName& name);

 private:
  std::optional<pid_t> running(const NodeName& name) const;
  LocalNodes sizes() const;
  void edit_config(const Callback& edit);
  void check_started();
  const os::ListedNode& listed(const NodeName& name) const;

  ClusterFolder folder_;
  os::ClusterConfig config_;
  Descriptor lock_;
  std::map<NodeName, os::Process> started_;
};

}  // namespace adhex::client
