// Decides when each job gets nodes. It runs whenever something has changed. placement/units.hpp and
// placement/turns.hpp have the rules. A pass over the waiting jobs takes as many slices as it
// needs.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/node_settings.hpp"
#include "placement/placer.hpp"
#include "placement/units.hpp"
#include "protocol/work_meter.hpp"
#include "queues/spec_reader.hpp"
#include "recovery/epochs.hpp"

namespace adhex::leader {

class Scheduler {
 public:
  Scheduler(Host& host, const control::NodeSettings& settings,
            const membership::MemberTable& members, const membership::FailureDetector& detector,
            queues::JobTable& job_table, queues::SpecReader& specs, recovery::Epochs& epochs,
            const placement::Placer& placer);

  /// Passes are spaced by what they cost: the nodes, and the blocks that were planned in vain.
  void reconsider();

 private:
  /// A user, and whether the job is small.
  using Lane = std::pair<std::string, bool>;
  /// What one pass has found so far.
  struct Pass {
    placement::Occupancy occupancy;  ///< It is made anew for each slice, as is the allotment.
    placement::Allotment allotment;
    JobId first_large = 0;  ///< The first large job that waits for other jobs' machines.
    JobId first_small = 0;
    /// What is to be reserved on the nodes that are being cleared for one of those.
    std::map<NodeName, std::uint64_t> promised;
    std::set<JobId> withdrawn;  ///< From the allotment.
    std::set<JobId> held;       ///< The started jobs that it has found no place for.
    /// The rest of the waiting line, with each job's user.
    std::optional<std::deque<std::pair<std::string, JobId>>> turns;
    std::map<std::string, std::deque<JobId>> unseen;  ///< Each user's new jobs yet to be looked at.
    std::set<std::string> waiting_users;
    std::map<Lane, std::string> stopped;  ///< What each lane's later jobs wait for.
    std::map<Lane, JobId> passed_over;    ///< Each lane's first job that lacks nodes or memory.
    /// The same for memory alone, in each queue of a lane.
    std::map<std::pair<Lane, std::string>, JobId> short_of_memory;
    Duration work_behind_those{};
    std::map<std::string, JobId> short_of_disks;  ///< The first job of each queue that is.
  };
  void run();
  void go_on();
  void follow_idling(placement::LiveJob& live, std::size_t nodes_up) const;
  bool resume_all(Pass& pass, const Slice& slice);
  bool admit_all(Pass& pass, const Slice& slice);
  bool uses_turn(const std::string& user, JobId placeholder, Pass& pass);
  void forget_wants(placement::LiveJob& live);
  bool gathering() const;
  void resume(placement::LiveJob& live, Pass& pass);
  std::optional<placement::Plan> plan_resized(placement::LiveJob& live, double size,
                                              const Pass& pass) const;
  bool awaits_lost_node(placement::LiveJob& live, const placement::Plan& plan, Pass& pass);
  void avoid_all_it_can(placement::LiveJob& live);
  void admit_in_lane(placement::LiveJob& live, Pass& pass);
  bool admit(placement::LiveJob& live, placement::Waiting::Want wanted, Pass& pass);
  bool awaits_reading(placement::LiveJob& live, Pass& pass);
  bool awaits_disks(placement::LiveJob& live, Pass& pass);
  bool admit_large(placement::LiveJob& live, placement::Waiting::Want wanted, Pass& pass);
  bool make_room(placement::LiveJob& live, bool can_share, Pass& pass);
  void end_turn(placement::LiveJob& live, const placement::LiveJob& heir);
  void resize_jobs(Pass& pass);
  bool resize(placement::LiveJob& live, bool grows, const Pass& pass);
  void begin(placement::LiveJob& live, placement::Plan plan, Pass& pass);
  bool takes_doubtful_nodes(placement::LiveJob& live);
  bool lacks_nodes(placement::LiveJob& live, Pass& pass);
  bool knows_all_machines(const placement::LiveJob& live) const;
  bool has_never_fitted(const placement::LiveJob& live, const Pass& pass) const;
  bool has_lost_its_model(placement::LiveJob& live, const Pass& pass);
  bool some_node_may_return();
  void serve_stranded(Pass& pass);

  Host& host_;
  const control::NodeSettings& settings_;
  const membership::MemberTable& members_;
  const membership::FailureDetector& detector_;
  queues::JobTable& job_table_;
  queues::SpecReader& specs_;
  recovery::Epochs& epochs_;
  const placement::Placer& placer_;
  Duration began_;
  std::optional<Pass> pass_;
  bool busy_ = false;          ///< With a slice, or the rest after one.
  bool wanted_again_ = false;  ///< Something has changed since the last pass began.
  Duration last_recheck_{};    ///< The latest `planned_until`.
  std::size_t blocks_held_ = 0;
  JobId last_unjudged_ = 0;  ///< The last job that was taken before all nodes had joined.
  std::map<JobId, std::string> refusals_;
  std::set<std::uint64_t> ended_;  ///< The incarnations that are known to have.
  control::Trigger trigger_;
  Lifetime lifetime_;
};

}  // namespace adhex::leader
