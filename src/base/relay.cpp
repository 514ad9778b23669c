#include "base/relay.hpp"

#include <limits>
#include <thread>

namespace adhex {
namespace {

/// A mark is usually a few microseconds away, and waking a virtual core takes longer than that.
constexpr std::chrono::microseconds longest_spin(500);

thread_local Relay::Helpers* own_helpers = nullptr;
thread_local Relay::Clock::duration own_borrowed{};

}  // namespace

void Relay::set_helpers(Helpers* helpers) { own_helpers = helpers; }

int Relay::runners() { return 1 + (own_helpers == nullptr ? 0 : own_helpers->available()); }

Relay::Clock::duration Relay::borrowed() { return own_borrowed; }

void Relay::run(int legs, const Work& work) {
  Relay relay(legs, work);
  const bool shared = legs > 1 && runners() > 1;
  const auto start = Clock::now();
  std::optional<int> leg = relay.take();
  if (shared) own_helpers->offer(relay);
  for (; leg; leg = relay.take()) relay.run_leg(*leg);
  if (shared) own_helpers->withdraw(relay);
  relay.finish();
  if (shared) own_borrowed += relay.worked_ - (Clock::now() - start);
}

void Relay::finish() {
  std::unique_lock lock(mutex_);
  all_ended_.wait(lock, [&] { return ended_ == legs_.size(); });
  for (const Leg& leg : legs_) {
    if (leg.failure) std::rethrow_exception(leg.failure);
  }
}

void Relay::follow(int leg, int mark) {
  if (leg == 0) return;
  Leg& ahead = legs_[leg - 1];
  const auto clear = [&] { return ahead.passed >= mark; };
  if (clear()) return;
  const auto start = Clock::now();
  while (!clear() && Clock::now() - start < longest_spin) std::this_thread::yield();
  std::unique_lock lock(mutex_);
  ahead.moved.wait(lock, clear);
  legs_[leg].waited += Clock::now() - start;
}

void Relay::pass(int leg, int mark) {
  {
    const std::lock_guard lock(mutex_);
    legs_[leg].passed = mark;
  }
  legs_[leg].moved.notify_one();
}

int Relay::untaken() const {
  const std::lock_guard lock(mutex_);
  return static_cast<int>(legs_.size() - taken_);
}

std::optional<int> Relay::take() {
  const std::lock_guard lock(mutex_);
  return taken_ < legs_.size() ? std::optional<int>(taken_++) : std::nullopt;
}

void Relay::run_leg(int leg) {
  const auto start = Clock::now();
  try {
    work_(*this, leg);
  } catch (...) {
    legs_[leg].failure = std::current_exception();
  }
  pass(leg, std::numeric_limits<int>::max());
  // The lock is held to the end, since the relay may be gone as soon as its last leg has ended.
  const std::lock_guard lock(mutex_);
  worked_ += Clock::now() - start - legs_[leg].waited;
  if (++ended_ == legs_.size()) all_ended_.notify_one();
}

}  // namespace adhex
