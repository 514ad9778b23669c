// Decides when the archive is read: for a result that a client or the leader misses, for a running
// job that misses a piece, and for every unfinished job once the records have been set back.
#pragma once

#include "archive/cluster/recall.hpp"

namespace adhex::archive {

class Recaller {
 public:
  /// Make it before the scheduler sees the jobs, since it holds some back.
  Recaller(const ClusterContext& context, const Survey& survey);

  /// `done` gets an error if a later try may bring back more.
  void recall(JobId id, Archive::Done done);
  /// Call it several times a second.
  void look();
  /// Why the job waits for the archive, if that fails. With 0, why any does.
  std::optional<std::string> trouble(JobId id) const;

 private:
  struct Need {
    bool is_set_back = false;  ///< It is held back until a try has ended well.
    std::optional<Duration> lacks_since;
    Duration not_before{};
    std::optional<Stamp> tried;
    std::optional<ArchiveError> error;  ///< Of the last try.
    std::unique_ptr<Recall> open;
    std::vector<Archive::Done> waiting;
  };
  void start(JobId id, Need& need, bool iteration_too);

  const ClusterContext& context_;
  const Survey& survey_;
  std::map<JobId, Need> needs_;
  int open_ = 0;
};

}  // namespace adhex::archive
