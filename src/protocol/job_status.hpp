// What the leader tells clients about jobs and the cluster.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/archive.hpp"
#include "protocol/outcome.hpp"
#include "protocol/records.hpp"
#include "protocol/view.hpp"

namespace adhex {

enum class JobState : std::uint8_t { queued, running, done, refused, cancelled };

std::string_view name_of(JobState state);
constexpr bool has_ended(JobState state) { return state >= JobState::done; }

/// Tells a job from any other that has had its id, or will: ids recur in a cluster that is made
/// afresh, or whose records are set back. A call with 0, as for a typed id, means whichever has it.
using JobSeal = std::uint64_t;

/// A job's line in a list.
struct JobSummary {
  JobId id = 0;  ///< Also its sequence.
  std::string queue;
  std::string user;
  std::string label;
  JobKind kind = JobKind::gradient;
  JobState state = JobState::queued;
  std::string reason;          ///< Why it was refused or cancelled.
  std::optional<double> loss;  ///< Once it is done.
  std::int64_t date = 0;       ///< Provenance::date
  ADHEX_FIELDS(id, queue, user, label, kind, state, reason, loss, date)
};

struct JobStatus {
  JobSummary summary;
  /// It and all before it in its queue have ended. Until then, its loss is withheld.
  bool released = false;
  std::optional<JobId> release_waits_for;  ///< The first job before it that has not ended.
  int steps = 0;
  int beats = 0;
  Epoch epoch = 0;
  Standing standing;  ///< Its phase and step; `saved` is the last recorded save, in any epoch.
  std::vector<NodeName> nodes;  ///< Those that hold its blocks. The first runs the driver.
  NodeName leader;
  std::optional<std::uint32_t> place_in_line;  ///< From 1, among all jobs that wait for nodes.
  std::optional<double> expected_start;        ///< In seconds from now.
  std::string waits_for;                       ///< Why it has no nodes, if it has none.
  double seconds = 0;                          ///< Since it first had nodes.
  std::vector<fit::Iteration> history;
  std::vector<Recovery> recoveries;  ///< One that is under way has 0 `seconds`.
  std::vector<std::string> warnings;
  bool paused = false;
  bool abandoned = false;  ///< It was cancelled because nobody waited for it.
  JobSeal seal = 0;        ///< Only in the reply to Status.
  /// It has ended with a result or a preview, whether or not the nodes have its arrays just now.
  bool has_outcome = false;
  std::optional<ArchiveNews> archive;  ///< If it has one.
  ADHEX_FIELDS(summary, released, release_waits_for, steps, beats, epoch, standing, nodes, leader,
               place_in_line, expected_start, waits_for, seconds, history, recoveries, warnings,
               paused, abandoned, seal, has_outcome, archive)
};

/// What a node has, as it said when it joined.
struct Capacity {
  int threads = 1;
  std::uint64_t memory = 0;  ///< For jobs.
  std::uint64_t free_disk = 0;
  double speed = 1;  ///< Of one thread; 1 is the core that estimated_seconds() has in mind.
  /// The bytes of inputs and results that its disk holds when it is empty, or 0 if that is not
  /// known; and those that it has room for now, give or take a `precision`-th.
  std::uint64_t disk = 0;
  std::uint64_t room = 0;
  static constexpr std::uint64_t precision = 32;
  std::uint64_t yieldable = 0;  ///< The room that third copies would give up beside that.
  std::uint64_t volume = 0;     ///< Equal for nodes that share one disk's room, or else 0.
  /// What removing all its pieces would add to `room`. Other files keep the rest of `disk`.
  std::optional<std::uint64_t> removable;
  std::map<JobId, std::uint64_t> checkpoints;  ///< What each job's have taken from `free_disk`.
  std::uint64_t yieldable_to_saves = 0;        ///< What third copies would add to `free_disk`.
  ADHEX_FIELDS(threads, memory, free_disk, speed, disk, room, yieldable, volume, removable,
               checkpoints, yieldable_to_saves)

  std::uint64_t room_for_saves() const { return free_disk + yieldable_to_saves; }
  /// The same if no job had any.
  std::uint64_t all_room_for_saves() const {
    std::uint64_t bytes = room_for_saves();
    for (const auto& [id, taken] : checkpoints) bytes += taken;
    return bytes;
  }
};

struct NodeStatus {
  Member member;
  Capacity capacity;
  std::uint64_t reserved_memory = 0;
  std::vector<JobId> jobs;  ///< Those that have blocks on it.
  std::string note;         ///< Why it gets less work or none, if it does.
  ADHEX_FIELDS(member, capacity, reserved_memory, jobs, note)
};

struct QueueStatus {
  std::string name;
  std::uint32_t queued = 0;
  std::uint32_t running = 0;
  std::uint32_t held = 0;  ///< Ended, and waiting for release.
  std::uint32_t released = 0;
  ADHEX_FIELDS(name, queued, running, held, released)
};

/// Queues and jobs are those that the caller may read.
struct ClusterStatus {
  NodeName leader;
  std::uint64_t term = 0;
  bool single_machine = false;
  std::vector<NodeName> keepers;
  std::vector<NodeStatus> nodes;
  std::vector<QueueStatus> queues;
  std::vector<JobStatus> jobs;  ///< All that are not released, then the last few that are.
  std::vector<std::string> warnings;
  /// For the operator: jobs that a setback of the records forgot, and whose arrays nodes still
  /// keep.
  std::vector<JobId> forgotten;
  std::optional<ArchiveStatus> archive;
  ADHEX_FIELDS(leader, term, single_machine, keepers, nodes, queues, jobs, warnings, forgotten,
               archive)
};

}  // namespace adhex
