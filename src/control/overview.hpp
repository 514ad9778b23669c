// What the leader knows, put into the replies of Service::jobs.
#pragma once

#include "control/inventory.hpp"
#include "control/line.hpp"
#include "control/node_settings.hpp"
#include "control/watch.hpp"

namespace adhex::control {

class Overview {
 public:
  Overview(Host& host, const NodeSettings& settings, const Records& records, const Roster& roster,
           const Watch& watch, const JobBook& book, const Inventory& inventory);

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
  QueueStatus queue(const std::string& name, const JobBook::Queue& queue) const;
  std::vector<std::string> warnings() const;

  Host& host_;
  const NodeSettings& settings_;
  const Records& records_;
  const Roster& roster_;
  const Watch& watch_;
  const JobBook& book_;
  const Inventory& inventory_;
};

}  // namespace adhex::control
