// Gets the nodes ready that would take over blocks, after a loss or in a move. Its messages are
// only hints: whatever becomes of them, the next epoch begins as it would have.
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
  /// Has the nodes that would gain blocks by `plan` load them, where they have the memory.
  void expect_move(const placement::LiveJob& live, const placement::Plan& plan);

 private:
  void tick();
  std::size_t warm_spares();
  void remind_heirs();
  void preload_some();
  std::optional<placement::Plan> plan_without(const NodeName& node, const placement::LiveJob& live,
                                              placement::Occupancy& occupancy) const;
  void preload(const placement::LiveJob& live, const Placement& next,
               const std::set<NodeName>& full = {});

  Host& host_;
  const membership::MemberTable& members_;
  queues::JobTable& job_table_;
  const placement::Placer& placer_;
  std::map<JobId, Duration> preloaded_at_;
  /// Each job's last hint of a move: when it was sent, and for which nodes of the blocks.
  std::map<JobId, std::pair<Duration, Hash>> moves_hinted_;
  std::map<JobId, NodeName> to_preload_;  ///< With the node that each may lose.
  bool resting_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::recovery
