#include "base/polling.hpp"

#include <atomic>
#include "base/trial.hpp"

namespace adhex {
namespace {

thread_local bool lowered = false;

struct PollingTotals {
  std::atomic<double> running = 0;
  std::atomic<double> elapsed = 0;
};

PollingTotals& polling_totals() {
  static constinit PollingTotals totals;
  return totals;
}

}  // namespace

std::optional<double> processor_seconds(clockid_t clock) {
  timespec time{};
  if (::clock_gettime(clock, &time) != 0) return std::nullopt;
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

std::chrono::steady_clock::time_point end_of_polling() {
  return std::chrono::steady_clock::now() + std::chrono::microseconds(trial().poll);
}

Polled polled_so_far() { return {polling_totals().running, polling_totals().elapsed}; }

PollingTimer::PollingTimer()
    : began_(std::chrono::steady_clock::now()),
      running_(processor_seconds(CLOCK_THREAD_CPUTIME_ID).value_or(0)) {
  const sched_param none{};
  if ((lowered = trial().idle != 0)) ::sched_setscheduler(0, SCHED_IDLE, &none);
}

PollingTimer::~PollingTimer() {
  const sched_param none{};
  if (lowered) ::sched_setscheduler(0, SCHED_OTHER, &none);
  polling_totals().running += processor_seconds(CLOCK_THREAD_CPUTIME_ID).value_or(0) - running_;
  polling_totals().elapsed +=
      std::chrono::duration<double>(std::chrono::steady_clock::now() - began_).count();
}

}  // namespace adhex
