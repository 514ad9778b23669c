#include <algorithm>

#include "schedule/schedule.hpp"

namespace adhex::schedule {
namespace {

using Budgets = std::vector<Budget>;

/// How many items of `each` bytes fit into `bytes` beside `taken`, up to `limit`.
int room(std::uint64_t bytes, std::uint64_t taken, std::uint64_t each, int limit) {
  if (taken > bytes) return 0;
  if (each == 0) return limit;
  return static_cast<int>(std::min<std::uint64_t>((bytes - taken) / each, limit));
}

int most_slots(const Budgets& budgets, int tape, int limit) {
  for (const Budget& b : budgets)
    limit = room(b.bytes, tape * b.per_taped_round, b.per_slot, limit);
  return limit;
}

int most_tape(const Budgets& budgets, int slots, int limit) {
  for (const Budget& b : budgets)
    limit = room(b.bytes, slots * b.per_slot, b.per_taped_round, limit);
  return limit;
}

/// The bytes on the node that needs most, or nothing if the shape does not fit.
std::optional<std::uint64_t> peak_bytes(const Budgets& budgets, Shape shape) {
  std::uint64_t peak = 0;
  for (const Budget& budget : budgets) {
    const std::uint64_t bytes = shape.slots * budget.per_slot + shape.tape * budget.per_taped_round;
    if (bytes > budget.bytes) return std::nullopt;
    peak = std::max(peak, bytes);
  }
  return peak;
}

/// A slot for each segment but the last. Only the shortest tape for each count of segments is
/// tried, so there are at most 2 sqrt(rounds) candidates.
std::optional<Shape> smallest_with_one_recomputation(int rounds, const Budgets& budgets) {
  std::optional<Shape> best;
  std::uint64_t least = 0;
  for (int tape = 1; tape <= rounds;) {
    const int earlier_segments = (rounds - 1) / tape;
    const Shape shape{std::max(earlier_segments, 1), tape};
    if (const auto bytes = peak_bytes(budgets, shape); bytes && (!best || *bytes <= least)) {
      best = shape;
      least = *bytes;
    }
    if (earlier_segments == 0) break;
    tape = (rounds - 1) / earlier_segments + 1;
  }
  return best;
}

}  // namespace

/// Walks the shapes in which neither the slots nor the tape can grow.
std::optional<Shape> fewest_rounds(int rounds, const Budgets& budgets) {
  std::optional<Shape> best;
  for (int tape = 1; tape <= rounds; ++tape) {
    const int slots = most_slots(budgets, tape, rounds);
    if (slots == 0) break;
    tape = most_tape(budgets, slots, rounds);
    const Shape shape{slots, tape};
    if (!best || computed_rounds(rounds, shape) < computed_rounds(rounds, *best)) best = shape;
  }
  return best;
}

std::optional<Shape> choose_shape(int rounds, const std::vector<Budget>& budgets) {
  const Shape whole{1, std::max(rounds, 1)};
  if (const auto bytes = peak_bytes(budgets, whole); bytes && *bytes <= whole_tape_bytes) {
    return whole;
  }
  if (const auto shape = smallest_with_one_recomputation(whole.tape, budgets)) return shape;
  return fewest_rounds(whole.tape, budgets);
}

}  // namespace adhex::schedule
