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
    /// The ways to end a job's epoch.
    std::function<void(LiveJob&, const std::string& cause, std::optional<Placement> destination)>
        at_a_save;
    std::function<void(LiveJob&, const std::string& cause, Placement destination)> now;
    std::function<void(LiveJob&, const std::string& cause, Duration within,
                       std::optional<Placement> destination)>
        by_force;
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
  Occupancy occupancy_of_large_jobs() const;
  /// These two return how many blocks the jobs have that they looked at.
  int clear_unfit_nodes();
  int look_around();
  /// Why a job should leave one of its nodes.
  struct Eviction {
    std::string cause;
    bool drains = false;
    std::optional<Duration> within;  ///< If it must go even without a save.
  };
  std::optional<Eviction> eviction_of(const LiveJob& live) const;
  std::optional<Plan> way_out(LiveJob& live, const Occupancy& occupancy, bool must_leave) const;
  void evict(LiveJob& live, const Eviction& eviction, const Occupancy& occupancy);
  bool rearrange(LiveJob& live, const std::vector<Candidate>& nodes);
  double gain_on_trial(const LiveJob& live, const Plan& plan, double present_seconds,
                       const Occupancy& occupancy);
  bool is_mostly_starved(const LiveJob& live) const;
  void look_at(LiveJob& live, const Occupancy& occupancy, double more);
  Plan settle(const LiveJob& live, Plan plan, const Occupancy& occupancy);
  void move(LiveJob& live, const std::string& cause, Plan plan, bool at_once = false);

  Host& host_;
  const membership::MemberTable& members_;
  LiveJobs& live_jobs_;
  Moves moves_;
  const Placer& placer_;
  std::map<JobId, Watch> watches_;
  JobId last_looked_at_ = 0;
  JobId last_evicted_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::placement
