// Decides when each job gets nodes. It runs whenever something has changed. docs/scheduling.md has
// the rules.
#pragma once

#include <map>
#include <set>

#include "control/node_settings.hpp"
#include "leader/epochs.hpp"
#include "placement/placer.hpp"

namespace adhex::control {

class Scheduler {
 public:
  Scheduler(Host& host, const NodeSettings& settings, const MemberTable& members,
            const FailureDetector& detector, JobTable& job_table, Epochs& epochs,
            const Placer& placer);

  /// Passes are spaced by what they cost: the nodes, and the blocks that were planned in vain.
  void reconsider() { trigger_.pull((members_.nodes().size() + blocks_held_) * 20us); }

 private:
  /// What one pass has found so far.
  struct Pass {
    Occupancy occupancy;
    double fair = 0;
    /// If a job waits for memory: which, and in how many seconds it should have it.
    std::optional<std::pair<JobId, double>> blocked;
  };
  void run();
  bool gathering() const;
  void resume(LiveJob& live, Pass& pass);
  void admit(Pass& pass);
  bool is_due(const LiveJob& live, const Pass& pass) const;
  bool may_pass(const LiveJob& live, const Pass& pass) const;
  bool fill_gaps(LiveJob& live, Pass& pass);
  bool place(LiveJob& live, std::optional<Plan> plan, Pass& pass);
  void begin(LiveJob& live, Plan plan, const std::map<NodeName, std::uint64_t>& wanted, Pass& pass);
  void hold(LiveJob& live, Pass& pass);
  void make_room(const LiveJob& live, const Plan& plan, const Occupancy& occupancy);
  bool holds_out(LiveJob& live, const Plan& plan, Pass& pass);
  bool squeeze(const LiveJob& live, const Plan& plan, const std::map<NodeName, std::uint64_t>& kept,
               double longest);

  Host& host_;
  const NodeSettings& settings_;
  const MemberTable& members_;
  const FailureDetector& detector_;
  JobTable& job_table_;
  Epochs& epochs_;
  const Placer& placer_;
  Duration began_;
  std::size_t blocks_held_ = 0;
  /// The memory that the first job to wait for some needs on each node, and that job.
  std::map<NodeName, std::uint64_t> wanted_;
  JobId wanted_by_ = 0;
  std::map<JobId, std::string> refusals_;
  Trigger trigger_;
  Lifetime lifetime_;
};

}  // namespace adhex::control
