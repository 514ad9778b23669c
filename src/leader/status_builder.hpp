// What the leader knows, put into the replies of Service::jobs.
#pragma once

#include "leader/lost_results.hpp"
#include "membership/failure_detector.hpp"
#include "placement/fair_share.hpp"

namespace adhex::control {

class StatusBuilder {
 public:
  StatusBuilder(Host& host, const Records& records, const MemberTable& members,
                const FailureDetector& detector, const JobTable& job_table,
                const LostResults& lost_results);

  /// The job's line, without its loss until it is released.
  JobSummary summary(const JobRecord& record) const;
  JobStatus job(const JobRecord& record) const;
  ClusterStatus cluster(const User& user) const;
  /// `queue` is a full name that the user may read.
  jobs::Released released(const User& user, const std::optional<std::string>& queue,
                          JobId after) const;
  /// Why no job can be taken now, if none can.
  std::optional<std::string> too_few_machines() const;

 private:
  JobStatus job(const JobRecord& record, const std::map<JobId, Forecast>& forecasts) const;
  void describe(const LiveJob& live, JobStatus& status) const;
  std::vector<NodeStatus> nodes(const User& user, const Occupancy& occupancy) const;
  QueueStatus queue(const std::string& name, const JobTable::Queue& queue) const;
  std::vector<std::string> warnings() const;

  Host& host_;
  const Records& records_;
  const MemberTable& members_;
  const FailureDetector& detector_;
  const JobTable& job_table_;
  const LostResults& lost_results_;
};

}  // namespace adhex::control
