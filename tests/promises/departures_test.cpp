// A move or a turn that nothing forces costs no step, whenever it is ordered.
#include <gtest/gtest.h>

#include "promises/rig.hpp"

namespace adhex::testing {
namespace {

using namespace std::chrono_literals;

Scene scene_of(JobKind kind, int beats, int steps) {
  return {.grid = {{14, 10, 8}, {0.25, 0.27, 0.23}},
          .blocks = {2, 2, 1},
          .steps = steps,
          .kind = kind,
          .beats = beats};
}

class Departures : public ::testing::Test {
 protected:
  /// The job then takes about so many `seconds`.
  void start(const Scene& scene, double seconds) {
    if (!calm) calm = outcome_of(scene);
    rig.emplace(cut(scene), 3);
    rig->tells_causes = true;
    for (const char* node : {"n0", "n1", "n2"})
      rig->world.host(node).slowness = 2 * seconds / calm->seconds;
  }
  void run_for(Duration time) {
    const Duration end = rig->world.now() + time;
    rig->run([&] { return rig->world.now() >= end; });
  }
  void finish() {
    rig->run();
    ASSERT_TRUE(rig->outcome);
    EXPECT_EQ(rig->outcome->digest, calm->digest);
  }
  /// Returns whether the job has left before its end.
  bool leaves_at_its_save() {
    rig->yield("it gave its turn");
    finish();
    if (rig->troubles.empty()) return false;
    const Recovery& move = rig->outcome->recoveries.at(0);
    EXPECT_EQ(move.cause, "it gave its turn");
    EXPECT_EQ(move.position.evaluation, move.saved.evaluation);
    EXPECT_EQ(move.position.beat, move.saved.beat);
    // The save that opens a beat may hold only the beats before.
    const int spared = move.saved.step == 0 ? rig->job.problem.round_steps : 0;
    EXPECT_LE(std::abs(move.position.step - move.saved.step), spared);
    return true;
  }

  std::optional<Outcome> calm;
  std::optional<Rig> rig;
};

TEST_F(Departures, ASaveThatWasUnderWayDoesNotEndTheEpoch) {
  for (const int every : {0, 8, 200}) {
    for (const Duration after : {7s, 19s, 50s}) {
      SCOPED_TRACE(fmt::format("every {} steps, after {} s", every, seconds(after)));
      Scene scene = scene_of(JobKind::gradient, 1, 600);
      if (every > 0) scene.resources.save_every = every;
      calm.reset();
      start(scene, 150);
      rig->writing_takes = 700ms;
      run_for(after);
      EXPECT_TRUE(leaves_at_its_save());
    }
  }
}

TEST_F(Departures, ShortBeatsHaltAtTheSaveThatOpensOne) {
  start(scene_of(JobKind::gradient, 40, 24), 20);
  rig->writing_takes = 300ms;
  run_for(5s);
  EXPECT_TRUE(leaves_at_its_save());
}

TEST_F(Departures, AFitThatSavesNoStepHaltsAtAnIteration) {
  for (const Duration after : {5s, 30s}) {
    start(scene_of(JobKind::fit, 1, 120), 200);
    rig->withholds_steps = true;
    rig->writing_takes = 2s;
    run_for(after);
    EXPECT_FALSE(rig->standing().cannot_save);
    EXPECT_TRUE(leaves_at_its_save());
  }
}

TEST_F(Departures, AJobThatSavesNoStepStays) {
  start(scene_of(JobKind::gradient, 1, 600), 150);
  rig->withholds_steps = true;
  run_for(10s);
  EXPECT_TRUE(rig->standing().cannot_save);
  EXPECT_FALSE(leaves_at_its_save());
}

TEST_F(Departures, OneWhoseSavesFailIsCalledOffAndMayBeOrderedAgain) {
  start(scene_of(JobKind::gradient, 1, 600), 300);
  run_for(10s);
  rig->turns_away = [](const PieceId&) { return true; };
  run_for(5s);
  rig->yield("it gave its turn");
  run_for(50s);
  EXPECT_TRUE(rig->troubles.empty());
  EXPECT_TRUE(rig->standing().cannot_save);
  rig->turns_away = [](const PieceId&) { return false; };
  run_for(70s);
  EXPECT_TRUE(rig->troubles.empty());
  EXPECT_TRUE(leaves_at_its_save());
}

TEST_F(Departures, ADeadlineEndsTheEpochSavedOrNot) {
  start(scene_of(JobKind::gradient, 1, 600), 150);
  rig->withholds_steps = true;
  run_for(30s);
  rig->yield("n1 has notice", 5s);
  run_for(4s);
  EXPECT_TRUE(rig->troubles.empty());
  run_for(2s);
  EXPECT_EQ(rig->troubles.size(), 1U);
  finish();
}

}  // namespace
}  // namespace adhex::testing
