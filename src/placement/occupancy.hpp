// Who uses what, at one moment. Large jobs take threads of their own, as far as they can. Where
// jobs share a node, its pool divides the threads' time among them, but its memory is reserved.
#pragma once

#include <map>
#include <set>

#include "membership/member_table.hpp"
#include "placement/live_job.hpp"
#include "placement/planner.hpp"

namespace adhex::placement {

inline constexpr double small_core_seconds = 30;

/// It is over so soon that it may start beside any other, unless it has shown otherwise.
bool is_small(const LiveJob& live);

class Occupancy {
 public:
  /// With no job on any node.
  Occupancy(const membership::MemberTable& members, NodeName leader);
  /// A job between two epochs keeps what it had, until it turns out that it has to wait.
  Occupancy(const membership::MemberTable& members, const LiveJobs& live_jobs,
            const NodeName& leader);

  void add(const LiveJob& live) { count(live, 1); }
  void subtract(const LiveJob& live) { count(live, -1); }
  /// Reserves at least so much on each of those nodes, for a job that is about to start.
  void promise(const std::map<NodeName, std::uint64_t>& memory);
  Occupancy without(const std::vector<const LiveJob*>& jobs) const;

  enum class Scope : std::uint8_t {
    idle,   ///< The nodes that have a thread to spare.
    free,   ///< Those with threads that no large job has taken.
    up,     ///< All that are up.
    empty,  ///< Every node that has not left, with no job on it.
  };
  std::vector<Candidate> candidates(const Job& job, Scope scope) const;
  /// What the nodes give to a plan.
  std::vector<Share> shares(const LiveJob& live, const Plan& plan) const;

  /// An evaluation's time by the checkpoints that its driver would plan with those shares, over its
  /// time with ample memory and disks.
  double slowdown(const LiveJob& live, const Plan& plan) const;
  /// The same with the nodes and shares that it has, or last had.
  double slowdown(const LiveJob& live) const;

  /// Those that it counts.
  const std::map<JobId, const LiveJob*>& jobs() const { return jobs_; }
  double threads() const;
  double free_threads() const;
  /// The threads that a job has taken on nodes that are up.
  double held_by(const LiveJob& live) const;
  /// The median memory, disk and threads, of machines with no job.
  const Share& typical_machine() const;
  enum class Sizes : std::uint8_t { all, large };
  /// The threads' worth of time that each user's jobs of those sizes get.
  std::map<std::string, double> holdings(Sizes sizes = Sizes::all) const;

  struct JobUse {
    const LiveJob* live;
    int busy;
    int taken;
  };
  struct Use {
    const membership::MemberEntry* node = nullptr;
    double speed = 1;
    bool straggles = false;  ///< Its threads lag or its link is slow, and `speed` heeds that.
    double measured = 1;     ///< See Candidate::pace.
    std::map<JobId, JobUse> jobs;
    int busy = 0;     ///< Threads that its jobs could keep busy, which may be more than it has.
    int taken = 0;    ///< Those that large jobs have for their own. They too may be more.
    double used = 0;  ///< The threads' worth of time that they were measured to take.
    std::uint64_t reserved = 0;
    std::uint64_t needed = 0;
    double lasting_speed = 1;  ///< These two are for a new job, which will outlast a short spell.
    double lasting_measured = 1;
    std::uint64_t kept_for_waiting = 0;  ///< The bytes of the saves of jobs that have no nodes.

    const Capacity& capacity() const { return node->record.offer.capacity; }
    /// The part of the time that a job gets, of what it would alone.
    double pace() const { return 1.0 * capacity().threads / std::max(capacity().threads, busy); }
    int free_threads() const { return sound() ? std::max(capacity().threads - taken, 0) : 0; }
    bool up() const {
      return node->state() == Member::State::up && !node->has(Defect::Kind::memory) &&
             !node->has(Defect::Kind::threads) && !node->record.barred;
    }
    /// Any other that is up keeps its blocks, but gets more only if they fit nowhere else.
    bool sound() const { return up() && !node->has(Defect::Kind::disk); }
  };
  const Use& of(const NodeName& node) const { return uses_.at(node); }
  const std::map<NodeName, Use>& uses() const { return uses_; }

 private:
  void count(const LiveJob& live, int sign);
  void level_speeds();
  double slowdown_with(const LiveJob& live, const Placement& placement,
                       const std::vector<Share>& shares) const;
  std::uint64_t disk_for(const LiveJob& live, const control::Weight& weight,
                         const NodeName& node) const;

  NodeName leader_;
  bool single_machine_;
  std::map<NodeName, Use> uses_;
  std::map<JobId, const LiveJob*> jobs_;
  std::map<JobId, double> held_;
  bool is_shared_ = false;  ///< The cluster has several large jobs, running or not.
  mutable std::optional<Share> typical_;
  mutable std::optional<std::map<NodeName, double>> unmatched_;  ///< See unmatched_disks().
};

/// Whether the job's placement still reserves memory and threads.
bool holds_nodes(const LiveJob& live);
/// Whether a job that has none would take them, as far as is known.
bool wants_machines(const LiveJob& live, const LiveJobs& live_jobs);

}  // namespace adhex::placement
