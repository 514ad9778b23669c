// Frees the folders of jobs that have been removed.
#pragma once

#include "archive/cluster/removals.hpp"

namespace adhex::archive {

class Sweeper {
 public:
  explicit Sweeper(const FolderContext& context);

  /// Learns which folders there are. A late write may have made one again, so repeat it now and
  /// then.
  void list(Archive::Done done);
  /// Call it after the first listing beside this head, and before free(). A folder whose removal
  /// nothing shows is then a forgotten job's.
  void begin_from(const Head& found, const Removals& removals);
  void add(const std::string& folder) { folders_.emplace(job_in(folder), folder); }
  /// Strangers don't count.
  bool has_folder(JobId id) const;
  JobId last_with_a_folder() const { return folders_.empty() ? 0 : folders_.rbegin()->first; }
  bool may_have_folder(JobId id) const { return id <= last_unlisted_ || has_folder(id); }
  /// The listed folders that have had a kept job's id, and are another job's. An earlier release
  /// has given that id again, on records that were rolled back. They are never freed.
  const std::set<std::string>& strangers() const { return strangers_; }

  /// A job that a setback of the records has forgotten is not among them, until it is removed too.
  std::vector<std::string> folders_of_removed() const;
  /// Call it once those removals are recorded, and the archive is known to be this leader's. It
  /// does nothing while it is still busy, and stops at the first error.
  void free(std::vector<std::string> folders);
  /// Of the last try to free one.
  const std::optional<ArchiveError>& error() const { return error_; }

 private:
  void free_next();

  const FolderContext& context_;
  std::unique_ptr<Archive> all_;
  std::set<std::pair<JobId, std::string>> folders_;
  std::set<std::string> strangers_;
  JobId last_unlisted_;  ///< Until the first listing, any job up to this one may have a folder.
  std::vector<std::string> doomed_;
  std::unique_ptr<Archive> freed_;
  std::optional<ArchiveError> error_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
