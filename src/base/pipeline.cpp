#include "base/pipeline.hpp"

#include <algorithm>
#include <limits>

#include "base/polling.hpp"

namespace adhex {
namespace {

constexpr int last_mark = std::numeric_limits<int>::max();

thread_local Pipeline::Helpers* own_helpers = nullptr;
thread_local Pipeline::Clock::duration own_borrowed{};

}  // namespace

void Pipeline::set_helpers(Helpers* helpers) { own_helpers = helpers; }

int Pipeline::runners() { return 1 + (own_helpers == nullptr ? 0 : own_helpers->available()); }

int Pipeline::deserved() { return own_helpers == nullptr ? 1 : own_helpers->deserved(); }

int Pipeline::threads() { return own_helpers == nullptr ? 1 : own_helpers->threads(); }

Pipeline::Clock::duration Pipeline::borrowed() { return own_borrowed; }

void Pipeline::run(int stages, const Work& work) {
  Pipeline pipeline(stages, work);
  const bool shared = stages > 1 && runners() > 1;
  const auto start = Clock::now();
  std::optional<int> stage = pipeline.take();
  if (shared) own_helpers->offer(pipeline);
  for (; stage; stage = pipeline.take()) pipeline.run_stage(*stage);
  if (shared) own_helpers->withdraw(pipeline);
  pipeline.finish();
  if (shared) own_borrowed += pipeline.worked_ - (Clock::now() - start);
}

void Pipeline::finish() {
  std::unique_lock lock(mutex_, std::defer_lock);
  const auto all_ended = [&] { return ended_ == stages_.size(); };
  const auto ended_now = [&] {
    const auto is_past = [](const Stage& stage) { return stage.passed == last_mark; };
    if (!std::ranges::all_of(stages_, is_past) || !lock.try_lock()) return false;
    if (!all_ended()) lock.unlock();
    return lock.owns_lock();
  };
  if (!ended_now() && !poll_until(ended_now)) {
    lock.lock();
    all_ended_.wait(lock, all_ended);
  }
  for (const Stage& stage : stages_) {
    if (stage.failure) std::rethrow_exception(stage.failure);
  }
}

void Pipeline::follow(int stage, int mark, int leader) {
  Stage& ahead = stages_[leader];
  const auto clear = [&] { return ahead.passed >= mark; };
  if (clear()) return;
  const auto start = Clock::now();
  if (!poll_until(clear)) {
    std::unique_lock lock(mutex_);
    ahead.awaited = true;
    ahead.moved.wait(lock, clear);
    ahead.awaited = false;
  }
  stages_[stage].waited += Clock::now() - start;
}

void Pipeline::pass(int stage, int mark) {
  // Stages that met at the lock for each mark would put each other to sleep.
  stages_[stage].passed = mark;
  if (!stages_[stage].awaited) return;
  const std::lock_guard lock(mutex_);
  stages_[stage].moved.notify_one();
}

int Pipeline::untaken() const {
  const std::lock_guard lock(mutex_);
  return static_cast<int>(stages_.size() - taken_);
}

std::optional<int> Pipeline::take() {
  const std::lock_guard lock(mutex_);
  return taken_ < stages_.size() ? std::optional<int>(taken_++) : std::nullopt;
}

void Pipeline::run_stage(int stage) {
  const auto start = Clock::now();
  try {
    work_(*this, stage);
  } catch (...) {
    stages_[stage].failure = std::current_exception();
  }
  pass(stage, last_mark);
  // The lock is held to the end, since the pipeline may be gone as soon as its last stage has
  // ended.
  const std::lock_guard lock(mutex_);
  worked_ += Clock::now() - start - stages_[stage].waited;
  if (++ended_ == stages_.size()) all_ended_.notify_one();
}

}  // namespace adhex
