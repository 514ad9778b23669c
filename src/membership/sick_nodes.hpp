// The failure detector's verdicts on nodes that answer: which have a defect, and whose threads,
// disk or link are slow. A node judges its own disk. It can't judge its own link, since all its
// peers then look alike to it, so that takes two witnesses. Its threads are judged by its jobs'
// rates, or by its speed trials while it has no job or is starved of cores.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "membership/link_trials.hpp"

namespace adhex::membership {

/// Of each node in one job: its speed, over the speed that it has offered.
using Rates = std::vector<std::pair<double, const NodeName*>>;

/// In a large cluster, echoes and reports of health are so many times rarer. There a node has forty
/// peers, and at any moment hundreds of nodes may find one of theirs slow.
int fewer_health_messages(std::size_t nodes);

class SickNodes {
 public:
  SickNodes(Host& host, std::uint64_t term, MemberTable& members, JobLoads loads);

  void receive(const NodeName& from, const control::HealthReport& report);
  void receive(const control::SpeedReport& report);
  void receive(const control::Probe& probe) { link_trials_.receive(probe); }
  void measure(Rates rates);
  /// It holds for some minutes, or until the node is restarted.
  void blame_for_hang(const NodeName& node);

 private:
  struct Heard {
    Duration time;
    std::vector<NodeName> slow_links;
  };
  struct Hang {
    Duration time;
    std::uint64_t incarnation;
  };
  struct Trial {
    double rate = 0;  ///< Trials in a second, over the speed that the node has offered.
    Duration time{};
    bool is_new = true;
    /// How the last few compared with other nodes', if the node has been starved since.
    std::deque<double> starved_paces;
  };
  /// What other processes leave of a node's cores, in its last few reports.
  struct Cores {
    Duration time{};
    std::deque<double> left_to_blocks;
    std::optional<double> left_idle;
  };
  void tick();
  void judge_cores(const control::SpeedReport& report);
  void judge_trials();
  bool is_current(Duration trial) const;
  double pace_beside_others(const NodeName& node, double rate) const;
  std::optional<Defect> own_finding(const NodeName& node) const;
  std::set<NodeName> blamed_links() const;
  void judge_links(const std::set<NodeName>& blamed);

  Host& host_;
  MemberTable& members_;
  JobLoads loads_;
  LinkTrials link_trials_;
  std::map<NodeName, Heard> heard_;
  std::map<NodeName, Hang> hangs_;
  std::map<NodeName, Cores> cores_;
  std::map<NodeName, Trial> trials_;  ///< Each node's last.
  Lifetime lifetime_;
};

}  // namespace adhex::membership
