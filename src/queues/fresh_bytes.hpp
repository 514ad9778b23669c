// The inputs and results that have come so lately that the nodes' offers may still count their room
// as free.
#pragma once

#include <deque>

#include "protocol/host.hpp"

namespace adhex::queues {

class FreshBytes {
 public:
  explicit FreshBytes(const Host& host) : host_(host) {}

  void add(std::uint64_t bytes) {
    sum_ = sum() + bytes;
    added_.emplace_back(host_.now(), bytes);
  }
  std::uint64_t sum() {
    for (; !added_.empty() && host_.now() - added_.front().first > lag; added_.pop_front())
      sum_ -= added_.front().second;
    return sum_;
  }

 private:
  /// A node repeats its offer at most every 10 s.
  static constexpr std::chrono::seconds lag{15};

  const Host& host_;
  std::deque<std::pair<Duration, std::uint64_t>> added_;
  std::uint64_t sum_ = 0;
};

}  // namespace adhex::queues
