// Work on the event thread, counted and not timed, so that a simulation replays. Costly code says
// about what it takes on a quick core, and a loop over many jobs stops when its Slice is over.
#pragma once

#include <chrono>

#include "protocol/host.hpp"

namespace adhex {

void count_work(std::chrono::nanoseconds work);
/// That of encoding or decoding a struct of many small fields.
void count_coding(const Bytes& encoded);

/// The work that this thread has counted since the Slice was made.
class Slice {
 public:
  /// A machine that is ten times slower still fits several in the shortest lease.
  static constexpr Duration length{20'000};

  Slice();

  Duration work() const;
  bool is_over() const { return work() >= length; }
  /// The pause before the next slice, in which the leader renews its claim and answers.
  Duration rest() const { return work() / 2; }

 private:
  std::chrono::nanoseconds began_;
};

}  // namespace adhex
