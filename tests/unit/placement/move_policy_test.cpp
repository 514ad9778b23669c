#include "placement/move_policy.hpp"

#include <gtest/gtest.h>

namespace adhex::placement {
namespace {

using namespace std::chrono_literals;

/// A long fit of short evaluations, which is looked at twice a second.
class APrudentJob : public ::testing::Test {
 protected:
  void run(Duration time, double speed = 1) {
    for (const Duration end = now_ + time; now_ < end;) look(speed, {});
  }

  /// The seconds for which a move had to promise half the time. It then takes `takes`.
  double seconds_to_move(Duration takes) {
    const Duration start = now_;
    while (!look(1, {0.5}) && now_ - start < 1h) continue;
    const double waited = seconds(now_ - start);
    ++epoch_;
    run(takes, 0);
    return waited;
  }

  /// The seconds for which idle nodes had to offer half the time, if the fit converges meanwhile.
  double seconds_to_grow_across_a_leap_to(double fraction) {
    const Duration start = now_;
    while (!look(1, {0.5, false}) && now_ - start < 1min) {
      if (now_ - start == 2s) standing_.fraction_done = fraction;
    }
    return seconds(now_ - start);
  }

  void fall_back_to(double fraction) {
    standing_.fraction_done = fraction;
    standing_.position.phase = Phase::forward;
    standing_.cell_steps_left = 1;
  }

 private:
  bool look(double speed, const MoveEstimate& estimate) {
    now_ += 500ms;
    standing_.fraction_done += speed * 1e-5;
    policy_.follow(now_, epoch_, standing_);
    return policy_.advises(estimate);
  }

  MovePolicy policy_{5000};
  Duration now_{};
  Epoch epoch_ = 1;
  Standing standing_;
};

TEST_F(APrudentJob, WaitsUntilStayingHasLostWhatItsLastMoveCost) {
  EXPECT_NEAR(seconds_to_move(10s), 1, 1);
  run(30s, 2);
  EXPECT_NEAR(seconds_to_move(3s), 19, 1);
  run(30s, 2);
  EXPECT_NEAR(seconds_to_move(3s), 5, 1);
}

TEST_F(APrudentJob, WaitsTwiceAsLongAfterEachMoveThatDidNotPayUntilOneDoes) {
  seconds_to_move(4500ms);
  for (const double expected : {18, 38, 78}) {
    run(30s);
    EXPECT_NEAR(seconds_to_move(4500ms), expected, 1);
  }
  run(30s, 2);
  EXPECT_NEAR(seconds_to_move(4500ms), 38, 1);
}

TEST_F(APrudentJob, MovesWhileItRunsABeatAgain) {
  run(1s, 20'000);
  fall_back_to(0.01);
  EXPECT_NEAR(seconds_to_move(3s), 1, 1);
}

TEST_F(APrudentJob, TakesNoPaceFromTheIterationsThatAFitSkips) {
  EXPECT_NEAR(seconds_to_grow_across_a_leap_to(0.998), 8, 1);  // Its trust takes 100 s more.
}

TEST_F(APrudentJob, StaysIfWhatIsLeftWouldNotPayThreeTimes) {
  seconds_to_move(100s);
  run(1s, 49'500);  // Some 500 s are left.
  EXPECT_EQ(seconds_to_move(1s), 3600);
}

TEST(MovePolicy, PlacesAFitAnewAfterItsFirstRunAndItsExactGradientsButNotAfterACoarsePass) {
  MovePolicy policy(50);
  Duration now{};
  Standing standing;
  const auto rearranges_after = [&](std::initializer_list<Phase> phases) {
    for (const Phase phase : phases) {
      standing.position.phase = phase;
      standing.fraction_done += 0.001;
      policy.follow(now += 10s, 1, standing);
    }
    standing.position = {standing.position.evaluation + 1};
    policy.follow(now += 1s, 1, standing);
    return policy.has_begun_an_evaluation();
  };
  EXPECT_TRUE(rearranges_after({Phase::forward}));
  EXPECT_FALSE(rearranges_after({Phase::coarse, Phase::forward}));
  EXPECT_TRUE(rearranges_after({Phase::forward, Phase::reverse}));
}

}  // namespace
}  // namespace adhex::placement
