#include "fit/patches.hpp"

#include <gmock/gmock.h>

#include <cmath>

#include "base/hash.hpp"
#include "fit/passes.hpp"
#include "fit/screen.hpp"

namespace adhex::fit {
namespace {

/// A tile of 48 x 48 cells of 0.125 mm under a front of 0.4 mm/ms, with a noise of 0.29 ms. The
/// recording is later by `offset`, and by `delay` more at the tile's middle.
Screening screened_tile(Index tile, double delay, double offset = 0, std::size_t most = 32768) {
  constexpr double spacing = 0.125;
  std::vector<model::Residual> points;
  Box{{}, {48, 48, 1}}.for_each([&](Index at) {
    const Point place{spacing * (48 * tile[0] + at[0]), spacing * (48 * tile[1] + at[1]), 0};
    const double away = spacing * std::hypot(at[0] - 24, at[1] - 24);
    const double noise = seeded_uniform(100 * tile[0] + tile[1], points.size()) / 2;
    const double time = 2.5 * place[0];
    points.push_back(
        {points.size(), place, 1, time + offset + noise + delay * std::exp(-away * away), time});
  });
  Screening screening(most);
  screening.screen_tile(std::move(points), true, Point{spacing, spacing, spacing});
  return screening;
}

TEST(Patches, AFaultShowsAlikeInAMapOfAnySize) {
  Screening all = screened_tile({}, 1.5);
  const Patches alone = all.findings(0).unexplained;
  Box{{1, 0, 0}, {11, 10, 1}}.for_each([&](Index tile) { all.add(screened_tile(tile, 0)); });
  const Findings found = all.findings(0);
  EXPECT_LT(found.correlation.value_or(1), 0.015);
  EXPECT_EQ(found.unexplained, alone);
  EXPECT_TRUE(alone.are_near({3, 3, 0}));
  EXPECT_FALSE(alone.are_near({9, 3, 0}));
}

TEST(Patches, AnOffsetOrASlightShapeIsNone) {
  EXPECT_TRUE(screened_tile({}, 0, 50).findings(-50).unexplained.empty());
  EXPECT_TRUE(screened_tile({}, 0.3).findings(0).unexplained.empty());
}

TEST(Patches, TooManyAreJoinedInAnyOrderAndNoneIsLost) {
  constexpr std::size_t most = 256;
  constexpr int tiles = 20;
  Screening up(most);
  Screening down(most);
  for (int i = 0; i < tiles; ++i) {
    up.add(screened_tile({i, 0, 0}, 1.5, 0, most));
    down.add(screened_tile({tiles - 1 - i, 0, 0}, 1.5, 0, most));
  }
  const Patches patches = up.findings(0).unexplained;
  EXPECT_EQ(patches, down.findings(0).unexplained);
  EXPECT_LE(patches.count(), 8);
  for (int i = 0; i < tiles; ++i) EXPECT_TRUE(patches.are_near({6.0 * i + 3, 3, 0}));
}

TEST(Patches, PassesThatLeaveOneGoOnWithExactGradients) {
  for (const bool has_patch : {false, true}) {
    const Evaluated found{.has_unexplained_patch = has_patch};
    for (const double loss : {0.999, 1.001}) {
      const PassOutcome outcome{{.loss = loss, .evaluated = found}, loss, 0, true};
      EXPECT_EQ(rule_on(outcome, {{.loss = 1, .evaluated = found}}).next,
                has_patch ? Ruling::Next::exact_gradients : Ruling::Next::converged);
    }
  }
}

}  // namespace
}  // namespace adhex::fit
