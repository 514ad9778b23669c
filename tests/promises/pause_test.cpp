// A gradient that pauses for its cotangent has the bits of one that knew it from the start.
#include <gtest/gtest.h>

#include "base/planted.hpp"
#include "promises/rig.hpp"

namespace adhex::testing {
namespace {

using namespace std::chrono_literals;

/// The scene's map of times serves as its cotangent.
CutJob seeded(const Scene& scene) {
  CutJob cut_job = cut(scene);
  cut_job.job.problem.beats[0].observation = model::Observation::cotangent;
  return cut_job;
}

/// The same with a cotangent of 0, and with the pieces of both.
CutJob unseeded(const Scene& scene) {
  CutJob cut_job = seeded(scene);
  for (Hash& content : cut_job.job.inputs.at(model::observed_name(0))) {
    const Bytes zeros = Bytes::adopt(Values(cut_job.pieces.at(content).size() / sizeof(double)));
    content = content_hash(zeros);
    cut_job.pieces[content] = zeros;
  }
  return cut_job;
}

TEST(Pause, AGradientThatIsComputedAgainDenselyPausesOnceAndOutlivesACrash) {
  const Scene scene{.grid = {{96, 16, 1}, {0.25, 0.25, 0.25}},
                    .blocks = {3, 1, 1},
                    .resources = {.save_every = 40},
                    .sleeps = true};
  const PlantBug plant("gradient-is-small");
  Rig alone(seeded(scene), 3);
  alone.run();
  Rig rig(unseeded(scene), 3);
  rig.pause = Pause::wanted;
  rig.run([&] { return rig.shown.has_value(); });
  rig.job = alone.job;
  rig.pause = Pause::over;
  rig.resume(cotangents_of(rig.job));
  rig.run([&] { return rig.progress && rig.progress->position.evaluation == 1; });
  ASSERT_FALSE(rig.outcome);
  rig.restart(1);
  rig.assign();
  rig.run();
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->dense_reruns, 1U);
  EXPECT_EQ(rig.outcome->digest, alone.outcome.value().digest);
}

TEST(Pause, TheCotangentsMayComeWhileTheFirstOnesAreStillToBeLoaded) {
  const Scene scene{.blocks = {3, 1, 1}};
  Rig rig(seeded(scene), 3);
  const Job with_cotangents = std::exchange(rig.job, unseeded(scene).job);
  rig.pause = Pause::wanted;
  rig.assign();
  rig.job = with_cotangents;
  rig.pause = Pause::over;
  rig.run([&] { return rig.standing().lack == Lack::stranded; });
  EXPECT_TRUE(rig.outcome);
}

TEST(Pause, TheMapsOfAResumedBeatWaitForRoomAndLeaveItsSavedStep) {
  const Scene scene{.blocks = {3, 1, 1}, .resources = {.save_every = 20}};
  Rig alone(seeded(scene), 3);
  alone.run();
  Rig rig(unseeded(scene), 3);
  rig.pause = Pause::wanted;
  rig.run([&] { return rig.shown.has_value(); });
  ASSERT_GT(rig.progress.value().position.step, 20);
  rig.shown.reset();
  const Duration filled = rig.world.now();
  rig.turns_away = [&](const PieceId&) { return rig.world.now() < filled + 40s; };
  rig.assign();
  rig.run([&] { return rig.shown.has_value(); });
  EXPECT_GT(rig.progress.value().position.step, 20);
  rig.job = alone.job;
  rig.pause = Pause::over;
  rig.resume(cotangents_of(rig.job));
  rig.run();
  EXPECT_EQ(rig.outcome.value().digest, alone.outcome.value().digest);
  EXPECT_TRUE(rig.troubles.empty());
}

TEST(Pause, TheReversePassIsSavedThoughTheMapsHaveWaitedForRoom) {
  const Scene scene{.blocks = {3, 1, 1}, .resources = {.save_every = 20}};
  Rig alone(seeded(scene), 3);
  alone.run();
  Rig rig(unseeded(scene), 3);
  rig.pause = Pause::wanted;
  rig.run([&] { return rig.progress && rig.progress->position.step > 20; });
  const Duration filled = rig.world.now();
  rig.turns_away = [&](const PieceId&) { return rig.world.now() < filled + 55s; };
  rig.run([&] { return rig.shown.has_value(); });
  rig.job = alone.job;
  rig.pause = Pause::over;
  rig.resume(cotangents_of(rig.job));
  rig.run([&] { return rig.progress->position.phase == Phase::reverse; });
  EXPECT_FALSE(rig.outcome);
  rig.run();
  EXPECT_EQ(rig.outcome.value().digest, alone.outcome.value().digest);
}

class Pausing : public ::testing::TestWithParam<int> {
 protected:
  Pausing() {
    alone.run();
    rig.pause = Pause::wanted;
    run_to_pause();
  }

  void run_to_pause() {
    rig.shown.reset();
    rig.run([&] { return rig.shown.has_value(); });
  }

  /// What the leader records before it answers.
  void take_cotangents() {
    rig.job = alone.job;
    rig.pause = Pause::over;
  }

  void expect_the_same_result() {
    rig.run();
    ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
    EXPECT_EQ(rig.outcome->digest, alone.outcome->digest);
    EXPECT_EQ(rig.outcome->receipt.applied, alone.outcome->receipt.applied);
    EXPECT_NE(rig.outcome->loss, 0);
  }

  const Scene scene{.blocks = {3, 2, 1}, .resources = {.save_every = GetParam()}};
  Rig alone{seeded(scene), 3};
  Rig rig{unseeded(scene), 3};
};

TEST_P(Pausing, ComputesNothingTwiceAndWaitsAsLongAsItMust) {
  ASSERT_EQ(rig.shown->outputs.size(), 1);
  EXPECT_EQ(rig.shown->beats.at(0).unactivated, alone.outcome->beats[0].unactivated);
  rig.world.run_for(30s);
  ASSERT_FALSE(rig.outcome);
  take_cotangents();
  rig.resume(cotangents_of(rig.job));
  expect_the_same_result();
  EXPECT_EQ(rig.outcome->effort.cell_steps, alone.outcome->effort.cell_steps);
}

TEST_P(Pausing, PausesAgainInANewEpoch) {
  const Digest first = rig.shown->digest;
  rig.restart(1);
  rig.assign();
  run_to_pause();
  EXPECT_EQ(rig.shown->digest, first);
  take_cotangents();
  rig.resume(cotangents_of(rig.job));
  expect_the_same_result();
}

TEST_P(Pausing, ReplacesTheCotangentsOfBlocksThatOutliveTheirEpoch) {
  take_cotangents();
  rig.assign({0, 0, 1, 1, 2, 2});
  expect_the_same_result();
}

TEST_P(Pausing, GoesOnFromASaveInReverse) {
  take_cotangents();
  rig.resume(cotangents_of(rig.job));
  rig.run([&] { return rig.progress && rig.progress->position.phase == Phase::reverse; });
  ASSERT_EQ(rig.outcome.has_value(), GetParam() == 0);
  rig.restart(2);
  rig.assign();
  expect_the_same_result();
}

INSTANTIATE_TEST_SUITE_P(SaveEvery, Pausing, ::testing::Values(0, 20));

}  // namespace
}  // namespace adhex::testing
