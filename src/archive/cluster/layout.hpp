// Where things lie in a lasting cluster's archive. docs/cluster-archive.md describes it.
//
// Each job has a folder like that of a run, whose entries also hold the job's records. A *head*
// holds what belongs to no job. So the backup of the records is never written whole.
#pragma once

#include <variant>

#include "archive/entry.hpp"
#include "control/stored.hpp"

namespace adhex::archive {

/// The key of the heads. The jobs' folders are below it.
inline const std::string cluster_key = "cluster";
/// The key under which the folders of this life's jobs are listed.
std::string jobs_key(std::uint64_t life);
/// Two sides of forked records may give one id to two jobs, so the name says more than the id.
std::string folder_of(const control::JobRecord& record);
/// 0 for a name that adhex did not make.
JobId job_in(const std::string& folder);

/// Release 0.4.0 wrote none with the inputs of a job that had ended.
std::optional<control::JobRecord> record_in(const Entry& entry, JobId id);
/// Whether the job was unfinished again after this end, since the records had been set back.
bool outranks(const Entry& inputs, const Stamp& end, JobId id);

struct HeadName {
  std::uint64_t term = 0;  ///< Of the leader that wrote it.
  std::uint64_t serial = 0;
  std::uint64_t life = 0;
  auto operator<=>(const HeadName&) const = default;

  std::string text() const;
  /// Also takes the name that an unfinished put has left.
  static std::optional<HeadName> parse(const std::string& text);
};
/// The whole ones, the latest first.
std::vector<HeadName> heads_among(const std::vector<std::string>& names);

/// Ids mostly follow each other, so they are held as ranges.
struct JobIds {
  std::vector<std::pair<JobId, JobId>> ranges;  ///< As in control::ForgottenRecord.
  ADHEX_FIELDS(ranges)

  /// `id` is above all that it has.
  void append(JobId id);
  bool contains(JobId id) const;
};

/// Tells whether some jobs have the same ends in other records. To keep heads small, it has one sum
/// for each run of ids.
struct EndSums {
  std::map<JobId, std::uint64_t> sums;
  ADHEX_FIELDS(sums)

  void add(const control::JobRecord& record);
  /// It may be false for another job's sake.
  bool agree_on(JobId id, const EndSums& other) const;
};

struct Head {
  ClusterLife life;
  JobId last_id = 0;
  JobIds kept;
  JobIds complete;  ///< They have ended, and the archive has all of them.
  control::ForgottenRecord forgotten;
  std::vector<std::string> addresses;  ///< Of some nodes that were up, by which it can be found.
  std::set<std::string> strangers;     ///< See Sweeper::strangers().
  EndSums ends;                        ///< Of the `complete` jobs.
  ADHEX_FIELDS(life, last_id, kept, complete, forgotten, addresses, strangers, ends)

  bool has_removed(JobId id) const {
    return id <= last_id && !kept.contains(id) && !forgotten.contains(id);
  }
  /// Whether its records have got past this id, and not by a setback.
  bool has_given(JobId id) const {
    return id <= last_id && (kept.contains(id) || forgotten.is_in_gap(id) ||
                             !forgotten.is_in_range(id) || forgotten.removed.contains(id));
  }
};

std::vector<Bytes> to_object(const Head& head);
std::variant<Head, ArchiveError> from_object(const Bytes& object, const HeadName& name);

/// The latest that is sound. Throws a Failure if the archive fails, or is of a later release.
std::optional<Head> latest_head(const ArchiveContents& archive);

}  // namespace adhex::archive
