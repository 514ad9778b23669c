// The failure detector's verdicts on nodes that answer: which have a defect, and whose threads,
// disk or link are slow. A node judges its own disk. It can't judge its own link, since all its
// peers then look alike to it, so that takes two witnesses. Its threads are judged by its jobs'
// rates, or by its speed trials while it has no job.
#pragma once

#include <map>
#include <set>

#include "membership/member_table.hpp"

namespace adhex::membership {

/// What a job shows of its nodes' links.
struct JobLoad {
  std::vector<NodeName> nodes;
  std::optional<Duration> running_since;
  double busiest = 0;  ///< The part of its time for which the busiest of them computes.
};
using JobLoads = std::function<std::vector<JobLoad>()>;

/// Of each node in one job: its speed, over the speed that it has offered.
using Rates = std::vector<std::pair<double, const NodeName*>>;

/// In a large cluster, echoes and reports of health are so many times rarer. There a node has forty
/// peers, and at any moment hundreds of nodes may find one of theirs slow.
int fewer_health_messages(std::size_t nodes);

class SickNodes {
 public:
  SickNodes(Host& host, MemberTable& members, JobLoads loads);

  void receive(const NodeName& from, const control::HealthReport& report);
  void receive(const control::SpeedReport& report);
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
    bool is_new = true;
  };
  void tick();
  void judge_trials();
  std::optional<Defect> own_finding(const NodeName& node) const;
  std::set<NodeName> blamed_links() const;
  void judge_links(const std::set<NodeName>& blamed);

  Host& host_;
  MemberTable& members_;
  JobLoads loads_;
  std::map<NodeName, Heard> heard_;
  std::map<NodeName, Hang> hangs_;
  std::map<NodeName, Trial> trials_;  ///< Each node's last.
  Lifetime lifetime_;
};

}  // namespace adhex::membership
