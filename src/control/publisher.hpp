// Turns the leader's recorded changes into updates, which its own node sends down the tree.
#pragma once

#include <functional>
#include <map>

#include "control/recorder.hpp"

namespace adhex::control {

class Publisher {
 public:
  /// `head` has the leader and the cluster's settings.
  Publisher(Host& host, Recorder& recorder, StateUpdate head,
            std::function<void(const StateUpdate&)> publish);

  /// Nothing is published before this, since the first update must have all members.
  void open();
  /// Each is published once all changes so far are recorded.
  void tell(const TreeNode& tree_node);
  void tell(const JobNotice& notice);
  void set_life(const ClusterLife& life);
  /// What set_life() was given, which may not be recorded yet.
  const ClusterLife& life() const { return life_; }
  void set_silence(Duration silence);
  /// Asking for two copies is always safe, so this does not wait for the records.
  void set_several_machines() { head_.single_machine = false; }
  /// Publishes now what has been recorded, for a message that must not overtake it.
  void flush();

 private:
  void flush_soon();

  Recorder& recorder_;
  ClusterLife life_;
  StateUpdate head_;
  std::function<void(const StateUpdate&)> publish_;
  std::map<std::uint32_t, TreeNode> nodes_;  ///< By slot.
  std::map<JobId, JobNotice> notices_;
  bool is_open_ = false;
  bool changed_ = false;
  std::uint32_t slots_ = 0;
  Trigger trigger_;
};

}  // namespace adhex::control
