#include "schedule/schedule.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/codec.hpp"

namespace adhex::schedule {
namespace {

std::vector<Action> drain(Cursor cursor) {
  std::vector<Action> actions;
  while (const auto action = cursor.next()) actions.push_back(*action);
  return actions;
}

/// Plays actions on positions in place of states, and notes whether each one was legal and needed.
class Checker {
 public:
  Checker(int first, int end, Shape shape) : first_(first), at_(first), end_(end), shape_(shape) {}

  bool accepts(const std::vector<Action>& actions) {
    return std::ranges::all_of(actions, [&](const Action& action) { return play(action); }) &&
           end_ == first_ && unread_.empty() && tape_.empty();
  }
  std::uint64_t computed() const { return computed_; }

  std::vector<int> bases;

 private:
  bool play(const Action& a) {
    switch (a.kind) {
      case Action::Kind::store:
        slots_[a.slot] = at_;
        return a.round == at_ && a.slot < shape_.slots && unread_.insert(a.slot).second;
      case Action::Kind::restore:
        unread_.erase(a.slot);
        return reversing_ && slots_.contains(a.slot) && slots_[a.slot] == a.round &&
               std::exchange(at_, a.round) != a.round;
      case Action::Kind::load:
        at_ = a.round;
        return a.round == 0 || std::ranges::count(bases, a.round) > 0;
      case Action::Kind::record:
        if (a.slot >= shape_.tape || !tape_.emplace(a.slot, a.round).second) return false;
        [[fallthrough]];
      case Action::Kind::advance:
        ++computed_;
        return a.round == at_++ && a.round < end_;
      case Action::Kind::reverse:
        reversing_ = true;
        return a.round == --end_ && tape_[a.slot] == a.round && tape_.erase(a.slot) == 1;
    }
    return false;
  }

  int first_;
  int at_;
  int end_;
  Shape shape_;
  bool reversing_ = false;
  std::map<int, int> slots_;
  std::map<int, int> tape_;
  std::set<int> unread_;
  std::uint64_t computed_ = 0;
};

/// The most rounds that are advanced, and not recorded, between two segments.
int longest_wait(const std::vector<Action>& actions) {
  int longest = 0;
  int wait = 0;
  for (auto action = std::ranges::find(actions, Action::Kind::reverse, &Action::kind);
       action != actions.end(); ++action) {
    if (action->kind == Action::Kind::reverse) wait = 0;
    if (action->kind == Action::Kind::advance) longest = std::max(longest, ++wait);
  }
  return longest;
}

TEST(Rebuild, ReversesFromAnySavedStatesAndComputesNoRoundMoreThanTwice) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const int end = 1 + static_cast<int>(random() % 60);
    const int tape = 1 + static_cast<int>(random() % 9);
    const Shape shape{(end - 1) / tape, tape};
    Checker checker(0, end, shape);
    for (int round = 1; round < 70; ++round) {
      if (random() % 12 == 0) checker.bases.push_back(round);
    }
    ASSERT_TRUE(checker.accepts(rebuild(checker.bases, end, shape))) << trial;
    EXPECT_LE(checker.computed(), 2U * end);
  }
}

TEST(Rebuild, SpreadsEachStretchOverTheOneAboveIt) {
  const std::vector<int> bases{80, 160};
  EXPECT_EQ(longest_wait(rebuild(bases, 240, {29, 8})), 8);
}

void check(int first, int rounds, Shape shape) {
  SCOPED_TRACE(testing::Message() << rounds << " rounds, " << shape.slots << " x " << shape.tape);
  Checker checker(first, first + rounds, shape);
  ASSERT_TRUE(checker.accepts(drain({first, first + rounds, shape})));
  ASSERT_EQ(checker.computed(), computed_rounds(rounds, shape));
}

TEST(Cursor, EveryScheduleIsLegalAndCostsWhatIsPredicted) {
  for (const int rounds : {0, 1, 2, 3, 4, 5, 7, 10, 11, 12, 13, 31, 35, 36, 64, 97, 211}) {
    for (const int slots : {1, 2, 3, 4, 7, 300}) {
      for (const int tape : {1, 2, 3, 5, 16, 300}) check(rounds % 3 * 5, rounds, {slots, tape});
    }
  }
}

TEST(Cursor, TheCheckerNoticesAnyDroppedAction) {
  const std::vector<Action> actions = drain({3, 20, {2, 2}});
  for (std::size_t i = 0; i < actions.size(); ++i) {
    std::vector<Action> damaged = actions;
    damaged.erase(damaged.begin() + static_cast<std::ptrdiff_t>(i));
    EXPECT_FALSE(Checker(3, 20, {2, 2}).accepts(damaged)) << i;
  }
}

TEST(Cursor, AdvancesAsFewRoundsAsRevolve) {
  const std::vector<std::array<int, 3>> known{
      {10, 3, 15},       {100, 5, 316},    {1000, 10, 3636}, {4000, 16, 14860},
      {4000, 32, 11405}, {4000, 64, 9789}, {4000, 90, 7908}, {4000, 128, 7870}};
  for (const auto& [rounds, slots, advances] : known) {
    check(0, rounds, {slots, 1});
    EXPECT_EQ(computed_rounds(rounds, {slots, 1}), advances + rounds);
  }
}

TEST(Cursor, GoesOnFromItsEncodingAtEveryAction) {
  Cursor cursor(2, 43, {3, 2});
  for (const Action& expected : drain(cursor)) {
    cursor = decode<Cursor>(encode(cursor));
    ASSERT_EQ(cursor.next(), expected);
  }
  EXPECT_FALSE(cursor.next());
}

constexpr std::uint64_t mib = 1 << 20;

TEST(ChooseShape, TapesASmallRunWhole) {
  EXPECT_EQ(choose_shape(100, {{1000 * mib, 1000, 4000}}), (Shape{1, 100}));
}

TEST(ChooseShape, TakesLittleMemoryForOneRecomputation) {
  EXPECT_EQ(choose_shape(1000, {{100000 * mib, 40 * mib, 100 * mib}}), (Shape{49, 20}));
}

TEST(ChooseShape, RefusesWhatDoesNotFit) {
  EXPECT_FALSE(choose_shape(10, {{1000, 1, 1}, {10, 6, 5}}));
}

TEST(ChooseShape, RecomputesTwiceOnlyIfNothingThatFitsIsQuicker) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const int rounds = 1 + static_cast<int>(random() % 200);
    std::vector<Budget> budgets(3);
    for (Budget& b : budgets) b = {20 + random() % 100, 1 + random() % 9, 1 + random() % 9};
    const auto fits = [&](Shape shape) {
      return std::ranges::all_of(budgets, [&](const Budget& b) {
        return shape.slots * b.per_slot + shape.tape * b.per_taped_round <= b.bytes;
      });
    };
    const Shape chosen = choose_shape(rounds, budgets).value_or(Shape{1000, 1000});
    ASSERT_TRUE(fits(chosen));
    if ((chosen.slots + 1) * chosen.tape >= rounds) continue;
    for (int slots = 1; fits({slots, 1}); ++slots) {
      for (int tape = 1; fits({slots, tape}); ++tape) {
        ASSERT_LE(computed_rounds(rounds, chosen), computed_rounds(rounds, {slots, tape}));
      }
    }
  }
}

TEST(ChooseShape, ServesAMillionRoundsOnAThousandNodes) {
  const std::vector<Budget> budgets(1000, {1500 * mib, mib, mib});
  const Shape shape = choose_shape(1'000'000, budgets).value_or(Shape{});
  EXPECT_EQ(shape.slots + shape.tape, 1500);
  EXPECT_LT(computed_rounds(1'000'000, shape), 2'500'000);
}

}  // namespace
}  // namespace adhex::schedule
