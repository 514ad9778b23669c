#include "saves/save_pacer.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

namespace adhex::saves {
namespace {

using namespace std::chrono_literals;

/// The most seconds between two saves of a beat whose passes go at these ticks a second.
double longest_gap(int rounds, double forward, double reverse, double save_seconds = 1,
                   double cells_per_thread = 0) {
  constexpr std::uint32_t first_save = 1;
  constexpr Duration period = 100ms;
  SavePacer pacer({});
  pacer.expect(save_seconds);
  pacer.set_cells_per_thread(cells_per_thread);
  std::uint32_t recorded = 0;
  Duration now{};
  Duration last{};
  Duration longest{};
  double tick = 0;
  while (tick < 2 * rounds) {
    Report report;
    report.fastest_tick = static_cast<int>(tick);
    const std::uint32_t next = pacer.plan(now, {{rounds, 32, 1}, first_save}, report, recorded);
    if (next > recorded && first_save + report.fastest_tick >= next) {
      recorded = next;
      last = now;
    }
    longest = std::max(longest, now - last);
    now += period;
    tick += seconds(period) * (tick < rounds ? forward : reverse);
  }
  return seconds(longest);
}

TEST(SavePacer, DoesNotWaitForAFoldThatItChoseAtTheForwardRate) {
  for (int rounds = 60; rounds <= 200; ++rounds) {
    EXPECT_LT(longest_gap(rounds, 7.5, 2.5), 13) << rounds;
  }
}

TEST(SavePacer, ALargeJobSavesEveryTenSecondsHoweverFarApartItsFoldsAre) {
  for (int fold_seconds = 4; fold_seconds <= 30; ++fold_seconds) {
    EXPECT_LE(longest_gap(1000, 11, 32.0 / fold_seconds, 3, 3e6), 10.2) << fold_seconds;
  }
}

TEST(SavePacer, WhereSavesAreSlowItWaitsLongerForAFold) {
  constexpr int rounds = 320;
  const auto saves_between_folds = [](double save_seconds, int tenths = 4) {
    SavePacer pacer({});
    Report report{.save_seconds = save_seconds};
    std::set<std::uint32_t> ordered;
    std::uint32_t recorded = 0;
    for (int tenth = 0; tenth < tenths * rounds; ++tenth) {  // With 4, a fold comes every 12.8 s.
      report.fastest_tick = rounds + tenth / tenths;
      const std::uint32_t next = pacer.plan(tenth * 100ms, {{rounds, 32, 1}, 0}, report, recorded);
      if (std::cmp_greater_equal(report.fastest_tick, next)) ordered.insert(recorded = next);
    }
    return std::ranges::count_if(ordered,
                                 [](auto tick) { return tick % schedule::fold_rounds != 0; });
  };
  EXPECT_GT(saves_between_folds(0.5), 8);
  EXPECT_LE(saves_between_folds(3, 3), 1);
  EXPECT_LE(saves_between_folds(4.5), 1);
  EXPECT_GT(saves_between_folds(0.5, 2), 8);
}

TEST(SavePacer, AfterRepeatedFaultsItsFirstSaveIsAtAFoldUnlessTheLastEpochSavedNothing) {
  const auto first_save = [](bool starved) {
    SavePacer pacer({});
    pacer.expect(1.2);
    pacer.expect_faults({}, starved);
    Report report;
    for (int tenth = 0;; ++tenth) {  // It loads for 4 s, and at first a fold takes 6.4 s.
      report.fastest_tick = 1024 + std::max(tenth - 40, 0) / 2;
      const std::uint32_t next = pacer.plan(tenth * 100ms, {{960, 32, 32}, 0}, report, 0);
      if (next != 0 && std::cmp_greater_equal(report.fastest_tick, next)) return next;
    }
  };
  EXPECT_EQ(first_save(false), 1056U);
  EXPECT_LT(first_save(true), 1040U);
}

TEST(SavePacer, OrdersNoSaveThatWouldEndAfterTheBeat) {
  SavePacer pacer({});
  Report report{.save_seconds = 2};
  std::uint32_t recorded = 0;
  for (; report.fastest_tick < 2000; report.fastest_tick += 3) {  // 30 ticks a second.
    const std::uint32_t next =
        pacer.plan(report.fastest_tick * 100ms / 3, {{1000, 32, 16}, 0}, report, recorded);
    if (std::cmp_greater_equal(report.fastest_tick, next)) recorded = next;
  }
  EXPECT_LT(recorded, 2000U - 60);
  EXPECT_GT(recorded, 2000U - 300);
}

TEST(SavePacer, SavesOnlyAtTheEndsOfSegmentsThatAreQuick) {
  const schedule::Segments segments{1000, 32, 16};
  SavePacer pacer({});
  Report report;
  std::set<std::uint32_t> ordered{0};
  for (; report.fastest_tick < 2000; report.fastest_tick += 3) {
    const std::uint32_t recorded = *std::prev(ordered.upper_bound(report.fastest_tick));
    ordered.insert(pacer.plan(report.fastest_tick * 30ms, {segments, 0}, report, recorded));
  }
  EXPECT_GT(ordered.size(), 10U);
  for (const int tick : ordered) EXPECT_TRUE(segments.begins_at(std::min(tick, 2000 - tick)));
}

TEST(SavePacer, InTheForwardPassSlowSavesDoNotStretchTheInterval) {
  SavePacer pacer({});
  Report report{.save_seconds = 3};
  std::set<std::uint32_t> ordered{0};
  for (; report.fastest_tick < 3000; report.fastest_tick += 10) {  // For 30 s.
    const std::uint32_t recorded = *std::prev(ordered.upper_bound(report.fastest_tick));
    ordered.insert(pacer.plan(report.fastest_tick * 10ms, {{4000, 32, 32}, 0}, report, recorded));
  }
  EXPECT_GT(ordered.size(), 9U);
}

TEST(SavePacer, ThreadsWithManyCellsSaveLessOftenInReverseUnlessFaultsAreLikely) {
  constexpr int rounds = 1024;
  const auto saves_in_a_minute = [](double cells, int first_tick, bool wary = false) {
    SavePacer pacer({});
    pacer.set_cells_per_thread(cells);
    if (wary) pacer.expect_faults({}, false);
    Report report{.save_seconds = 0.5};
    std::set<std::uint32_t> ordered;
    std::uint32_t recorded = 0;
    for (int tenth = 0; tenth < 600; ++tenth) {  // A fold comes every 2 s.
      report.fastest_tick = first_tick + tenth * 16 / 10;
      const std::uint32_t next = pacer.plan(tenth * 100ms, {{rounds, 32, 32}, 0}, report, recorded);
      if (next != 0 && std::cmp_greater_equal(report.fastest_tick, next))
        ordered.insert(recorded = next);
    }
    return std::ssize(ordered);
  };
  EXPECT_GE(saves_in_a_minute(1e5, rounds), 14);
  EXPECT_LE(saves_in_a_minute(2e6, rounds), 8);
  EXPECT_GE(saves_in_a_minute(1e9, rounds), 5);
  EXPECT_EQ(saves_in_a_minute(2e6, rounds, true), saves_in_a_minute(1e5, rounds, true));
  EXPECT_EQ(saves_in_a_minute(2e6, 0), saves_in_a_minute(1e5, 0));
}

TEST(SavePacer, OrdersNoSaveWhileASlowDiskWritesTheLast) {
  SavePacer pacer({});
  Report report;
  Duration now{};
  const auto a_second_on = [&] {
    report.fastest_tick += 10;
    return pacer.plan(now += 1s, {{10'000, 32, 1}, 1}, report, 0);
  };
  std::uint32_t first = 0;
  while (first == 0) first = a_second_on();
  report.writing = true;
  for (int second = 0; second < 100; ++second) ASSERT_EQ(a_second_on(), first);
  report.writing = false;
  EXPECT_GT(a_second_on(), first);
}

}  // namespace
}  // namespace adhex::saves
