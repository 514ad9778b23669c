// Runs this node's blocks of every job that it has a part in. It takes its orders from each job's
// driver, on Channel::work, and transfers ghosts with its neighbours on Channel::ghosts.
#pragma once

#include <memory>

#include "protocol/host.hpp"
#include "store/store.hpp"

namespace adhex::worker {

class Worker {
 public:
  Worker(Host& host, store::Pieces& pieces);
  ~Worker();

  /// The jobs that have blocks here.
  std::vector<JobId> jobs() const;

  /// Drops the job's blocks unless they are of `epoch` or later, and takes no more orders from
  /// before it. A worker also drops a job by itself when its driver says so or stays silent.
  void fence(JobId job, Epoch epoch);
  /// Frees the blocks that were kept for a next epoch, since none will come.
  void release(JobId job);

 private:
  class Jobs;
  std::unique_ptr<Jobs> jobs_;
};

}  // namespace adhex::worker
