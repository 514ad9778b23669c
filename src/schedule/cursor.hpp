// The order in which a beat's segments are computed and reversed. A cursor emits actions and
// touches no data. It counts in rounds: position r is the state before round r.
//
// Each segment is recorded once, just before it is reversed. The way to its start is Griewank's
// binomial schedule, whose checkpoints are a stack. A save holds that stack, so a cursor that goes
// on from a save emits what the first one had left to emit.
//
// A beat of R rounds has ticks 0 .. 2R: tick r before the forward round r, and tick 2R - r once
// round r has been reversed.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "schedule/segments.hpp"

namespace adhex::schedule {

/// The room that a reversal may use. The tape holds `segments.length` rounds.
struct Shape {
  Segments segments;
  int slots = 1;  ///< Checkpoints in memory, the initial state included.
  int depth = 1;  ///< Checkpoints in a save. Those that a cursor inherits need no slots.
  /// Of the schedules with the fewest segments to advance, take the one whose checkpoints lie most
  /// evenly. A cursor with fewer slots can then go on from its saves at little cost.
  bool spread = false;
  ADHEX_FIELDS(segments, slots, depth, spread)
  bool operator==(const Shape&) const = default;
};

/// Where a beat goes on from.
struct Resumption {
  int tick = 0;
  /// The sorted rounds whose states are saved. In the forward pass the last is `tick`.
  std::vector<int> checkpoints;
  ADHEX_FIELDS(tick, checkpoints)
};

struct Checkpoint {
  int round = 0;
  /// The first at which a save can hold it. Nothing for the initial state and inherited ones.
  std::optional<int> tick;
  std::optional<int> slot;  ///< Nothing until an inherited one has been loaded and stored.
};

struct Action {
  enum class Kind : std::uint8_t {
    load,     ///< Set the state to the inherited checkpoint at `first`, or to the initial one.
    store,    ///< Copy the state, which is at `first`, into `slot`.
    restore,  ///< Set the state to `slot`, which holds position `first`.
    advance,  ///< Compute the rounds [first, end).
    record,   ///< Compute them onto the tape.
    reverse,  ///< Take the adjoint back through them.
    restore_midpoint,  ///< Set the state to that at `first`: see Cursor::go_by_halves().
  };
  Kind kind;
  int first;
  int end = 0;
  int slot = 0;
  bool operator==(const Action&) const = default;
};

class Cursor {
 public:
  Cursor(const Shape& shape, const Resumption& from);

  /// Nothing, once round 0 has been reversed. From the forward pass, the actions before the first
  /// `reverse` compute each round once, in order.
  std::optional<Action> next();

  /// Says that the caller has kept the state at each segment's midpoint that the first sweep
  /// advanced to. Those segments are then recorded and reversed in two halves. That changes neither
  /// the work nor the saves. It is only for a schedule that does not advance in reverse.
  void go_by_halves() { by_halves_ = true; }

  /// What a save at `round` holds, without the initial state. In the forward pass, ask during the
  /// action that computes that round. In reverse, ask just after the `reverse` that holds it: the
  /// slots stay as they are until the next `reverse`, if a save there is_lossless().
  std::vector<Checkpoint> saved_at(int round) const;

 private:
  enum class Stage : std::uint8_t { load, approach, reverse, turn_back };

  /// Of the rounds that are reversed next, if they are a second half.
  std::optional<int> midpoint() const;
  int segment_start() const;
  int next_stop() const;
  Action approach();
  Action turn_back();

  Shape shape_;
  std::vector<Checkpoint> stack_;
  int floor_ = 0;  ///< The place on the stack that has slot 0.
  int end_;        ///< The rounds from here on have been reversed.
  int at_ = 0;     ///< The state's position.
  int first_tick_;
  bool first_sweep_;
  bool by_halves_ = false;
  Stage stage_ = Stage::load;
};

/// What a cursor has to do.
struct Work {
  std::uint64_t rounds = 0;  ///< Advanced or recorded.
  /// Whether it advances in the reverse pass, since not every segment starts at a checkpoint.
  bool advances_again = false;
};
Work work_of(const Shape& shape, const Resumption& from = {});

/// Whether a cursor that goes on from this tick has no more to do than the first had left, but for
/// the tape of one segment in reverse. That holds at each end of a segment, and elsewhere if it
/// takes no more than one checkpoint and one tape to get there.
bool is_lossless(const Segments& segments, const Work& work, int tick);

/// How many segments are advanced, and not recorded, to reverse `segments` with `slots`. It is the
/// least possible: r n - C(s + r, s + 1), where r is the least with C(s + r, s) >= n.
std::uint64_t advanced_segments(int segments, int slots);

}  // namespace adhex::schedule
