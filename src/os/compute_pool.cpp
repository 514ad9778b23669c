#include "os/compute_pool.hpp"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "base/numerics.hpp"
#include "base/pages.hpp"

namespace adhex::os {
namespace {

constexpr int extra_niceness = 5;

/// A group's past use counts half as much after each of these.
constexpr std::chrono::milliseconds half_life(500);

void yield_to_event_thread() {
  const pid_t thread = ::gettid();
  ::setpriority(PRIO_PROCESS, thread, ::getpriority(PRIO_PROCESS, thread) + extra_niceness);
}

}  // namespace

ComputePool::ComputePool(int threads, Finished finished)
    : finished_(std::move(finished)), size_(threads) {
  for (int i = 0; i < threads; ++i) add_thread();
}

void ComputePool::add_thread() {
  Thread& added = threads_.emplace_back();
  added.thread = std::thread([this, &added] { work(added); });
}

std::vector<Callback> ComputePool::age(Duration elapsed) {
  const std::lock_guard lock(mutex_);
  std::vector<Callback> overdue;
  for (Thread& thread : threads_) {
    if (!thread.patience) continue;
    *thread.patience -= elapsed;
    if (*thread.patience > Duration()) continue;
    thread.patience.reset();
    thread.replaced = true;
    overdue.push_back(std::move(thread.overdue));
  }
  for (std::size_t i = 0; i < overdue.size(); ++i) add_thread();
  return overdue;
}

void ComputePool::enqueue(Task&& task) {
  groups_[task.group].waiting.emplace(task.rank, std::move(task));
  ++unfinished_;
}

void ComputePool::add(Task task) {
  {
    const std::lock_guard lock(mutex_);
    enqueue(std::move(task));
  }
  changed_.notify_one();
}

void ComputePool::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
  }
  changed_.notify_all();
  for (Thread& thread : threads_) thread.thread.join();
  threads_.clear();
  groups_.clear();
}

ComputePool::Group* ComputePool::neediest() {
  Group* best = nullptr;
  for (auto& [id, group] : groups_) {
    if (!group.waiting.empty() && (best == nullptr || group.used < best->used)) best = &group;
  }
  return best;
}

void ComputePool::charge(std::uint64_t group, Duration spent) {
  groups_[group].used += spent;
  if (Clock::now() < next_halving_) return;
  next_halving_ = Clock::now() + half_life;
  for (auto& [id, other] : groups_) other.used /= 2;
  std::erase_if(groups_, [](const auto& entry) {
    return entry.second.waiting.empty() && entry.second.used < std::chrono::milliseconds(1);
  });
}

int ComputePool::available() { return std::max(size_ / unfinished_ - 1, 0); }

void ComputePool::offer(Pipeline& pipeline) {
  std::unique_lock lock(mutex_);
  const auto owner = std::ranges::find(threads_, std::this_thread::get_id(), &Thread::id);
  offers_.push_back({&pipeline, &*owner});
  const int wanted = std::min(pipeline.untaken(), size_ - unfinished_);
  lock.unlock();
  for (int i = 0; i < wanted; ++i) changed_.notify_one();
}

void ComputePool::withdraw(Pipeline& pipeline) {
  const std::lock_guard lock(mutex_);
  offers_.remove_if([&](const Offer& offer) { return offer.pipeline == &pipeline; });
}

void ComputePool::work(Thread& self) {
  ::pthread_setname_np(::pthread_self(), "adhex-compute");
  yield_to_event_thread();
  const FlushSubnormals flush;
  Pipeline::set_helpers(this);
  std::unique_lock lock(mutex_);
  self.id = std::this_thread::get_id();
  while (!self.replaced) {
    Group* group = nullptr;
    changed_.wait(lock, [&] {
      return stopping_ || (group = neediest()) != nullptr || !offers_.empty() ||
             memory_is_expected();
    });
    if (stopping_) return;
    group != nullptr ? run_task(self, *group, lock) : help(self, lock);
    self.patience.reset();
    self.overdue = {};
  }
}

void ComputePool::run_task(Thread& self, Group& group, std::unique_lock<std::mutex>& lock) {
  auto entry = group.waiting.extract(group.waiting.begin());
  self.patience = entry.mapped().patience();
  self.overdue = std::move(entry.mapped().overdue);
  lock.unlock();
  Task task = std::exchange(entry.mapped(), {});
  entry = {};
  const std::uint64_t id = task.group;
  const auto start = Clock::now() + Pipeline::borrowed();
  task.work();
  const auto spent = std::chrono::ceil<Duration>(Clock::now() + Pipeline::borrowed() - start);
  --unfinished_;  // Before its successor can be added.
  std::vector<Task> next = conclude(std::move(task), spent);
  lock.lock();
  charge(id, spent);
  for (Task& follower : next) enqueue(std::move(follower));
  // This thread takes one itself.
  for (std::size_t i = self.replaced ? 0 : 1; i < next.size(); ++i) changed_.notify_one();
}

std::vector<Task> ComputePool::conclude(Task task, Duration spent) {
  if (!task.then) {
    finished_(std::move(task), spent);
    return {};
  }
  Sequel sequel = task.then(spent);
  if (sequel.done)
    finished_({.done = [done = std::move(sequel.done)](Duration) { done(); }}, spent);
  return std::move(sequel.tasks);
}

void ComputePool::help(Thread& self, std::unique_lock<std::mutex>& lock) {
  if (offers_.empty()) {
    lock.unlock();
    touch_expected_memory();
    return lock.lock();
  }
  const Offer offer = offers_.front();
  const std::optional<int> stage = offer.owner->replaced ? std::nullopt : offer.pipeline->take();
  if (!stage) return offers_.pop_front();
  // A stage that follows an endless one is endless too. The owner's task reports it.
  self.patience = offer.owner->patience;
  self.overdue = [] {};
  lock.unlock();
  offer.pipeline->run_stage(*stage);
  lock.lock();
}

}  // namespace adhex::os
