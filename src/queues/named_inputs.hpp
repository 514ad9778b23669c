// Which inputs some kept job names. The leader holds no ended job in memory, so it reads their
// records in the background, a few at a time: once, and again after jobs have gone.
#pragma once

#include <optional>
#include <set>

#include "queues/job_table.hpp"

namespace adhex::queues {

class NamedInputs {
 public:
  NamedInputs(Host& host, Records& records, control::Recorder& recorder, const JobTable& job_table);

  /// Call it for each new job.
  void add(const Job& job);
  /// False whenever it can't be sure yet. A count starts only once somebody asks.
  bool is_unnamed(const Hash& content);

 private:
  void begin();
  void read_from(JobId first);
  bool count(const std::vector<Record>& results);

  Host& host_;
  Records& records_;
  control::Recorder& recorder_;
  const JobTable& job_table_;
  std::optional<std::set<Hash>> named_;
  std::optional<std::set<Hash>> counting_;
  JobId last_to_read_ = 0;
  std::optional<std::size_t> gone_at_count_;
  control::Backoff recounting_{1min, 10min};
  Lifetime lifetime_;
};

}  // namespace adhex::queues
