// Changes of keepers, with one fault at each moment of them: on the model, and on real etcd.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "etcd/server.hpp"
#include "model_cluster.hpp"
#include "os/socket.hpp"
#include "real_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::UnorderedElementsAre;
using Texts = std::map<std::string, std::string>;

class Seats : public testing::Test {
 protected:
  Seats() { spdlog::set_level(spdlog::level::off); }

  /// Runs `story` for each 90 ms of a change, which it begins itself.
  void at_each_moment(int size, int keepers, const std::function<void(Duration)>& story) {
    for (Duration moment{}; moment < 4s && !HasFailure(); moment += 90ms) {
      SCOPED_TRACE(moment / 1ms);
      cluster.emplace(moment / 1ms, size, keepers);
      for (int index = 1; index < size && keepers == 1; ++index) node(index).machine = "n0";
      ASSERT_TRUE(cluster->takes_a_write());
      pass(10s);
      story(moment);
      EXPECT_EQ(cluster->wrong_answers, 0);
    }
  }
  ModelNode& node(int index) { return cluster->nodes[index]; }
  void pass(Duration span) { cluster->world.run_for(span); }

  std::optional<ModelCluster> cluster;
};

TEST_F(Seats, WhileAKeeperIsReplacedAnyOneNodeMayDie) {
  for (const int keepers : {3, 5}) {
    for (const int victim : {0, 1, 2, keepers}) {
      SCOPED_TRACE(victim);
      at_each_moment(keepers + 2, keepers, [&](Duration moment) {
        node(0).state = Member::State::draining;
        pass(moment);
        ModelCluster::kill(node(victim));
        EXPECT_TRUE(cluster->takes_a_write(10s));
        pass(60s);
        EXPECT_THAT(cluster->keepers(), testing::Not(testing::Contains("n0")));
        EXPECT_GE(cluster->keepers().size(), 3U);
      });
    }
  }
}

TEST_F(Seats, SpreadOverThreeZonesAndAgainWhenOneReturns) {
  for (const int keepers : {3, 5}) {
    cluster.emplace(story_seed(), 15, keepers);
    for (int index = 0; index < 15; ++index) node(index).zone = std::to_string(index / 5);
    const auto most_in_a_zone = [&] {
      std::array<int, 3> seats{};
      for (const NodeName& name : cluster->keepers()) ++seats.at(std::stoi(name.substr(1)) / 5);
      return std::ranges::max(seats);
    };
    for (const int first : {0, 5, 10}) {
      cluster->pass_to_calm(60s);
      EXPECT_EQ(std::ssize(cluster->keepers()), keepers);
      EXPECT_EQ(most_in_a_zone(), keepers / 2);
      const std::vector<NodeName> settled = cluster->keepers();
      pass(20s);
      EXPECT_EQ(cluster->keepers(), settled);
      for (int index = first; index < first + 5; ++index) {
        ModelCluster::kill(node(index));
        node(index).disk = {};
      }
      EXPECT_TRUE(cluster->takes_a_write(10s));
      pass(60s);
      for (ModelNode& each : cluster->nodes) cluster->start(each);
    }
    EXPECT_EQ(cluster->wrong_answers, 0);
  }
}

TEST_F(Seats, AreThreeIfFiveWouldCrowdOneOfThreeZones) {
  cluster.emplace(story_seed(), 16, 5);
  for (int index = 0; index < 16; ++index) node(index).zone = std::to_string(std::max(index, 13));
  cluster->pass_to_calm(90s);
  EXPECT_EQ(cluster->keepers().size(), 3U);
  for (int index = 0; index < 14; ++index) ModelCluster::kill(node(index));
  EXPECT_TRUE(cluster->takes_a_write(10s));
  EXPECT_EQ(cluster->wrong_answers, 0);
}

TEST_F(Seats, MachinesThatAreGoneCrowdNoZone) {
  for (const int left : {4, 5}) {
    cluster.emplace(story_seed(), 16, 3);
    for (int index = 0; index < 16; ++index)
      node(index).zone = std::to_string(index == 4 ? 0 : index % 3);
    pass(30s);
    for (int index = 15; index >= left; --index) {
      ModelCluster::kill(node(index));
      pass(20s);
    }
    cluster->pass_to_calm(60s);
    EXPECT_THAT(cluster->keepers(), UnorderedElementsAre("n1", "n2", testing::_)) << left;
  }
}

TEST_F(Seats, ThatOfADeadNameGoesToAnotherNodeOfItsMachine) {
  cluster.emplace(story_seed(), 4, 3, 3);
  ASSERT_TRUE(cluster->begin());
  ModelCluster::kill(node(2));
  node(3).machine = "n2";
  cluster->start(node(3));
  cluster->pass_to_calm(30s);
  EXPECT_THAT(cluster->keepers(), UnorderedElementsAre("n0", "n1", "n3"));
}

TEST_F(Seats, AllKeepersMayLeaveAtOnce) {
  cluster.emplace(story_seed(), 10, 5);
  ASSERT_TRUE(cluster->begin());
  for (int index = 0; index < 5; ++index) node(index).state = Member::State::draining;
  pass(28s);
  EXPECT_THAT(cluster->keepers(), UnorderedElementsAre("n5", "n6", "n7", "n8", "n9"));
  EXPECT_EQ(cluster->wrong_answers, 0);
}

TEST_F(Seats, AreKeptThroughANoticeToAllSoThatTheRestartBearsAsManyLostDisks) {
  for (const auto& [size, first, seats] :
       {std::array{6, 1, 3}, {6, 3, 3}, {18, 1, 5}, {18, 5, 5}}) {
    for (const Duration gap : {0ms, 150ms}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} at first, {} ms", size, first, gap / 1ms));
      cluster.emplace(story_seed(), size, first);
      cluster->pass_to_calm(60s);
      const std::vector<NodeName> before = cluster->keepers();
      ASSERT_EQ(std::ssize(before), seats);
      for (ModelNode& each : cluster->nodes | std::views::reverse) {
        each.state = Member::State::draining;
        each.has_notice = true;
        pass(gap);
      }
      pass(5s);
      for (ModelNode& each : cluster->nodes) {  // Those with nothing to hand over exit early.
        if (!cluster->roster().has(each.host.name())) ModelCluster::kill(each);
      }
      cluster->pass_to_calm(60s);
      const std::vector<NodeName> keepers = cluster->keepers();
      ASSERT_GE(std::ssize(keepers), seats);
      for (ModelNode& each : cluster->nodes) ModelCluster::kill(each);
      for (int lost = 0; lost < seats / 2; ++lost)
        node(std::stoi(keepers[lost].substr(1))).disk = {};
      for (ModelNode& each : cluster->nodes) cluster->start(each);
      EXPECT_TRUE(cluster->takes_a_write());
      EXPECT_EQ(cluster->wrong_answers, 0);
    }
  }
}

TEST_F(Seats, AreKeptWhileOnlyOneMachineHasNoNotice) {
  for (const int first : {1, 5}) {
    cluster.emplace(story_seed(), 16, first);
    cluster->pass_to_calm(60s);
    const std::vector<NodeName> before = cluster->keepers();
    const auto stays = std::ranges::find_if_not(cluster->nodes, &ModelNode::serves);
    for (ModelNode& each : cluster->nodes) {
      each.has_notice = &each != &*stays;
      if (each.has_notice) each.state = Member::State::draining;
    }
    cluster->pass_to_calm(60s);
    EXPECT_THAT(cluster->keepers(), testing::IsSupersetOf(before));
    for (ModelNode& each : cluster->nodes) ModelCluster::kill(each);
    for (const int lost : {0, 1}) node(std::stoi(before.at(lost).substr(1))).disk = {};
    for (ModelNode& each : cluster->nodes) cluster->start(each);
    EXPECT_TRUE(cluster->takes_a_write());
  }
}

TEST_F(Seats, WhileAKeeperLeavesAnyOneDiskMayBeLostInAPowerCut) {
  for (const int size : {3, 4}) {
    for (int victim = 0; victim < size; ++victim) {
      at_each_moment(size, 3, [&](Duration moment) {
        node(0).state = Member::State::draining;
        pass(moment);
        for (ModelNode& each : cluster->nodes) ModelCluster::kill(each);
        node(victim).disk = {};
        for (ModelNode& each : cluster->nodes) cluster->start(each);
        EXPECT_TRUE(cluster->takes_a_write());
      });
    }
  }
}

TEST_F(Seats, ALoneKeeperOutlastsANewcomerThatDiesWithoutItsSeatsVote) {
  at_each_moment(2, 1, [&](Duration moment) {
    node(1).machine.clear();
    pass(moment);
    ModelCluster::kill(node(1));
    const bool served = cluster->takes_a_write();
    EXPECT_EQ(served, node(0).disk.member->roster.voters() == 1);
    EXPECT_TRUE(!served || node(0).guard->health().lone);
    cluster->start(node(1));
    pass(60s);
    EXPECT_THAT(cluster->keepers(), UnorderedElementsAre("n0", "n1"));
    EXPECT_FALSE(node(0).guard->health().lone);
  });
}

TEST_F(Seats, OnceTwoKeepersSaveEitherDiskMayBeLost) {
  for (const int victim : {0, 1}) {
    at_each_moment(2, 1, [&](Duration moment) {
      node(1).machine.clear();
      ASSERT_TRUE(cluster->world.run_until([&] { return !node(0).guard->health().lone; }, 10s));
      pass(moment);
      ModelCluster::kill(node(victim));
      node(victim).disk = {};
      cluster->start(node(victim));
      EXPECT_TRUE(cluster->takes_a_write());
    });
  }
}

TEST_F(Seats, ANewcomerWhoseEtcdIsCutOffStopsNothing) {
  cluster.emplace(1, 2, 1);
  cluster->cut_off_etcd_of("n1");
  ASSERT_TRUE(cluster->takes_a_write());
  for (int second = 0; second < 300; ++second) ASSERT_TRUE(cluster->takes_a_write(2s));
  ModelCluster::kill(node(0));
  ModelCluster::kill(node(1));
  cluster->start(node(0));
  EXPECT_TRUE(cluster->takes_a_write());
}

TEST_F(Seats, ALeaverGoesThoughItsSuccessorFails) {
  cluster.emplace(1, 4, 3);
  cluster->cut_off_etcd_of("n3");
  pass(10s);
  node(0).state = Member::State::draining;
  pass(150s);
  EXPECT_THAT(cluster->keepers(), testing::Not(testing::Contains("n0")));
}

bool comes_to_have(RealCluster& cluster, int index, const std::vector<NodeName>& keepers) {
  return eventually([&] { return cluster.health(index).keepers == keepers; });
}

Json call_member(const RealCluster& cluster, int index, std::string_view method,
                 const Json& request) {
  const auto address = os::Address::parse(cluster.config.nodes[index].address);
  return Gateway(address, make_tls(cluster.config.etcd_authority, address))
      .call(method, request, 30s);
}

TEST(RealSeats, ASecondKeeperMakesUpForTheFirstsDisk) {
  RealCluster cluster(2, true);
  cluster.put(0, "a", "1");
  EXPECT_TRUE(cluster.health(0).lone);
  cluster.send_view();
  ASSERT_TRUE(eventually([&] { return !cluster.health(0).lone; }));
  cluster.put(0, "b", "2");
  cluster.kill(0);
  std::filesystem::remove_all(cluster.data(0));
  cluster.start(0);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}, {"b", "2"}}));
}

TEST(RealSeats, ANewcomerWhosePortIsTakenStopsNothing) {
  RealCluster cluster(2, true);
  cluster.put(0, "a", "1");
  const Descriptor taken =
      os::listen_on(os::Address::parse(cluster.config.nodes[1].address).etcd_peer());
  cluster.send_view();
  ASSERT_TRUE(eventually([&] { return !Folder(cluster.data(1)).read().entered.seats.empty(); }));
  cluster.kill(1);
  cluster.put(0, "b", "2");
  cluster.kill(0);
  cluster.start(0);
  EXPECT_EQ(cluster.contents(0), (Texts{{"a", "1"}, {"b", "2"}}));
}

TEST(RealSeats, ASuccessorVotesBeforeTheLeaverGoes) {
  RealCluster cluster(4);
  for (const int index : {0, 1, 2}) cluster.put(index, "a", "1");
  cluster.drain(0);
  cluster.send_view();
  std::size_t fewest = 3;
  const auto is_replaced = [&] {
    const std::vector<NodeName> keepers = cluster.health(1).keepers;
    fewest = std::min(fewest, keepers.size());
    return testing::Value(keepers, ElementsAre("n1", "n2", "n3"));
  };
  ASSERT_TRUE(eventually(is_replaced));
  EXPECT_EQ(fewest, 3U);
  cluster.kill(2);
  EXPECT_EQ(cluster.contents(3), (Texts{{"a", "1"}}));
}

TEST(RealSeats, AClusterMadeAsOneMachineMovesToAnother) {
  RealCluster cluster(2, true);
  cluster.put(0, "a", "1");
  cluster.drain(0);
  cluster.send_view();
  ASSERT_TRUE(comes_to_have(cluster, 1, {"n1"}));
  cluster.kill(0);
  cluster.kill(1);
  cluster.start(1);
  EXPECT_EQ(cluster.contents(1), (Texts{{"a", "1"}}));
}

// Only etcd's leader is sure to have its own removal in its log.
TEST(RealSeats, TheFolderOfARemovedMemberIsReadWhole) {
  RealCluster cluster(3);
  for (const int index : {0, 1, 2}) cluster.put(index, "a", "1");
  Json status;
  int leaver = 0;
  ASSERT_TRUE(eventually([&] {
    status = call_member(cluster, leaver = (leaver + 1) % 3, "maintenance/status", Json::object());
    return status.value("leader", Json()) == status.at("header").at("member_id");
  }));
  cluster.put(leaver, "b", "2");
  cluster.drain(leaver);
  cluster.send_view();
  const Folder folder(cluster.data(leaver));
  ASSERT_TRUE(eventually([&] { return folder.members().empty(); }));
  EXPECT_EQ(read_copy(folder.file("copy")).value().records.size(), 2U);
}

}  // namespace
}  // namespace adhex::etcd::test
