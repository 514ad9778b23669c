// Two ways of doing something later.
#pragma once

#include <algorithm>
#include <utility>

#include "protocol/host.hpp"

namespace adhex {
using namespace std::chrono_literals;
}

namespace adhex::control {

/// Runs an action soon after it is asked for, once for any number of requests.
class Trigger {
 public:
  Trigger(Host& host, Callback action) : host_(host), action_(std::move(action)) {}

  /// The action runs no sooner than `gap` after its last run.
  void pull(Duration gap = {}) {
    if (std::exchange(pulled_, true)) return;
    const Duration delay = last_ ? std::max(*last_ + gap - host_.now(), Duration{}) : Duration{};
    host_.after(delay, lifetime_.bind([this] {
      pulled_ = false;
      last_ = host_.now();
      action_();
    }));
  }

 private:
  Host& host_;
  Callback action_;
  bool pulled_ = false;
  std::optional<Duration> last_;
  Lifetime lifetime_;
};

/// Over a slow link. It is 0 for all but large messages.
inline Duration time_to_send(std::size_t bytes) {
  return Duration(250ms) * static_cast<Duration::rep>(bytes >> 16);
}

/// Says when a message is to be sent: at once, and then after pauses that double.
class Backoff {
 public:
  Backoff(Duration first, Duration longest) : first_(first), longest_(longest) {}

  bool due(Duration now) {
    if (next_ && now < *next_) return false;
    pause_ = next_ ? std::min(2 * pause_, longest_) : first_;
    next_ = now + pause_;
    return true;
  }
  /// Makes the current pause so much longer.
  void allow(Duration extra) {
    if (next_) *next_ += extra;
  }
  void reset() { next_.reset(); }
  /// Starts again as if it had just been sent for the first time.
  void restart(Duration now) {
    reset();
    due(now);
  }

 private:
  Duration first_;
  Duration longest_;
  Duration pause_{};
  std::optional<Duration> next_;
};

}  // namespace adhex::control
