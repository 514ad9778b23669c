// No kind of work goes unsaved for long, and going on from any of its saves changes no bit.
#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "saves/fixed_saves.hpp"
#include "saves/job_state.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

using namespace std::chrono_literals;

Scene small(JobKind kind, int beats, int steps) {
  return {.grid = {{14, 10, 8}, {0.25, 0.27, 0.23}},
          .blocks = {2, 2, 1},
          .steps = steps,
          .kind = kind,
          .beats = beats,
          .fit_offset = true};
}

void slow_down(Rig& rig, int nodes, double slowness) {
  for (int node = 0; node < nodes; ++node)
    rig.world.host(fmt::format("n{}", node)).slowness = slowness;
}

void expect_same(const Rig& rig, const Outcome& calm) {
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, calm.digest);
  EXPECT_EQ(rig.outcome->receipt, calm.receipt);
  EXPECT_EQ(rig.outcome->dense_reruns, calm.dense_reruns);
  EXPECT_EQ(encode(rig.outcome->checks).view(), encode(calm.checks).view());
}

/// Runs the job to its end. Returns the most seconds that it went without a record.
double longest_gap(Rig& rig) {
  Duration since = rig.world.now();
  Duration longest{};
  std::uint32_t last = 0;
  rig.run([&] {
    if (rig.progress && std::exchange(last, rig.progress->save) != last) since = rig.world.now();
    longest = std::max(longest, rig.world.now() - since);
    return false;
  });
  return seconds(longest);
}

/// After each record a node is lost, and the job goes on with one to three. Returns the epochs.
Epoch lose_a_node_after_each_save(Rig& rig, int most_teams = 1) {
  sim::Random random(1);
  Epoch epoch = 0;
  while (!rig.outcome && !rig.refusal && ++epoch < 200) {
    const std::uint64_t nodes = random.between(1, 3);
    std::vector<std::uint32_t> node_of_block(random.between(1, most_teams) *
                                             rig.job.problem.blocks.size());
    for (std::size_t i = 0; i < node_of_block.size(); ++i) node_of_block[i] = i % nodes;
    rig.restart(random.below(3));
    rig.assign(node_of_block);
    rig.run([&] { return rig.progress && rig.progress->epoch == epoch; });
  }
  EXPECT_TRUE(rig.troubles.empty());
  return epoch;
}

/// Of one segment, and of several.
class ShortBeats : public ::testing::TestWithParam<std::tuple<JobKind, int>> {
 protected:
  const Scene scene = small(std::get<0>(GetParam()), 40, std::get<1>(GetParam()));
  const Outcome calm = outcome_of(scene);
  /// With it a beat takes less than a second.
  const double slowness = 0.8 * 40 / calm.seconds;
};

TEST_P(ShortBeats, AreSavedEveryFewSeconds) {
  Rig rig(cut(scene), 1);
  slow_down(rig, 1, slowness);
  EXPECT_LT(longest_gap(rig), 5);
  expect_same(rig, calm);
  EXPECT_GT(rig.outcome->seconds, 10);
}

TEST_P(ShortBeats, GoOnFromEachSave) {
  Rig rig(cut(scene), 3);
  slow_down(rig, 3, slowness);
  EXPECT_GT(lose_a_node_after_each_save(rig, 3), 5U);
  expect_same(rig, calm);
}

INSTANTIATE_TEST_SUITE_P(UnsavedStretches, ShortBeats,
                         ::testing::Combine(::testing::Values(JobKind::forward, JobKind::gradient),
                                            ::testing::Values(50, 140)));

Scene with_an_island() {
  Scene scene = small(JobKind::gradient, 1, 1200);
  scene.grid.shape = {32, 8, 6};
  scene.blocks = {4, 1, 1};
  scene.tissue = [](Index cell) {
    return cell[0] < 20 || (cell[0] >= 30 && cell[1] < 2 && cell[2] < 2);
  };
  return scene;
}

TEST(UnsavedStretches, AnIslandStopsNoSave) {
  const Outcome calm = outcome_of(with_an_island());
  Rig rig(cut(with_an_island()), 4);
  slow_down(rig, 3, 100 / calm.seconds);
  rig.assign({0, 1, 2, 3});
  const double gap = longest_gap(rig);
  expect_same(rig, calm);
  EXPECT_LT(gap, rig.outcome->seconds / 4);

  Rig harmed(cut(with_an_island()), 3);
  slow_down(harmed, 3, 100 / calm.seconds);
  EXPECT_GT(lose_a_node_after_each_save(harmed), 7U);
  expect_same(harmed, calm);
}

TEST(UnsavedStretches, AnIslandBesideOtherBlocksStopsNoSaveOfLaterBeats) {
  Scene scene = with_an_island();
  scene.beats = 3;
  const Outcome calm = outcome_of(scene);
  Rig rig(cut(scene), 2, 1, 2);
  slow_down(rig, 2, 600 / calm.seconds);
  rig.assign({0, 0, 1, 1});
  const double gap = longest_gap(rig);
  expect_same(rig, calm);
  EXPECT_LT(gap, rig.outcome->seconds / 12);
}

TEST(UnsavedStretches, AnIslandStopsNoSaveOfADenseRerunThatIsFarSlower) {
  Scene scene = with_an_island();
  scene.sleeps = true;
  scene.grid.shape = {64, 8, 6};  // Or the two parts' tiles would touch.
  scene.tissue = [](Index cell) { return cell[0] < 20 || cell[0] >= 62; };
  const PlantBug plant("premise-fails");
  const Outcome calm = outcome_of(scene);
  ASSERT_EQ(calm.dense_reruns, 1U);
  Rig rig(cut(scene), 4);
  rig.assign({0, 1, 3});
  sweep::round_observer() = [&](const sweep::ComputedRound& round) {
    if (round.beat.dense) slow_down(rig, 3, 100 / calm.seconds);
  };
  const double gap = longest_gap(rig);
  sweep::round_observer() = {};
  expect_same(rig, calm);
  EXPECT_LT(gap, rig.outcome->seconds / 4);
}

TEST(UnsavedStretches, AnIslandLeavesAnArchiveARecentSaveHoweverLongItsPeriod) {
  Scene scene = with_an_island();
  scene.kind = JobKind::forward;
  scene.steps = 4'000'000;
  Assignment assignment{.job = cut(scene).job,
                        .placement = {{"n0"}, {0, 0, 0, 0}},
                        .shares = {{std::uint64_t{1} << 32}},
                        .single_machine = true};
  assignment.archive_period = 1h;
  const saves::CheckpointPlan plan(assignment);
  saves::FixedSaves fixed(assignment, plan);
  fixed.link({{0, 1}, {1, 2}});
  double takes = 0;
  for (const model::BlockInfo& block : assignment.job.problem.blocks)
    takes += estimated_seconds(assignment.job, block);
  ASSERT_GT(takes, 20);
  EXPECT_GT(fixed.begin_beat({}, {}, plan.whole(), false, false).size(), takes / 4);
}

TEST(UnsavedStretches, BeatsThatEndBeforeTheirOwnSaveIsWrittenAreSaved) {
  Scene scene = small(JobKind::forward, 12, 130);
  const Outcome calm = outcome_of(scene);
  scene.resources.save_every = 128;
  Rig rig(cut(scene), 1);
  slow_down(rig, 1, 2 * 12 / calm.seconds);
  rig.writing_takes = 100ms;
  const double gap = longest_gap(rig);
  expect_same(rig, calm);
  EXPECT_LT(gap, rig.outcome->seconds / 3);
}

TEST(UnsavedStretches, ANodeWhoseSavesKeepFailingIsStuckUnlessTheDisksAreFull) {
  using Kind = store::PutError::Kind;
  const Scene scene = small(JobKind::forward, 1, 1200);
  const Outcome calm = outcome_of(scene);
  for (const Kind kind : {Kind::other, Kind::lacks_room}) {
    Rig rig(cut(scene), 1);
    slow_down(rig, 1, 100 / calm.seconds);
    rig.turned_away_as = kind;
    rig.turns_away = [&](const PieceId&) { return rig.world.now() < 30s; };
    rig.run([&] { return rig.world.now() > 29s; });
    EXPECT_EQ(rig.standing().stuck.has_value(), kind == Kind::other);
    rig.run([&] { return rig.world.now() > 50s; });
    EXPECT_FALSE(rig.standing().stuck);
  }
}

TEST(UnsavedStretches, ANodeThatIsCutOffSaysSoAtItsFirstFailedSave) {
  Scene scene = small(JobKind::forward, 1, 1200);
  const Outcome calm = outcome_of(scene);
  scene.resources.save_every = 400;
  Rig rig(cut(scene), 1);
  slow_down(rig, 1, 100 / calm.seconds);
  std::optional<Duration> failed;
  rig.turned_away_as = store::PutError::Kind::cut_off;
  rig.turns_away = [&](const PieceId&) { return (failed = rig.world.now()).has_value(); };
  rig.run([&] { return failed && rig.world.now() > *failed + 1s; });
  EXPECT_EQ(rig.standing().stuck, "n0");
  rig.run([&] { return rig.world.now() > failed.value() + 10s; });
  EXPECT_FALSE(rig.standing().stuck) << "its links may have healed since";
}

TEST(UnsavedStretches, VerifyGoesOnAfterEachRun) {
  for (const bool sleeps : {false, true}) {
    Scene scene = small(JobKind::verify, 2, 120);
    scene.sleeps = sleeps;
    if (sleeps) scene.grid.shape = {16, 16, 8};
    const Outcome calm = outcome_of(scene);
    Rig rig(cut(scene), 3);
    slow_down(rig, 3, 100);
    EXPECT_GT(lose_a_node_after_each_save(rig), 6U);
    expect_same(rig, calm);
  }
}

TEST(UnsavedStretches, VerifyGoesOnWithinItsRuns) {
  for (const bool sleeps : {false, true}) {
    Scene scene = small(JobKind::verify, 2, 120);
    scene.sleeps = sleeps;
    scene.resources.save_every = 50;
    if (sleeps) scene.grid.shape = {16, 16, 8};
    Rig rig(cut(scene), 3);
    slow_down(rig, 3, 100);
    lose_a_node_after_each_save(rig);
    expect_same(rig, outcome_of(scene));
    EXPECT_TRUE(std::ranges::any_of(rig.outcome.value().recoveries, [](const Recovery& recovery) {
      return recovery.saved.beat == 1 && recovery.saved.phase == Phase::reverse;
    }));
  }
}

TEST(UnsavedStretches, VerifyGoesOnWithinItsTangentRunAndItsTranspose) {
  using Next = saves::Verification::Next;
  for (const auto& pass :
       {std::pair(Next::tangent, Phase::forward), std::pair(Next::transpose, Phase::forward),
        std::pair(Next::transpose, Phase::reverse)}) {
    Scene scene = small(JobKind::verify, 2, 120);
    scene.resources.save_every = 50;
    Rig rig(cut(scene), 3);
    slow_down(rig, 3, 100);
    rig.run([&] {
      return rig.progress && rig.progress->position.beat == 1 &&
             rig.progress->position.phase == pass.second &&
             saves::decode_state(rig.progress->state).verification.value().next == pass.first;
    });
    ASSERT_FALSE(rig.outcome);
    rig.restart(1);
    rig.assign();
    rig.run();
    expect_same(rig, outcome_of(scene));
    EXPECT_GT(rig.outcome.value().recoveries.at(0).saved.step, 0);
  }
}

TEST(UnsavedStretches, VerifySavesNoStepBesideWhatAnEarlierRunHadKept) {
  Scene scene = small(JobKind::verify, 1, 120);
  scene.resources.save_every = 50;
  Rig rig(cut(scene), 3);
  slow_down(rig, 3, 1000);
  rig.turns_away = [&](const PieceId& id) {
    return id.item.name == "kept.pull_0" && rig.standing().position.evaluation < 3;
  };
  rig.run([&] {
    return rig.progress && rig.progress->position.evaluation > 0 && rig.progress->position.step > 0;
  });
  ASSERT_FALSE(rig.outcome);
  EXPECT_EQ(rig.progress.value().manifest.find("kept.pull_0"), nullptr);
  rig.assign();
  rig.run();
  expect_same(rig, outcome_of(scene));
}

TEST(UnsavedStretches, VerifyStartsAgainIfItsSaveIsLost) {
  const Scene scene = small(JobKind::verify, 1, 120);
  Rig rig(cut(scene), 3);
  rig.run([&] { return rig.progress.has_value(); });
  rig.lose("direction_sigma_l");
  rig.assign();
  rig.run();
  expect_same(rig, outcome_of(scene));
}

TEST(UnsavedStretches, ADenseRerunCountsOnceThoughItsBeatIsLost) {
  Scene scene = small(JobKind::gradient, 2, 120);
  scene.grid.shape = {16, 16, 8};
  scene.sleeps = true;
  scene.resources.save_every = 20;
  const PlantBug plant("premise-fails");
  const Outcome calm = outcome_of(scene);
  ASSERT_GE(calm.dense_reruns, 1U);
  Rig rig(cut(scene), 3);
  rig.run([&] { return rig.progress && rig.progress->position.beat == 1; });
  rig.lose("activation_0");
  rig.assign();
  rig.run();
  expect_same(rig, calm);
}

/// Without room for a step too, the leader has it save none.
TEST(UnsavedStretches, AJobsOwnSavesLeaveRoomForItsResult) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    for (const int beats : {1, 3, kind == JobKind::fit ? 6 : 24}) {
      SCOPED_TRACE(fmt::format("kind {}, {} beats", int(kind), beats));
      Scene scene = small(kind, beats, 120);
      scene.resources.save_every = 0;
      Rig calm(cut(scene), 3);
      std::uint64_t needed = 0;
      calm.run([&] {
        needed = std::max(needed, calm.stored_bytes());
        return false;
      });
      scene.resources.save_every = 10;
      std::uint64_t step = 0;
      for (const Footprint& print : footprints(cut(scene).job)) step += print.disk_of_step;
      for (const std::uint64_t spare : {std::uint64_t{0}, needed * 3 / 10, needed, step}) {
        Rig rig(cut(scene), 3);
        rig.room = needed + spare;
        rig.withholds_steps = spare < step;
        rig.run([&] { return rig.world.now() > 10min; });
        expect_same(rig, calm.outcome.value());
      }
      if (kind != JobKind::gradient) continue;
      Rig rig(cut(scene), 3);
      slow_down(rig, 3, 100);
      std::uint64_t largest = 0;
      rig.run([&] {
        largest = std::max(largest, rig.bytes_of_step());
        return false;
      });
      EXPECT_LT(step, largest * 5 / 2) << "the estimate is far too cautious";
    }
  }
}

/// A gradient of two beats, each with many checkpoints.
class FullDisks : public ::testing::Test {
 protected:
  void start(const std::vector<int>& frames = {}) {
    Scene scene = small(JobKind::gradient, 2, 240);
    scene.resources.save_every = 10;
    CutJob job = cut(scene);
    job.job.problem.beats[1].frames = frames;
    Rig alone(job, 3);
    alone.run();
    calm = alone.outcome.value();
    rig = std::make_unique<Rig>(job, 3);
    slow_down(*rig, 3, 100);
  }

  void run_to_save(Phase phase, int step) {
    rig->run([&, end = rig->world.now() + 10min] {
      const Position at = rig->progress.value_or(Progress()).position;
      return (at.beat == 1 && at.phase == phase && at.step == step) || rig->world.now() > end;
    });
    ASSERT_EQ(rig->progress.value().position.phase, phase);
  }

  void run_for(Duration time) {
    rig->run([this, end = rig->world.now() + time] { return rig->world.now() > end; });
  }

  void fill_disks_for(Duration time) {
    rig->turns_away = [](const PieceId&) { return true; };
    run_for(time);
    rig->turns_away = [](const PieceId&) { return false; };
  }

  /// Pieces with this in their names find room only once the last record lacks `item`.
  void turn_away_until_freed(const std::string& part, const std::string& item) {
    rig->turns_away = [=, this](const PieceId& id) {
      return id.item.name.starts_with(part) && rig->progress->manifest.find(item) != nullptr;
    };
  }

  void TearDown() override {
    run_for(10min);
    expect_same(*rig, calm);
  }

  Outcome calm;
  std::unique_ptr<Rig> rig;
};

TEST_F(FullDisks, FramesTakeTheRoomOfCheckpointsAndTheSavesGoOn) {
  start({100, 201, 210, 230});  // The second has the number after that of a save.
  turn_away_until_freed("voltage_1_0001", "state.5");
  run_to_save(Phase::reverse, 100);
  rig->assign();
}

TEST_F(FullDisks, FramesLeaveTheSavedStepAndTheSavesGoOn) {
  start({100, 207, 230});
  run_to_save(Phase::forward, 200);
  fill_disks_for(20min);
  EXPECT_EQ(rig->progress.value().position.step, 200);
  run_to_save(Phase::reverse, 100);
  rig->assign();
}

TEST_F(FullDisks, FramesOfAResumedBeatNeverTakeTheSavedStepsRoom) {
  start({100, 207, 230});
  run_to_save(Phase::forward, 150);
  rig->assign();
  run_to_save(Phase::forward, 200);
  fill_disks_for(20min);
  EXPECT_EQ(rig->progress.value().position.step, 200);
  EXPECT_TRUE(rig->troubles.empty());
  rig->assign();
}

TEST_F(FullDisks, AJobThatWithheldItsStepsSavesOnceItIsAllowedTo) {
  start({100, 207, 230});
  rig->withholds_steps = true;
  rig->run([&] {
    const Position at = rig->standing().position;
    return at.beat == 1 && at.step > 120;
  });
  EXPECT_FALSE(rig->progress);
  EXPECT_TRUE(rig->standing().note.starts_with("it saves no step"));
  rig->allow_steps();
  run_to_save(Phase::reverse, 100);
  rig->assign();
}

TEST_F(FullDisks, FramesLeaveTheCheckpointsThatAResumedBeatHasYetToLoad) {
  start({100, 207, 230});
  run_to_save(Phase::forward, 150);
  rig->assign();
  run_to_save(Phase::forward, 200);
  ASSERT_NE(rig->progress.value().manifest.find("state.5"), nullptr);
  const std::size_t items = rig->progress->manifest.items.size();
  fill_disks_for(10s);
  EXPECT_LT(rig->progress->manifest.items.size(), items);
  EXPECT_NE(rig->progress->manifest.find("state.5"), nullptr);
}

TEST_F(FullDisks, AJobGoesOnFromWhatItHasLeftForItsFrames) {
  start({100, 207, 230});
  turn_away_until_freed("voltage_1_0001", "state.5");
  run_to_save(Phase::forward, 200);
  ASSERT_NE(rig->progress.value().manifest.find("state.5"), nullptr);
  rig->run([&] { return !rig->progress->manifest.find("state.5") || rig->world.now() > 10min; });
  EXPECT_EQ(rig->progress->manifest.find("state.5"), nullptr);
  EXPECT_GE(rig->progress->position.step, 200);
  rig->turns_away = [](const PieceId&) { return false; };
  rig->assign();
}

TEST_F(FullDisks, AJobWhoseResultFindsNoRoomSaysThatItStandsStill) {
  start();
  run_to_save(Phase::reverse, 100);
  EXPECT_FALSE(rig->standing().lacks_room);
  fill_disks_for(20min);
  EXPECT_TRUE(rig->standing().lacks_room);
}

TEST_F(FullDisks, AResultTakesTheRoomOfCheckpointsButNeverOfTheSavedStep) {
  start();
  run_to_save(Phase::reverse, 100);
  rig->turns_away = [](const PieceId&) { return true; };
  rig->run([&] { return rig->standing().position.phase == Phase::finishing; });
  run_for(20min);
  EXPECT_EQ(rig->progress.value().position.phase, Phase::reverse);
  EXPECT_EQ(rig->progress->manifest.find("state.5"), nullptr);
  rig->turns_away = [](const PieceId&) { return false; };
  rig->assign();
}

/// The plan counts on far more room than there is.
TEST(UnsavedStretches, StepsAreSavedWithFewerCheckpointsOnceTheDisksAreFull) {
  Scene scene = small(JobKind::gradient, 1, 1200);
  scene.resources.save_every = 20;
  const Outcome calm = outcome_of(scene);
  Rig rig(cut(scene), 3);
  slow_down(rig, 3, 600 / calm.seconds);
  rig.run([&] { return rig.progress && rig.progress->position.step >= 600; });
  rig.room = rig.stored_bytes();
  rig.run([&] {
    const Position at = rig.standing().position;
    return at.phase == Phase::reverse && at.step < 700;
  });
  EXPECT_EQ(rig.progress.value().position.phase, Phase::reverse);
  EXPECT_LT(rig.progress->position.step, 800);
  rig.assign();
  rig.run();
  expect_same(rig, calm);
}

TEST(UnsavedStretches, AJobOnOneMachineSavesBeforeItGivesWay) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient}) {
    const Scene scene = small(kind, 1, 1200);
    const Outcome calm = outcome_of(scene);
    Rig rig(cut(scene), 3);
    slow_down(rig, 3, 100 / calm.seconds);
    rig.single_machine = true;
    rig.run([&] { return rig.standing().position.step > 600; });
    ASSERT_FALSE(rig.progress);
    rig.single_machine = false;
    rig.start_saving();
    rig.run();
    expect_same(rig, calm);
    EXPECT_GT(rig.outcome->recoveries.at(0).saved.step, 600);
  }
}

/// On one machine, 200 steps into the first of its long beats.
void start_alone(Rig& rig, const Outcome& calm) {
  slow_down(rig, 3, 300 * std::ssize(rig.job.problem.beats) / calm.seconds);
  rig.single_machine = true;
  rig.writing_takes = 200ms;
  rig.assign({0, 1, 2, 3});
  rig.run([&] { return rig.standing().position.step > 200; });
  rig.single_machine = false;
}

TEST(UnsavedStretches, ASecondMachineCostsAJobWithAnIslandNoWork) {
  for (const int beats : {1, 2}) {
    Scene scene = with_an_island();
    scene.beats = beats;
    const Outcome calm = outcome_of(scene);
    Rig rig(cut(scene), 4);
    start_alone(rig, calm);
    rig.start_saving();
    rig.run();
    expect_same(rig, calm);
    EXPECT_EQ(rig.troubles.size(), beats - 1U);
    EXPECT_LT(rig.outcome->effort.cell_steps, 1.05 * static_cast<double>(calm.effort.cell_steps));
  }
}

TEST(UnsavedStretches, ItStillGivesWayToAnotherJob) {
  const Outcome calm = outcome_of(with_an_island());
  Rig rig(cut(with_an_island()), 4);
  start_alone(rig, calm);
  rig.start_saving();
  rig.yield("it gave up memory");
  rig.run();
  expect_same(rig, calm);
  EXPECT_EQ(rig.troubles.at(0).cause, "it gave up memory");
}

TEST(UnsavedStretches, AnIslandThatHasRunAheadRepeatsOnlyItsOwnLead) {
  for (const int every : {0, 8, 200}) {
    for (const Phase phase : {Phase::forward, Phase::reverse}) {
      for (const bool alone : {false, true}) {
        SCOPED_TRACE(fmt::format("every {}, phase {}, alone {}", every, int(phase), alone));
        Scene scene = with_an_island();
        if (every > 0) scene.resources.save_every = every;
        const Outcome calm = outcome_of(scene);
        Rig rig(cut(scene), 4);
        slow_down(rig, 3, 300 / calm.seconds);
        rig.single_machine = alone;
        rig.writing_takes = 200ms;
        rig.assign({0, 1, 2, 3});
        rig.run([&] {
          const Position at = rig.standing().position;
          return at.phase == phase && at.step > 500 && at.step < 700;
        });
        rig.yield("it gave its turn");
        rig.run();
        expect_same(rig, calm);
        ASSERT_EQ(rig.troubles.size(), 1U);
        const Recovery& move = rig.outcome->recoveries.at(0);
        EXPECT_EQ(move.saved.phase, move.position.phase);
        EXPECT_EQ(move.saved.step, move.position.step);
      }
    }
  }
}

TEST(UnsavedStretches, ItStillGivesWayIfItMust) {
  const Outcome calm = outcome_of(with_an_island());
  Rig rig(cut(with_an_island()), 4);
  start_alone(rig, calm);
  rig.start_saving();
  rig.yield("n1 has notice", 10s);
  rig.run();
  expect_same(rig, calm);
  EXPECT_EQ(rig.troubles.at(0).cause, "n1 has notice");
}

TEST(UnsavedStretches, AnIslandIsSavedAgainOnceSlowDisksHaveRecovered) {
  Scene scene = with_an_island();
  scene.beats = 3;
  const Outcome calm = outcome_of(scene);
  Rig rig(cut(scene), 4);
  slow_down(rig, 3, 300 / calm.seconds);
  rig.assign({0, 1, 2, 3});
  rig.writing_takes = 8s;
  rig.run([&] { return rig.standing().position.beat == 1; });
  rig.writing_takes = 1ms;
  rig.run([&] { return rig.standing().position.beat == 2; });
  rig.run([&] { return rig.standing().position.phase == Phase::finishing; });
  EXPECT_EQ(rig.progress.value().position.beat, 2);
  EXPECT_EQ(rig.progress->position.phase, Phase::reverse);
}

}  // namespace
}  // namespace adhex::testing
