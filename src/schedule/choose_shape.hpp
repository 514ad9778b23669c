// Fits a schedule to the nodes' memory and disks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "schedule/cursor.hpp"
#include "schedule/taper.hpp"

namespace adhex::schedule {

/// What a plan expects to gain by tiles sleeping.
struct Savings {
  double tape = 1;        ///< The share of its dense size that the tape takes at most.
  double checkpoint = 1;  ///< The same for the mean checkpoint of a beat, once it is coded.
  /// The bytes that the coded ghosts' pasts may take, beside those of the Budget.
  std::uint64_t pasts = 0;
  ADHEX_FIELDS(tape, checkpoint, pasts)
  bool operator==(const Savings&) const = default;

  bool any() const { return *this != Savings(); }
};

/// A node has room for any one block's save, and for so many bytes of others beside that.
struct RoomForSaves {
  std::uint64_t largest = 0;
  std::uint64_t beside_one = UINT64_MAX;
  ADHEX_FIELDS(largest, beside_one)
};

/// A recovery reads the whole chain of a gradient's changes, and the disks hold it.
inline constexpr std::uint64_t longest_chain = 6;

/// The memory that one node can spend.
struct Budget {
  std::uint64_t bytes;
  std::uint64_t per_slot;
  std::uint64_t per_taped_round;
  Savings savings;  ///< The members above leave them out.
  RoomForSaves saves;
  /// Whether it has room for the pasts by which ghosts are coded. All nodes say the same.
  bool codes_ghosts = true;
  /// A gradient is saved as a chain of changes, until that has so many times its size. With 0, no
  /// memory is kept for its base.
  std::uint64_t chain = longest_chain;
  bool is_tight = false;   ///< If so, what follows a beat needs the memory of its tape.
  bool is_lean = false;    ///< See Stepper::set_lean().
  std::uint64_t lent = 0;  ///< Beside `bytes`, but only during a beat on the job's own grid.
  ADHEX_FIELDS(bytes, per_slot, per_taped_round, savings, saves, codes_ghosts, chain, is_tight,
               is_lean, lent)

  std::uint64_t in_beat() const { return bytes + lent; }
  /// As a beat has it, with nothing left to save or to lend.
  Budget with_savings() const;
  /// What is left when all its blocks have reserved so many rounds of tape.
  std::uint64_t beside_tape(int rounds) const {
    return in_beat() - std::min(in_beat(), rounds * per_taped_round);
  }
};

struct Limits {
  Segments preferred;
  int save_every = 0;  ///< See Segments::cut().
  int most_checkpoints = 1;
  std::vector<Budget> budgets;
  bool spread = false;  ///< See Shape::spread.
  /// If there are any, the segments are tapered to fit these in place of the budgets.
  std::vector<Room> rooms;
};

/// Of the shapes that cost least from `from` on, in recomputation and in checkpoints beyond those
/// of the preferred segments, the one nearest to those. Nothing, if not even one slot and one round
/// of tape fit.
std::optional<Shape> choose_shape(const Limits& limits, const Resumption& from = {});

/// About how often a new beat computes its mean round again after the forward pass. It is exactly 1
/// if every segment starts at a checkpoint.
double recomputations(const Shape& shape);

}  // namespace adhex::schedule
