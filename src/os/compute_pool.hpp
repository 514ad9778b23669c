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
#include "os/task_queues.hpp"
#include "os/usage_meter.hpp"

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
  /// ends, and returns their `overdue` callbacks. If no thread takes or runs a task for as long,
  /// the waiting ones are overdue, and never run.
  std::vector<Callback> age(Duration elapsed);
  /// Waits for the running tasks. The waiting ones never run.
  void stop();
  /// Of the whole process, whose event thread must be the caller.
  Usage usage();

 private:
  using Clock = std::chrono::steady_clock;

  struct Group {
    explicit Group(int threads) : waiting(threads) {}
    TaskQueues waiting;
    Duration used{};
    int served_by = 0;  ///< So many threads use `waiting` without the pool's lock.
  };

  /// What is watched for while a task runs.
  struct Watch {
    Duration patience;  ///< What is left of it.
    Callback overdue;
    const std::shared_ptr<const void>* owner = nullptr;  ///< The task's.
  };

  struct alignas(64) Thread {
    int number = 0;  ///< Its replacement has the same.
    std::thread thread;
    std::thread::id id;
    bool shared = false;  ///< Whether its last work was part of a pipeline that had helpers.
    std::atomic<bool> replaced = false;
    mutable std::mutex mutex;  ///< For `watch`. It is taken after the pool's.
    std::optional<Watch> watch;
    bool has_worked = false;  ///< Since the last age(). It is guarded as `watch` is.

    std::optional<Watch> exchange_watch(std::optional<Watch> next);
    std::optional<Duration> patience() const;
  };

  struct Offer {
    Pipeline* pipeline;
    const Thread* owner;
    std::uint64_t group;
  };

  int available() override;
  int deserved() override;
  int threads() override { return size_; }
  void offer(Pipeline& pipeline) override;
  void withdraw(Pipeline& pipeline) override;

  void add_thread(int number);
  void give_up_waiting_tasks(std::vector<Callback>& overdue);
  /// Returns the tasks that follow from it.
  std::vector<Task> conclude(Task task, Sequel sequel, Duration spent);
  void work(Thread& self);
  void serve(Thread& self, Group& group, std::unique_lock<std::mutex>& lock);
  Duration run_task(Thread& self, Task task, TaskQueues& waiting);
  void wake(std::size_t threads);
  void poll_for_news(Clock::time_point end, std::unique_lock<std::mutex>& lock);
  void help(Thread& self, std::unique_lock<std::mutex>& lock);
  Group* neediest();
  void charge(Group& group, Duration spent);

  Finished finished_;
  UsageMeter meter_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::uint64_t, Group> groups_;
  std::list<Offer> offers_;  ///< The oldest first.
  int size_;
  Clock::time_point next_halving_;
  Duration neglect_{};  ///< For which tasks have waited while no thread worked.
  Duration in_job_tasks_{};
  Duration in_chores_{};  ///< The tasks of group 0.
  bool stopping_ = false;
  int polling_ = 0;  ///< Idle threads that need no waking.
  std::list<Thread> threads_;
  alignas(64) std::atomic<int> unfinished_ = 0;  ///< Tasks, waiting or running.
  alignas(64) std::atomic<int> idle_ = 0;        ///< Threads that look for work, or sleep.
  alignas(64) std::atomic<unsigned> news_ = 0;   ///< It changes when there is new work for them.
};

}  // namespace adhex::os
