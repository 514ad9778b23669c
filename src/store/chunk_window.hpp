// How many chunks may be on their way from one peer, if they are to keep no other message waiting.
// As in LEDBAT, a round trip that is longer than the quickest has spent the difference in queues.
#pragma once

#include <algorithm>

#include "protocol/host.hpp"

namespace adhex::store {

class ChunkWindow {
 public:
  static constexpr int widest = 8;

  int chunks() const { return chunks_; }

  /// A whole chunk has come, `trip` after it was asked for.
  void measure(Duration now, Duration trip) {
    if (trip <= quickest_ || now - seen_ > remembered) {
      quickest_ = trip;
      seen_ = now;
    }
    const bool queued = trip - quickest_ > std::max(harmless, quickest_ / 2);
    chunks_ = std::clamp(chunks_ + (queued ? -1 : 1), 1, widest);
  }

 private:
  static constexpr Duration harmless = std::chrono::milliseconds(2);
  static constexpr Duration remembered = std::chrono::seconds(30);

  int chunks_ = 1;
  Duration quickest_ = Duration::max();
  Duration seen_{};
};

}  // namespace adhex::store
