#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "schedule/choose_shape.hpp"

namespace adhex::schedule {
namespace {

using Kind = Action::Kind;

Shape shape_of(int rounds, int slots, int tape, int save_every = 0) {
  return {save_every > 0 ? Segments::cut(rounds, save_every, tape) : Segments{rounds, tape, tape},
          slots, slots};
}

std::vector<Action> drain(Cursor cursor) {
  std::vector<Action> actions;
  while (const auto action = cursor.next()) actions.push_back(*action);
  return actions;
}

/// Plays actions on positions in place of states, and notes whether each one was legal and needed.
class Checker {
 public:
  Checker(const Shape& shape, const Resumption& from)
      : shape_(shape),
        first_tick_(from.tick),
        saved_(from.checkpoints.begin(), from.checkpoints.end()),
        end_(std::min(shape.segments.rounds, 2 * shape.segments.rounds - from.tick)) {}

  bool accepts(const std::vector<Action>& actions) {
    return std::ranges::all_of(actions, [&](const Action& action) { return play(action); }) &&
           end_ == 0 && unread_.empty();
  }

 private:
  bool play(const Action& a) {
    switch (a.kind) {
      case Kind::load:
        at_ = a.first;
        return a.first == 0 || saved_.erase(a.first) == 1;
      case Kind::store:
        slots_[a.slot] = at_;
        return a.first == at_ && a.slot < shape_.slots && unread_.insert(a.slot).second;
      case Kind::restore:
        unread_.erase(a.slot);
        return slots_.contains(a.slot) && slots_[a.slot] == a.first &&
               std::exchange(at_, a.first) != a.first;
      case Kind::restore_midpoint:
        at_ = a.first;
        return a.first == shape_.segments.midpoint(a.first) && a.first > first_tick_;
      case Kind::record:
        if (a.end - a.first > shape_.segments.length || std::exchange(taped_, a)) return false;
        [[fallthrough]];
      case Kind::advance:
        return std::exchange(at_, a.end) == a.first && a.first < a.end && a.end <= end_;
      case Kind::reverse:
        return std::exchange(taped_, std::nullopt) == Action{Kind::record, a.first, a.end} &&
               std::exchange(end_, a.first) == a.end;
    }
    return false;
  }

  Shape shape_;
  int first_tick_;
  std::set<int> saved_;
  int at_ = -1;
  int end_;
  std::map<int, int> slots_;
  std::optional<Action> taped_;
  std::set<int> unread_;
};

bool is_legal(const Shape& shape, const Resumption& from = {}) {
  return Checker(shape, from).accepts(drain({shape, from}));
}

struct Save {
  Resumption from;
  std::uint64_t rounds_left;  ///< For the cursor that made it to compute, or on its tape.
};

/// Every lossless save, in both passes.
std::vector<Save> all_saves(const Shape& shape) {
  const int rounds = shape.segments.rounds;
  std::vector<Save> saves;
  const Work work = work_of(shape);
  std::uint64_t left = work.rounds;
  Cursor cursor(shape, {});
  const auto save = [&](int tick, int round, int taped) {
    if (!is_lossless(shape.segments, work, tick)) return;
    saves.push_back({{tick}, left + taped});
    for (const Checkpoint& checkpoint : cursor.saved_at(round)) {
      saves.back().from.checkpoints.push_back(checkpoint.round);
    }
  };
  bool forward = true;
  while (const auto action = cursor.next()) {
    forward = forward && action->kind != Kind::reverse;
    if (action->kind == Kind::reverse) {
      for (int round = action->first; round < action->end; ++round) {
        save(2 * rounds - round, round, round - action->first);
      }
      continue;
    }
    for (int round = action->first; round < action->end; ++round, --left) {
      if (forward) save(round, round, 0);
    }
  }
  return saves;
}

TEST(Segments, EndAtEachSaveOrElseAtTheFolds) {
  EXPECT_EQ(Segments::cut(1000, 0, 17), (Segments{1000, 32, 16}));
  EXPECT_EQ(Segments::cut(1000, 0, 70), (Segments{1000, 64, 64}));
  const Segments segments = Segments::cut(100, 61, 17);
  std::vector<int> starts;
  for (int segment = 0; segment <= segments.count(0, 100); ++segment) {
    starts.push_back(segments.start(segment));
  }
  EXPECT_EQ(starts, (std::vector{0, 16, 32, 48, 61, 77, 93, 100}));
}

/// For each round in reverse, the rounds whose states a save there holds.
std::map<int, std::vector<int>> saves_in_reverse(Cursor cursor) {
  std::map<int, std::vector<int>> saves;
  while (const auto action = cursor.next()) {
    for (int round = action->first; action->kind == Kind::reverse && round < action->end; ++round) {
      for (const Checkpoint& checkpoint : cursor.saved_at(round))
        saves[round].push_back(checkpoint.round);
    }
  }
  return saves;
}

TEST(Cursor, GoesByHalvesFromAnySaveAndSavesTheSame) {
  for (const int save_every : {0, 5, 13, 20}) {
    const Shape shape = shape_of(61, 300, 9, save_every);
    std::vector<Save> starts = all_saves(shape);
    starts.emplace_back();
    for (const Save& start : starts) {
      const Cursor whole(shape, start.from);
      Cursor halved = whole;
      halved.go_by_halves();
      EXPECT_TRUE(Checker(shape, start.from).accepts(drain(halved))) << start.from.tick;
      EXPECT_EQ(saves_in_reverse(halved), saves_in_reverse(whole));
      EXPECT_TRUE(start.from.tick > 30 || drain(halved).size() > drain(whole).size());
    }
  }
}

TEST(Cursor, EveryScheduleIsLegal) {
  for (const int rounds : {1, 2, 3, 4, 5, 7, 10, 11, 12, 13, 31, 35, 36, 64, 97, 211}) {
    for (const int slots : {1, 2, 3, 4, 7, 300}) {
      for (const int tape : {1, 2, 3, 5, 16, 300}) {
        EXPECT_TRUE(is_legal(shape_of(rounds, slots, tape, rounds % 3 * 7)))
            << rounds << " rounds, " << slots << " x " << tape;
      }
    }
  }
}

TEST(Cursor, TheCheckerNoticesAnyDroppedAction) {
  const Shape shape = shape_of(17, 2, 2);
  const std::vector<Action> actions = drain({shape, {}});
  for (std::size_t i = 0; i < actions.size(); ++i) {
    std::vector<Action> damaged = actions;
    damaged.erase(damaged.begin() + static_cast<std::ptrdiff_t>(i));
    EXPECT_FALSE(Checker(shape, {}).accepts(damaged)) << i;
  }
}

TEST(Cursor, AdvancesAsFewRoundsAsRevolve) {
  const std::vector<std::array<int, 3>> known{
      {10, 3, 15},       {100, 5, 316},    {1000, 10, 3636}, {4000, 16, 14860},
      {4000, 32, 11405}, {4000, 64, 9789}, {4000, 90, 7908}, {4000, 128, 7870}};
  for (const auto& [rounds, slots, advances] : known) {
    EXPECT_TRUE(is_legal(shape_of(rounds, slots, 1)));
    EXPECT_EQ(work_of(shape_of(rounds, slots, 1)).rounds, advances + rounds);
    EXPECT_EQ(advanced_segments(rounds, slots), advances);
  }
}

TEST(Cursor, SpreadCheckpointsCostNoRound) {
  for (int rounds = 1; rounds <= 300; ++rounds) {
    for (const int slots : {1, 2, 3, 5, 8, 20, 100}) {
      Shape shape = shape_of(rounds, slots, 1);
      shape.spread = true;
      ASSERT_TRUE(is_legal(shape)) << rounds << " rounds, " << slots;
      ASSERT_EQ(work_of(shape).rounds, advanced_segments(rounds, slots) + rounds);
    }
  }
}

TEST(Cursor, FewerSlotsGoOnFromSpreadCheckpointsWithNoThirdPass) {
  Shape first = shape_of(2000, 35, 7);
  first.spread = true;
  Shape crowded = shape_of(2000, 28, 3);
  crowded.depth = 100;
  int late = 0;
  for (const auto& [from, left] : all_saves(first)) {
    if (from.tick < 3000) continue;
    ++late;
    ASSERT_LE(work_of(crowded, from).rounds, 2U * (4000 - from.tick)) << from.tick;
  }
  EXPECT_GT(late, 100);
}

TEST(Cursor, FromAnySaveComputesJustWhatWasLeft) {
  std::mt19937 random(1);
  const auto up_to = [&](int most) { return 1 + static_cast<int>(random() % most); };
  for (int trial = 0; trial < 1000; ++trial) {
    Shape shape = shape_of(up_to(80), up_to(8), up_to(9), up_to(20) - 1);
    shape.spread = trial >= 500;
    for (const auto& [from, left] : all_saves(shape)) {
      ASSERT_LE(std::ssize(from.checkpoints), shape.depth) << trial;
      ASSERT_TRUE(is_legal(shape, from)) << trial << " at " << from.tick;
      ASSERT_EQ(work_of(shape, from).rounds, left) << trial << " at " << from.tick;
    }
  }
}

TEST(Cursor, GoesOnFromTheSavesOfAnyOtherShape) {
  std::mt19937 random(2);
  const auto up_to = [&](int most) { return 1 + static_cast<int>(random() % most); };
  for (int trial = 0; trial < 1000; ++trial) {
    const int rounds = up_to(80);
    Shape other = shape_of(rounds, up_to(8), up_to(9), up_to(20) - 1);
    other.depth += up_to(5) - 1;
    other.spread = trial >= 500;
    for (const Save& save : all_saves(shape_of(rounds, up_to(8), up_to(9), up_to(20) - 1))) {
      ASSERT_TRUE(is_legal(other, save.from)) << trial << " at " << save.from.tick;
    }
  }
}

constexpr std::uint64_t mib = 1 << 20;

Limits limits_of(int rounds, int tape, std::vector<Budget> budgets, int checkpoints = 10'000) {
  return {Segments::cut(rounds, 0, tape), 0, checkpoints, std::move(budgets)};
}

TEST(ChooseShape, TakesThePreferredSegmentsWhereTheyFit) {
  EXPECT_EQ(choose_shape(limits_of(1000, 32, {{100000 * mib, 40 * mib, 100 * mib}})),
            (Shape{{1000, 32, 32}, 31, 31}));
}

TEST(ChooseShape, ShortensThemForMemoryAndLengthensThemForDisks) {
  EXPECT_EQ(choose_shape(limits_of(1000, 32, {{4100 * mib, 40 * mib, 100 * mib}})),
            (Shape{{1000, 32, 16}, 62, 62}));
  EXPECT_EQ(choose_shape(limits_of(1000, 32, {{100000 * mib, 40 * mib, 100 * mib}}, 12)),
            (Shape{{1000, 96, 96}, 10, 10}));
}

TEST(ChooseShape, RefusesWhatDoesNotFit) {
  EXPECT_FALSE(choose_shape(limits_of(10, 1, {{1000, 1, 1}, {10, 6, 5}})));
}

TEST(ChooseShape, FitsEveryBudgetAndNeverAddsWorkAfterASave) {
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    std::vector<Budget> budgets(3);
    for (Budget& b : budgets) b = {20 + random() % 100, 1 + random() % 9, 1 + random() % 9};
    const Limits limits = limits_of(1 + static_cast<int>(random() % 200), 8, budgets,
                                    2 + static_cast<int>(random() % 20));
    const auto fits = [&](const Shape& shape) {
      return shape.depth <= limits.most_checkpoints &&
             std::ranges::all_of(budgets, [&](const Budget& b) {
               return shape.slots * b.per_slot + shape.segments.length * b.per_taped_round <=
                      b.bytes;
             });
    };
    const Shape first = choose_shape(limits).value_or(shape_of(1, 1000, 1000));
    ASSERT_TRUE(fits(first));
    for (const auto& [from, left] : all_saves(first)) {
      const Shape second = choose_shape(limits, from).value_or(shape_of(1, 1000, 1000));
      ASSERT_TRUE(fits(second));
      ASSERT_LE(work_of(second, from).rounds, left) << trial;
    }
  }
}

/// A segment beyond the preferred number is charged two rounds, for its checkpoint.
TEST(ChooseShape, RecomputesTwiceOnlyIfNothingThatFitsIsMuchQuicker) {
  int tight = 0;
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const int rounds = 1 + static_cast<int>(random() % 200);
    const Budget budget{20 + random() % 100, 1 + random() % 9, 1 + random() % 9};
    const Limits limits = limits_of(rounds, 8, {budget});
    const auto cost = [&](const Shape& shape) {
      const int more = shape.segments.count(0, rounds) - limits.preferred.count(0, rounds);
      return static_cast<double>(work_of(shape).rounds) + 2 * std::max(more, 0);
    };
    const Shape chosen = choose_shape(limits).value_or(shape_of(1000, 1, 1));
    if (work_of(chosen).rounds <= 2U * rounds) continue;
    ++tight;
    for (int tape = 1; tape * budget.per_taped_round + budget.per_slot <= budget.bytes; ++tape) {
      const auto slots =
          static_cast<int>((budget.bytes - tape * budget.per_taped_round) / budget.per_slot);
      EXPECT_LE(cost(chosen), 1.05 * cost({Segments::cut(rounds, 0, tape), slots, slots}))
          << trial << " with a tape of " << tape;
    }
  }
  EXPECT_GT(tight, 50);
}

TEST(Taper, NeedsAQuarterLessMemoryThanEqualSegments) {
  Limits limits = limits_of(1000, 1000, {{1999, 10, 100}});
  EXPECT_GT(recomputations(choose_shape(limits).value()), 1);
  limits.rooms = {{1500, 100, 10, {{1}}}};
  EXPECT_EQ(recomputations(choose_shape(limits).value()), 1);
  limits.rooms[0].bytes = 1400;
  EXPECT_FALSE(choose_shape(limits));
}

/// The most that the tape and the checkpoints in memory take at one time.
double most_bytes(const Shape& shape, const Resumption& from, const Room& node) {
  const auto awake = [&](int round) { return node.awake.at(1.0 * round / shape.segments.rounds); };
  std::set<int> stored;
  double most = 0;
  for (const Action& action : drain({shape, from})) {
    if (action.kind == Kind::store) stored.insert(action.first);
    if (action.kind != Kind::reverse) continue;
    double bytes = awake(action.first) * (action.end - action.first) * node.per_taped_round;
    for (const int round : stored) bytes += awake(round) * node.per_slot;
    most = std::max(most, bytes);
    stored.erase(action.first);
  }
  return most;
}

TEST(Taper, FitsEachNodeAndRecomputesOnceFromAnySave) {
  std::mt19937 random(3);
  const auto up_to = [&](int most) { return 1 + static_cast<int>(random() % most); };
  int tapered = 0;
  for (int trial = 0; trial < 100; ++trial) {
    const int rounds = up_to(80);
    Limits limits{Segments::cut(rounds, 0, up_to(32)), up_to(2) == 1 ? 0 : up_to(30)};
    for (int node = 0; node < 2; ++node) {
      const Course course{{up_to(10) / 10.0, up_to(10) / 10.0, up_to(10) / 10.0}};
      limits.rooms.push_back({40.0 + up_to(60), 1.0 * up_to(9), 1.0 * up_to(2), course});
    }
    const std::optional<Shape> first = choose_shape(limits);
    if (!first) continue;
    ++tapered;
    for (const auto& [from, left] : all_saves(*first)) {
      const Shape second = choose_shape(limits, from).value();
      ASSERT_TRUE(is_legal(second, from)) << trial;
      ASSERT_LE(work_of(second, from).rounds, left) << trial << " at " << from.tick;
      for (const Room& node : limits.rooms) ASSERT_LE(most_bytes(second, from, node), node.bytes);
    }
    for (const Save& save : all_saves(shape_of(rounds, up_to(8), up_to(9))))
      ASSERT_TRUE(is_legal(choose_shape(limits, save.from).value(), save.from)) << trial;
  }
  EXPECT_GT(tapered, 50);
}

TEST(ChooseShape, ServesAMillionRoundsOnAThousandNodes) {
  const std::vector<Budget> budgets(1000, {1500 * mib, mib, mib});
  const Shape shape = choose_shape(limits_of(1'000'000, 1000, budgets)).value_or(Shape{});
  EXPECT_EQ(shape.slots + shape.segments.length, 1500);
  EXPECT_LT(work_of(shape).rounds, 2'500'000);
}

}  // namespace
}  // namespace adhex::schedule
