// The leader's jobs: their order, their queues, and what is recorded of each. Every change is
// recorded in the order in which it was made.
//
// A job is released when it and all before it in its queue have ended. That follows from the
// recorded states alone, so every leader gives the same order, and a release is never taken back.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/publisher.hpp"
#include "placement/live_job.hpp"
#include "protocol/job_calls.hpp"
#include "queues/forgotten.hpp"
#include "queues/fresh_bytes.hpp"
#include "queues/room.hpp"

namespace adhex::queues {

class JobTable {
 public:
  JobTable(Host& host, control::Recorder& recorder, control::Publisher& publisher,
           Callback changed);

  /// Takes the records in the order of their keys, and ignores those of others and the specs. It
  /// changes none.
  void load(const Record& record);
  /// After all those, and for some jobs long after: see spec_reader.hpp.
  void load_spec(const Record& spec);
  /// The unfinished jobs whose specs have not been loaded.
  const std::set<JobId>& unread() const { return unread_; }
  /// Before the leader serves, for each unfinished job.
  void note_setback(JobId id);
  /// After that and load_spec(). A job of an earlier release begins its
  /// evaluation again in this one's arithmetic. One that nodes can't safely run is refused.
  /// With `may_recall`, a restored fit that can't be upgraded stays as it is until the cluster's
  /// archive has given its iteration back. Call it again then.
  void adopt(JobId id, bool may_recall);
  /// After the last note_setback().
  void finish_loading();

  /// The job that this user's token made, if it is kept.
  const control::JobRecord* find(const std::string& user, const std::string& token) const;
  /// The last job that `token` made, if that was removed lately, and else 0.
  JobId removed_with(const control::Token& token) const;
  /// Whether those two would tell of any token that has made a job after this one.
  bool knows_tokens_after(JobId id) const;
  /// Throws a Failure if a limit leaves no room for it.
  const control::JobRecord& add(const std::string& user, const std::string& token,
                                const std::string& queue, const Job& job, const jobs::Tie& tie);
  /// Writes a large job's parts before add() or resume(). See Recorder::write_ahead().
  std::shared_ptr<const control::Ahead> write_ahead(const std::string& user, const Job& job,
                                                    const jobs::Tie& tie, Callback ready);
  /// Likewise before finish(). Returns whether they are written. If not, `ready` runs once they
  /// are.
  bool write_ahead(placement::LiveJob& live, const Outcome& outcome, Callback ready);
  void pause(placement::LiveJob& live, const Outcome& shown);
  /// Puts `job` in the place of one that lacks its cotangents, whether that is paused or a fault
  /// has ended its pause. Returns false if they differ in more than cotangents.
  bool resume(placement::LiveJob& live, const Job& job);
  /// Keeps the outcome until it is known to be on two machines, and finish() can record it.
  static void conclude(placement::LiveJob& live, Outcome outcome);
  void begin_epoch(placement::LiveJob& live, Placement placement, std::vector<Share> shares);
  /// Unless it `keeps_pass`, the job also gives up all that its unfinished beats have saved.
  void end_epoch(placement::LiveJob& live, Interruption interruption, bool keeps_pass = true);
  /// Returns false if the save is too large to record, in which case the job has been refused.
  /// Unless it is known to be `copied` to two machines, the one before it stays the one shown.
  bool save(placement::LiveJob& live, const Progress& progress, bool copied);
  /// Makes the held save, or the shown one, the one to go on from. No epoch may be active.
  void return_to(placement::LiveJob& live, Progress save);
  /// Unless it has been. Most are replaced within milliseconds, so call it only now and then.
  void record_shown_save(placement::LiveJob& live);
  /// For a single machine, before each save.
  void show_no_save(placement::LiveJob& live);
  /// Begins the recorded count of seconds, unless it has begun.
  void wait_for_holders(placement::LiveJob& live);
  /// Takes what a run has found in place of the guess. It is not recorded.
  void learn(placement::LiveJob& live, const Awake& awake);
  /// Its pieces are on two machines again.
  void show_last_save(placement::LiveJob& live);
  void note_crash(placement::LiveJob& live, const NodeName& node);
  void ask_to_stop(JobId id);
  /// From now on its result is judged with these.
  void accept(JobId id, const Accepted& doubts);
  /// Of a job that is done. Returns whether that is news.
  bool set_lacks_result(JobId id, bool lacks);
  void note_recalled(JobId id);
  /// The job's archive `has` this state, and the job may have `taken_up` from it.
  void note_archived(JobId id, const std::string& has, bool taken_up);
  void warn_of_archive(JobId id, const std::string& warning);
  // These three destroy the LiveJob.
  void finish(JobId id, const Outcome& outcome);
  /// A fit keeps its last iteration as a preview, unless its user has cancelled it.
  void drop(JobId id, JobState state, const std::string& reason);
  /// Cancels a job whose caller has gone.
  void abandon(JobId id);
  void remove(JobId id);
  void remove_forgotten(JobId id);
  /// The next job's id is above `highest`, and above the last restart's. The ids that are skipped
  /// count as forgotten.
  void skip_ids(JobId highest = 0);

  const std::map<JobId, control::JobRecord>& kept() const { return kept_; }
  placement::LiveJobs& live() { return live_; }
  const placement::LiveJobs& live() const { return live_; }
  /// The live jobs that have had nodes. They are few, however long the queues are.
  std::vector<std::reference_wrapper<placement::LiveJob>> started();
  Forgotten& forgotten() { return forgotten_; }
  const Forgotten& forgotten() const { return forgotten_; }
  FreshBytes& fresh_bytes() { return fresh_bytes_; }
  JobId last_id() const { return last_id_; }
  /// How many jobs this leader has dropped or removed.
  std::size_t gone() const { return gone_; }

  struct Queue {
    std::set<JobId> kept;
    std::set<JobId> live;
    std::set<JobId> unread;

    /// All later jobs wait for it. With none, it is the highest id that there can be.
    JobId first_live() const;
  };
  const std::map<std::string, Queue>& queues() const { return queues_; }
  /// The first job before this one in its queue that has not ended.
  std::optional<JobId> release_waits_for(const JobSummary& job) const;
  bool released(const JobSummary& job) const;

  /// What is over and what is garbage, of a job that may be live, ended, removed or yet to come.
  /// If a bit has flipped in its lists of items, nothing is, and the leader resigns.
  control::JobNotice notice(JobId id);
  /// Those of `items` that their jobs' notices call garbage.
  std::vector<ItemId> garbage_among(std::vector<ItemId> items);

  /// Returns false if a bit has flipped in its copy of the job. The leader then resigns, and
  /// records nothing more. The next one reads the job from the records.
  bool check_job(const placement::LiveJob& live);

 private:
  void load_setback(const Record& setback);
  void index(const control::JobRecord& record);
  void seal(const control::JobRecord& ended);
  /// Each change of a job's saves comes between check_items() and this.
  void seal(const placement::LiveJob& live);
  /// Resigns unless the job's lists of items are as they were sealed.
  bool check_items(JobId id);
  static void specify(placement::LiveJob& live, control::SpecRecord spec);
  bool refuse_if_too_large(JobId id, const Record& record);
  void spend(const control::Token& token, JobId id);
  void forget_old_tokens(control::Change& change);
  Record run_record(placement::LiveJob& live);
  void end(control::JobRecord& record, JobState state, std::optional<Record> result);

  // In job_table_held.cpp.
  void hold_or_release(placement::LiveJob& live, const Progress& next, control::Change& change);
  static void give_up_pass(placement::LiveJob& live, control::Change& change);
  static void release_held(placement::LiveJob& live, control::Change& change);
  static void release_shown(placement::LiveJob& live, control::Change& change);

  // In job_table_upgrade.cpp.
  void drop_evaluation(placement::LiveJob& live);
  void upgrade(placement::LiveJob& live);

  Host& host_;
  control::Recorder& recorder_;
  control::Publisher& publisher_;
  Callback changed_;
  JobId last_id_ = 0;
  JobId floor_ = 0;  ///< For the next id, while there is a record keys::restart.
  std::map<JobId, control::JobRecord> kept_;
  std::map<JobId, std::uint64_t> seals_;  ///< The fingerprints of the jobs' lists of items.
  bool has_broken_seal_ = false;
  placement::LiveJobs live_;
  std::set<JobId> started_;
  std::set<JobId> unread_;
  std::map<std::string, Queue> queues_;
  std::map<control::Token, JobId> tokens_;
  /// The tokens of removed jobs, oldest first, against a late copy of their submission.
  std::deque<std::tuple<Duration, control::Token, JobId>> spent_tokens_;
  std::map<control::Token, JobId> last_removed_;
  std::set<JobId> spent_ids_;
  Forgotten forgotten_;
  std::optional<control::Change> setback_;  ///< What records it, once all jobs have noted it.
  Room room_;
  FreshBytes fresh_bytes_{host_};
  std::size_t gone_ = 0;
};

}  // namespace adhex::queues
