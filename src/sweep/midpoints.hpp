// Extra checkpoints, one in the middle of each segment. With them the reverse pass goes by half
// segments, and the tape holds two of those. So a block can recompute up to a half ahead while it
// would otherwise wait, and can leave that out for a while when its machine is the slowest.
//
// They live only in memory, and only where there is room. No save holds them, and no bit depends on
// them. Neighbours must recompute in the same order, so they are used only if every block has all.
#pragma once

#include <map>

#include "sweep/coded_state.hpp"

namespace adhex::sweep {

class Midpoints {
 public:
  /// Drops all. If they are not `wanted`, none may be kept until the next call.
  void reset(bool wanted) {
    *this = {};
    wanted_ = wanted;
  }
  bool are_wanted() const { return wanted_; }
  std::uint64_t bytes() const { return bytes_; }

  /// `state` is coded, and is that before `round`.
  void keep(int round, const Bytes& state) {
    bytes_ += state.size();
    states_[round] = {round, state};
  }
  Bytes take(int round) {
    bytes_ -= states_.at(round).size();
    return states_.extract(round).mapped().checked();
  }

 private:
  std::map<int, CodedState> states_;
  std::uint64_t bytes_ = 0;
  bool wanted_ = false;
};

}  // namespace adhex::sweep
