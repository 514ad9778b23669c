// A cluster of several nodes needs two, since each piece needs a second copy. If an allocation is
// down to one, new nodes would give old ids to other jobs. So a cluster that must keep its ids gets
// a spare node beside its leader instead, which has no memory for jobs and only holds copies.
//
// Those copies last as long as the cluster does, since its records are in the leader's process.
// See journal/bugs/plugs-3.md.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "client/local_node.hpp"

namespace adhex::client {

class SpareNode {
 public:
  /// Adds itself to the cluster's file in `folder`, so that other processes count on it too. It
  /// starts once `is_needed` says so, on a thread of its own. `lifeline` must outlive it.
  SpareNode(os::ClusterConfig cluster, const ClusterFolder& folder,
            const std::filesystem::path& program, const Descriptor& lifeline,
            std::function<bool()> is_needed);

  /// Whether it runs, or is ready to. Any thread may ask.
  bool is_sound() const { return is_sound_; }

 private:
  void keep(const std::stop_token& stop, const os::Command& command,
            const std::function<bool()>& is_needed);

  Descriptor listener_;
  std::atomic<bool> is_sound_ = true;
  std::jthread keeper_;
};

}  // namespace adhex::client
