// What the leader knows of each job that has not ended.
//
// The JobTable owns each LiveJob, and it alone changes the job's state:
//
//   from                          to               when
//   queued, between_epochs        running          an epoch begins
//   running                       paused           its driver asks for cotangents
//   paused                        running          its caller has sent them
//   running                       finishing        its driver has sent the outcome
//   running, paused, finishing    between_epochs   the epoch ends
//
// A job may end in any state, which destroys its LiveJob. Other parts of the leader keep notes on
// the job, each in a struct below that names its writer. Only the turn is recorded, so a new
// leader begins without the others, and nothing that must be right may depend on one.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "control/record_parts.hpp"
#include "control/saves.hpp"
#include "placement/job_demand.hpp"

namespace adhex::queues {
class JobTable;
}

namespace adhex::placement {

/// How the leader stands with the driver of the job's last epoch. Epochs writes it.
struct Contact {
  explicit Contact(Duration now = {}) : placed_at(now), heard(now) { assigning.restart(now); }

  Duration placed_at;
  Duration heard;
  control::Backoff assigning{500ms, 4s};
  Duration assignment_arrived{};  ///< By when the last copy will have, even over a slow link.
  /// Since when a long message to or from the driver has been on its way, beyond the time that a
  /// slow link needs. It may lie ahead.
  std::optional<Duration> overdue_since;
  /// Where the job was so long ago that the nodes' offers show what it had written by then, and the
  /// place that is next to count as that.
  Position offered;
  Position next_offered;
  Duration next_offered_at{};
  /// Whether the disks have room for its saved steps. A new leader must find that out again.
  enum class RoomForSteps : std::uint8_t { awaited, found, from_the_start };
  RoomForSteps room_for_steps = RoomForSteps::awaited;
};

/// What has gone wrong with the job lately. Epochs writes it.
struct Troubles {
  int in_a_row = 0;                 ///< Since its last save, as are the next two.
  std::vector<NodeName> stuck_on;   ///< The nodes on which it got nowhere.
  std::optional<NodeName> hung_on;  ///< The node on which a computation never ended.
  NodeName lost_node;               ///< The last that it lost.
  Duration not_before{};            ///< For its next epoch.
  bool lacks_copies = false;  ///< Its outcome, or its furthest save, has waited for second copies.
  bool awaits_input = false;  ///< Its outcome waits for an input that no sound disk gives.
};

/// An end of the job's epoch that the leader has asked for. Epochs writes it, and it lasts until
/// the next epoch begins. One without a deadline is called off if the job can't save.
struct Move {
  enum class Step : std::uint8_t {
    none,
    to_save,  ///< A second machine has joined, so the job is to save and go on with both.
    ordered,  ///< The driver is to end the epoch at its next save.
  };
  Step step = Step::none;
  std::string cause;                     ///< Once it is ordered.
  std::optional<Placement> destination;  ///< Where the job is to go, if that is settled.
  std::optional<Duration> deadline;      ///< By then the epoch ends, saved or not.

  bool is_asked() const { return step != Step::none; }
  bool is_ordered() const { return step == Step::ordered; }
};

/// Why the job has no epoch, and what it has settled for. The Scheduler writes it.
struct Waiting {
  enum class Want : std::uint8_t {
    nothing,
    machines,  ///< That other jobs hold, or their memory.
    nodes,     ///< Too few are up to hold it.
    disks,     ///< Room on them.
  };
  std::optional<std::string> reason;  ///< What it waits for, in words that follow "waits for".
  Want want = Want::nothing;
  Duration wants_nodes_since{};
  Duration planned_until{};  ///< Behind a job that was passed over, it is not planned before this.
  Duration first_since = Duration::max();     ///< Of its user's jobs that wait to start.
  std::optional<Duration> lacks_model_since;  ///< No member has had its version since then.
  /// It needs the first so many of the nodes that it avoids. A change of that list resets this.
  std::size_t needs_avoided = 0;
  bool needs_doubtful = false;  ///< It does not fit without the nodes that stall or were stuck.
  bool cramped = false;         ///< A fault has left it with far less memory than it had.
  bool is_heir = false;         ///< Other jobs give up their turns for it, so it goes first.
};

/// The threads that a large job takes. See units.hpp.
struct Unit {
  double least = 1;
  double most = 1;  ///< With more it would be no quicker.
  Share machine;    ///< For which they hold, in a cluster of so many.
  std::size_t cluster = 0;
  /// Those whose memory it needs. With few blocks, `least` is less than their threads.
  std::size_t machines = 1;
};

/// A job's time on its machines, through faults and moves. The Scheduler writes it. See turns.hpp.
struct Turn {
  std::optional<Duration> began;
  std::optional<Duration> idle_since;
  std::optional<Duration> ending_since;  ///< It has seemed to be about to end since then.
  std::array<JobId, 2> passed{};         ///< The first large and small jobs in line, as it began.
  Duration waited{};                     ///< As its user's next job, before it began.
  bool is_later = false;                 ///< Than its first.
  std::optional<double>
      resized_to;            ///< Its epoch is to end, and the next gets at least these threads.
  Duration planned_until{};  ///< Since it found no plan of another size.
  int vain_resizes = 0;      ///< In a row, after which it had as many nodes as before.
  bool was_given = false;    ///< By a job that stopped for it.
  std::optional<JobId> given_to;  ///< Its turn has ended for that job, behind which it waits.
  /// What it was waiting for by then, if it computed nothing, and until that may have come.
  enum class Idled : std::uint8_t { no, for_caller, for_disks };
  Idled idled = Idled::no;
  std::size_t fewest_nodes = SIZE_MAX;  ///< That were up while it idled.

  /// What a new leader needs to judge it alike, and the way back.
  control::TurnRecord to_record(Duration now) const;
  static Turn from_record(const control::TurnRecord& record, Duration now);
};

/// What a job's archive asks of the rest of the leader. Its ArchivedJob writes it.
struct Archiving {
  bool holds_job = false;     ///< It gets no new epoch: its archive is being read, or it is parked.
  bool holds_result = false;  ///< Its outcome is not recorded yet.
  std::vector<ItemId> items;  ///< They are being archived, so they are not freed.
};

class LiveJob {
 public:
  enum class State : std::uint8_t {
    queued,          ///< It has never had nodes.
    running,         ///< In this state and the next two, it has an active epoch.
    paused,          ///< It waits for its caller's cotangents.
    finishing,       ///< It has an outcome, which is not yet known to be on two machines.
    between_epochs,  ///< After a fault, or in a move.
  };

  JobId id = 0;
  std::string user;

  // These are recorded.
  Job job;
  control::Demand demand;
  control::RunRecord run;
  std::optional<Progress> progress;
  control::RecordedSaves saves;
  /// A later save than `progress`, of which a piece was missing. Nothing of it is freed.
  std::optional<Progress> held;
  /// The whole of the save that `run.shown` names. It is recorded only if that lasts.
  std::optional<Progress> shown_save;
  bool is_shown_save_recorded = false;

  std::uint64_t job_fingerprint = 0;  ///< See base/fingerprint.hpp.
  Duration aged{};                    ///< The moment at which the times in `run` hold.
  double own_seconds = 0;             ///< Those that this leader has seen it compute.
  Duration saved_at{};                ///< Or placed, if that was later.
  Standing standing;                  ///< As its driver last told.

  Contact contact;
  Troubles troubles;
  Move move;
  Waiting waiting;
  Turn turn;
  mutable std::optional<Unit> unit;  ///< unit_of() keeps it.
  Archiving archiving;

  State state() const;
  /// What it shows while it is paused.
  const std::optional<Outcome>& paused() const { return paused_; }
  /// It has one while it is finishing.
  const std::optional<Outcome>& outcome() const { return outcome_; }
  /// Stops the node if the state and the notes contradict each other.
  void check() const;

  /// Brings the times in `run` up to `now`.
  void age(Duration now);
  double seconds_left() const;
  bool avoids(const NodeName& node) const;
  /// Those of `progress`, of `held`, of the save that is shown, and of one that is being archived.
  std::vector<ItemId> saved_items() const;
  /// That is recorded. It may be null.
  const Progress* furthest_save() const;
  /// The save that is shown in place of the furthest, if it is further on than `position`.
  const Progress* shown_save_beyond(const Position& position) const;
  /// The last that was known to be on two machines.
  std::optional<Position> saved_position() const;
  /// A fit's last saved iteration, if it has one.
  std::optional<Outcome> preview() const;
  /// Whether it could stop at a save. Any other job would lose work if it gave up its nodes.
  bool can_save() const { return job.resources.save_every != 0 && !standing.cannot_save; }
  bool can_yield() const { return run.active && !move.is_ordered() && !outcome_ && can_save(); }
  /// Whether it can still be given a deadline.
  bool can_be_forced() const { return run.active && !move.deadline && !outcome_; }
  /// How long a job that must leave waits for a save, where nothing else sets the time.
  Duration patience(Duration now) const;
  /// Its workers have freed all that they had, and the wait may be long.
  bool result_waits() const { return outcome_ && troubles.lacks_copies; }

 private:
  friend class queues::JobTable;

  void begin_epoch(Placement placement, std::vector<Share> shares, Duration now);
  void pause(const Outcome& shown);
  void resume();
  void conclude(Outcome outcome);
  void end_epoch(Interruption interruption);

  std::optional<Outcome> paused_;
  std::optional<Outcome> outcome_;
  /// Its result's parts, which also serve the outcome of a later epoch.
  std::shared_ptr<const control::Ahead> result_ahead_;
};

/// Only what the job has shown of its band, so that a plan holds for the rest of the job.
Circumstances band_of(const LiveJob& live);

using LiveJobs = std::map<JobId, LiveJob>;

/// Counts the work of looking at each job so many times.
void count_walk(const LiveJobs& live_jobs, int times = 1);

}  // namespace adhex::placement
