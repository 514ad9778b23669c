// Fits a schedule to the nodes' memory and disks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "schedule/cursor.hpp"

namespace adhex::schedule {

/// What a plan expects to gain by tiles sleeping.
struct Savings {
  double tape = 1;        ///< The share of its dense size that the tape takes at most.
  double checkpoint = 1;  ///< The same for the mean checkpoint of a beat, once it is coded.
  /// The bytes that are otherwise set aside for saves between folds, which are rare.
  std::uint64_t lent = 0;
  ADHEX_FIELDS(tape, checkpoint, lent)
  bool operator==(const Savings&) const = default;

  bool any() const { return *this != Savings(); }
};

/// The memory that one node can spend.
struct Budget {
  std::uint64_t bytes;
  std::uint64_t per_slot;
  std::uint64_t per_taped_round;
  Savings savings;  ///< The members above leave them out.
  ADHEX_FIELDS(bytes, per_slot, per_taped_round, savings)

  Budget with_savings() const;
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

/// About how often a new beat computes its mean round again after the forward pass. It is exactly 1
/// if every segment starts at a checkpoint.
double recomputations(const Shape& shape);

}  // namespace adhex::schedule
