// Waiting without sleep, for threads that share a block. A virtual machine may wake a sleeper on
// its waker's core, and the two then take turns there for milliseconds while other cores are idle.
#pragma once

#include <chrono>
#include <ctime>
#include <mutex>
#include <optional>
#include <thread>

namespace adhex {

/// Nothing if the clock's thread has ended.
std::optional<double> processor_seconds(clockid_t clock);

/// The seconds for which this process's threads have polled.
struct Polled {
  double running = 0;
  double elapsed = 0;  ///< With the time for which they gave their cores away.
};
Polled polled_so_far();

/// Counts its own life as polling.
class PollingTimer {
 public:
  PollingTimer();
  ~PollingTimer();
  PollingTimer(const PollingTimer&) = delete;
  PollingTimer& operator=(const PollingTimer&) = delete;

 private:
  std::chrono::steady_clock::time_point began_;
  double running_;
};

std::chrono::steady_clock::time_point end_of_polling();

/// Says whether done() became true in time. Any other thread that wants the core gets it.
bool poll_until(const auto& done, std::chrono::steady_clock::time_point end = end_of_polling()) {
  std::optional<PollingTimer> timer;
  // Reading a thread's clock costs as much as a yield, so the shortest waits are not timed.
  constexpr int untimed_yields = 8;
  for (int yields = 0; !done(); ++yields) {
    if (std::chrono::steady_clock::now() >= end) return false;
    if (yields == untimed_yields) timer.emplace();
    std::this_thread::yield();
  }
  return true;
}

inline void lock_by_polling(std::unique_lock<std::mutex>& lock) {
  if (!lock.try_lock() && !poll_until([&] { return lock.try_lock(); })) lock.lock();
}

}  // namespace adhex
