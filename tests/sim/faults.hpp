// Strikes a cluster with random faults, most often at its leader and at the nodes of running jobs.
// Each fault ends by itself after a random time. A seed uses only some kinds, which finds more than
// using all of them every time.
#pragma once

#include "sim/disk_faults.hpp"
#include "sim/flips.hpp"
#include "sim/sim_client.hpp"

namespace adhex::sim {

class Faults {
 public:
  Faults(SimCluster& cluster, Audit& audit);

  enum class Harm : std::uint8_t {
    local,  ///< To one machine or one link. A cluster of three must outlive it.
    wide,
    data,
  };
  /// Half of the faults are of the kind that `frequent` names, if it is no worse than `worst`.
  void start(Duration mean_gap, Harm worst, std::string_view frequent = {});
  /// Also keeps giving jobs cause to move, and aims faults at the seconds in which they do.
  void provoke_moves();
  /// One node at a time, with no fault, until healed.
  void provoke_drains();
  void strike_until_healed();
  /// Ends all faults, and starts no more.
  void heal();
  bool none_since(Duration time) const { return healed_ && endings_.empty() && healed_at_ <= time; }
  bool any_draining() const { return draining_ > 0; }
  std::size_t count() const { return count_; }

 private:
  struct Kind {
    const char* name;
    Callback (Faults::*strike)(SimNode&);  ///< Returns what ends it.
    Harm harm;
  };
  static const std::vector<Kind>& all_kinds();
  const Kind& any_kind(Harm worst);
  void strike_later();
  void strike();
  void drain_for_a_while(SimNode& node);
  void change_node(const NodeName& name, jobs::ChangeNode::Action action, const Callback& done);
  SimNode& choose_victim();
  bool is_replaceable(const SimNode& node) const;

  Callback kill(SimNode& node);
  Callback cut_power(SimNode& node);
  Callback black_out(SimNode& node);
  Callback pause(SimNode& node);
  Callback stutter(SimNode& node);
  void stall_until(const std::shared_ptr<bool>& over, SimNode& node, Duration each);
  Callback lose_ghosts(SimNode& node);
  Callback hang_computation(SimNode& node);
  Callback slow_down(SimNode& node);
  Callback isolate(SimNode& node);
  Callback cut_link(SimNode& node);
  Callback split(SimNode& node);
  Callback spoil_network(SimNode& node);
  Callback spoil_records(SimNode& node);
  Callback empty_disk(SimNode& node);
  Callback roll_disk_back(SimNode& node);
  Callback fill_disk(SimNode& node);
  Callback slow_disk(SimNode& node);
  Callback hang_disk(SimNode& node);
  Callback fail_disk(SimNode& node);
  Callback take_memory(SimNode& node);
  Callback lose_long_packets(SimNode& node);
  Callback flip_bit(SimNode& node);
  void flip_if_due(const std::function<Arrays()>& arrays);
  void lift_bars();
  Callback damage_disk(SimNode& node);
  Callback lose_checkpoint(SimNode& node);
  Callback replace_machine(SimNode& node);
  Callback drain(SimNode& node);
  Callback drain_twice(SimNode& node);
  /// `first` comes between, and is given what throws the node away.
  Callback retire_once_drained(SimNode& node, const std::function<void(Callback)>& first);
  Callback lose_zone(SimNode& node);
  Callback give_notice(SimNode& node);
  void when_drained(const NodeName& name, bool asked, const Callback& drained);

  SimCluster& cluster_;
  World& world_;
  Audit& audit_;
  DiskFaults disks_;
  SimClient operator_{cluster_, audit_, {"root", true}};
  std::vector<Kind> kinds_;
  Duration mean_gap_{};
  std::set<std::pair<NodeName, NodeName>> lose_ghosts_;
  bool has_hung_ = false;
  std::set<NodeName> flips_due_;
  int flips_ = 0;                       ///< That have been ordered.
  std::optional<FlipMoments> moments_;  ///< From the first.
  bool healed_ = false;
  Duration healed_at_{};
  std::size_t count_ = 0;
  std::size_t draining_ = 0;
  std::map<std::size_t, Callback> endings_;
  std::map<NodeName, SimDisk::Files> backups_;
};

}  // namespace adhex::sim
