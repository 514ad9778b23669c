// Whether this node's process keeps standing still, as on a machine that swaps. A stall may be too
// short to get it marked down, but holds up all its jobs. One or two long pauses do not count.
#pragma once

#include <deque>

#include "protocol/host.hpp"

namespace adhex::membership {

class StallMeter {
 public:
  explicit StallMeter(Host& host);

  bool stalls() const;

 private:
  struct Stall {
    Duration end;
    Duration length;
  };
  void wait();

  Host& host_;
  std::deque<Stall> stalls_;
  Lifetime lifetime_;
};

}  // namespace adhex::membership
