// Decides when each job gets nodes. It runs whenever something has changed. journal/sharing.md has
// the rules.
#pragma once

#include <map>
#include <set>

#include "control/node_settings.hpp"
#include "placement/placer.hpp"
#include "recovery/epochs.hpp"

namespace adhex::leader {

class Scheduler {
 public:
  Scheduler(Host& host, const control::NodeSettings& settings,
            const membership::MemberTable& members, const membership::FailureDetector& detector,
            queues::JobTable& job_table, recovery::Epochs& epochs, const placement::Placer& placer);

  /// Passes are spaced by what they cost: the nodes, and the blocks that were planned in vain.
  void reconsider() { trigger_.pull((members_.nodes().size() + blocks_held_) * 20us); }

 private:
  /// What one pass has found so far.
  struct Pass {
    placement::Occupancy occupancy;
    double fair = 0;
    /// If a job waits for memory: which, and in how many seconds it should have it.
    std::optional<std::pair<JobId, double>> blocked;
  };
  void run();
  bool gathering() const;
  void resume(placement::LiveJob& live, Pass& pass);
  void avoid_all_it_can(placement::LiveJob& live);
  void admit(Pass& pass);
  bool is_due(const placement::LiveJob& live, const Pass& pass) const;
  bool may_pass(const placement::LiveJob& live, const Pass& pass) const;
  bool fill_gaps(placement::LiveJob& live, Pass& pass);
  bool place(placement::LiveJob& live, std::optional<placement::Plan> plan, Pass& pass);
  void begin(placement::LiveJob& live, placement::Plan plan,
             const std::map<NodeName, std::uint64_t>& wanted, Pass& pass);
  bool takes_doubtful_nodes(placement::LiveJob& live);
  void hold(placement::LiveJob& live, Pass& pass);
  bool some_node_may_return();
  void make_room(const placement::LiveJob& live, const placement::Plan& plan,
                 const placement::Occupancy& occupancy);
  bool holds_out(placement::LiveJob& live, const placement::Plan& plan, Pass& pass);
  bool squeeze(const placement::LiveJob& live, const placement::Plan& plan,
               const std::map<NodeName, std::uint64_t>& kept, double longest);

  Host& host_;
  const control::NodeSettings& settings_;
  const membership::MemberTable& members_;
  const membership::FailureDetector& detector_;
  queues::JobTable& job_table_;
  recovery::Epochs& epochs_;
  const placement::Placer& placer_;
  Duration began_;
  std::size_t blocks_held_ = 0;
  /// The memory that the first job to wait for some needs on each node, and that job.
  std::map<NodeName, std::uint64_t> wanted_;
  JobId wanted_by_ = 0;
  std::map<JobId, std::string> refusals_;
  std::set<std::uint64_t> ended_;  ///< The incarnations that are known to have.
  control::Trigger trigger_;
  Lifetime lifetime_;
};

}  // namespace adhex::leader
