// The leader's care for a lasting cluster's archive. docs/cluster-archive.md says what users see.
//
// The archive never votes: nothing is saved or released because of it, or waits for it to be
// written. It has what all of its kept folders have: see survey.hpp.
#pragma once

#include "archive/cluster/recaller.hpp"

namespace adhex::archive {

class ClusterArchive {
 public:
  /// Make it once the cluster's life is known, and before the scheduler sees the jobs.
  ClusterArchive(ClusterContext context, std::uint64_t term);

  /// Why the cluster may not speak of jobs yet, if that is so. One that has never had a job may be
  /// the empty successor of a lost cluster, and would give that one's ids to other jobs.
  std::optional<std::string> obstacle() const;
  /// Whether such a cluster will know in a moment whose archive this is, which its status must say.
  bool awaits_first_look() const { return survey_.is_beginning() && obstacle().has_value(); }
  /// Why it may not give out an id, if that is so: the archive may have another job under it. A new
  /// leader waits only briefly for an archive that does not answer.
  std::optional<std::string> obstacle_to_new_job() const;
  // See Removals.
  void load(const Record& removal) { removals_.load(removal); }
  void note_removal(const control::JobRecord& record);
  void recall(JobId id, Archive::Done done) { recaller_.recall(id, std::move(done)); }
  void describe(ClusterStatus& status);
  void describe(JobStatus& status) const;

 private:
  void tick();
  /// It is false unless one of the kept folders is shared.
  bool holds_for_all(const std::function<bool(const ClusterFolder&)>& holds) const;
  void note_doubt();
  std::optional<std::string> trouble() const;
  std::string has(JobId id) const;

  ClusterContext context_;
  Removals removals_{context_.recorder};
  Survey survey_;
  Recaller recaller_{context_, survey_};
  std::optional<Duration> doubted_since_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
