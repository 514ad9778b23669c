// Looks for a copy of each piece that the kept jobs need, one job at a time.
#pragma once

#include <set>

#include "control/local_services.hpp"
#include "queues/job_table.hpp"
#include "queues/result_reader.hpp"

namespace adhex::leader {

class PieceSearch {
 public:
  PieceSearch(Host& host, control::LocalServices& services, const queues::JobTable& job_table,
              queues::ResultReader& results)
      : host_(host), services_(services), job_table_(job_table), results_(results) {}

  /// Gets the first job of which no node that answers has some piece, if there is such a job.
  using Done = std::function<void(std::optional<JobId>)>;
  /// It does nothing while a search is under way.
  void begin(Done done);

 private:
  void search_after(JobId last);
  std::set<ItemId> saved_ids(JobId id) const;
  void search_saves(JobId id, const std::set<ItemId>& left);
  void end_job(JobId id, bool has_all);

  Host& host_;
  control::LocalServices& services_;
  const queues::JobTable& job_table_;
  queues::ResultReader& results_;
  Done done_;
  Lifetime lifetime_;
};

}  // namespace adhex::leader
