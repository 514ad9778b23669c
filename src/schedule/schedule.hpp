// Checkpoint schedules. A schedule emits actions and touches no data. It counts in rounds:
// position r is the state before round r.
#pragma once

#include <cstdint>
#include <optional>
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
  };
  Kind kind;
  int round;
  int slot;
  bool operator==(const Action&) const = default;
};

/// Reverses the rounds [first, end), from the state at `first`. The actions before the first
/// `reverse` compute each round once, in order. Segments are reversed by the binomial schedule.
class Cursor {
 public:
  Cursor() = default;
  Cursor(int first, int end, Shape shape);
  /// Nothing, once round `first` has been reversed.
  std::optional<Action> next();
};

/// How many `advance` and `record` actions a cursor over this many rounds emits.
std::uint64_t computed_rounds(int rounds, Shape shape);

/// What one node can spend.
struct Budget {
  std::uint64_t bytes;
  std::uint64_t per_slot;
  std::uint64_t per_taped_round;
};

/// The quickest shape that fits all the budgets, or nothing if not even {1, 1} does.
std::optional<Shape> choose_shape(int rounds, const std::vector<Budget>& budgets);

}  // namespace adhex::schedule
