// Where in a beat blocks save, and under which names. Ticks are those of schedule/cursor.hpp.
//
//   a save at     holds
//   tick r < R    samples_item; state_item() of r and of each checkpoint below it
//   tick 2R - r   samples_item, as at tick R; state_item() of each checkpoint below r;
//                 adjoint_item: the adjoint, the partial gradient and the ledger, as one
//
// Both also hold the registers carried over from earlier beats, and a chunk_item() for each of
// chunk_ends(). Those of the forward pass are samples, and samples_item has the ones since, with
// the mask and the ledger. Those of the reverse pass are the gradient of tiles that it has finished
// with, and adjoint_item has that of the others.
//
// An item has the number of the first save that can hold it: that of tick 0 if it is carried, and
// else that of its own tick. It is written once, with the first save that does hold it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/fields.hpp"
#include "model/problem.hpp"
#include "schedule/segments.hpp"
#include "sweep/item.hpp"

namespace adhex::sweep {

/// The rounds of a chunk of the gradient, which ends at a fold.
inline int gradient_chunk_rounds(int rounds) {
  return schedule::fold_rounds * std::max(rounds / (15 * schedule::fold_rounds), 1);
}
/// The ticks at which a chunk has ended by `tick`, in order. They depend on the job alone.
inline std::vector<int> chunk_ends(const model::Problem& problem, int tick) {
  const int rounds = problem.rounds();
  const int length = std::max(rounds / 8, 32);
  std::vector<int> ends;
  for (int end = length; end < rounds && end <= tick; end += length) ends.push_back(end);
  const int back = gradient_chunk_rounds(rounds);
  for (int round = (rounds - 1) / back * back; problem.sleeps && round > 0; round -= back) {
    if (2 * rounds - round <= tick) ends.push_back(2 * rounds - round);
  }
  return ends;
}

/// The driver orders only saves that are schedule::is_lossless(), and one at a beat's first tick.
struct SavePlan {
  int every = 0;           ///< If not 0, each multiple of this many rounds.
  std::uint32_t next = 0;  ///< If not 0, the tick that has this save number.
  /// Earlier values of `next`, and saves that were fixed with the beat, that some block has yet to
  /// reach.
  std::vector<std::uint32_t> owed;
  ADHEX_FIELDS(every, next, owed)

  bool wants(int round, std::uint32_t save) const {
    const bool ordered = save == next || std::ranges::count(owed, save) > 0;
    return ordered || (every != 0 && round % every == 0);
  }
  bool operator==(const SavePlan&) const = default;
};

}  // namespace adhex::sweep
