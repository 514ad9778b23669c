#include "os/compute_pool.hpp"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>

#include "base/first_touch.hpp"
#include "base/numerics.hpp"
#include "base/polling.hpp"
#include "os/crash_note.hpp"

namespace adhex::os {
namespace {

constexpr int extra_niceness = 5;

/// A group's past use counts half as much after each of these.
constexpr std::chrono::milliseconds half_life(500);

/// A thread runs one group's short tasks for this long before it chooses a group again.
constexpr std::chrono::milliseconds turn(2);

/// Of the pool when this thread chose its task's group.
thread_local int busy_jobs = 1;
/// Whether its last work was part of a pipeline. More of that kind is then likely to come soon.
thread_local bool has_shared = false;

void yield_to_event_thread() {
  const pid_t thread = ::gettid();
  ::setpriority(PRIO_PROCESS, thread, ::getpriority(PRIO_PROCESS, thread) + extra_niceness);
}

}  // namespace

ComputePool::ComputePool(int threads, Finished finished)
    : Crew(threads), finished_(std::move(finished)), size_(threads) {
  try {
    for (int i = 0; i < threads; ++i) add_thread(i);
  } catch (...) {
    stop();
    throw;
  }
}

void ComputePool::add_thread(int number) {
  std::list<Thread> one(1);
  Thread& added = one.front();
  added.number = number;
  added.thread = std::thread([this, &added] { work(added); });
  threads_.splice(threads_.end(), one);
}

std::optional<ComputePool::Watch> ComputePool::Thread::exchange_watch(std::optional<Watch> next) {
  const std::lock_guard lock(mutex);
  has_worked = true;
  return std::exchange(watch, std::move(next));
}

std::vector<Callback> ComputePool::age(Duration elapsed) {
  const std::lock_guard lock(mutex_);
  std::vector<Callback> overdue;
  bool any_works = false;
  for (Thread& thread : threads_) {
    std::unique_lock own(thread.mutex);
    if (std::exchange(thread.has_worked, false) || thread.watch) any_works = true;
    if (!thread.watch) continue;
    thread.watch->patience -= elapsed;
    if (thread.watch->patience > Duration()) continue;
    Callback& callback = overdue.emplace_back();
    if (const Watch& watch = *thread.watch; watch.overdue) {
      callback = [call = watch.overdue, owner = watch.owner ? *watch.owner : nullptr] { call(); };
    }
    const std::uint64_t group = std::exchange(thread.watch, {})->group;
    own.unlock();
    give_up(group);
    thread.replaced = true;
    add_thread(thread.number);
  }
  neglect_ = any_works || neediest_group() == nullptr ? Duration() : neglect_ + elapsed;
  if (neglect_ > Task().patience()) give_up_waiting_tasks(overdue);
  return overdue;
}

void ComputePool::give_up_waiting_tasks(std::vector<Callback>& overdue) {
  neglect_ = {};
  for (auto& [id, group] : groups_) {
    while (std::optional<Task> task = group.waiting.pop(0)) {
      --unfinished_;
      Callback& callback = overdue.emplace_back();
      if (task->overdue) callback = [call = task->overdue, owner = task->owner] { call(); };
    }
  }
}

void ComputePool::add(Task task) {
  {
    const std::lock_guard lock(mutex_);
    ++unfinished_;
    groups_.try_emplace(task.group, size_).first->second.waiting.push(std::move(task));
  }
  ++news_;
  changed_.notify_one();
}

void ComputePool::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  ++news_;
  changed_.notify_all();
  for (Thread& thread : threads_) thread.thread.join();
  threads_.clear();
  groups_.clear();
}

Usage ComputePool::usage() {
  Usage usage = meter_.read();
  const std::lock_guard lock(mutex_);
  usage.job_tasks = seconds(in_job_tasks_);
  usage.chores = seconds(in_chores_);
  return usage;
}

ComputePool::Group* ComputePool::neediest_group() {
  Group* best = nullptr;
  for (auto& [id, group] : groups_) {
    if (!group.waiting.empty() && (best == nullptr || group.used < best->used)) best = &group;
  }
  return best;
}

void ComputePool::charge(Group& group, Duration spent) {
  group.used += spent;
  if (Clock::now() < next_halving_) return;
  next_halving_ = Clock::now() + half_life;
  for (auto& [id, other] : groups_) other.used /= 2;
  std::erase_if(groups_, [](const auto& entry) {
    const Group& old = entry.second;
    return old.served_by == 0 && old.waiting.empty() && old.used < std::chrono::milliseconds(1);
  });
}

/// Blocks get their ghosts at about the same time, but few of them may be awake. So the threads of
/// the other tasks count, unless many more tasks wait for them.
int ComputePool::count_runners() {
  const int share = std::max(size_ / unfinished_, unfinished_ <= 2 * size_ ? 4 : 1);
  return std::max(std::min(share, size_), count_deserved());
}

/// A task that is only a little longer than the others would gain less than its cuts cost.
int ComputePool::count_deserved() {
  constexpr double slack = 0.2;
  const auto by_work = static_cast<int>(std::ceil(patron().share * size_ / busy_jobs - slack));
  return std::max({size_ / unfinished_, unfinished_ <= 2 * size_ ? by_work : 1, 1});
}

/// A sleeper that misses this only leaves the stage to its own task's thread.
void ComputePool::call(int stages) {
  has_shared = true;
  if (stages == 0 || sleeping_ == 0) return;
  for (int wanted = std::min<int>(stages - polling_, sleeping_); wanted > 0; --wanted)
    changed_.notify_one();
}

void ComputePool::work(Thread& self) {
  ::pthread_setname_np(::pthread_self(), "adhex-compute");
  yield_to_event_thread();
  meter_.add_compute_thread();
  const FlushSubnormals flush;
  join(this);
  std::unique_lock lock(mutex_);
  Clock::time_point polls_until;
  while (!self.replaced && !stopping_) {
    if (std::exchange(has_shared, false)) polls_until = end_of_polling();
    ++idle_;  // Before the queues are read: see wake().
    const unsigned seen = news_;
    if (Group* group = neediest_group()) {
      --idle_;
      serve(self, *group, lock);
      static const int poll_us = []{ const char* v = getenv("FP"); return v ? atof(v) : 0.0; }();
      polls_until = std::max(polls_until, Clock::now() + std::chrono::microseconds(poll_us));
      continue;
    }
    if (is_needed() || memory_is_expected() || Clock::now() < polls_until) {
      lock.unlock();
      help_until_news(self, seen, polls_until);
      lock_by_polling(lock);
    } else {
      ++sleeping_;
      changed_.wait(lock);
      --sleeping_;
    }
    --idle_;
  }
}

/// Whoever adds a task takes the lock before it changes the news. It returns too if it has found
/// nothing to do by `end`.
void ComputePool::help_until_news(Thread& self, unsigned seen, Clock::time_point& end) {
  while (news_ == seen && !self.replaced) {
    if (is_needed()) {
      std::optional<InJob> in_job;
      help([&](const Patron& patron) {
        // The stage's own task reports it if it is endless.
        self.exchange_watch(Watch{std::chrono::ceil<Duration>(patron.patience), patron.job, [] {}});
        in_job.emplace(patron.job);
      });
      if (in_job) self.exchange_watch(std::nullopt);
      has_shared = false;
      end = end_of_polling();
    } else if (memory_is_expected()) {
      touch_expected_memory();
    } else {
      ++polling_;
      const bool has_work = poll_until([&] { return news_ != seen || is_needed(); }, end);
      --polling_;
      if (!has_work) return;
    }
  }
}

void ComputePool::serve(Thread& self, Group& group, std::unique_lock<std::mutex>& lock) {
  // The first task is taken under the lock, so that no other thread chooses the group for it.
  std::optional<Task> task = group.waiting.pop(self.number);
  Duration& total = task && task->group == 0 ? in_chores_ : in_job_tasks_;
  ++group.served_by;
  busy_jobs = 1;
  for (const auto& [id, other] : groups_)
    busy_jobs += id != 0 && &other != &group && other.served_by > 0 ? 1 : 0;
  lock.unlock();
  Duration spent{};
  while (task) {
    const bool is_short = task->thread.has_value();
    spent += run_task(self, std::move(*task), group.waiting);
    const bool goes_on = is_short && spent < turn && !self.replaced;
    task = goes_on ? group.waiting.pop(self.number) : std::nullopt;
  }
  lock_by_polling(lock);
  --group.served_by;
  total += spent;
  charge(group, spent);
}

Duration ComputePool::run_task(Thread& self, Task task, TaskQueues& waiting) {
  self.exchange_watch(Watch{task.patience(), task.group, std::move(task.overdue), &task.owner});
  const auto start = Clock::now() + borrowed();
  const InJob in_job(task.group);
  work_for({task.group, task.share, task.patience()});
  task.work();
  const auto spent = std::chrono::ceil<Duration>(Clock::now() + borrowed() - start);
  --unfinished_;  // Before its successor can be added.
  Sequel sequel = task.then ? task.then(spent) : Sequel();
  self.exchange_watch(std::nullopt);
  std::vector<Task> next = conclude(std::move(task), std::move(sequel), spent);
  if (next.empty()) return spent;
  unfinished_ += static_cast<int>(next.size());
  for (Task& follower : next) waiting.push(std::move(follower));
  wake(next.size() - (self.replaced ? 0 : 1));  // This thread takes one itself.
  return spent;
}

/// A thread that is not yet counted as idle will see the new tasks by itself. One that is counted
/// holds the lock until it sleeps.
void ComputePool::wake(std::size_t threads) {
  threads = std::min<std::size_t>(threads, idle_);
  if (threads == 0) return;
  { const std::lock_guard lock(mutex_); }
  ++news_;
  for (std::size_t i = 0; i < threads; ++i) changed_.notify_one();
}

std::vector<Task> ComputePool::conclude(Task task, Sequel sequel, Duration spent) {
  if (!task.then) {
    finished_(std::move(task), spent);
    return {};
  }
  if (sequel.done)
    finished_({.done = [done = std::move(sequel.done)](Duration) { done(); }}, spent);
  return std::move(sequel.tasks);
}

}  // namespace adhex::os
