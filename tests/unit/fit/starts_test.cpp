#include "fit/starts.hpp"

#include <gtest/gtest.h>

#include <cmath>

namespace adhex::fit {
namespace {

/// Runs the searches of three beats, each of which may enter.
std::vector<Tried> searches(const auto& misfits_of) {
  const Settings settings{.timed_beats = 3, .inside = {{0}, {1}, {2}}};
  std::vector<Tried> tried;
  while (const auto start = next_start(settings, tried)) {
    const Values misfits = misfits_of(*start);
    tried.push_back({*start, misfits[0] + misfits[1] + misfits[2], misfits});
  }
  std::swap(tried.front(), tried[best_of(settings, tried)]);
  return tried;
}

TEST(Starts, AFrontEntersOnlyIfThatGainsMoreThanALittle) {
  const auto best_with = [](double entering) {
    const auto misfits_of = [&](const InsideBeats& inside) {
      Values misfits(3, entering);
      for (const int beat : inside) misfits[beat] = 1;
      return misfits;
    };
    return searches(misfits_of).front().start;
  };
  EXPECT_EQ(best_with(0.99), (InsideBeats{0, 1, 2}));
  EXPECT_EQ(best_with(0.95), InsideBeats());
}

TEST(Starts, EverySearchAddsToTheProgressAndNoneCompletesItEarly) {
  const Settings settings{.timed_beats = 3, .inside = {{0}, {1}, {2}}};
  for (int halves = 0; halves < 16; ++halves) {
    const double next = searches_counted(settings, (halves + 1) / 2.0);
    EXPECT_LT(searches_counted(settings, halves / 2.0), next);
    EXPECT_LT(next, searches_counted(settings, INFINITY));
  }
  EXPECT_EQ(searches_counted({}, INFINITY), 1);
}

TEST(Starts, EachRivalIsJudgedOnThePointsThatItSharesWithTheBest) {
  const Settings settings{.timed_beats = 2, .inside = {{0}, {1}}};
  std::vector<Tried> tried{{{0, 1}, 9}};
  add_rival(settings, {{0, 1}, 1}, {{}, 1.5}, tried);
  EXPECT_EQ(best_of(settings, tried), 0U);
  add_rival(settings, {{0, 1}, 0.5}, {{0}, 0.6}, tried);
  EXPECT_EQ(best_of(settings, tried), 0U);
  add_rival(settings, {{0, 1}, 4}, {{1}, 3}, tried);
  EXPECT_EQ(best_of(settings, tried), 3U);
}

TEST(Starts, ABeatThatSpoilsTheOthersDoesNotDecideForThem) {
  const std::vector<Tried> tried = searches([](const InsideBeats& inside) {
    const double spoilt = inside.contains(1) ? 3 : 1;
    return Values{spoilt * (inside.contains(0) ? 1 : 1.2), spoilt * spoilt,
                  spoilt * (inside.contains(2) ? 1 : 1.1)};
  });
  EXPECT_EQ(tried.front().start, (InsideBeats{0, 2}));
  EXPECT_LE(tried.size(), 5U);
}

}  // namespace
}  // namespace adhex::fit
