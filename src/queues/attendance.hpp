// Cancels the jobs whose callers have gone. A caller attends a job by waiting for it.
//
// It counts its own ticks and not the clock, so a leader that was held up, or is new, blames no
// caller for that time.
#pragma once

#include <map>

#include "queues/job_table.hpp"

namespace adhex::queues {

class Attendance {
 public:
  Attendance(Host& host, JobTable& job_table);

  void hear(JobId id) { absent_.erase(id); }

 private:
  void tick();

  JobTable& job_table_;
  std::map<JobId, Duration> absent_;
  Lifetime lifetime_;
};

}  // namespace adhex::queues
