// Decides whether the compute threads poll through the waits between a job's rounds, in place of
// sleeping. A virtual core that has gone idle must wait for its host before it runs again, and all
// of a job's machines wait for the last. See journal/awake-cores.md.
//
// Polling takes time that others could use. So cores stay awake only while the host is seen to take
// time from them, and no other process needs much of them.
#pragma once

#include <optional>

#include "protocol/host.hpp"

namespace adhex::os {

class AwakeCores {
 public:
  /// Whether a node of so many threads may ever keep its cores awake. It never does under a quota,
  /// which polling would use up, or if the variable ADHEX_AWAKE is 0.
  static bool are_allowed(int threads);

  /// Call it about once a second. Returns whether they should be awake until the next call.
  bool follow(Duration now, const Usage& usage);

 private:
  std::optional<Duration> last_time_;
  Usage last_;
  Duration robbed_until_ = Duration::min();
  double crowding_ = 0;  ///< The share of the cores that other processes have lately used.
};

}  // namespace adhex::os
