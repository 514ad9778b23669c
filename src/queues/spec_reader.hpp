// Reads the specs of a new leader's unfinished jobs, a page at a time. Long queues have hundreds of
// megabytes of them. So the leader serves once it has those of the jobs that have begun, and reads
// the others meanwhile, first those that somebody waits for.
//
// Until its spec is read, a LiveJob has no `job` and no `demand`. It is not started, changed or
// ended, so its spec stays as it is in the records.
#pragma once

#include <deque>
#include <set>
#include <string>

#include "control/backlog.hpp"
#include "queues/job_table.hpp"

namespace adhex::queues {

class SpecReader {
 public:
  struct Listeners {
    Callback can_serve;  ///< Runs once.
    std::function<void(JobId)> has_read;
    /// A spec is damaged, and nothing more is read.
    std::function<void(const std::string&)> failed;
  };
  SpecReader(Host& host, Records& records, JobTable& job_table, Listeners listeners);

  /// Once the table has all other records.
  void start();
  /// Once the leader serves.
  void read_the_rest() { read_next(); }
  /// Whether the job's spec is still to be read. If so, it is read next.
  bool awaits(JobId id);
  /// The same for all jobs of the queue, but they take their turns with others that are awaited.
  bool awaits_any_of(const std::string& queue, JobId up_to);

 private:
  /// The jobs from `first` to before `end`, whose keys all start with `prefix`.
  struct Page {
    JobId first;
    JobId end;
    std::string prefix;
  };
  Page page_around(JobId id) const;
  std::optional<JobId> next_to_read();
  void read_next();
  void take(const Page& page, std::vector<Record> records);
  void step(Callback work);

  Host& host_;
  Records& records_;
  JobTable& job_table_;
  Listeners listeners_;
  std::set<JobId> begun_;  ///< The unread jobs without which the leader can't serve.
  std::deque<JobId> awaited_;
  control::Backlog backlog_;
  Lifetime lifetime_;
};

}  // namespace adhex::queues
