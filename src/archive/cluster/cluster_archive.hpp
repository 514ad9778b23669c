// The leader's care for a lasting cluster's archive. docs/cluster-archive.md says what users see.
//
// The archive never votes: nothing is saved or released because of it, or waits for it to be
// written. The records do not say what it has, so a new leader begins from the last head.
#pragma once

#include "archive/cluster/copier.hpp"
#include "archive/cluster/heads.hpp"
#include "archive/cluster/recaller.hpp"
#include "archive/cluster/sweeper.hpp"

namespace adhex::archive {

class ClusterArchive {
 public:
  /// Make it once the cluster's life is known, and before the scheduler sees the jobs.
  ClusterArchive(ClusterContext context, std::uint64_t term);

  /// Why the cluster may not speak of jobs yet, if that is so. One that has never had a job may be
  /// the empty successor of a lost cluster, and would give that one's ids to other jobs.
  std::optional<std::string> obstacle() const;
  /// Whether such a cluster will know in a moment whose archive this is, which its status must say.
  bool awaits_first_look() const;
  /// Why it may not give out an id, if that is so: the archive may have another job under it. A new
  /// leader waits only briefly for an archive that does not answer.
  std::optional<std::string> obstacle_to_new_job() const;
  /// Call it before a job gets its id. No leader can tell that all disks are old copies, so one
  /// that has not read the archive first skips the ids that it may have.
  void make_next_id_safe();
  // See Sweeper.
  void load(const Record& removal) { sweeper_.load(removal); }
  void note_removal(const control::JobRecord& record) { sweeper_.note_removal(record); }
  void recall(JobId id, Archive::Done done) { recaller_.recall(id, std::move(done)); }
  void describe(ClusterStatus& status);
  void describe(JobStatus& status) const;

 private:
  void tick();
  /// A round looks at the heads, writes one, and frees what was removed.
  void begin_round();
  void take_in(const Head& head, const std::vector<std::string>& removed);
  void write_first(Head head);
  void begin_from(const Head& found);
  void disown_copies();
  void stand_back();
  void list_then(Callback listed);
  void end_round(const std::optional<ArchiveError>& error);
  std::vector<std::string> addresses() const;
  /// Changes whenever the head would.
  Hash gist() const;
  Head make_head() const;
  bool has_later_jobs() const;
  std::optional<std::string> trouble() const;
  /// As Sweeper::folders_of_removed(). A restore could still bring those jobs back.
  std::vector<std::string> note_removed();

  ClusterContext context_;
  Heads heads_;
  Sweeper sweeper_{context_};
  Copier copier_{context_, std::bind_front(&Sweeper::add, &sweeper_)};
  Recaller recaller_{context_};
  std::optional<Head> found_;  ///< Until the copier has begun from it.
  bool has_begun_ = false;
  bool is_next_id_safe_ = false;
  bool is_in_round_ = false;
  Hash gist_;               ///< At the start of the last round.
  Duration awaited_until_;  ///< By new jobs, unless the archive answers sooner.
  std::uint64_t gone_ = 0;  ///< JobTable::gone() at the last note_removed().
  std::optional<Duration> has_removed_since_;
  std::optional<Duration> is_unreadable_since_;
  Duration earliest_round_{};
  Duration latest_round_{};
  Duration next_listing_{};
  std::optional<ArchiveError> error_;  ///< Of the last round.
  Lifetime lifetime_;
};

}  // namespace adhex::archive
