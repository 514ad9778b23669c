// The leader's care for one job that has an archive. It holds the job back until the archive has
// been read, has saves and the result written, and parks the job when it is told to end.
//
// The archive never votes: what is saved or released on the cluster does not depend on it. A result
// only waits for one try to archive it, and for as long as an error may be passing.
#pragma once

#include "archive/pace.hpp"
#include "archive/restorer.hpp"
#include "archive/surroundings.hpp"

namespace adhex::archive {

class ArchivedJob {
 public:
  ArchivedJob(const Surroundings& around, Dispatch& dispatch, JobId id);

  /// Does what is due. Call it whenever the job has news, and several times a second.
  void look();
  /// For an archive that is written only on call.
  void begin();
  /// Has the job save where it stands, archives that, and ends the job.
  void park();
  /// A check has failed in this epoch, so what its evaluation has saved may hold the same fault.
  void distrust_steps(Epoch epoch);

 private:
  placement::LiveJob* find_live() const { return around_.find_live(id_); }
  void take_up(Restorer::Restored restored);
  /// Whether the archive has a state beyond all that the job has, as after a loss of many nodes.
  bool is_behind(const placement::LiveJob& live) const;
  /// For a job that waits for a piece: its inputs, or a fit's iteration, may be on no node.
  void seek_lost(const placement::LiveJob& live);
  void unpack_inputs();
  void seek_lost_iteration();
  /// If the job's save `is_lost`, any state of the archive's will do.
  void recall(placement::LiveJob& live, bool is_lost);
  void take_recalled(const Restorer::Restored& restored, bool is_lost);
  void start_writer();
  void write_mark(placement::LiveJob& live);
  void go_on(placement::LiveJob& live);
  void go_on_parking(placement::LiveJob& live);
  void probe_if_due();
  void give_up_if_overdue(placement::LiveJob& live);
  void let_result_go(placement::LiveJob& live) const;
  std::optional<Progress> due_save(const placement::LiveJob& live) const;
  bool is_new(const Progress& save) const;
  void write(placement::LiveJob& live, State state);
  /// Calls `done`, with an error unless a second machine has seen the folder.
  void vouch_for(const Writer::Written& written,
                 const std::function<void(const Writer::Written&)>& done);
  void note_failure(const ArchiveError& error, Duration try_began);
  void warn_of_failure(const ArchiveError& error);
  /// Whether the job's end should wait for another try.
  bool is_worth_trying() const;
  void warn(const std::string& warning) const;

  const Surroundings& around_;
  JobId id_;
  ArchiveUse::Keeps keeps_;
  Couriers couriers_;
  /// A large write may hang for minutes before it fails, so a notice sends probes beside it.
  Couriers probe_couriers_;
  std::shared_ptr<void> probe_;
  Duration next_probe_{};
  Shelf shelf_;
  Pace pace_;
  std::optional<Restorer> restorer_;
  std::optional<Shelf> earlier_shelf_;
  std::optional<Restorer> earlier_restorer_;
  std::optional<Restorer> recaller_;
  std::shared_ptr<void> unpacking_;
  bool is_recalling_ = false;
  Duration next_search_{};       ///< For lost pieces.
  std::map<Rank, int> recalls_;  ///< How often it has tried to bring back each state.
  std::optional<Writer> writer_;
  std::optional<Stamp> origin_;
  std::shared_ptr<void> witness_search_;
  bool has_witness_ = false;
  bool is_restored_ = false;
  bool is_busy_ = false;  ///< With a write, or with the listing that a Writer starts from.
  bool has_inputs_ = false;
  bool has_result_ = false;
  bool is_ending_ = false;  ///< The job has a result, or is being parked.
  bool parks_ = false;
  Duration parks_since_{};
  Rank reached_;              ///< The archive is known to have come this far.
  Rank inherited_;            ///< By its names, it had come this far under earlier leaders.
  std::string reached_text_;  ///< Empty if it has no save.
  std::optional<ArchiveError> error_;  ///< Of the last try.
  bool has_warned_ = false;            ///< Since the last write that went well.
  bool has_flaw_ = false;              ///< That write gave cause for a warning all the same.
  int failures_in_ending_ = 0;
  std::optional<Duration> failing_since_;
  Duration failed_{};  ///< When the last try did.
  int distrusts_ = 0;  ///< So far.
  bool is_marking_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
