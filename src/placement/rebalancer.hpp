// Moves running jobs: off a node that drains or is slow, and onto nodes or memory that have become
// free. A move is a new epoch, begun right after a save. This finds the better placements, and each
// job's MovePolicy says whether to go there. As an evaluation begins, a fit's blocks may also
// change places, for the phases and the paces that the last one showed.
#pragma once

#include <functional>
#include <map>

#include "placement/move_policy.hpp"
#include "placement/placer.hpp"

namespace adhex::placement {

class Rebalancer {
 public:
  /// The ways to end a job's epoch for a move.
  struct Moves {
    std::function<void(LiveJob&, const std::string& cause, std::optional<Placement>)> after_save;
    std::function<void(LiveJob&, const std::string& cause)> now;
  };
  Rebalancer(Host& host, const membership::MemberTable& members, LiveJobs& live_jobs, Moves moves,
             const Placer& placer);

 private:
  void tick();
  void follow_jobs();
  /// Looks at the next few jobs, and returns how many blocks they have.
  int look_around();
  double gain_by_memory(const LiveJob& live, const Plan& plan, const Occupancy& occupancy) const;
  void look_at(LiveJob& live, const Occupancy& occupancy, double fair);
  bool rearrange(LiveJob& live, const std::vector<Candidate>& nodes);

  Host& host_;
  const membership::MemberTable& members_;
  LiveJobs& live_jobs_;
  Moves moves_;
  const Placer& placer_;
  std::map<JobId, MovePolicy> policies_;
  bool memory_is_wanted_ = false;  ///< By a job that waits.
  JobId last_looked_at_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::placement
