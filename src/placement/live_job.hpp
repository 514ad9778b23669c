// What the leader knows of each job that has not ended.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "control/record_parts.hpp"
#include "control/saves.hpp"
#include "placement/job_demand.hpp"

namespace adhex::placement {

/// What a job's archive asks of the rest of the leader: see archive/archived_job.hpp.
struct Archiving {
  bool holds_job = false;     ///< It gets no new epoch: its archive is being read, or it is parked.
  bool holds_result = false;  ///< Its outcome is not recorded yet.
  std::vector<ItemId> items;  ///< They are being archived, so they are not freed.
};

struct LiveJob {
  JobId id = 0;
  std::string user;
  Job job;
  control::Demand demand;
  control::RunRecord run;
  std::optional<Progress> progress;
  control::RecordedSaves saves;
  /// A later save than `progress`, of which a piece was missing. Nothing of it is freed.
  std::optional<Progress> held;

  // Not recorded.
  std::uint64_t job_fingerprint = 0;  ///< See base/fingerprint.hpp.
  Duration aged{};                    ///< The moment at which the times in `run` hold.
  Standing standing;
  Duration driver_heard{};
  /// Since when a long message to or from its driver has been on its way, beyond the time that a
  /// slow link needs. It may lie ahead.
  std::optional<Duration> overdue_since;
  control::Backoff assigning{500ms, 4s};
  Duration assignment_arrived{};  ///< By when the last copy will have, even over a slow link.
  Duration placed_at{};
  Duration saved_at{};    ///< Or placed, if that was later.
  Duration not_before{};  ///< For its next epoch.
  int troubles_in_a_row = 0;
  std::size_t needs_avoided = 0;    ///< It has turned out to need the first so many of those nodes.
  bool needs_doubtful = false;      ///< It does not fit without those that stall or were stuck.
  std::vector<NodeName> stuck_on;   ///< Since its last save.
  std::optional<NodeName> hung_on;  ///< Since its last save.
  NodeName lost_node;               ///< The last that it lost.
  std::optional<std::string> yield;      ///< Why it has been asked to give way, if it has.
  bool starts_saving = false;            ///< A second machine has joined in this epoch.
  std::optional<Placement> destination;  ///< Where it is to go then, if that is settled.
  std::optional<std::string> waits_for;  ///< What for, if it has to wait for nodes.
  std::optional<Outcome> paused;         ///< What it shows, while it waits for its cotangents.
  std::optional<Outcome> outcome;        ///< While that is not known to be on two machines.
  bool lacks_copies = false;             ///< That, or its furthest save, has waited for them.
  bool awaits_input = false;  ///< Its result waits for an input that no sound disk gives.
  bool cramped = false;       ///< A fault has left it with far less memory than it had.
  bool wants_memory = false;  ///< Whether it waits for that.
  bool wants_nodes = false;   ///< Whether too few are up to hold it.
  Duration wants_nodes_since{};
  Duration wants_nodes_until{};  ///< Behind another such job, it is not planned again before this.
  std::optional<Duration> lacks_model_since;  ///< No member has had its version since then.

  Archiving archiving;

  /// Its result's parts, which also serve the outcome of a later epoch.
  std::shared_ptr<const control::Ahead> result_ahead;

  /// Brings the times in `run` up to `now`.
  void age(Duration now);
  double seconds_left() const;
  bool avoids(const NodeName& node) const;
  /// Those of `progress`, of `held`, of the save that is shown, and of one that is being archived.
  std::vector<ItemId> saved_items() const;
  /// That is recorded. It may be null.
  const Progress* furthest_save() const;
  /// The last that was known to be on two machines.
  std::optional<Position> saved_position() const;
  /// A fit's last saved iteration, if it has one.
  std::optional<Outcome> preview() const;
  /// A job that saves nothing would start again from its inputs.
  bool can_yield() const {
    return run.active && !yield && !outcome && job.resources.save_every != 0;
  }
  /// Its workers have freed all that they had, and the wait may be long.
  bool result_waits() const { return outcome && lacks_copies; }
};

using LiveJobs = std::map<JobId, LiveJob>;

/// Counts the work of looking at each job so many times.
void count_walk(const LiveJobs& live_jobs, int times = 1);

}  // namespace adhex::placement
