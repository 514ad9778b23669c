// What the leader knows, put into the replies of Service::jobs.
#pragma once

#include "membership/copy_watch.hpp"
#include "membership/failure_detector.hpp"
#include "placement/fair_share.hpp"
#include "queues/lost_results.hpp"

namespace adhex::leader {

class StatusBuilder {
 public:
  StatusBuilder(Host& host, const Records& records, const membership::MemberTable& members,
                const membership::CopyWatch& copy_watch,
                const membership::FailureDetector& detector, const queues::JobTable& job_table,
                const queues::LostResults& lost_results);

  /// The job's line, without its loss until it is released.
  JobSummary summary(const control::JobRecord& record) const;
  JobStatus job(const control::JobRecord& record) const;
  ClusterStatus cluster(const User& user) const;
  /// `queue` is a full name that the user may read.
  jobs::Released released(const User& user, const std::optional<std::string>& queue,
                          JobId after) const;
  /// Why no job can be taken now, if none can.
  std::optional<std::string> too_few_machines() const;
  /// Whether what is recorded now is on two machines, with its pieces.
  bool saves() const;

 private:
  using Queue = queues::JobTable::Queue;
  /// What is the same for all jobs of a reply.
  struct Common {
    Duration now{};
    std::vector<std::string> warnings;
    std::optional<std::string> too_few_machines;
    bool saves = false;
  };
  Common common() const;
  JobStatus job(const control::JobRecord& record, const Common& common) const;
  void describe(const placement::LiveJob& live, const Common& common, JobStatus& status) const;
  const placement::Forecast& forecast_of(JobId id, Duration now) const;
  std::vector<NodeStatus> nodes(const User& user, const placement::Occupancy& occupancy) const;
  QueueStatus queue(const std::string& name, const Queue& queue) const;
  std::vector<std::string> warnings() const;

  Host& host_;
  const Records& records_;
  const membership::MemberTable& members_;
  const membership::CopyWatch& copy_watch_;
  const membership::FailureDetector& detector_;
  const queues::JobTable& job_table_;
  const queues::LostResults& lost_results_;
  mutable std::map<JobId, placement::Forecast> forecasts_;
  mutable Duration forecasts_until_{};
};

}  // namespace adhex::leader
