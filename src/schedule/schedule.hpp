// Checkpoint schedules. A schedule emits actions and touches no data. It counts in rounds:
// position r is the state before round r.
//
// The rounds are cut into segments of `tape` rounds, counted from the end, so that the one short
// segment is the first, which is recomputed most often. Each segment is recorded once, just before
// it is reversed. The way to its start is Griewank's binomial schedule.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/fields.hpp"

namespace adhex::schedule {

/// The memory that a reversal may use.
struct Shape {
  int slots = 1;  ///< Stored states, the first included.
  int tape = 1;   ///< Rounds that can be recorded at once: a segment's length.
  ADHEX_FIELDS(slots, tape)
  bool operator==(const Shape&) const = default;
};

struct Action {
  enum class Kind : std::uint8_t {
    store,    ///< Copy the state, which is at `round`, into `slot`.
    restore,  ///< Set the state to `slot`, which holds position `round`.
    advance,  ///< Compute `round`.
    record,   ///< Compute `round`, and record it in tape place `slot`.
    reverse,  ///< Take the adjoint through `round`, which is in tape place `slot`.
    load,     ///< Set the state to the saved one at `round`, or to the initial one.
  };
  Kind kind;
  int round;
  int slot;
  bool operator==(const Action&) const = default;
};

/// Reverses the rounds [first, end), from the state at `first`. The actions before the first
/// `reverse` compute each round once, in order. Slots are a stack: once a slot is restored, those
/// above it are not read again until they have been stored anew.
class Cursor {
 public:
  Cursor() = default;
  Cursor(int first, int end, Shape shape);
  /// Nothing, once round `first` has been reversed.
  std::optional<Action> next();

 private:
  Action begin_segment();
  Action approach_segment();

  Shape shape_;
  int first_ = 0;
  int end_ = 0;              ///< The rounds from here on have been reversed.
  int segment_ = 0;          ///< The start of the segment that is reversed next.
  int at_ = 0;               ///< The state's position.
  int goal_ = 0;             ///< Where the present run of `advance` actions ends.
  std::vector<int> stored_;  ///< The position in each slot that is in use.

 public:
  ADHEX_FIELDS(shape_, first_, end_, segment_, at_, goal_, stored_)
};

/// How many `advance` and `record` actions a cursor over this many rounds emits. Each round is
/// recorded once. With a tape of 1 the rest is the least possible: r n - C(s + r, s + 1) for n
/// rounds and s slots, where r is the least with C(s + r, s) >= n.
std::uint64_t computed_rounds(int rounds, Shape shape);

/// Reverses the rounds [0, end) with no stored state at hand, from the initial one and those that
/// were saved at the sorted `bases`. `shape` has a slot for each segment but the last. Only the
/// states above the last base are rebuilt first. The others follow one for each segment that is
/// recorded, so that no neighbour has to wait for a whole stretch.
std::vector<Action> rebuild(std::span<const int> bases, int end, Shape shape);

/// What one node can spend.
struct Budget {
  std::uint64_t bytes;
  std::uint64_t per_slot;
  std::uint64_t per_taped_round;
};

/// The most that a node spends on taping a whole run. Touching fresh memory costs about as much as
/// computing what goes into it, so a larger tape saves nothing over one recomputation.
inline constexpr std::uint64_t whole_tape_bytes = std::uint64_t{64} << 20;

/// The shape that computes the fewest rounds, with all the memory that the budgets give.
std::optional<Shape> fewest_rounds(int rounds, const std::vector<Budget>& budgets);

/// The quickest shape that fits all the budgets, or nothing if not even {1, 1} does. That is the
/// whole run on tape if it is small; otherwise the smallest shape that computes no round more than
/// twice; otherwise the one that computes the fewest rounds.
std::optional<Shape> choose_shape(int rounds, const std::vector<Budget>& budgets);

}  // namespace adhex::schedule
