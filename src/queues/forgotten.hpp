// The jobs that a setback of the records has forgotten. Nodes keep their arrays until the operator
// removes each job by its id, so that restoring newer records brings the results back. Likewise
// they keep the precious items that any other job had by then, until that job is removed.
#pragma once

#include <set>

#include "control/recorder.hpp"

namespace adhex::queues {

class Forgotten {
 public:
  Forgotten(Host& host, control::Recorder& recorder)
      : host_(host), recorder_(recorder), since_(host.now()) {}

  void load(const Record& record);
  /// Call it first. Early releases kept no such record, but their ids show a setback.
  void infer_from(JobId last_id);
  /// An id above all that other copies of these records can have given. `known` is the last id, and
  /// `clock` the record keys::restart.
  JobId floor_after_restart(JobId known, JobId clock);
  /// Returns the record of a setback, before which the last id was `known`. The nodes may
  /// have seen later ids and epochs, so those up to last_id() and skipped() are never used.
  /// Each job of the replaced records that is not `kept` is forgotten, whatever its id.
  /// `floor` is floor_after_restart(), or 0.
  Record add(const Record& setback, JobId known, JobId floor,
             const std::map<JobId, control::JobRecord>& kept);
  /// Records a gap from the id `known` to above `highest`, and erases keys::restart. Returns the
  /// gap's end, which is the new last id.
  JobId add_gap(JobId known, JobId highest);
  /// Takes over the gaps of other records, and skips `terms`. The next add_gap() records that.
  void pass(const control::ForgottenRecord& other, std::uint64_t terms);
  void note_archive_folders(const control::ArchiveFolders& folders);
  JobId last_id() const { return recorded_.ranges.empty() ? 0 : recorded_.ranges.back().second; }
  /// 0 for a job that came after the last setback.
  Epoch skipped(JobId id) const { return id <= last_id() ? recorded_.skipped : 0; }
  /// Ends every epoch of these records, and none that follows another setback.
  Epoch last_fence() const;
  bool contains(JobId id) const { return recorded_.contains(id); }
  /// Whether a jump has passed this id, and nothing shows that any job has had it.
  bool is_only_skipped(JobId id) const { return contains(id) && !noticed_.contains(id); }
  const control::ForgottenRecord& recorded() const { return recorded_; }
  /// Whether a setback is known to have brought this job back after its inputs were given up.
  bool was_removed(JobId id) const { return recorded_.removed.contains(id); }
  /// Whether a restore has replaced records that had this result, or a later one of its job.
  bool has_taken_back(const control::JobRecord& ended) const;
  /// These jobs, which are not kept, are forgotten from now on.
  void name(const std::set<JobId>& ids);
  void remove(JobId id);
  /// An incomplete job holds back no input any more.
  void give_up_inputs(JobId id);

  /// A node has been found to hold arrays of this job, which may be any job.
  void notice(JobId id);
  /// The forgotten and incomplete jobs that the replaced records had, and the forgotten ones of
  /// which this leader has noticed arrays.
  const std::set<JobId>& noticed() const { return noticed_; }
  /// Nothing says which inputs those jobs name, so meanwhile none is freed.
  bool may_name_inputs() const;

 private:
  JobId jump_above(JobId known, JobId other);

  Host& host_;
  control::Recorder& recorder_;
  Duration since_;
  control::ForgottenRecord recorded_;
  std::set<JobId> noticed_;
};

}  // namespace adhex::queues
