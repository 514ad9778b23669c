// A run's rounds, cut into segments. A segment is what the tape holds at once, and checkpoints
// fall only on the ends of segments.
#pragma once

#include <algorithm>
#include <vector>

#include "base/fields.hpp"

namespace adhex::schedule {

/// The gradient's accumulators are folded at every multiple of this many rounds. A reverse save
/// there is half the size, since they are zero.
inline constexpr int fold_rounds = 32;

struct Segments {
  int rounds = 1;
  int period = 1;  ///< A segment begins at each multiple of it.
  int length = 1;  ///< Of all segments but the last of a period, which may be shorter.
  /// If their lengths differ, each one's first round: see taper.hpp. `length` is then the longest.
  std::vector<int> starts;
  ADHEX_FIELDS(rounds, period, length, starts)
  bool operator==(const Segments&) const = default;

  /// The longest segments of at most `most` rounds that end at each multiple of `save_every`
  /// rounds. If that is 0, they end at each fold, or else only at folds.
  static Segments cut(int rounds, int save_every, int most) {
    const int folds = std::max(most / fold_rounds, 1) * fold_rounds;
    const int period = std::min(save_every > 0 ? save_every : most < rounds ? folds : most, rounds);
    const int parts = (period - 1) / most + 1;
    return {rounds, period, (period - 1) / parts + 1};
  }

  /// The segment that holds `round`.
  int of(int round) const {
    if (is_tapered())
      return static_cast<int>(std::ranges::upper_bound(starts, round) - starts.begin()) - 1;
    return round / period * per_period() + round % period / length;
  }
  int start(int segment) const {
    if (is_tapered()) return segment < std::ssize(starts) ? starts[segment] : rounds;
    return std::min(segment / per_period() * period + segment % per_period() * length, rounds);
  }
  bool begins_at(int round) const {
    return is_tapered() ? std::ranges::binary_search(starts, round) : round % period % length == 0;
  }
  /// How many rounds the tape may hold while `round`'s segment is recorded.
  int length_at(int round) const {
    return is_tapered() ? start(of(round) + 1) - start(of(round)) : length;
  }
  /// The round at which the second half of `round`'s segment begins. A short segment may end
  /// before.
  int midpoint(int round) const { return start(of(round)) + length_at(round) / 2; }
  /// How many the rounds [first, end) touch.
  int count(int first, int end) const { return of(end - 1) - of(first) + 1; }

 private:
  bool is_tapered() const { return !starts.empty(); }
  int per_period() const { return (period - 1) / length + 1; }
};

}  // namespace adhex::schedule
