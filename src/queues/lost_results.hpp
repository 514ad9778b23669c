// Which finished jobs have lost every copy of an array. That is recorded, since a new leader can't
// find it out while a node is silent. No piece is freed because of it: the machine with the last
// copy may yet come back.
#pragma once

#include <set>

#include "control/local_services.hpp"
#include "queues/job_table.hpp"
#include "queues/result_reader.hpp"

namespace adhex::queues {

class LostResults {
 public:
  LostResults(Host& host, ResultReader& results, control::LocalServices& services,
              JobTable& job_table);

  /// For a cluster with an archive. It is called for a result of which a piece is not found, and
  /// for any other ended job that keeps arrays. Its `done` is told whether all has been brought
  /// back that ever can be.
  using Recall = std::function<void(JobId, std::function<void(bool)> done)>;
  void recall_by(Recall recall) { recall_ = std::move(recall); }

  /// Goes through all finished jobs soon. Call it when the members have changed, or a copy was
  /// found damaged.
  void look_at_all_soon();
  /// `done` runs once the answer is known, or after a moment if a node is slow to give it.
  void look_at(JobId id, Callback done);
  /// Shows a job as refused if it is stranded, or is done but its result is gone.
  JobSummary correct(JobSummary summary) const;
  /// For `adhex status`: of lost results, and of those that only the archive has.
  std::vector<std::string> warnings() const;

 private:
  void look(JobId id, const Callback& done, bool has_recalled = false);
  void look_after(JobId last);
  /// A copy may return with no change of the members, so the lost results are looked at in turn.
  void look_at_lost_after(JobId last);
  void bring_back(JobId id, const Callback& done);

  Host& host_;
  ResultReader& results_;
  control::LocalServices& services_;
  JobTable& job_table_;
  Recall recall_;
  // As the jobs' records have it. Both may name jobs that have been removed.
  std::set<JobId> lost_;
  std::set<JobId> unrecalled_;
  int pieces_asked_ = 0;  ///< By the last look.
  bool looking_ = false;  ///< Through all jobs.
  bool look_again_ = false;
  Lifetime lifetime_;
};

}  // namespace adhex::queues
