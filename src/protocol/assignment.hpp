// The leader gives a job to nodes for one epoch. Every recovery, and every move, is a new epoch
// with a new driver that starts from the job's recorded Progress.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/outcome.hpp"
#include "protocol/pause.hpp"

namespace adhex {

/// What one node gives to the job.
struct Share {
  std::uint64_t memory = 0;  ///< Already within the job's memory_per_node.
  std::uint64_t disk = 0;
  int threads = 1;
  /// What it could give to a lost node's blocks as well; 0 if a spare or the headroom would.
  std::uint64_t most_memory = 0;
  bool unused = false;  ///< Holds its place in stored records.
  ADHEX_FIELDS(memory, disk, threads, most_memory, unused)
};

/// Why the epoch before ended.
struct Interruption {
  std::string cause;
  Standing standing;  ///< The last that the leader heard.
  double seconds_ago = 0;
  bool unused = false;  ///< Holds its place in stored records.
  Epoch epoch = 0;
  bool is_move = false;  ///< The leader asked for it, and nothing has failed.
  ADHEX_FIELDS(cause, standing, seconds_ago, unused, epoch, is_move)
};

/// An unfinished job's timeline, as far as it went. See timeline/copies.hpp.
struct TimelineCopy {
  JobId job = 0;
  Epoch epoch = 0;
  double seconds = 0;
  Bytes packed;
  ADHEX_FIELDS(job, epoch, seconds, packed)

  bool is_later_than(const TimelineCopy& other) const {
    return std::pair(epoch, seconds) > std::pair(other.epoch, other.seconds);
  }
};

struct Assignment {
  JobId id = 0;
  Epoch epoch = 0;
  Job job;
  Placement placement;        ///< Every node has a block. The first node runs the driver.
  std::vector<Share> shares;  ///< For each of the placement's nodes.
  std::optional<Progress> progress;
  /// The ends of the epochs since `progress` was recorded, oldest first.
  std::vector<Interruption> interruptions;
  double seconds_so_far = 0;  ///< Since the job first had its inputs on its nodes.
  bool single_machine = false;
  Duration silence{};  ///< How long a node may be silent before it is suspected.
  Pause pause = Pause::none;
  bool temporary = false;         ///< The cluster's nodes and disks never come back.
  double waited_for_holders = 0;  ///< Seconds, in earlier epochs.
  /// The records were set back since `progress`, so what that needs may rightly have been freed.
  bool set_back = false;
  bool was_removed = false;  ///< In records that were set back. So may its inputs have been.
  std::optional<Duration> archive_period;  ///< See ArchiveUse.
  TimelineCopy timeline;                   ///< Of the earlier epochs.
  /// A saved step might take the room of its result, and is never given up. So it saves none.
  bool withholds_steps = false;
  ADHEX_FIELDS(id, epoch, job, placement, shares, progress, interruptions, seconds_so_far,
               single_machine, silence, pause, temporary, waited_for_holders, set_back, was_removed,
               archive_period, timeline, withholds_steps)
};

/// Why a driver can't go on in its epoch.
struct Trouble {
  /// `witness` has heard nothing from `suspect`. Either may be the one at fault, or the link.
  struct Silence {
    NodeName witness;
    NodeName suspect;
    bool loses_ghosts = false;  ///< The suspect is heard, but its ghosts never arrive.
    ADHEX_FIELDS(witness, suspect, loses_ghosts)
  };
  std::string cause;
  std::vector<Silence> silences;
  /// A check failed, a computation hung, or memory ran out. A new epoch may repair that; if it
  /// keeps happening, the job is refused.
  bool unsound = false;
  std::optional<NodeName> out_of_memory;  ///< Where that happened.
  std::optional<NodeName> failed_on;      ///< Where a check failed or a computation hung, if known.
  bool hung = false;
  /// The last beat that was running, or else the next to run. A save of any later beat shows that
  /// the job has got past this trouble.
  Position last_beat;
  /// The beat had gone on from a save, in which the fault may have come from another machine.
  bool may_be_inherited = false;
  bool spares_saves = false;  ///< The fault that failed the check came after the last save.
  ADHEX_FIELDS(cause, silences, unsound, out_of_memory, failed_on, hung, last_beat,
               may_be_inherited, spares_saves)

  /// Whether something was found to have been computed, stored or sent wrongly.
  bool is_failed_check() const { return unsound && !out_of_memory && !hung; }
};

/// What a job's driver knows of it.
struct RunningJob {
  JobId job;
  Epoch epoch;
  Standing standing;
  std::optional<double> seconds;  ///< Of the job, in all its epochs, once it has been loaded.
};

}  // namespace adhex
