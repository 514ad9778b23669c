// Loads the records of ended jobs, a few at a time. Such a record never changes, so all who want
// one share a load, and the last ones are kept.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "control/backlog.hpp"
#include "control/recorder.hpp"

namespace adhex::queues {

class ResultReader {
 public:
  /// Neither, if the record is gone or can't be had now.
  struct Loaded {
    std::shared_ptr<const control::ResultRecord> result;
    std::optional<std::string> unreadable;  ///< Why.
  };
  using Done = std::function<void(const Loaded&)>;

  ResultReader(Host& host, Records& records, control::Recorder& recorder)
      : records_(records), recorder_(recorder), backlog_(host) {}

  /// The job has ended. `done` never runs inside this call.
  void load(JobId id, Done done);

 private:
  void load_next();
  void conclude(JobId id, std::vector<Record> found);
  void keep(JobId id, const Loaded& loaded, std::size_t bytes);

  Records& records_;
  control::Recorder& recorder_;
  std::map<JobId, std::vector<Done>> waiting_;
  std::deque<JobId> to_load_;
  int loading_ = 0;
  std::map<JobId, Loaded> kept_;
  std::deque<std::pair<JobId, std::size_t>> kept_sizes_;  ///< The oldest first.
  std::size_t kept_bytes_ = 0;
  control::Backlog backlog_;
  Lifetime lifetime_;
};

}  // namespace adhex::queues
