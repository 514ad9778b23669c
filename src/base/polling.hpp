// Waiting without sleep, for threads that share a block. A virtual machine may wake a sleeper on
// its waker's core, and the two then take turns there for milliseconds while other cores are idle.
//
// Where cores are to *stay awake*, polling goes on for far longer: see os/awake_cores.hpp.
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
  double awake = 0;    ///< The part of `running` in which they only kept their cores awake.
};
Polled polled_so_far();

/// Counts its own life as polling.
class PollingTimer {
 public:
  explicit PollingTimer(bool keeps_awake);
  ~PollingTimer();
  PollingTimer(const PollingTimer&) = delete;
  PollingTimer& operator=(const PollingTimer&) = delete;

 private:
  std::chrono::steady_clock::time_point began_;
  double running_;
  bool keeps_awake_;
};

inline constexpr std::chrono::milliseconds usual_polling(3);

/// For the whole process.
void keep_cores_awake(bool awake);
/// If it began now.
std::chrono::steady_clock::time_point end_of_polling();

/// Says whether done() became true in time. Any other thread that wants the core gets it.
bool poll_until(const auto& done, std::chrono::steady_clock::time_point end = end_of_polling()) {
  std::optional<PollingTimer> timer;
  std::chrono::steady_clock::time_point next_timer;  // So the totals never lag far behind.
  // Reading a thread's clock costs as much as a yield, so the shortest waits are not timed.
  constexpr int untimed_yields = 8;
  for (int yields = 0; !done(); ++yields) {
    const auto now = std::chrono::steady_clock::now();
    if (now >= end) return false;
    if (yields >= untimed_yields && now >= next_timer) {
      timer.emplace(timer.has_value());
      next_timer = now + usual_polling;
    }
    std::this_thread::yield();
  }
  return true;
}

inline void lock_by_polling(std::unique_lock<std::mutex>& lock) {
  if (!lock.try_lock() && !poll_until([&] { return lock.try_lock(); })) lock.lock();
}

}  // namespace adhex
