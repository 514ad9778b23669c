// Copies all of a cluster's jobs to its archive, a few at a time and in turn. It also goes over
// those that are there, slowly, and writes again what has gone missing or is damaged.
#pragma once

#include "archive/cluster/job_copy.hpp"

namespace adhex::archive {

class Copier {
 public:
  /// `opened` is given the name of each folder before anything is written to it.
  Copier(const FolderContext& context, std::function<void(const std::string&)> opened)
      : context_(context), opened_(std::move(opened)) {}

  /// Forgets all that it knew of the archive. `is_complete` is asked of each job that has ended.
  /// Jobs that are only `probably_complete` are compared when no other has to be written.
  void begin(const std::function<bool(JobId)>& is_complete, JobIds probably_complete = {});
  /// Notes which jobs are behind, and starts on some if it `may_write`.
  void look(bool may_write);

  const std::set<JobId>& complete() const { return complete_; }
  bool is_busy_with(JobId id) const { return copies_.contains(id) && copies_.at(id).is_busy(); }
  bool is_busy() const;
  Holding has(JobId id) const;
  /// Fills in how far it is behind, and gives the cause if there is one. An archive that can't be
  /// read may have been deleted, so it is behind for every job.
  std::optional<std::string> describe(ArchiveStatus& status,
                                      std::optional<Duration> unreadable_since) const;

 private:
  void doubt_next();
  void read_back_next();

  const FolderContext& context_;
  std::function<void(const std::string&)> opened_;
  std::map<JobId, JobCopy> copies_;  ///< Of the jobs that are not complete, or are doubted.
  std::set<JobId> complete_;
  JobIds probably_complete_;
  JobId last_seen_ = 0;
  JobId last_started_ = 0;
  JobId last_doubted_ = 0;
  Duration next_doubt_{};
  std::set<JobId> to_read_back_;
  JobId last_read_back_ = 0;
  Duration next_read_back_{};
  Duration next_read_back_of_all_{};
};

}  // namespace adhex::archive
