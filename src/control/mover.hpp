// Moves running jobs: off a node that drains or is slow, and onto nodes that have become free. A
// move is a new epoch, begun right after a save. This finds the better placements, and each job's
// Prudence says whether to go there.
#pragma once

#include <map>

#include "control/epochs.hpp"
#include "control/prudence.hpp"
#include "control/siting.hpp"

namespace adhex::control {

class Mover {
 public:
  Mover(Host& host, const Roster& roster, JobBook& book, Epochs& epochs, const Siting& siting);

 private:
  void tick();
  void follow_jobs();
  /// Looks at the next few jobs, and returns how many blocks they have.
  int look_around();
  void look_at(LiveJob& live, const Occupancy& occupancy);
  std::optional<NodeName> relieved_by(const Plan& plan, const LiveJob& live) const;

  Host& host_;
  const Roster& roster_;
  JobBook& book_;
  Epochs& epochs_;
  const Siting& siting_;
  std::map<JobId, Prudence> prudences_;
  JobId last_looked_at_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::control
