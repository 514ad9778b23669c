// One try to bring back from the archive what the cluster lacks of one job.
//
// Inputs and results return under their own names. A fit's iteration gets new ones, as in a run:
// the archive's may be earlier than the fit's last, and its old names are then garbage for good.
#pragma once

#include "archive/cluster/survey.hpp"
#include "archive/restorer.hpp"

namespace adhex::archive {

class Recall {
 public:
  struct Wish {
    bool iteration_too = false;  ///< The job must be held back meanwhile.
    std::optional<Stamp> tried;  ///< It does not go back to this iteration again.
  };
  /// Without an error, the cluster has all that the archive can give. `tried` is for the next try.
  using Done =
      std::function<void(const std::optional<ArchiveError>&, const std::optional<Stamp>& tried)>;
  /// It starts soon. `done` may destroy it.
  Recall(const ClusterContext& context, const Survey& survey, JobId id, const Wish& wish,
         Done done);

 private:
  void begin();
  /// `needed` has the job's result, or a fit's last iteration.
  void search(std::shared_ptr<const Job> job, const Manifest& needed);
  void find_folders();
  /// `error` is that of the folder before.
  void try_next_folder(const std::optional<ArchiveError>& error = {});
  void unpack(const std::shared_ptr<const Entry>& entry, bool& lacks, const Callback& go_on);
  void unpack_computed();
  void take_up(const Restorer::Restored& restored);
  void end(const std::optional<ArchiveError>& error = {});

  const ClusterContext& context_;
  const Survey& survey_;
  JobId id_;
  Wish wish_;
  Done done_;
  control::JobRecord record_;
  std::pair<Epoch, std::uint32_t> searched_save_;
  bool lacks_inputs_ = false;
  bool lacks_computed_ = false;
  std::shared_ptr<const Job> job_;
  std::vector<std::shared_ptr<ClusterFolder>> folders_;
  std::size_t next_folder_ = 0;
  std::optional<ArchiveError> error_;  ///< The first. What has failed may have a later iteration.
  std::optional<JobFolder> folder_;
  std::optional<Restorer> restorer_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
