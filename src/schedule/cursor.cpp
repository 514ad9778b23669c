#include "schedule/cursor.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace adhex::schedule {
namespace {

using Kind = Action::Kind;

/// With s slots, C(s + r, s) segments can be reversed while none is advanced more than r times.
struct Binomial {
  std::int64_t slots;
  std::int64_t repeats = 0;  ///< The least r that serves the segments.
  std::int64_t fewer = 0;    ///< C(s + r - 1, s): how many one repeat less would serve.

  Binomial(int segments, int slot_count) : slots(slot_count) {
    if (slots == 1) {  // The loop would take as many turns as there are segments.
      repeats = fewer = segments - 1;
      return;
    }
    for (std::int64_t served = 1; served < segments; served = fewer * (slots + repeats) / repeats) {
      fewer = served;
      ++repeats;
    }
  }
};

/// How many of the segments, at least two, lie beyond the next stop. Of the optimal stops this is
/// the latest, or else the nearest to an even `spread`.
int segments_beyond_stop(int segments, int slots, bool spread) {
  const Binomial b(segments, slots);
  const std::int64_t below = b.slots + b.repeats - 1;
  const std::int64_t least = std::max(b.fewer * b.slots / below, segments - b.fewer);
  if (!spread) return static_cast<int>(least);
  // C(s - 1 + r, s - 1) fit beyond it, and C(s + r - 2, s) must lie before it.
  const std::int64_t most =
      std::min(b.fewer * b.slots / b.repeats, segments - b.fewer * (b.repeats - 1) / below);
  const std::int64_t even = segments - (segments + b.slots - 1) / b.slots;
  return static_cast<int>(std::clamp(even, least, most));
}

}  // namespace

Cursor::Cursor(const Shape& shape, const Resumption& from)
    : shape_(shape),
      stack_(1),
      end_(std::min(shape.segments.rounds, 2 * shape.segments.rounds - from.tick)),
      first_tick_(from.tick),
      first_sweep_(from.tick < shape.segments.rounds) {
  ADHEX_CHECK(shape.slots >= 1 && end_ > 0);
  const int below = first_sweep_ ? from.tick : end_;
  for (const int round : from.checkpoints) {
    if (round < below) stack_.push_back({round});
  }
  floor_ = static_cast<int>(stack_.size()) - 1;
  at_ = first_sweep_ ? from.tick : stack_.back().round;
  // A forward save may lie between two stops, and is then of no use once it has been loaded.
  if (at_ > stack_.back().round && next_stop() <= at_) {
    stack_.push_back({at_});
    ++floor_;
  }
}

std::optional<int> Cursor::midpoint() const {
  if (!by_halves_ || first_sweep_) return std::nullopt;
  const int round = shape_.segments.midpoint(end_ - 1);
  const bool is_kept = round > std::max(first_tick_, stack_.back().round) && round < end_;
  return is_kept ? std::optional(round) : std::nullopt;
}

int Cursor::segment_start() const {
  if (const auto round = midpoint()) return *round;
  return std::max(stack_.back().round, shape_.segments.start(shape_.segments.of(end_ - 1)));
}

/// On the way from the top of the stack to the segment that is reversed next.
int Cursor::next_stop() const {
  const Segments& segments = shape_.segments;
  const int count = segments.count(stack_.back().round, end_);
  if (count == 1) return stack_.back().round;
  const int top = static_cast<int>(stack_.size()) - 1;
  const int slots = std::clamp(shape_.depth - top, 1, shape_.slots - (top - floor_));
  return segments.start(segments.of(end_ - 1) + 1 -
                        segments_beyond_stop(count, slots, shape_.spread));
}

std::optional<Action> Cursor::next() {
  if (end_ == 0) return std::nullopt;
  if (stage_ == Stage::approach) return approach();
  if (stage_ == Stage::turn_back) return turn_back();
  if (stage_ == Stage::load) {
    stage_ = Stage::approach;
    return Action{Kind::load, at_};
  }
  stage_ = Stage::turn_back;
  const int first = segment_start();
  first_sweep_ = false;
  return Action{Kind::reverse, first, std::exchange(end_, first)};
}

Action Cursor::approach() {
  const int start = segment_start();
  if (at_ == start) {
    stage_ = Stage::reverse;
    return {Kind::record, start, end_};
  }
  const int stop = next_stop();
  if (at_ == stop) stack_.push_back({at_, first_sweep_ ? at_ : 2 * shape_.segments.rounds - start});
  if (Checkpoint& top = stack_.back(); top.round == at_ && !top.slot) {
    top.slot = static_cast<int>(stack_.size()) - 1 - floor_;
    return {Kind::store, at_, 0, *top.slot};
  }
  return {Kind::advance, std::exchange(at_, stop), stop};
}

Action Cursor::turn_back() {
  stage_ = Stage::approach;
  if (stack_.back().round == end_) stack_.pop_back();
  floor_ = std::min(floor_, static_cast<int>(stack_.size()) - 1);
  if (const auto round = midpoint()) return {Kind::restore_midpoint, at_ = *round};
  const Checkpoint& top = stack_.back();
  at_ = top.round;
  return top.slot ? Action{Kind::restore, at_, 0, *top.slot} : Action{Kind::load, at_};
}

std::vector<Checkpoint> Cursor::saved_at(int round) const {
  std::vector<Checkpoint> saved(stack_.begin() + 1, stack_.end());
  std::erase_if(saved,
                [&](const Checkpoint& entry) { return !first_sweep_ && entry.round >= round; });
  if (first_sweep_ && stack_.back().round != round) saved.push_back({round, round});
  return saved;
}

Work work_of(const Shape& shape, const Resumption& from) {
  Work work;
  bool reversing = from.tick > shape.segments.rounds;
  Cursor cursor(shape, from);
  while (const auto action = cursor.next()) {
    reversing = reversing || action->kind == Kind::reverse;
    if (action->kind != Kind::advance && action->kind != Kind::record) continue;
    work.rounds += action->end - action->first;
    work.advances_again = work.advances_again || (reversing && action->kind == Kind::advance);
  }
  return work;
}

bool is_lossless(const Segments& segments, const Work& work, int tick) {
  const int round = std::min(tick, 2 * segments.rounds - tick);
  const int last_start = segments.start(segments.of(segments.rounds - 1));
  const bool has_its_start = tick < segments.rounds || !work.advances_again;
  return round > 0 && round <= last_start && (segments.begins_at(round) || has_its_start);
}

std::uint64_t advanced_segments(int segments, int slots) {
  if (segments == 1) return 0;
  const Binomial b(segments, slots);
  const std::int64_t spared = b.fewer * (b.slots + b.repeats) / (b.slots + 1);  // C(s + r, s + 1)
  return b.repeats * segments - spared;
}

}  // namespace adhex::schedule
