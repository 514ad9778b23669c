// Gets the nodes ready that would take over a lost node's blocks. Its messages are only hints:
// whatever becomes of them, the next epoch begins as it would have.
#pragma once

#include <map>

#include "placement/placer.hpp"
#include "queues/job_table.hpp"

namespace adhex::recovery {

class Standbys {
 public:
  Standbys(Host& host, const membership::MemberTable& members, queues::JobTable& job_table,
           const placement::Placer& placer);

  /// Has the heirs of the node's blocks load them.
  void expect_loss(const NodeName& node);

 private:
  void tick();
  std::size_t warm_spares();
  void preload_some();
  std::optional<placement::Plan> plan_without(const NodeName& node, const placement::LiveJob& live,
                                              placement::Occupancy& occupancy) const;
  void preload(const placement::LiveJob& live, const Placement& next);

  Host& host_;
  const membership::MemberTable& members_;
  queues::JobTable& job_table_;
  const placement::Placer& placer_;
  std::map<JobId, Duration> preloaded_at_;
  std::map<JobId, NodeName> to_preload_;  ///< With the node that each may lose.
  bool resting_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::recovery
