// Decides from the nodes' complaints whose disk or link is slow. A node judges its own disk. It
// can't judge its own link, since all its peers then look alike to it, so that takes two witnesses.
#pragma once

#include <map>

#include "control/occupancy.hpp"

namespace adhex::control {

class Diagnosis {
 public:
  Diagnosis(Host& host, Roster& roster, const JobBook& book);

  void receive(const NodeName& from, const Complaint& complaint);

 private:
  struct Heard {
    Duration time;
    Complaint complaint;
  };
  void tick();
  std::set<NodeName> blamed_links() const;
  double pace_beside(const NodeName& node, const Occupancy& occupancy) const;
  void acquit_links(const std::set<NodeName>& blamed);

  Host& host_;
  Roster& roster_;
  const JobBook& book_;
  std::map<NodeName, Heard> heard_;
  Lifetime lifetime_;
};

}  // namespace adhex::control
