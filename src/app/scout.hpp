// Introduces a node to others that its cluster's file does not list: once as it starts, and again
// and again while it has no leader. See client/discovery.hpp.
#pragma once

#include <atomic>

#include "client/discovery.hpp"
#include "etcd/background.hpp"

namespace adhex::app {

class Scout {
 public:
  struct Hooks {
    std::function<bool()> has_leader;
    std::function<void(const os::ListedNode&)> introduce;
  };
  /// `cluster` must outlive it. `address` is the node's own.
  Scout(os::RealHost& host, const os::ClusterConfig& cluster, std::string address, Hooks hooks);
  ~Scout() { is_ending_ = true; }
  Scout(const Scout&) = delete;
  Scout& operator=(const Scout&) = delete;

 private:
  void search();
  void search_later(Duration pause);
  /// Blocks. Nodes know each other by name, and only its certificate tells a stranger's.
  os::ListedNode find_one();

  os::RealHost& host_;
  const os::ClusterConfig& cluster_;
  std::string address_;
  Hooks hooks_;
  client::Discovery discovery_{cluster_};
  int searches_ = 0;  ///< Since the node last had a leader.
  std::atomic<bool> is_ending_ = false;
  std::unique_ptr<etcd::Background> background_;
  Lifetime lifetime_;
};

}  // namespace adhex::app
