// Fits a schedule to the nodes' memory and disks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "schedule/cursor.hpp"

namespace adhex::schedule {

/// The memory that one node can spend.
struct Budget {
  std::uint64_t bytes;
  std::uint64_t per_slot;
  std::uint64_t per_taped_round;
  ADHEX_FIELDS(bytes, per_slot, per_taped_round)

  /// What is left when all its blocks have reserved so many rounds of tape.
  std::uint64_t beside_tape(int rounds) const {
    return bytes - std::min(bytes, rounds * per_taped_round);
  }
};

struct Limits {
  Segments preferred;
  int save_every = 0;  ///< See Segments::cut().
  int most_checkpoints = 1;
  std::vector<Budget> budgets;
  bool spread = false;  ///< See Shape::spread.
};

/// Of the shapes that cost least from `from` on, in recomputation and in checkpoints beyond those
/// of the preferred segments, the one nearest to those. Nothing, if not even one slot and one round
/// of tape fit.
std::optional<Shape> choose_shape(const Limits& limits, const Resumption& from = {});

}  // namespace adhex::schedule
