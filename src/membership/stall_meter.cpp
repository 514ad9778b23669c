#include "membership/stall_meter.hpp"

#include <algorithm>

namespace adhex::membership {
namespace {

using namespace std::chrono_literals;

/// A timer shows only the part of a stall that comes after it was due. So it is quicker after one.
constexpr Duration usual_period = 500ms;
constexpr Duration alert_period = 20ms;
constexpr Duration shortest_stall = 100ms;
constexpr Duration window = 8s;
constexpr Duration most_counted = window / 5;
constexpr Duration tolerated = window * 2 / 3;

}  // namespace

StallMeter::StallMeter(Host& host) : host_(host) { wait(); }

void StallMeter::wait() {
  const Duration period = stalls_.empty() ? usual_period : alert_period;
  host_.after(period, lifetime_.bind([this, due = host_.now() + period] {
    const Duration now = host_.now();
    if (now - due >= shortest_stall) stalls_.emplace_back(now, now - due);
    while (!stalls_.empty() && now - stalls_.front().first > window) stalls_.pop_front();
    wait();
  }));
}

bool StallMeter::stalls() const {
  Duration total{};
  for (const auto& [end, length] : stalls_) total += std::min(length, most_counted);
  return total > tolerated;
}

}  // namespace adhex::membership
