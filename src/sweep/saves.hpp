// Where in a beat blocks save, and under which names. Ticks are those of schedule/cursor.hpp.
//
//   a save at     holds
//   tick r < R    samples_item; state_item() of r and of each checkpoint below it
//   tick 2R - r   samples_item, as at tick R; state_item() of each checkpoint below r;
//                 adjoint_item: the adjoint, the partial gradient and the ledger, as one
//
// In a tangent pass, samples_item also has the tangents of the state and of all samples.
//
// Both also hold the registers carried over from earlier beats, and a chunk_item() for each of
// chunk_ends(). A chunk has what is new since the chunks before it, up to the save that writes it:
// samples in the forward pass, and the gradient's change in reverse. If a save writes several, the
// first has it all. What is newer than the last chunk is in samples_item, with the mask and the
// ledger, and in adjoint_item.
//
// An item has the number of the first save that can hold it: that of tick 0 if it is carried, and
// else that of its own tick. It is written once, with the first save that does hold it.
//
// Frames are items too, but are written as they are made. Every save holds all those before it, and
// a block hands over its part only once they are on two machines.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/fields.hpp"
#include "model/problem.hpp"
#include "schedule/segments.hpp"
#include "sweep/item.hpp"

namespace adhex::sweep {

/// The ticks by `tick` from which on a save holds one more chunk, in order. They are folds, and
/// depend on the job alone. Each piece is a file to sync, so small blocks have fewer.
inline std::vector<int> chunk_ends(const model::Problem& problem, int tick) {
  constexpr std::size_t cells_for_a_chunk = 4096;
  const int rounds = problem.rounds();
  const auto most = static_cast<int>(
      std::clamp<std::size_t>(problem.partition().box(0).size() / cells_for_a_chunk, 12, 32));
  const int length = schedule::fold_rounds * ((rounds - 1) / (most * schedule::fold_rounds) + 1);
  std::vector<int> ends;
  for (int end = length; end < rounds && end <= tick; end += length) ends.push_back(end);
  for (int round = (rounds - 1) / length * length; problem.sleeps && round > 0; round -= length) {
    if (2 * rounds - round <= tick) ends.push_back(2 * rounds - round);
  }
  return ends;
}

/// The tick at which a block has the frame of the voltage before `step`.
inline int frame_tick(const model::Problem& problem, int step) {
  return std::max(step - 1, 0) / problem.round_steps + 1;
}

/// The driver orders only saves that are schedule::is_lossless(), and one at a beat's first tick.
struct SavePlan {
  int every = 0;           ///< If not 0, each multiple of this many rounds.
  std::uint32_t next = 0;  ///< If not 0, the tick that has this save number.
  /// Earlier values of `next`, and saves that were fixed with the beat, that some block has yet to
  /// reach.
  std::vector<std::uint32_t> owed;
  /// The disks are short, so saves before this one write no checkpoint but their own state.
  std::uint32_t sparse_until = 0;
  ADHEX_FIELDS(every, next, owed, sparse_until)

  bool wants(int round, std::uint32_t save) const {
    const bool ordered = save == next || std::ranges::count(owed, save) > 0;
    return ordered || (every != 0 && round % every == 0);
  }
  bool operator==(const SavePlan&) const = default;
};

}  // namespace adhex::sweep
