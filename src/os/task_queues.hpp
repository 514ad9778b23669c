// One group's waiting tasks: a queue for each compute thread, and one that all share. Each has its
// own lock, so threads that run short tasks from their own queues rarely meet.
#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/host.hpp"

namespace adhex::os {

class TaskQueues {
 public:
  explicit TaskQueues(int threads) : queues_(threads + 1) {}

  /// To the queue of the thread that it names, or else to the shared one.
  void push(Task&& task);
  /// From the shared queue, or else the thread's own, or else the longest. Within one, the task of
  /// lowest rank comes first, then the one with the largest share, and then the first to arrive.
  std::optional<Task> pop(int thread);
  bool empty() const;

 private:
  struct Entry {
    std::int64_t rank;
    std::uint64_t arrival;
    Task task;

    bool operator<(const Entry& other) const {
      return std::tuple(other.rank, -other.task.share, other.arrival) <
             std::tuple(rank, -task.share, arrival);
    }
  };
  struct alignas(64) Queue {
    std::mutex mutex;
    std::vector<Entry> heap;
    std::uint64_t arrivals = 0;
    std::atomic<std::size_t> size = 0;  ///< It may be read without the lock.

    std::optional<Task> pop();
  };

  std::vector<Queue> queues_;  ///< The shared one is last.
};

}  // namespace adhex::os
