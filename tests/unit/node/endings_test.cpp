// What is left of a job that goes back, or does not end well. The tests speak for its driver.
#include <gmock/gmock.h>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

class Endings : public ::testing::Test, public FakeCluster {
 protected:
  Endings() {
    stage.save_every = 1h;
    id = submit(alice, as_fit(job_taking(60, {4, 1, 1}), 100));
    start_of(id);
  }

  const Assignment& assignment() { return stage.starts[id].back().assignment; }
  driver::Leadership& driver() { return *services(assignment().placement.nodes[0]).leadership; }
  const control::JobNotice& notice() { return services("n3").notices[id]; }
  Outcome preview() { return ask(alice, jobs::GetResult{id, true}).outcome; }

  /// One with a field and a checkpoint.
  Progress save_of(int iterations) {
    Progress save{assignment().epoch, 5};
    save.manifest = {{{id, save.epoch, 4, "point.sigma_l.7"}, {id, save.epoch, 5, "state.32"}},
                     {{save.epoch, assignment().placement}}};
    for (int number = 0; number <= iterations; ++number) save.history.push_back({number});
    save.preview = {{"sigma_l", "point.sigma_l.7"}};
    return save;
  }

  void record(const Progress& save) {
    driver().record(id, save, [] {});
    world.run_for(1s);
  }

  void crash(const NodeName& node) {
    crashes[node] = id;
    restart(node);
    world.run_for(5s);
  }

  JobId id = 0;
};

TEST_F(Endings, AJobIsRefusedOnceItHasCrashedThreeMachinesAndNeverForKills) {
  record(save_of(7));
  for (int round = 0; round < 8; ++round) {
    restart(name(round % 4));
    world.run_for(5s);
  }
  crash("n3");
  EXPECT_THAT(status(id).nodes, Not(Contains("n3")));
  world.host("n3").pause();  // It then joins again, with the same note.
  world.run_for(20s);
  world.host("n3").resume();
  const NodeName first_leader = leader();
  crash(first_leader);
  EXPECT_EQ(status(id).summary.state, JobState::running);
  crash(first_leader == "n0" ? "n1" : "n0");
  EXPECT_THAT(status(id).summary.reason, HasSubstr("crashed the nodes n3, "));
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, CrashesAreForgottenOnceTheJobGetsFurther) {
  record(save_of(1));
  for (int step = 1; step <= 4; ++step) {
    crash("n3");
    Progress further = save_of(1);
    further.save += step;
    further.manifest = {};
    further.position = {.phase = Phase::forward, .step = step};
    record(further);
  }
  EXPECT_EQ(status(id).summary.state, JobState::running);
}

TEST_F(Endings, AStartedJobIsRefusedOnceNoMemberHasItsModel) {
  record(save_of(7));
  kill("n3");
  stage.other_models = {"n0", "n1", "n2", "n3"};
  for (const char* node : {"n0", "n1", "n2"}) restart(node);
  EXPECT_EQ(wait(id, 2min).summary.state, JobState::running) << "n3 may return with it";
  restart("n3");
  EXPECT_THAT(wait(id, 1min).summary.reason, HasSubstr("no node has the model"));
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, AStoredJobThatWouldCrashNodesIsRefusedAndNeverAssigned) {
  record(save_of(7));
  for (int node = 0; node < 4; ++node) kill(name(node));
  const Record stored = records.table.load(control::keys::spec).at(0);
  auto spec = control::from_record<control::SpecRecord>(stored);
  spec.job.problem.grid.origin[0] = NAN;
  records.table.commit({.puts = {control::to_record(stored.key, spec)}});
  for (int node = 0; node < 4; ++node) restart(name(node));
  EXPECT_THAT(wait(id, 10s).summary.reason, HasSubstr("not finite"));
  EXPECT_EQ(stage.starts[id].size(), 1U);
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, AnUpgradeKeepsNoRunOfAVerification) {
  record(save_of(0));
  for (int node = 0; node < 4; ++node) kill(name(node));
  const Record stored = records.table.load(control::keys::spec).at(0);
  auto spec = control::from_record<control::SpecRecord>(stored);
  spec.job.kind = JobKind::verify;
  --spec.job.numerics;
  records.table.commit({.puts = {control::to_record(stored.key, spec)}});
  for (int node = 0; node < 4; ++node) restart(name(node));
  EXPECT_THAT(start_of(id, 2).assignment.progress.value().manifest.items, ElementsAre());
}

TEST_F(Endings, AJobWithAHeldSaveGoesOnAfterAnUpgrade) {
  record(save_of(0));
  const Record held = control::to_record(control::keys::of(control::keys::reserve, id), save_of(1));
  for (int node = 0; node < 4; ++node) kill(name(node));
  const Record stored = records.table.load(control::keys::spec).at(0);
  auto spec = control::from_record<control::SpecRecord>(stored);
  --spec.job.numerics;
  records.table.commit({.puts = {control::to_record(stored.key, spec), held}});
  for (int node = 0; node < 4; ++node) restart(name(node));
  EXPECT_TRUE(start_of(id, 2).assignment.progress);
}

TEST_F(Endings, AReviewOfALongMoviesFramesHoldsUpNoLeader) {
  Progress save = save_of(0);
  std::vector<ItemId>& items = save.manifest.items;
  for (int frame = 0; frame < 8000; ++frame)
    items.push_back({id, save.epoch, 4, fmt::format("voltage_0_{}", frame)});
  record(save);
  const ItemId freed{id, save.epoch, 3, "samples"};
  FakeServices& node = services("n3");
  node.held.items.assign(items.end() - 1000, items.end());
  node.held.items.push_back(freed);
  world.run_for(2s);
  EXPECT_THAT(node.collected.items, ElementsAre(freed));
  EXPECT_LT(world.longest_turn(), 100ms);
}

TEST_F(Endings, ARefusedFitKeepsItsLastFieldsAndNoCheckpoint) {
  const Progress save = save_of(7);
  record(save);
  driver().give_up(id, save.epoch, "no luck");
  EXPECT_THAT(wait(id).summary.reason, HasSubstr("no luck. To go on from iteration 7"));
  EXPECT_EQ(preview().history.size(), 8U);
  world.run_for(1s);
  EXPECT_THAT(notice().keep, ElementsAre(save.manifest.items[0]));
}

TEST_F(Endings, SoDoesOneWhoseChecksKeepFailing) {
  record(save_of(7));
  stage.unsound = {id};
  EXPECT_EQ(wait(id).summary.state, JobState::refused);
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, SoDoesOneWhoseNextSaveIsTooLarge) {
  Progress save = save_of(7);
  record(save);
  ++save.save;
  save.state = Bytes::copy(std::string(8 << 20, 'x'));
  record(save);
  EXPECT_EQ(wait(id).summary.state, JobState::refused);
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, AFailedCheckCostsAFitItsPassAndNoIteration) {
  Progress save = save_of(7);
  save.position = {8, 1, Phase::reverse, 40};
  record(save);
  driver().report(id, save.epoch, {.cause = "the sums differ", .unsound = true, .failed_on = "n3"});
  const Progress next = start_of(id, 2).assignment.progress.value();
  EXPECT_THAT(next.manifest.items, ElementsAre(save.manifest.items[0]));
  EXPECT_EQ(next.position.fields(), Position(8, 1).fields());
  EXPECT_EQ(preview().history.size(), 8U);
}

TEST_F(Endings, NoStepIsShownWhileABeatThatItLeftOverHasOneCopy) {
  Progress first = save_of(0);
  first.position = {0, 0, Phase::forward, 32};
  record(first);
  const ItemId checkpoint = first.manifest.items[1];
  stage.items_on_one_machine = {checkpoint};
  kill(assignment().placement.nodes.back());
  start_of(id, 2);

  Progress later = save_of(0);
  later.position = {0, 0, Phase::forward, 64};
  later.left_over = {{.first = 1, .end = 2, .manifest = first.manifest.only({checkpoint.name})}};
  record(later);
  world.run_for(5s);
  EXPECT_EQ(status(id).standing.saved.value().step, 32);
  stage.items_on_one_machine.clear();
  world.run_for(5s);
  EXPECT_EQ(status(id).standing.saved.value().step, 64);
}

TEST_F(Endings, ACancelledFitKeepsNothing) {
  record(save_of(7));
  ask(alice, jobs::ChangeJob{id, jobs::ChangeJob::Action::cancel});
  world.run_for(1s);
  EXPECT_THROW(preview(), Failure);
  EXPECT_THAT(notice().keep, ElementsAre());
}

TEST_F(Endings, AResultThatIsTooLargeLosesMiddleRowsAndNoArray) {
  const Progress save = save_of(70'000);
  driver().finish(id, save.epoch, {.manifest = save.manifest, .history = save.history});
  ASSERT_EQ(wait(id).summary.state, JobState::done);
  const Outcome result = preview();
  EXPECT_LT(result.history.size(), save.history.size());
  EXPECT_EQ(result.history.front().number, 0);
  EXPECT_EQ(result.history.back().number, 70'000);
  EXPECT_EQ(result.manifest.items, save.manifest.items);
}

TEST_F(Endings, AnOutcomeThatNamesAFreedItemIsComputedAgain) {
  const Progress save = save_of(7);
  record(save);
  driver().finish(id, save.epoch, {.manifest = {{{id, save.epoch, 2, "activation_0"}}}});
  EXPECT_THAT(start_of(id, 2).assignment.interruptions.at(0).cause, HasSubstr("activation_0"));
  EXPECT_EQ(status(id).summary.state, JobState::running);
}

TEST_F(Endings, AStrandedFitShowsAsRefusedUntilACopyReturns) {
  const Progress save = save_of(7);
  record(save);
  stage.lack = Lack::stranded;
  world.run_for(1min);
  EXPECT_EQ(status(id).summary.state, JobState::refused);
  EXPECT_FALSE(status(id).released);
  EXPECT_EQ(notice().keep, save.manifest.items);
  stage.lack = Lack::none;
  world.run_for(1s);
  EXPECT_EQ(status(id).summary.state, JobState::running);
}

TEST_F(Endings, TheWaitForHoldersOutlastsEpochsAndLeaders) {
  stage.lack = Lack::awaited;
  world.run_for(10s);
  driver().report(id, assignment().epoch, {"a move"});
  start_of(id, 2);
  world.run_for(1s);
  restart(leader());
  EXPECT_GT(start_of(id, 3).assignment.waited_for_holders, 9);
}

TEST_F(Endings, AResultThatIsOnNoMachineIsComputedAgainOnceItsHoldersHaveHadTimeToReturn) {
  add("n4");
  world.run_for(1s);
  kill("n4");
  stage.on_one_machine = {id};
  stage.their_copies = 0;
  world.run_for(5s);
  driver().finish(id, 1, {.manifest = save_of(7).manifest, .saved = true});
  EXPECT_FALSE(wait(id, 15s).released);
  EXPECT_EQ(stage.starts[id].size(), 1U);
  EXPECT_THAT(start_of(id, 2).assignment.interruptions.back().cause, HasSubstr("its result"));
}

TEST_F(Endings, AResultWhoseHoldersAreOnlySilentForAMomentIsNotComputedAgain) {
  add("n4");
  world.run_for(1s);
  restart("n4");
  world.run_for(5s);
  stage.on_one_machine = {id};
  stage.their_copies = 0;
  stage.pieces = store::Fetched::Status::unreachable;
  driver().finish(id, 1, {.manifest = save_of(7).manifest, .saved = true});
  EXPECT_FALSE(wait(id, 10s).released);
  stage.on_one_machine = {};
  EXPECT_TRUE(wait(id, 5s).released);
  EXPECT_EQ(stage.starts[id].size(), 1U);
}

/// The fit has gone back from step 900 to step 0, and has a new epoch.
class GoingBack : public Endings {
 protected:
  GoingBack() {
    stage.pieces = store::Fetched::Status::lost;
    held.position = {.phase = Phase::forward, .step = 900};
    record(held);
    Progress back = save_at(0, 6);
    back.holds_last = true;
    record(back);
    driver().report(id, back.epoch, {"a piece is missing"});
    start_of(id, 2);
  }

  Progress save_at(int step, std::uint32_t number) {
    Progress save = held;
    save.epoch = assignment().epoch;
    save.save = number;
    save.position.step = step;
    save.manifest.items.pop_back();
    return save;
  }

  Progress held = save_of(7);
};

TEST_F(GoingBack, FreesAndHidesNothingUntilTheOldSaveIsPassed) {
  EXPECT_EQ(assignment().progress.value().position.step, 0);
  restart(leader());
  start_of(id, 3);
  record(save_at(500, 1));
  EXPECT_EQ(status(id).standing.saved.value().step, 900);
  EXPECT_THAT(notice().keep, Contains(held.manifest.items[1]));
  record(save_at(1000, 2));
  EXPECT_EQ(status(id).standing.saved.value().step, 1000);
  EXPECT_THAT(notice().keep, Not(Contains(held.manifest.items[1])));
}

TEST_F(GoingBack, IsUndoneWhenThePiecesReturn) {
  record(save_at(500, 1));
  world.run_for(20s);
  EXPECT_EQ(stage.starts[id].size(), 2U);
  stage.pieces = store::Fetched::Status::found;
  const Progress from = start_of(id, 3).assignment.progress.value();
  EXPECT_EQ(from.position.step, 900);
  EXPECT_EQ(from.manifest.items, held.manifest.items);
  world.run_for(20s);
  EXPECT_EQ(stage.starts[id].size(), 3U);
}

}  // namespace
}  // namespace adhex::node
