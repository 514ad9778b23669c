#include "base/polling.hpp"

#include <atomic>

namespace adhex {
namespace {

struct PollingTotals {
  std::atomic<double> running = 0;
  std::atomic<double> elapsed = 0;
  std::atomic<double> awake = 0;
};

/// It outlasts the wait for a round's ghosts, and is soon over once a job has ended.
constexpr std::chrono::milliseconds awake_polling(100);
constinit std::atomic<bool> cores_stay_awake = false;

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

void keep_cores_awake(bool awake) { cores_stay_awake = awake; }

std::chrono::steady_clock::time_point end_of_polling() {
  return std::chrono::steady_clock::now() + (cores_stay_awake ? awake_polling : usual_polling);
}

Polled polled_so_far() {
  return {polling_totals().running, polling_totals().elapsed, polling_totals().awake};
}

PollingTimer::PollingTimer(bool keeps_awake)
    : began_(std::chrono::steady_clock::now()),
      running_(processor_seconds(CLOCK_THREAD_CPUTIME_ID).value_or(0)),
      keeps_awake_(keeps_awake) {}

PollingTimer::~PollingTimer() {
  const double running = processor_seconds(CLOCK_THREAD_CPUTIME_ID).value_or(0) - running_;
  polling_totals().running += running;
  if (keeps_awake_) polling_totals().awake += running;
  polling_totals().elapsed +=
      std::chrono::duration<double>(std::chrono::steady_clock::now() - began_).count();
}

}  // namespace adhex
