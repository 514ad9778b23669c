// Who uses what, at one moment. Jobs may share a node: its pool divides the threads' time among
// them, but its memory is reserved.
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
  /// As if every job had only the memory that it needs.
  Occupancy squeezed() const;

  enum class Scope : std::uint8_t {
    idle,   ///< The nodes that have a thread to spare.
    slack,  ///< Those whose jobs leave time unused, with that time and the memory to spare.
    up,     ///< All that are up.
    empty,  ///< Every node that has not left, with no job on it.
  };
  std::vector<Candidate> candidates(const Job& job, Scope scope) const;
  /// The first of the nodes that are up, as many as have `threads` threads, in the order in which a
  /// job of `blocks` blocks would slow the others least.
  std::set<NodeName> least_harmed(std::size_t blocks, double threads) const;
  /// What the nodes give to a plan. `wanted` is memory that a waiting job needs. On a node that it
  /// names, the plan takes only half of what is spare beyond that. While another large job waits,
  /// one whose tiles sleep takes about half of each node, if it then recomputes no more.
  std::vector<Share> shares(const LiveJob& live, const Plan& plan,
                            const std::map<NodeName, std::uint64_t>& wanted) const;

  /// An evaluation's time by the checkpoints that its driver would plan with those shares, over its
  /// time with ample memory and disks.
  double slowdown(const LiveJob& live, const Plan& plan,
                  const std::map<NodeName, std::uint64_t>& wanted = {}) const;
  /// The same with the nodes and shares that it has, or last had.
  double slowdown(const LiveJob& live) const;

  /// Whether another large job whose tiles sleep waits, for memory or for its turn.
  bool has_queue_beside(const LiveJob& live) const;
  /// Those that it counts.
  const std::map<JobId, const LiveJob*>& jobs() const { return jobs_; }
  double threads() const;
  double idle_threads() const;
  double slack_threads() const;
  /// Those that are up, and have a thread to spare.
  std::set<NodeName> idle_nodes() const;
  /// The threads' worth of time that each user's jobs get.
  std::map<std::string, double> holdings() const;

  struct JobUse {
    const LiveJob* live;
    int busy;
  };
  struct Use {
    const membership::MemberEntry* node = nullptr;
    double speed = 1;
    bool straggles = false;  ///< Its threads lag or its link is slow, and `speed` heeds that.
    double measured = 1;     ///< See Candidate::pace.
    std::map<JobId, JobUse> jobs;
    int busy = 0;     ///< Threads that its jobs could keep busy, which may be more than it has.
    double used = 0;  ///< The threads' worth of time that they were measured to take.
    std::uint64_t reserved = 0;
    std::uint64_t needed = 0;
    double lasting_speed = 1;  ///< These two are for a new job, which will outlast a short spell.
    double lasting_measured = 1;
    std::uint64_t freed_disk = 0;  ///< By jobs that have ended since the node told of its room.

    const Capacity& capacity() const { return node->record.offer.capacity; }
    /// The part of the time that a job gets, of what it would alone.
    double pace(int more_busy = 0) const {
      return 1.0 * capacity().threads / std::max(capacity().threads, busy + more_busy);
    }
    /// The threads' worth of time that one more job could take from nobody.
    double slack() const;
    /// The memory that large jobs leave for small ones.
    std::uint64_t headroom() const;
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
  std::vector<Share> shares_of_all_spare(const LiveJob& live, const Plan& plan,
                                         const std::map<NodeName, std::uint64_t>& wanted) const;
  std::optional<std::vector<Share>> shares_of_a_pair(
      const LiveJob& live, const Plan& plan, const std::map<NodeName, std::uint64_t>& wanted) const;

  NodeName leader_;
  bool single_machine_;
  std::map<NodeName, Use> uses_;
  std::map<JobId, const LiveJob*> jobs_;
  std::vector<JobId> waiting_;  ///< Two such jobs, if there are so many.
};

/// Whether the job's placement still reserves memory and threads.
bool holds_nodes(const LiveJob& live);

}  // namespace adhex::placement
