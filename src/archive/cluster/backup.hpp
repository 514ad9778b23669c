// Puts a backup of a cluster's records together from its archive, for `records restore`.
//
// A job that has ended comes back as it was. Any other comes back as if it had just been submitted,
// and the leader then has it go on from its last iteration: see recaller.hpp.
#pragma once

#include "archive/cluster/layout.hpp"
#include "archive/entry.hpp"

namespace adhex::archive {

struct Backup {
  ClusterLife life;
  std::uint64_t term = 0;  ///< The highest that a head or a mark of a restore names.
  StoredRecords records;
  std::size_t jobs = 0;
  std::set<JobId> lacking;  ///< The cluster is known to have had them, and they are not in it.
  std::vector<std::string> warnings;
};

/// Runs `work` for each number below `count`, perhaps on several threads.
using ForEach =
    std::function<void(std::size_t count, const std::function<void(std::size_t)>& work)>;

/// Throws a Failure if the archive fails, has no cluster's records, or is of a later release.
Backup read_backup(const ArchiveContents& archive, const ForEach& for_each);

/// An empty object under `cluster_key`, which a restore writes before it takes effect. A later
/// restore then begins above `term`, even if this one's cluster never wrote a head.
std::string restore_mark(std::uint64_t term);

}  // namespace adhex::archive
