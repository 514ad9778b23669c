#include <algorithm>

#include "base/error.hpp"
#include "schedule/schedule.hpp"

namespace adhex::schedule {
namespace {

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

int segment_count(int rounds, int tape) { return (rounds - 1) / tape + 1; }

/// How many of the segments, at least two, lie beyond the next stop. Of the optimal stops this is
/// the latest, which gives the short first segment the most repeats.
int segments_beyond_stop(int segments, int slots) {
  const Binomial b(segments, slots);
  const std::int64_t least = b.fewer * b.slots / (b.slots + b.repeats - 1);
  return static_cast<int>(std::max(least, segments - b.fewer));
}

}  // namespace

Cursor::Cursor(int first, int end, Shape shape)
    : shape_(shape),
      first_(first),
      end_(end),
      segment_(std::max(first, end - shape.tape)),
      at_(first),
      goal_(first) {
  ADHEX_CHECK(first <= end && shape.slots >= 1 && shape.tape >= 1);
}

std::optional<Action> Cursor::next() {
  if (end_ == first_) return std::nullopt;
  if (end_ == segment_) return begin_segment();
  if (at_ < segment_) return approach_segment();
  const bool recorded = at_ >= end_;
  const int round = recorded ? --end_ : at_++;
  return Action{recorded ? Action::Kind::reverse : Action::Kind::record, round, round - segment_};
}

Action Cursor::begin_segment() {
  segment_ = std::max(first_, end_ - shape_.tape);
  if (stored_.back() == end_) stored_.pop_back();
  at_ = goal_ = stored_.back();
  return {Action::Kind::restore, at_, static_cast<int>(stored_.size()) - 1};
}

Action Cursor::approach_segment() {
  const auto used = static_cast<int>(stored_.size());
  if (at_ == goal_) {
    if (stored_.empty() || stored_.back() != at_) {
      stored_.push_back(at_);
      return {Action::Kind::store, at_, used};
    }
    const int segments = segment_count(end_ - at_, shape_.tape);
    goal_ = end_ - shape_.tape * segments_beyond_stop(segments, shape_.slots - used + 1);
  }
  return {Action::Kind::advance, at_++, 0};
}

std::uint64_t computed_rounds(int rounds, Shape shape) {
  if (rounds <= shape.tape) return rounds;
  const std::int64_t segments = segment_count(rounds, shape.tape);
  const Binomial b(static_cast<int>(segments), shape.slots);
  const std::int64_t spared = b.fewer * (b.slots + b.repeats) / (b.slots + 1);  // C(s + r, s + 1)
  return rounds + b.repeats * rounds - spared * shape.tape;
}

}  // namespace adhex::schedule
