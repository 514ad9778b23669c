// A job goes on from its last saved step, on any placement, with the same bits and the same
// receipt.
#include <gtest/gtest.h>

#include "base/planted.hpp"
#include "promises/rig.hpp"

namespace adhex::testing {
namespace {

Scene two_beats(JobKind kind = JobKind::gradient) {
  return {.blocks = {3, 2, 2},
          .steps = 151,
          .kind = kind,
          .electrodes = {{{5, 6, 5}, 0, {0.5, 0.25, 0.75}, 3, 1}, {{2, 7, 1}, 1, {0, 1, 0}, 2, 2}},
          .beats = 2,
          .fit_offset = true,
          .resources = {.save_every = 14}};
}

bool saved_at(const Rig& rig, int beat, Phase phase, int step) {
  if (!rig.progress) return false;
  const Position& at = rig.progress->position;
  return at.beat == beat && at.phase == phase && at.step == step;
}

void expect_same(const Rig& rig, const Outcome& clean) {
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, clean.digest);
  EXPECT_EQ(rig.outcome->receipt, clean.receipt);
}

/// Starts a new epoch right after each save.
void crash_at_every_save(Rig& rig, int& crashes) {
  for (;; ++crashes) {
    const Epoch epoch = crashes + 1;
    const auto moved_on = [&] {
      return rig.progress && rig.progress->epoch == epoch && rig.progress->position.step > 0;
    };
    rig.run(moved_on);
    if (rig.outcome || rig.refusal) return;
    rig.assign();
  }
}

TEST(SavedSteps, ACrashAfterEverySaveChangesNothing) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient}) {
    Rig rig(cut(two_beats(kind)), 3);
    int crashes = 0;
    crash_at_every_save(rig, crashes);
    EXPECT_EQ(crashes, kind == JobKind::forward ? 20 : 40);
    expect_same(rig, outcome_of(two_beats(kind)));
    EXPECT_EQ(std::ssize(rig.outcome->recoveries), crashes);
  }
}

TEST(SavedSteps, AFitSurvivesCrashesInAndBetweenIterations) {
  Scene scene = two_beats(JobKind::fit);
  scene.resources.save_every = 100;
  const Outcome clean = outcome_of(scene);
  ASSERT_EQ(clean.history.size(), 4U);
  EXPECT_LT(clean.history.back().loss, clean.history.front().loss);
  Rig within(cut(scene), 3);
  int crashes = 0;
  crash_at_every_save(within, crashes);
  EXPECT_GE(crashes, 16);
  expect_same(within, clean);

  Rig between(cut(scene), 3);
  between.run([&] { return between.progress && between.progress->history.size() == 2; });
  ASSERT_EQ(between.progress->position.phase, Phase::loading);
  between.assign();
  between.run();
  expect_same(between, clean);
}

/// Its blur exchanges ghosts before the evaluation begins, and the receipt names those too.
TEST(SavedSteps, AFitThatBlursItsStepsKeepsItsReceipt) {
  CutJob job = cut({.blocks = {3, 1, 1}, .kind = JobKind::fit});
  job.job.fit.blur = 0.5;
  Rig calm(job, 3);
  calm.run();
  Rig rig(job, 3);
  rig.run([&] { return rig.progress && rig.progress->position.evaluation == 2; });
  ASSERT_EQ(rig.progress->position.phase, Phase::loading);
  rig.assign();
  rig.run();
  expect_same(rig, calm.outcome.value());
}

TEST(SavedSteps, TheseTestsSeeABrokenSaveOrRestore) {
  const Outcome clean = outcome_of(two_beats());
  for (const char* bug :
       {"save-forgets-accumulators", "restore-forgets-ledger", "resume-adds-again"}) {
    const PlantBug plant(bug);
    Rig rig(cut(two_beats()), 3);
    rig.run([&] { return saved_at(rig, 1, Phase::reverse, 70); });
    rig.assign();
    rig.run();
    EXPECT_FALSE(rig.outcome && rig.outcome->digest == clean.digest &&
                 rig.outcome->receipt == clean.receipt)
        << bug;
  }
}

TEST(SavedSteps, WithEveryCopyOfAnItemLostTheJobFallsBack) {
  const Outcome clean = outcome_of(two_beats());
  for (const char* item : {"adjoint", "samples", "state.14", "activation_0", "grad_sigma_t"}) {
    SCOPED_TRACE(item);
    Rig rig(cut(two_beats()), 3);
    rig.run([&] { return saved_at(rig, 1, Phase::reverse, 70); });
    rig.lose(item);
    rig.assign();
    rig.run();
    expect_same(rig, clean);
    EXPECT_EQ(rig.troubles.size(), 1U);
  }
}

TEST(SavedSteps, APieceThatCannotBeDecodedIsComputedAgain) {
  for (const char* item : {"adjoint", "samples"}) {
    Rig rig(cut(two_beats()), 3);
    rig.run([&] { return saved_at(rig, 1, Phase::reverse, 70); });
    rig.replace(item, Bytes::copy("nonsense"));
    rig.assign();
    rig.run([&] { return rig.progress->epoch == 2; });
    EXPECT_FALSE(rig.progress->holds_last);
    rig.run();
    expect_same(rig, outcome_of(two_beats()));
  }
}

TEST(SavedSteps, AJobDoesNothingMoreOnceItHasAskedToGoBack) {
  Rig rig(cut(two_beats()), 3);
  rig.run([&] { return saved_at(rig, 1, Phase::reverse, 70); });
  rig.lose("state.14");
  rig.assign();
  rig.run([&] { return rig.standing().lack == Lack::awaited; });
  rig.recording_takes = std::chrono::minutes(1);
  rig.run([&] { return rig.progress->holds_last; });
  rig.find_again();
  rig.recording_takes = std::chrono::microseconds(100);
  rig.world.run_for(std::chrono::seconds(30));
  EXPECT_NE(rig.standing().position.phase, Phase::finishing);
  EXPECT_FALSE(rig.outcome);
  rig.run();
  expect_same(rig, outcome_of(two_beats()));
}

TEST(SavedSteps, ANodeThatLongFailsToReadSaysThatItIsStuck) {
  Rig rig(cut(two_beats()), 1);
  rig.run([&] { return saved_at(rig, 1, Phase::reverse, 70); });
  rig.lose("samples");
  rig.missing_is = store::Fetched::Status::unreachable;
  rig.assign();
  rig.world.run_for(std::chrono::seconds(5));
  EXPECT_FALSE(rig.standing().stuck);
  rig.world.run_for(std::chrono::seconds(10));
  EXPECT_EQ(rig.standing().stuck, "n0");
}

TEST(SavedSteps, TheWaitForHoldersGoesOnFromEarlierEpochs) {
  Rig rig(cut(two_beats()), 3);
  rig.run([&] { return saved_at(rig, 1, Phase::reverse, 70); });
  rig.lose("samples");
  rig.missing_is = store::Fetched::Status::unreachable;
  rig.waited_for_holders = 25;
  rig.assign();
  const Duration began = rig.world.now();
  rig.run([&] { return rig.progress->holds_last; });
  EXPECT_NEAR(seconds(rig.world.now() - began), 5, 1);
}

TEST(SavedSteps, OnlyATemporaryClusterGivesUpAFitsIterations) {
  const Scene scene{
      .grid = {{12, 8, 6}, {0.25, 0.27, 0.23}}, .blocks = {2, 2, 1}, .kind = JobKind::fit};
  const Outcome clean = outcome_of(scene);
  for (const bool temporary : {false, true}) {
    Rig rig(cut(scene), 2);
    rig.temporary = temporary;
    rig.run([&] { return rig.progress && rig.progress->history.size() == 2; });
    rig.lose(rig.progress->preview.at(0).item);
    rig.assign();
    const Duration began = rig.world.now();
    rig.run([&] { return rig.world.now() - began > std::chrono::minutes(2); });
    if (!temporary) {
      EXPECT_EQ(rig.standing().lack, Lack::stranded);
      EXPECT_EQ(rig.progress->history.size(), 2U);
      rig.find_again();
      rig.run();
    }
    expect_same(rig, clean);
    EXPECT_EQ(rig.troubles.size(), temporary ? 1U : 0U);
  }
}

TEST(SavedSteps, AFitWhoseStateWasFreedBeforeASetbackBeginsAgain) {
  const Scene scene{
      .grid = {{12, 8, 6}, {0.25, 0.27, 0.23}}, .blocks = {2, 2, 1}, .kind = JobKind::fit};
  Rig rig(cut(scene), 2);
  rig.run([&] { return rig.progress && rig.progress->history.size() == 2; });
  rig.lose(rig.progress->preview.at(0).item);
  rig.set_back = true;
  rig.assign();
  rig.run([&] { return rig.progress->history.empty(); });
  EXPECT_TRUE(rig.progress->holds_last);
  rig.run();
  expect_same(rig, outcome_of(scene));
}

TEST(SavedSteps, AfterASetbackOnlyAJobThatHadBeenRemovedGivesUpAnInput) {
  for (const bool was_removed : {false, true}) {
    Rig rig(cut(two_beats()), 2);
    rig.set_back = true;
    rig.was_removed = was_removed;
    rig.lose_an_input();
    const Duration began = rig.world.now();
    rig.run([&] { return rig.world.now() - began > std::chrono::minutes(5); });
    ASSERT_EQ(rig.refusal.has_value(), was_removed);
    if (was_removed) continue;
    rig.find_again();
    rig.run();
    expect_same(rig, outcome_of(two_beats()));
  }
}

TEST(SavedSteps, ASilentNodeIsNamedAndNeverHangsTheJob) {
  Rig rig(cut(two_beats()), 4);
  rig.most_troubles = 1;
  rig.run([&] { return saved_at(rig, 0, Phase::reverse, 70); });
  rig.world.host("n2").pause();
  rig.run();
  ASSERT_EQ(rig.troubles.size(), 1U);
  ASSERT_FALSE(rig.troubles[0].silences.empty());
  for (const auto& silence : rig.troubles[0].silences) EXPECT_EQ(silence.suspect, "n2");
}

TEST(SavedSteps, TwoNodesGetLongerToMakeTheirFirstContact) {
  const auto troubles_with_a_cut_of = [](Duration length) {
    Rig rig(cut(two_beats()), 4);
    rig.world.network.cuts = {{"n2", "n3"}, {"n3", "n2"}};
    rig.world.host("n0").after(length, [&] { rig.world.network.cuts.clear(); });
    rig.run();
    EXPECT_TRUE(rig.outcome);
    return rig.troubles.size();
  };
  EXPECT_EQ(troubles_with_a_cut_of(std::chrono::seconds(8)), 0U);
  EXPECT_EQ(troubles_with_a_cut_of(std::chrono::seconds(12)), 1U);
}

TEST(SavedSteps, AComputationThatNeverEndsCostsOneEpoch) {
  Rig rig(cut(two_beats()), 4);
  rig.run([&] { return saved_at(rig, 0, Phase::reverse, 70); });
  rig.world.host("n2").tasks_to_hang = 1;
  rig.run();
  expect_same(rig, outcome_of(two_beats()));
  ASSERT_EQ(rig.troubles.size(), 1U);
  EXPECT_EQ(rig.troubles[0].cause, "a computation on n2 never ended");
  EXPECT_EQ(rig.troubles[0].failed_on, "n2");
}

TEST(SavedSteps, ALongScheduleIsPlannedOffTheEventThread) {
  Rig rig(cut({.grid = {{4, 4, 4}, {0.25, 0.27, 0.23}},
               .blocks = {1, 1, 1},
               .round_steps = 1,
               .steps = 30'000,
               .resources = {.save_every = 100}}),
          1);
  rig.world.host("n0").tasks_to_hang = 1;
  rig.assign();
  rig.world.run_for(std::chrono::seconds(1));
  EXPECT_FALSE(rig.standing().cell_steps_left);
  rig.run([&] { return rig.progress.has_value(); });
  EXPECT_TRUE(rig.progress);
  ASSERT_EQ(rig.troubles.size(), 1U);
  EXPECT_TRUE(rig.troubles[0].hung);
}

TEST(SavedSteps, ByDefaultASlowJobSavesWithinTenSeconds) {
  Scene scene = two_beats();
  scene.resources = {};
  Rig rig(cut(scene), 3);
  for (const char* node : {"n0", "n1", "n2"}) rig.world.host(node).slowness = 1000;
  Duration last{};
  std::uint32_t save = 0;
  int saves = 0;
  rig.run([&] {
    if (rig.progress && rig.progress->save != save) {
      save = rig.progress->save;
      last = rig.world.now();
      ++saves;
    }
    return seconds(rig.world.now() - last) > 10;
  });
  EXPECT_TRUE(rig.outcome);
  EXPECT_GT(saves, 10);
}

}  // namespace
}  // namespace adhex::testing
