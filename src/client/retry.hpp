// How a client waits: it backs off, says what it waits for, and can always be interrupted.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>

#include "protocol/host.hpp"

namespace adhex::client {

using Clock = std::chrono::steady_clock;

/// The timeout of a call that only asks or tells the cluster something.
inline constexpr std::chrono::seconds brief_timeout(30);

/// Each function may be called from several threads at once.
struct Patience {
  /// Once it says yes, whatever is waiting throws os::Interrupted.
  std::function<bool()> interrupted = [] { return false; };
  /// Told the cause of a delay that has become noticeable, and again while it lasts.
  std::function<void(const std::string& reason)> on_delay = [](const std::string&) {};
  /// Called between waits. It throws if waiting has become pointless.
  std::function<void()> check_hope = [] {};
  /// How long one call may go on failing, from the end of its first failed try. Without it, a call
  /// outlasts any outage.
  std::optional<Duration> timeout;
  /// How long to try a cluster of which no node has ever answered.
  Duration first_contact = std::chrono::seconds(10);

  void check() const;
};

/// An on_delay that passes `say` a reason every few seconds, however many calls report one.
std::function<void(const std::string&)> now_and_then(std::function<void(const std::string&)> say);

/// The tries of one call.
class Retry {
 public:
  explicit Retry(const Patience& patience) : patience_(patience) {}

  /// Pauses after a try that failed for `reason`, or throws if there should be no other.
  void after(const std::string& reason);

  int failures() const { return failures_; }
  /// Since the first failure. The time before that may have been a sound wait.
  Clock::duration elapsed() const { return failures_ == 0 ? Duration() : Clock::now() - start_; }

 private:
  const Patience& patience_;
  Clock::time_point start_;
  int failures_ = 0;
};

}  // namespace adhex::client
