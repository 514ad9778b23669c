// What the leader knows of each job that has not ended.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/saves.hpp"
#include "placement/job_demand.hpp"

namespace adhex::placement {

struct LiveJob {
  JobId id = 0;
  std::string user;
  Job job;
  control::Demand demand;
  control::RunRecord run;
  std::optional<Progress> progress;
  control::RecordedSaves saves;

  // Not recorded.
  Duration aged{};  ///< The moment at which the times in `run` hold.
  Standing standing;
  Duration driver_heard{};
  control::Backoff assigning{500ms, 4s};
  Duration placed_at{};
  Duration saved_at{};    ///< Or placed, if that was later.
  Duration not_before{};  ///< For its next epoch.
  int troubles_in_a_row = 0;
  std::set<NodeName> out_of_memory_on;
  bool avoiding = false;                 ///< Those nodes, unless it has turned out to need them.
  NodeName lost_node;                    ///< The last that it lost.
  std::optional<std::string> yield;      ///< Why it has been asked to give way, if it has.
  std::optional<Placement> destination;  ///< Where it is to go then, if that is settled.
  std::optional<std::string> waits_for;  ///< What for, if it has to wait for nodes.
  std::optional<Outcome> paused;         ///< What it shows, while it waits for its cotangents.
  bool wants_memory = false;             ///< Whether it waits for that.
  bool wants_nodes = false;              ///< Whether too few are up to hold it.
  Duration wants_nodes_since{};

  /// Brings the times in `run` up to `now`.
  void age(Duration now);
  double seconds_left() const;
  /// A fit's last saved iteration, if it has one.
  std::optional<Outcome> preview() const;
  /// A job that saves nothing would start again from its inputs.
  bool can_yield() const { return run.active && !yield && job.resources.save_every != 0; }
};

using LiveJobs = std::map<JobId, LiveJob>;

}  // namespace adhex::placement
