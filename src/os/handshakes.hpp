// Bounds the connections that have shown no certificate yet. At the limit, a new one waits in the
// kernel's queue until a handshake ends, or until the oldest has had a fair time and is closed. So
// a burst of nodes loses no connection, and idle strangers keep nobody out.
#pragma once

#include <chrono>
#include <deque>
#include <memory>

#include "os/link.hpp"
#include "os/socket.hpp"

namespace adhex::os {

class Handshakes {
 public:
  explicit Handshakes(std::size_t most) : most_(most) {}

  /// Whether one more may begin. Ask only while one is waiting, since it may close another.
  bool make_room() {
    if (open_.size() < most_) return true;
    std::erase_if(open_, [](const Open& open) {
      const auto link = open.link.lock();
      return !link || !link->in_handshake();
    });
    if (open_.size() < most_) return true;
    if (Clock::now() - open_.front().since < fair_time) return false;
    open_.front().link.lock()->close(Unreachable("it showed no certificate"));
    open_.pop_front();
    return true;
  }

  void add(const std::shared_ptr<Link>& link) { open_.push_back({link, Clock::now()}); }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds fair_time{500};
  struct Open {
    std::weak_ptr<Link> link;
    Clock::time_point since;
  };

  std::size_t most_;
  std::deque<Open> open_;  ///< Oldest first. Some may have ended.
};

}  // namespace adhex::os
