// Leaders and machines that half work, and never heal.
#include <gmock/gmock.h>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::Not;

class HalfWorking : public ::testing::Test, public FakeCluster {
 protected:
  HalfWorking() : FakeCluster({.nodes = 5}) {}

  void stutter(const NodeName& node, Duration stands, Duration runs, Duration length) {
    for (const Duration end = world.now() + length; world.now() < end;) {
      world.host(node).pause();
      world.run_for(stands);
      world.host(node).resume();
      world.run_for(runs);
    }
  }
  void cut(const NodeName& a, const NodeName& b) { world.network.cuts.insert({{a, b}, {b, a}}); }
  std::size_t down_for(const NodeName& node) {
    return std::ranges::count(view(node).members, Member::State::down, &Member::state);
  }
  const std::vector<NodeName>& last_nodes(JobId id) {
    return stage.starts[id].back().assignment.placement.nodes;
  }
};

TEST_F(HalfWorking, AStutteringLeaderMarksDownAStalledNodeAndNoOther) {
  const NodeName first = leader();
  world.host("n4").pause();
  stutter(first, 470ms, 250ms, 15s);
  EXPECT_EQ(view(first).leader, first);
  EXPECT_EQ(view(first).members.at(4).state, Member::State::down);
  EXPECT_EQ(down_for(first), 1U);
}

TEST_F(HalfWorking, ANetworkThatRepeatsMessagesMultipliesNoProbeOfALinksTrial) {
  control::Probe lap{.stamp = {view("n0").term, 1s}, .traffic = control::Traffic{}};
  for (int trip = 0; trip < 36; ++trip) lap.route.insert(lap.route.end(), {"n3", "n4"});
  std::size_t passed_on = 0;
  world.network.duplication = 0.3;
  world.network.tap = [&](const sim::Message& sent) {
    if (sent.channel != Channel::cluster) return true;
    control::Message message = control::decode_message(sent.bytes);
    if (const auto* wrapped = std::get_if<control::InLine>(&message))
      message = control::decode_message(Bytes(wrapped->message));
    const auto* probe = std::get_if<control::Probe>(&message);
    return probe == nullptr || probe->route != lap.route || ++passed_on < 10'000;
  };
  for (const std::size_t laps : {1, 2}) {
    lap.stamp.time += 1s;
    control::send(world.host("n0"), "n3", lap);
    world.run_for(5s);
    EXPECT_EQ(passed_on, laps * lap.route.size());
  }
}

TEST_F(HalfWorking, ALeaderGivesWayToAKeeperThatReachesMore) {
  const NodeName first = leader();
  cut(first, "n3");
  cut(first, "n4");
  world.run_for(40s);
  EXPECT_NE(leader(), first);
  EXPECT_EQ(down_for(leader()), 0U);
}

TEST_F(HalfWorking, AlsoForOneNodeThatStaysOutOfItsReach) {
  cut(leader(), "n4");
  world.run_for(1min);
  EXPECT_EQ(down_for(leader()), 0U);
}

TEST_F(HalfWorking, KeepersThatReachAsManyDoNotTakeTurns) {
  const NodeName first = leader();
  const std::uint64_t term = view(first).term;
  for (const char* keeper : {"n0", "n1", "n2"}) cut(keeper, keeper == first ? "n3" : "n4");
  world.run_for(3min);
  EXPECT_EQ(view("n0").term, term);
}

TEST_F(HalfWorking, KeepersThatGiveWayDoNotHandTheLeadToEachOther) {
  const NodeName first = leader();
  const NodeName second = first == "n0" ? "n1" : "n0";
  cut(first, second);
  world.run_for(2min);
  const View settled = view("n4");
  EXPECT_THAT((std::vector{first, second}), Not(Contains(settled.leader)));
  world.run_for(2min);
  EXPECT_EQ(view("n4").term, settled.term);
}

TEST(CutBetweenRacks, OfALargeClusterIsNotCrossedAgainAndAgain) {
  for (const int size : {70, 140}) {
    FakeCluster cluster({.nodes = size});
    const JobId id = cluster.submit(alice, job_taking(5000, {5, 5, 1}));
    cluster.start_of(id);
    std::array<std::vector<NodeName>, 2> racks;
    for (int node = 5; node < size; ++node) racks[node % 2].push_back(FakeCluster::name(node));
    for (const NodeName& a : racks[0]) {
      for (const NodeName& b : racks[1]) cluster.world.network.cuts.insert({{a, b}, {b, a}});
    }
    cluster.world.run_for(90s);
    EXPECT_THAT(cluster.stage.starts[id].size(), testing::AnyOf(2, 3, 4)) << size;
  }
}

TEST_F(HalfWorking, AJobOnOneNodeLeavesItWhenItKeepsStalling) {
  const JobId id = submit(alice, job_taking(100, {1, 1, 1}));
  const NodeName node = start_of(id).assignment.placement.nodes[0];
  stutter(node, 700ms, 30ms, 20s);
  EXPECT_THAT(last_nodes(id), Not(Contains(node)));
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).nodes.at(node[1] - '0').note,
              HasSubstr("stands still"));
}

TEST_F(HalfWorking, StallsOfSeveralSecondsAreFoundToo) {
  for (const auto& [stands, runs] : {std::pair(3s, 300ms), {7s, 2000ms}}) {
    const NodeName node = stands == 3s ? "n3" : "n4";
    SCOPED_TRACE(node);
    stutter(node, stands, runs, 45s);
    EXPECT_THAT(ask(admin, jobs::GetCluster{}).nodes.at(node[1] - '0').note,
                HasSubstr("stands still"));
  }
}

TEST_F(HalfWorking, ANodeThatStallsIsTheLastToBeAskedForPieces) {
  stutter("n4", 700ms, 30ms, 20s);
  EXPECT_TRUE(view("n3").members.at(4).is_slow_for("n3"));
  EXPECT_FALSE(view("n3").members.at(4).is_slow_for("n4"));
  world.run_for(2min);
  EXPECT_FALSE(view("n3").members.at(4).is_slow_for("n3"));
}

TEST_F(HalfWorking, TwoLongPausesAmongBriefOnesAreNoReasonToAvoidANode) {
  for (int pause = 0; pause < 2; ++pause) {
    stutter("n4", 20s, 1s, 1s);
    stutter("n4", 200ms, 600ms, 4s);
  }
  EXPECT_EQ(ask(admin, jobs::GetCluster{}).nodes.at(4).note, "");
}

TEST_F(HalfWorking, OneLongPauseIsNoReasonToAvoidANode) {
  stutter("n4", 30s, 5s, 1s);
  EXPECT_EQ(ask(admin, jobs::GetCluster{}).nodes.at(4).note, "");
}

TEST_F(HalfWorking, ADrainMovesAJobEvenToNodesThatItAvoids) {
  for (const char* node : {"n3", "n4"}) ask(admin, jobs::ChangeNode{node});
  const JobId id = submit(alice, job_taking(1000, {1, 1, 1}));
  for (const Epoch epoch : {1, 2}) {
    const NodeName node = start_of(id, epoch).assignment.placement.nodes[0];
    stage.short_of_memory = {node};
  }
  const NodeName last = start_of(id, 3).assignment.placement.nodes[0];
  stage.short_of_memory = {};
  ask(admin, jobs::ChangeNode{last});
  world.run_for(30s);
  EXPECT_THAT(last_nodes(id), Not(Contains(last)));
  EXPECT_EQ(stage.starts[id].size(), 4U);
}

TEST_F(HalfWorking, AJobThatNeedsAStallingNodeRunsOnIt) {
  stutter("n4", 700ms, 30ms, 10s);
  Job job = job_taking(40, {5, 1, 1});
  job.resources.memory_per_node = footprints(job)[0].least() * 3 / 2;
  const JobId id = submit(alice, job);
  EXPECT_THAT(start_of(id, 1, 2s).assignment.placement.nodes, Contains("n4"));
  EXPECT_EQ(wait(id).epoch, 1U);
}

}  // namespace
}  // namespace adhex::node
