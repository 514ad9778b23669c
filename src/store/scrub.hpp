// Reads every copy from the disk again and again, slowly, so that damage is found before a second
// copy fails. A lap skips what was written after it began, or a running job would hold it for ever.
#pragma once

#include "store/lap.hpp"

namespace adhex::store {

class Scrub {
 public:
  Scrub(Host& host, LocalCopies& local);

 private:
  void begin_anywhere();
  void begin_lap();
  void go_on(Duration rest);
  void check_next();

  Host& host_;
  LocalCopies& local_;
  Lap lap_;
  std::uint64_t newest_ = 0;  ///< The last serial when the lap began.
  Lifetime lifetime_;
};

}  // namespace adhex::store
