// Decides from the nodes' complaints whose disk or link is slow. A node judges its own disk. It
// can't judge its own link, since all its peers then look alike to it, so that takes two witnesses.
#pragma once

#include <map>

#include "placement/occupancy.hpp"

namespace adhex::placement {

class Stragglers {
 public:
  Stragglers(Host& host, membership::MemberTable& members, const LiveJobs& live_jobs);

  void receive(const NodeName& from, const control::HealthReport& report);

 private:
  struct Heard {
    Duration time;
    control::HealthReport report;
  };
  void tick();
  std::set<NodeName> blamed_links() const;
  double pace_beside(const NodeName& node, const Occupancy& occupancy) const;
  void acquit_links(const std::set<NodeName>& blamed);

  Host& host_;
  membership::MemberTable& members_;
  const LiveJobs& live_jobs_;
  std::map<NodeName, Heard> heard_;
  Lifetime lifetime_;
};

}  // namespace adhex::placement
