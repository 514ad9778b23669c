#include <gmock/gmock.h>

#include "base/planted.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

/// A job runs on four of five nodes. The leader is the spare.
class Faults : public ::testing::Test, public FakeCluster {
 protected:
  Faults() : FakeCluster({.nodes = 5}) { world.run_for(2500ms); }

  /// Checks that the job goes on from a save soon, and without `node`.
  void expect_recovery_without(const NodeName& node, Duration limit) {
    const Duration fault = world.now();
    const auto [time, assignment] = start_of(id, 2);
    EXPECT_LT(time - fault, limit);
    EXPECT_THAT(assignment.placement.nodes, Not(Contains(node)));
    EXPECT_EQ(assignment.progress.value().save, 2U);
    EXPECT_EQ(assignment.interruptions.size(), 1U);
    EXPECT_EQ(wait(id).summary.loss, 2);
  }

  Member::State state_of(const NodeName& node) {
    const View view = ask(admin, jobs::GetView{});
    return std::ranges::find(view.members, node, &Member::name)->state;
  }

  const JobId id = submit(alice, job_taking(20, {4, 1, 1}));
  const std::vector<NodeName> nodes = start_of(id).assignment.placement.nodes;
};

TEST_F(Faults, AKilledWorkerCostsTheSilenceLimitAndLittleMore) {
  kill(nodes[2]);
  expect_recovery_without(nodes[2], 1700ms);
}

TEST_F(Faults, SoDoesAKilledDriver) {
  kill(nodes[0]);
  expect_recovery_without(nodes[0], 1700ms);
}

TEST_F(Faults, ANewLeaderCountsNothingAsSavedUntilTheRecordsKnowTheZones) {
  records.bytes_per_second = 10'000;  // So a waiting call shares the leader's first transaction.
  for (int round = 0; round < 5; ++round) {
    for (int node = 0; node < 5; ++node) restart(name(node));
    submit(bob, job_taking(1, {1, 1, 1}));
  }
  EXPECT_EQ(records.saved_by_an_old_view, 0);
}

TEST_F(Faults, SoDoesAPausedNode) {
  world.host(nodes[2]).pause();
  expect_recovery_without(nodes[2], 1700ms);
}

TEST_F(Faults, ANodeThatCannotHearIsBlamedAndNotItsNeighbours) {
  world.network.deaf.insert(nodes[2]);
  expect_recovery_without(nodes[2], 5s);
  EXPECT_EQ(state_of(nodes[2]), Member::State::down);
  EXPECT_EQ(state_of(nodes[1]), Member::State::up);
}

TEST_F(Faults, TwoLostAtOnceCostOneEpoch) {
  kill(nodes[3]);
  world.host(nodes[2]).pause();  // Which takes far longer to find.
  EXPECT_EQ(start_of(id, 2).assignment.epoch, 2U);
  EXPECT_EQ(wait(id).summary.loss, 2);
}

TEST_F(Faults, ADeathDuringARecoveryCostsNoMoreThanTheFirst) {
  for (const int death : {0, 1}) {
    kill(nodes[3 - death]);
    world.run_for(300ms);
    ASSERT_EQ(stage.starts[id].size(), death + 2U);
    const Assignment& assignment = stage.starts[id].back().assignment;
    EXPECT_THAT(assignment.placement.nodes, Not(Contains(nodes[3 - death])));
    EXPECT_EQ(assignment.progress.value().save, 2U);
  }
  EXPECT_EQ(wait(id).summary.loss, 3);
}

TEST_F(Faults, ARestartedDriverGetsANewEpochWithoutASilence) {
  restart(nodes[0]);
  EXPECT_EQ(start_of(id, 2, 300ms).assignment.placement.nodes, nodes);
}

TEST_F(Faults, AOneWayCutKeepsThePairApartUntilItHealsAndEvictsNeither) {
  world.network.cuts.insert({nodes[1], nodes[2]});
  const std::vector<NodeName> after = start_of(id, 2, 2500ms).assignment.placement.nodes;
  EXPECT_EQ(std::ranges::count(after, nodes[1]) + std::ranges::count(after, nodes[2]), 1);
  EXPECT_EQ(state_of(nodes[1]), Member::State::up);
  EXPECT_EQ(state_of(nodes[2]), Member::State::up);
  world.run_for(50s);
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).warnings, Contains(HasSubstr("can't reach")));
  world.network.cuts.clear();
  world.run_for(21s);
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).warnings, Not(Contains(HasSubstr("can't reach"))));
}

TEST_F(Faults, ANewLeaderAdoptsTheJobWithoutDisturbingIt) {
  kill(leader());
  const Duration fault = world.now();
  EXPECT_EQ(status(id).summary.state, JobState::running);
  EXPECT_LT(world.now() - fault, 2s);
  EXPECT_EQ(wait(id).summary.loss, 1);
}

TEST_F(Faults, SoDoesOneThatReplacesAPausedLeader) {
  world.host(leader()).pause();
  const Duration fault = world.now();
  EXPECT_EQ(status(id).summary.state, JobState::running);
  EXPECT_LT(world.now() - fault, 1200ms);
  EXPECT_EQ(wait(id).summary.loss, 1);
}

TEST_F(Faults, RecordsThatStandStillDeposeNoLeader) {
  const std::uint64_t term = view("n4").term;
  for (int stall = 0; stall < 8; ++stall) {
    records.stalled_until = world.now() + 2s + stall * 500ms;
    world.run_for(10s);
  }
  EXPECT_EQ(view("n4").term, term);
}

TEST_F(Faults, ALeaderThatIsHeardButCannotWriteIsStillReplacedWithinItsLease) {
  const NodeName old = leader();
  records.shut_out.insert(old);
  world.run_for(2700ms);
  EXPECT_NE(view("n4").leader, old);
}

TEST_F(Faults, KeepersThatAFirewallMakesSeemDeadToEachOtherSettleOnALeader) {
  const NodeName first = leader();
  const NodeName other = records.keepers[records.keepers[0] == first ? 1 : 0];
  world.network.cuts_refuse = true;
  world.network.cuts.insert({{first, other}, {other, first}});
  world.run_for(10s);
  std::set<NodeName> leaders;
  for (int look = 0; look < 50; ++look) {
    world.run_for(200ms);
    leaders.insert(view("n4").leader);
  }
  EXPECT_EQ(leaders.size(), 1U);
  EXPECT_EQ(wait(id).summary.state, JobState::done);
}

TEST_F(Faults, ALeaderThatLostTheRecordsConfirmsNothingAndDeniesNothing) {
  const NodeName old = leader();
  records.shut_out.insert(old);
  for (const NodeName& node : nodes) world.network.cuts.insert({{old, node}, {node, old}});
  const jobs::Submit call{"token", "", job_taking(1, {1, 1, 1})};
  EXPECT_FALSE(ask_once(old, bob, call));
  const JobId taken = ask_once(nodes[3], alice, call).value().id;
  EXPECT_EQ(taken, 2U);
  EXPECT_FALSE(ask_once(old, alice, jobs::Status{taken}));
  records.shut_out.clear();
  world.network.cuts.clear();
  EXPECT_EQ(ask_once(old, alice, jobs::Status{taken}).value().summary.user, "alice");
}

TEST_F(Faults, ALeaderThatWasCutOffUntilItWasNoKeeperRejoins) {
  const NodeName old = leader();
  world.network.mute = world.network.deaf = {old};
  world.run_for(20s);
  std::erase(records.keepers, old);
  world.run_for(1s);
  world.network.mute = world.network.deaf = {};
  world.run_for(3s);
  EXPECT_EQ(state_of(old), Member::State::up);
}

TEST_F(Faults, APausedLeaderWakesToFollow) {
  const NodeName old = leader();
  world.host(old).pause();
  world.run_for(3s);
  const JobId later = submit(bob, job_taking(1, {1, 1, 1}));
  world.host(old).resume();
  EXPECT_NE(ask_once(old, bob, jobs::Status{later}).value().leader, old);
  EXPECT_EQ(wait(id).summary.loss, 1);
  EXPECT_EQ(state_of(old), Member::State::up);
}

TEST_F(Faults, OnlyTheActiveEpochRecords) {
  kill(nodes[3]);
  start_of(id, 2);
  const auto report_late = [&] {
    send(world.host(nodes[0]), leader(), control::Report{id, 1, {}, Outcome{.loss = -1}});
    world.run_for(100ms);
    return status(id).summary.state;
  };
  EXPECT_EQ(report_late(), JobState::running);
  const PlantBug bug("missing-epoch-check");
  EXPECT_EQ(report_late(), JobState::done);
}

TEST_F(Faults, ASaveTooLargeToRecordRefusesItsJobAlone) {
  const Progress huge{.epoch = 1, .save = 99, .state = Bytes::adopt(std::string(8 << 20, 'x'))};
  send(world.host(nodes[0]), leader(), control::Report{id, 1, {}, huge});
  EXPECT_THAT(wait(id).summary.reason, HasSubstr("the limit is"));
}

TEST_F(Faults, ChecksThatKeepFailingRefuseTheJob) {
  stage.unsound.insert(id);
  const JobSummary summary = wait(id).summary;
  EXPECT_EQ(summary.state, JobState::refused);
  EXPECT_THAT(summary.reason, HasSubstr("3 times; the last time: the ledger is off"));
}

TEST_F(Faults, RepeatedFalseSuspicionsRaiseTheLimit) {
  for (int stall = 0; stall < 6; ++stall) {
    world.host(nodes[2]).pause();
    world.run_for(2s);
    world.host(nodes[2]).resume();
    world.run_for(4s);
  }
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).warnings, Contains(HasSubstr("silent for 3.0 s")));
  kill(leader());
  world.run_for(2s);
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).warnings, Contains(HasSubstr("silent for 3.0 s")));
}

TEST_F(Faults, WhereOthersAnswerSlowlyANodeGetsLonger) {
  const auto stall = [this](const NodeName& node, Duration time) {
    world.host(node).pause();
    world.run_for(time);
    const Member::State state = state_of(node);
    world.host(node).resume();
    world.run_for(1s);
    return state;
  };
  EXPECT_EQ(stall(nodes[1], 1300ms), Member::State::up);
  EXPECT_EQ(stall(nodes[2], 1750ms), Member::State::up);
  world.run_for(1min);
  EXPECT_EQ(stall(nodes[3], 1750ms), Member::State::down);
}

TEST(LargeCluster, HasALongerLimitAndNoWarningOfIt) {
  FakeCluster cluster({.nodes = 260});
  cluster.world.run_for(5s);
  const std::uint64_t version = cluster.view("n4").version;
  cluster.world.host("n200").pause();
  cluster.world.run_for(2500ms);
  EXPECT_EQ(cluster.view("n4").version, version);
  cluster.world.run_for(1s);
  EXPECT_GT(cluster.view("n4").version, version);
  EXPECT_THAT(cluster.ask(admin, jobs::GetCluster{}).warnings, Not(Contains(HasSubstr("false"))));
}

TEST_F(Faults, ALossyNetworkEvictsNobody) {
  world.network.loss = 0.05;
  world.network.jitter = 5ms;
  const std::uint64_t version = view("n4").version;
  EXPECT_EQ(wait(id).summary.loss, 1);
  world.run_for(10min);
  EXPECT_EQ(view("n4").version, version);
}

TEST_F(Faults, EverythingSurvivesARestartOfAllNodes) {
  const JobId done = submit(bob, job_taking(0.1, {1, 1, 1}));
  wait(done);
  for (int node = 0; node < 5; ++node) restart(name(node));
  EXPECT_EQ(ask(bob, jobs::GetResult{done}).outcome.loss, 1);
  EXPECT_EQ(wait(id).summary.state, JobState::done);
  EXPECT_TRUE(stage.starts[id].back().assignment.progress);
}

void disturb(FakeCluster& cluster, const NodeName& node) {
  sim::World& world = cluster.world;
  const Duration end = world.random.up_to(5s);
  const std::pair link(node, cluster.any_node());
  switch (world.random.below(5)) {
    case 0:
      cluster.kill(node);
      return world.after(end, [&cluster, node] { cluster.restart(node); });
    case 1:
      world.host(node).pause();
      return world.after(end, [&world, node] { world.host(node).resume(); });
    case 2:
      world.network.cuts.insert(link);
      return world.after(end, [&world, link] { world.network.cuts.erase(link); });
    case 3:
      cluster.records.shut_out.insert(node);
      return world.after(end, [&cluster, node] { cluster.records.shut_out.erase(node); });
    default:
      world.network.deaf.insert(node);
      return world.after(end, [&world, node] { world.network.deaf.erase(node); });
  }
}

TEST(RandomFaults, EveryJobIsMadeOnceAndDoneAndNoReleaseIsTakenBack) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    FakeCluster cluster({.nodes = seed % 4 == 0 ? 24 : 8, .seed = seed});
    sim::World& world = cluster.world;
    world.network = {.loss = 0.03, .duplication = 0.05, .reordering = 0.1, .lateness = 300ms};
    cluster.records.unknown = 0.2;
    std::vector<JobSummary> released;
    for (JobId id = 1; id <= 12; ++id) {
      disturb(cluster, world.random.chance(0.5) ? cluster.any_node() : cluster.any_keeper());
      const Job job =
          job_taking(5 * world.random.fraction() + 0.1, {world.random.between(1, 9), 1, 1});
      ASSERT_EQ(cluster.submit(alice, job), id);
      world.run_for(world.random.up_to(3s));
      const auto list = cluster.ask(alice, jobs::ListResults{""}).jobs;
      ASSERT_GE(list.size(), released.size());
      for (std::size_t i = 0; i < list.size(); ++i) ASSERT_EQ(list[i].id, i + 1);
      for (std::size_t i = 0; i < released.size(); ++i) ASSERT_EQ(list[i].loss, released[i].loss);
      released = list;
    }
    ASSERT_TRUE(cluster.wait(12).released);
    for (JobId id = 1; id <= 12; ++id) {
      const JobStatus status = cluster.status(id);
      EXPECT_EQ(status.summary.loss, status.epoch);
    }
    EXPECT_THAT(world.rejections, ::testing::IsEmpty());
  }
}

}  // namespace
}  // namespace adhex::node
