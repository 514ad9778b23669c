// Moves running jobs: off a node that drains or is slow, and onto nodes or memory that have become
// free. As an evaluation begins, a fit's blocks may also change places, for the phases and the
// paces that the last one showed. This finds the better placements, and each job's MovePolicy says
// whether to go there.
//
// A move is planned. The heirs, which are the nodes that will gain blocks, load them while the job
// still runs. The blocks then stop at a save, and a new epoch goes on from there.
#pragma once

#include <functional>
#include <map>

#include "placement/move_policy.hpp"
#include "placement/placer.hpp"

namespace adhex::placement {

class Rebalancer {
 public:
  struct Moves {
    /// Has the heirs load their blocks. It binds nobody.
    std::function<void(const LiveJob&, const Plan&)> prepare;
    /// The two ways to end a job's epoch.
    using End = std::function<void(LiveJob&, const std::string& cause, Placement destination)>;
    End at_a_save;
    End now;
  };
  Rebalancer(Host& host, const membership::MemberTable& members, LiveJobs& live_jobs, Moves moves,
             const Placer& placer);

 private:
  /// A placement for which the policy gathers evidence.
  struct Trial {
    Placement placement;
    unsigned looks = 0;  ///< That it has passed.
  };
  struct Watch {
    MovePolicy policy;
    std::optional<Trial> trial;
    std::optional<Placement> prepared;  ///< For which the heirs are loading.
  };
  void tick();
  void follow_jobs();
  /// Looks at the next few jobs, and returns how many blocks they have.
  int look_around();
  std::optional<Plan> way_out(LiveJob& live, const Occupancy& occupancy, bool must_leave) const;
  bool leave_unfit_node(LiveJob& live, const Occupancy& occupancy);
  bool rearrange(LiveJob& live, const std::vector<Candidate>& nodes);
  double gain_on_trial(const LiveJob& live, const Plan& plan, double present_seconds,
                       const Occupancy& occupancy);
  bool is_mostly_starved(const LiveJob& live) const;
  void look_at(LiveJob& live, const Occupancy& occupancy, double more);
  Plan settle(const LiveJob& live, Plan plan, const Occupancy& occupancy);
  void move(LiveJob& live, const std::string& cause, Plan plan, const Moves::End& end);

  Host& host_;
  const membership::MemberTable& members_;
  LiveJobs& live_jobs_;
  Moves moves_;
  const Placer& placer_;
  std::map<JobId, Watch> watches_;
  JobId last_looked_at_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::placement
