// How long a waiting client lets the leader hold each call. The leader answers at once when there
// is news, so a long call delays only the notice of a node that has paused. But thousands of short
// ones leave a leader no time for other callers. It then answers late, and the calls lengthen.
#pragma once

#include <algorithm>
#include <chrono>

#include "protocol/host.hpp"

namespace adhex::client {

class Glances {
 public:
  static constexpr Duration shortest = std::chrono::milliseconds(250);
  static constexpr Duration longest = std::chrono::seconds(5);

  Duration length() const { return length_; }
  /// How long the last call took.
  void took(Duration time) {
    constexpr int times_the_delay = 10;
    length_ =
        std::clamp(std::max(times_the_delay * (time - length_), length_ / 2), shortest, longest);
  }

 private:
  Duration length_ = shortest;
};

}  // namespace adhex::client
