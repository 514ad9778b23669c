// The threads that run Tasks. They yield to the event thread, so that a node whose cores are all
// busy still answers. A thread that finds no task waiting helps with a running task's Pipeline.
#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/pipeline.hpp"
#include "protocol/host.hpp"

namespace adhex::os {

class ComputePool : private Pipeline::Helpers {
 public:
  /// Called on a compute thread. It gets the whole Task, so that what the Task holds can die on
  /// the thread that made it. For a Task with a sequel, it gets only the sequel's `done`.
  using Finished = std::function<void(Task task, Duration spent)>;

  ComputePool(int threads, Finished finished);
  ~ComputePool() override { stop(); }

  void add(Task task);
  /// Counts `elapsed` against the running tasks. Replaces the threads of those whose patience that
  /// ends, and returns their `overdue` callbacks.
  std::vector<Callback> age(Duration elapsed);
  /// Waits for the running tasks. The waiting ones never run.
  void stop();

 private:
  using Clock = std::chrono::steady_clock;

  struct Group {
    std::multimap<std::int64_t, Task> waiting;  ///< By rank, then in order of arrival.
    Duration used{};
  };

  struct Thread {
    std::thread thread;
    std::thread::id id;
    std::optional<Duration> patience;  ///< What is left of it, while a task runs.
    Callback overdue;
    bool replaced = false;
  };

  struct Offer {
    Pipeline* pipeline;
    const Thread* owner;
  };

  int available() override;
  void offer(Pipeline& pipeline) override;
  void withdraw(Pipeline& pipeline) override;

  void add_thread();
  void enqueue(Task&& task);
  /// Returns the tasks that follow from it.
  std::vector<Task> conclude(Task task, Duration spent);
  void work(Thread& self);
  void run_task(Thread& self, Group& group, std::unique_lock<std::mutex>& lock);
  void help(Thread& self, std::unique_lock<std::mutex>& lock);
  Group* neediest();
  void charge(std::uint64_t group, Duration spent);

  Finished finished_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::uint64_t, Group> groups_;
  std::list<Offer> offers_;  ///< The oldest first.
  int size_;
  std::atomic<int> unfinished_ = 0;  ///< Tasks, waiting or running.
  Clock::time_point next_halving_;
  bool stopping_ = false;
  std::list<Thread> threads_;
};

}  // namespace adhex::os
