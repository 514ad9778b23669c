// Records count as saved only in two zones, whatever ails the second. On the model.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "model_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

/// One node is alone in its zone. By default it is the last of four, and no keeper at first.
struct LoneWitness : ModelCluster {
  explicit LoneWitness(int size = 4, int lone = 3) : ModelCluster(story_seed(), size, 3) {
    spdlog::set_level(spdlog::level::off);
    nodes[lone].zone = "b";
  }
  bool saves_within(Duration limit, int leader = 0) {
    const auto saved = std::make_shared<bool>();
    nodes[leader].guard->once_in_two_zones([saved] { *saved = true; });
    return world.run_until([&] { return *saved; }, limit);
  }
};

TEST(Witness, WhoseEtcdIsCutOffIsAwaitedUntilItFollowsOrIsDrained) {
  for (const bool is_drained : {false, true}) {
    LoneWitness cluster;
    cluster.pass_to_calm(30s);
    ASSERT_TRUE(cluster.saves_within(5s));
    cluster.cut_off_etcd_of("n3");
    for (int look = 0; look < 40; ++look) ASSERT_FALSE(cluster.saves_within(5s)) << look;
    if (is_drained) cluster.nodes[3].state = Member::State::draining;
    if (!is_drained) cluster.world.network.mute = {};
    EXPECT_TRUE(cluster.saves_within(90s));
  }
}

TEST(Witness, GetsASeatInSpiteOfADefectIfNoOtherCan) {
  for (const auto defect : {Defect::Kind::disk, Defect::Kind::memory, Defect::Kind::threads}) {
    LoneWitness cluster;
    cluster.nodes[3].defect = defect;
    cluster.nodes[3].replica->etcd_fails = true;
    cluster.pass_to_calm(30s);
    EXPECT_FALSE(cluster.saves_within(60s));
    EXPECT_TRUE(cluster.takes_a_write(5s));
    cluster.nodes[3].replica->etcd_fails = false;
    cluster.pass_to_calm(60s);
    EXPECT_THAT(cluster.keepers(), testing::Contains("n3"));
    EXPECT_TRUE(cluster.saves_within(5s));
  }
}

TEST(Witness, WhoseDiskHangsKeepsItsVote) {
  LoneWitness cluster;
  cluster.pass_to_calm(30s);
  cluster.set_lucky(true);
  const Seat seat = cluster.roster().seats.back();
  ASSERT_EQ(seat.node, "n3");
  cluster.nodes[3].replica->hangs = true;
  cluster.world.run_for(60s);
  EXPECT_TRUE(cluster.roster().has(seat.life));
}

TEST(Witness, WhoseEtcdStandsStillStartsAnother) {
  LoneWitness cluster;
  cluster.pass_to_calm(30s);
  cluster.set_lucky(true);
  cluster.nodes[3].replica->stand_still();
  EXPECT_TRUE(cluster.saves_within(20s));
}

TEST(Witness, OutlastsACutLinkToTheKeeperThatLeadsEtcdAndTends) {
  for (const int size : {3, 4, 6}) {
    for (const bool restarts : {false, true}) {
      SCOPED_TRACE(fmt::format("{} nodes, restarts: {}", size, restarts));
      LoneWitness cluster(size, 2);
      ASSERT_TRUE(cluster.begin());
      cluster.set_lucky(true);
      cluster.nodes[0].replica->lead();
      cluster.world.network.cuts = {{"n0", "n2"}, {"n2", "n0"}};
      if (restarts) {
        ModelCluster::kill(cluster.nodes[2]);
        cluster.world.run_for(30s);
        cluster.start(cluster.nodes[2]);
        cluster.set_lucky(true);
      }
      cluster.world.run_for(20s);
      for (int look = 0; look < 70; ++look) {  // Past the ten minutes that a silent seat is kept.
        ASSERT_TRUE(cluster.saves_within(2s, 1)) << look;
        cluster.world.run_for(10s);
      }
    }
  }
}

TEST(Witness, ThatDiesIsReplacedEvenByANodeWithADefect) {
  LoneWitness cluster;
  cluster.nodes[1].zone = "b";
  cluster.nodes[3].defect = Defect::Kind::disk;
  ASSERT_TRUE(cluster.begin());
  cluster.set_lucky(true);
  ModelCluster::kill(cluster.nodes[1]);
  EXPECT_TRUE(cluster.saves_within(20s));
}

TEST(Witness, IsInTheZoneOfItsMachine) {
  ModelCluster cluster(story_seed(), 5, 3);
  cluster.nodes[1].machine = "n0";  // The first node's zone counts.
  cluster.nodes[1].zone = cluster.nodes[4].zone = "b";
  cluster.pass_to_calm(60s);
  EXPECT_THAT(cluster.keepers(), testing::Contains("n4"));
}

}  // namespace
}  // namespace adhex::etcd::test
