// Reads what the system has counted of this process's threads, and of its cores.
#pragma once

#include <sched.h>

#include <sys/types.h>

#include <chrono>
#include <ctime>
#include <mutex>
#include <vector>

#include "protocol/host.hpp"

namespace adhex::os {

class UsageMeter {
 public:
  /// Each compute thread calls it as it starts.
  void add_compute_thread();
  /// On the event thread. It leaves the tasks' seconds to the pool. What the system does not count
  /// stays 0.
  Usage read();

 private:
  struct Thread {
    pid_t id = 0;
    clockid_t clock{};
    // These keep their last values once it has ended.
    double running = 0;
    double delayed = 0;
  };

  void read_cores(double own_seconds);

  std::mutex mutex_;
  std::vector<Thread> threads_;
  std::chrono::steady_clock::time_point files_read_;
  cpu_set_t allowed_{};
  Usage offset_;  ///< From the counts of those cores.
  Usage last_;
};

}  // namespace adhex::os
