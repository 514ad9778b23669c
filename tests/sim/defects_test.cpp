// A machine that answers but can't do its work, on a whole simulated cluster.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

ClusterStatus status_of(SimCluster& cluster) {
  const Answer answer = cluster.world().call_and_wait(
      cluster.leader()->name(), Service::jobs, {"ann"}, jobs::encode_request(jobs::GetCluster{}));
  return jobs::read_reply<jobs::GetCluster>(answer.reply.value()).value();
}

/// One job runs again and again on six machines, of which the last is the faulty one.
class Defective : public testing::Test {
 protected:
  explicit Defective(int machines = 6)
      : cluster{world, {.machines = machines, .slowness = 20 / estimated_seconds(workload.job)}} {
    spdlog::set_level(spdlog::level::off);
    calm = run_job();
  }
  void TearDown() override { EXPECT_EQ(audit.violation(), ""); }

  /// Returns its seconds, from the submission until it has been fetched.
  double run_job() {
    const Duration start = world.now();
    Errand& errand = errands.emplace_back(
        client, workload,
        jobs::Submit{.token = std::to_string(errands.size()), .job = workload.job});
    errand.start();
    const auto finished = [&] {
      for (const auto& placement : audit.placements()) last_nodes = placement;
      return errand.finished();
    };
    EXPECT_TRUE(world.run_until(finished, 5min));
    EXPECT_TRUE(errand.fingerprint() == errands.front().fingerprint());
    return seconds(world.now() - start);
  }

  ClusterStatus status() { return status_of(cluster); }
  std::string note() { return status().nodes.back().note; }
  SimDisk& disk() { return world.host("n5").disk(); }

  /// The fewest copies that any of `files` has on the nodes but `without`.
  std::size_t fewest_copies(const SimDisk::Files& files, const NodeName& without = "") {
    std::size_t fewest = SIZE_MAX;
    for (const auto& file : files) {
      const auto holds = [&](const SimNode& node) {
        return node.name() != without && node.host.disk().files.contains(file.first);
      };
      fewest = std::min<std::size_t>(fewest, std::ranges::count_if(cluster.nodes(), holds));
    }
    return fewest;
  }
  void wait_until_calm() {
    for (int look = 0; !status().warnings.empty(); ++look) {
      ASSERT_LT(look, 6000);
      world.run_for(10ms);
    }
  }

  void expect_left_out() {
    EXPECT_LT(run_job(), 1.5 * calm);
    EXPECT_THAT(last_nodes, Not(Contains("n5")));
  }
  void expect_back_after(Duration time) {
    world.run_for(time);
    EXPECT_THAT(note(), Not(HasSubstr("defective")));
    run_job();
    EXPECT_THAT(last_nodes, Contains("n5"));
  }

  const Workload workload = wide_workload(1, 3);
  World world{1};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  std::deque<Errand> errands;
  double calm = 0;
  std::vector<NodeName> last_nodes;
};

TEST_F(Defective, ADiskThatHangsHoldsNoJobForLong) {
  disk().latency = 2min;
  EXPECT_LT(run_job(), calm + 8);
  world.run_for(15s);
  EXPECT_EQ(note(), "defective: it has a disk that hangs");
  expect_left_out();
  disk().latency = SimDisk::usual_latency;
  expect_back_after(25min);
}

TEST_F(Defective, OneFileThatHangsOnAQuietDiskIsNamedAndTheRestServes) {
  world.run_for(30s);
  const std::string file = disk().files.begin()->first;
  disk().stuck = {file};
  for (int look = 0; look < 600 && note().find("hangs") == std::string::npos; ++look)
    world.run_for(1s);
  EXPECT_THAT(note(), HasSubstr("hangs on " + file));
  world.run_for(2min);
  EXPECT_THAT(note(), HasSubstr("hangs on " + file));
  EXPECT_FALSE(status().nodes.back().member.disk_fails);
}

TEST_F(Defective, ADiskThatFailsIsTestedUntilItWorks) {
  disk().writable = false;
  EXPECT_LT(run_job(), calm + 1);
  world.run_for(30s);
  EXPECT_EQ(note(), "defective: it has a disk that fails: Input/output error");
  expect_left_out();
  disk().writable = true;
  expect_back_after(2s);
}

TEST_F(Defective, ADiskThatWritesButCannotReadIsTestedUntilItCan) {
  disk().readable = false;
  world.run_for(1min);
  EXPECT_EQ(note(), "defective: it has a disk that fails: it can't read what it has just written");
  expect_left_out();
  disk().readable = true;
  expect_back_after(2s);
}

TEST_F(Defective, ADeadDisksCopiesAreMadeAgainAndAFullOnesAreNot) {
  world.run_for(10s);
  const SimDisk::Files files = disk().files;
  disk().capacity = 0;
  world.run_for(1min);
  EXPECT_EQ(fewest_copies(files, "n5"), 2U);
  disk().capacity = SimDisk::usual_capacity;
  world.run_for(5s);
  disk().readable = disk().writable = false;
  for (int look = 0; note().empty() && look < 1000; ++look) world.run_for(100ms);
  ASSERT_THAT(note(), HasSubstr("fails"));
  const Duration named = world.now();
  wait_until_calm();
  EXPECT_EQ(fewest_copies(files, "n5"), 3U);
  EXPECT_LT(world.now() - named, 5s);
  EXPECT_EQ(disk().files.size(), files.size());
}

TEST_F(Defective, AReplacedMachineIsWarnedOfUntilItHasItsCopies) {
  world.run_for(10s);
  const SimDisk::Files files = disk().files;
  cluster.kill(cluster.nodes().back());
  disk().replace({});
  disk().latency = 100ms;
  cluster.start(cluster.nodes().back());
  world.run_for(500ms);
  EXPECT_THAT(status().warnings, Contains(HasSubstr("take no machine or disk away")));
  wait_until_calm();
  EXPECT_EQ(fewest_copies(files), 3U);
}

TEST_F(Defective, AFullDiskIsLeftOutUntilItHasRoom) {
  disk().capacity = 0;
  world.run_for(3s);
  EXPECT_EQ(note(), "defective: it has a full disk");
  expect_left_out();
  disk().capacity = SimDisk::usual_capacity;
  expect_back_after(1s);
}

TEST_F(Defective, ANodeThatLosesLongPacketsStaysDownUntilTheyPass) {
  world.network.tap = [](const Message& message) {
    return (message.from == "n5") == (message.to == "n5") || message.bytes.size() <= 600;
  };
  EXPECT_LT(run_job(), calm + 15);
  world.run_for(10s);
  EXPECT_THAT(note(), HasSubstr("loses long packets"));
  EXPECT_THAT(status().warnings, IsEmpty());
  expect_left_out();
  world.network.tap = {};
  expect_back_after(3s);
}

TEST_F(Defective, AnIdleNodeOrLeaderThatLosesLongPacketsFindsOutByItself) {
  for (const NodeName& name : {NodeName("n5"), cluster.leader()->name()}) {
    SCOPED_TRACE(name);
    world.network.narrow = {name};
    world.run_for(13s);
    ASSERT_NE(cluster.leader()->name(), name);
    for (const NodeStatus& node : status().nodes)
      EXPECT_EQ(node.member.state == Member::State::down, node.member.name == name);
    world.network.narrow = {};
    world.run_for(3s);
  }
}

/// The parameter is how many of the two other machines have joined when the fault begins.
class FirstLeader : public testing::TestWithParam<int> {};

TEST_P(FirstLeader, ThatLosesLongPacketsGivesWayToKeepersThatCouldNotJoin) {
  spdlog::set_level(spdlog::level::off);
  World world(1);
  SimCluster cluster(world, {.machines = 3});
  Audit audit(cluster);
  ASSERT_TRUE(world.run_until([&] { return cluster.leader() != nullptr; }, 1s));
  const NodeName first = cluster.leader()->name();
  std::vector<NodeName> others = cluster.quorum().keepers;
  std::erase(others, first);
  world.network.narrow = {others.begin() + GetParam(), others.end()};
  world.run_for(200ms);
  ASSERT_EQ(status_of(cluster).nodes.size(), 1 + GetParam());

  world.network.narrow = {first};
  world.run_for(15s);
  ASSERT_NE(cluster.leader(), nullptr);
  ASSERT_NE(cluster.leader()->name(), first);
  const Workload workload = wide_workload(1, 2);
  SimClient client(cluster, audit, {"ann"});
  Errand errand(client, workload, {.token = "job", .job = workload.job});
  errand.start();
  EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 2min));
  EXPECT_EQ(audit.violation(), "");
}

INSTANTIATE_TEST_SUITE_P(Defective, FirstLeader, testing::Values(0, 1));

class OneMachine : public Defective {
 protected:
  OneMachine() : Defective(1) {}
};

TEST_F(OneMachine, IsWarnedOfUntilASecondHasCopiesOfItsResults) {
  SimNode& second = cluster.add_machine();
  second.host.disk().latency = 20ms;
  cluster.start(second);
  for (int look = 0; !status().warnings.empty(); ++look) {
    ASSERT_LT(look, 3000);
    world.run_for(10ms);
  }
  for (const auto& [name, bytes] : world.host("n0").disk().files) {
    EXPECT_TRUE(second.host.disk().files.contains(name)) << name;
  }
}

TEST_F(OneMachine, WhoseDiskCannotReadIsWarnedOfUntilItCan) {
  SimDisk& first = world.host("n0").disk();
  first.readable = false;
  world.run_for(1min);
  ASSERT_THAT(note(), HasSubstr("fails"));
  for (int more = 0; more < 2; ++more) cluster.start(cluster.add_machine());
  world.run_for(1min);
  EXPECT_THAT(status().warnings, Contains(HasSubstr("nothing counts as saved")));
  EXPECT_THAT(status().warnings, Contains(HasSubstr("lack copies")));
  first.readable = true;
  wait_until_calm();
  EXPECT_GE(fewest_copies(first.files), 2U);
}

TEST_F(OneMachine, ThatRestartsStillKnowsThatItsPiecesLackCopies) {
  const auto unsaved = Contains(HasSubstr("nothing counts as saved"));
  SimNode& first = cluster.nodes().front();
  SimNode& second = cluster.add_machine();
  cluster.start(second);
  second.host.disk().writable = false;
  for (const bool copied : {false, true}) {
    world.run_for(20s);
    cluster.kill(first);
    cluster.start(first);
    ASSERT_TRUE(world.run_until([&] { return cluster.leader() != nullptr; }, 20s));
    for (int look = 0; look < 500; ++look) {
      ASSERT_EQ(testing::Value(status().warnings, unsaved), !copied);
      world.run_for(10ms);
    }
    second.host.disk().writable = true;
  }
}

}  // namespace
}  // namespace adhex::sim
