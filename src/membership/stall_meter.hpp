// Whether this node's process keeps standing still, as on a machine that swaps. Each stall is too
// short to get it marked down, but holds up every step of its jobs. One long pause does not count.
#pragma once

#include <deque>
#include <utility>

#include "protocol/host.hpp"

namespace adhex::membership {

class StallMeter {
 public:
  explicit StallMeter(Host& host);

  bool stalls() const;

 private:
  void wait();

  Host& host_;
  std::deque<std::pair<Duration, Duration>> stalls_;  ///< When each ended lately, and its length.
  Lifetime lifetime_;
};

}  // namespace adhex::membership
