// Gets the nodes ready that would take over a lost node's blocks. Its messages are only hints:
// whatever becomes of them, the next epoch begins as it would have.
#pragma once

#include <map>

#include "placement/placer.hpp"

namespace adhex::control {

class Standbys {
 public:
  Standbys(Host& host, const MemberTable& members, const LiveJobs& live_jobs, const Placer& placer);

  /// Has the heirs of the node's blocks load them.
  void expect_loss(const NodeName& node);

 private:
  void tick();
  std::size_t warm_spares();
  std::optional<Plan> plan_without(const NodeName& node, const LiveJob& live,
                                   Occupancy& occupancy) const;
  void preload(const LiveJob& live, const Placement& next);

  Host& host_;
  const MemberTable& members_;
  const LiveJobs& live_jobs_;
  const Placer& placer_;
  std::map<JobId, Duration> preloaded_at_;
  Lifetime lifetime_;
};

}  // namespace adhex::control
