// A cluster that was made with one machine grows, and shrinks again.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

/// Its one machine holds a result.
struct Grower {
  explicit Grower(std::uint64_t seed = 1) : world(seed) {
    spdlog::set_level(spdlog::level::off);
    errand.start();
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 5min));
  }

  SimNode& add_machine() {
    SimNode& node = cluster.add_machine();
    cluster.start(node);
    return node;
  }
  template <class Call>
  typename Call::Reply ask(const Call& call) {
    std::optional<typename Call::Reply> reply;
    admin.ask(call, [&](const typename Call::Reply& given) { reply = given; });
    world.run_until([&] { return reply.has_value(); }, 1min);
    return reply.value();
  }
  ClusterStatus status() { return ask(jobs::GetCluster{}); }

  Workload workload = wide_workload(1, 2);
  World world;
  SimCluster cluster{world, {.machines = 1, .slowness = 1 / estimated_seconds(workload.job)}};
  SimNode& first = cluster.nodes().front();
  Audit audit{cluster};
  SimClient admin{cluster, audit, {"root", true}};
  Errand errand{admin, workload, {.token = "job", .job = workload.job}};
};

TEST(FirstMachine, LeavesOnNoticeOnlyOnceItsSecondCopiesAreRecorded) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Grower grower(seed);
    bool has_handed_over = false;
    grower.first.node->take_notice([&] { has_handed_over = true; });
    grower.world.run_for(1s);
    const NodeName second = grower.add_machine().name();
    grower.world.run_for(5s);
    grower.cluster.quorum().keepers = {second};
    grower.world.run_for(10s + grower.world.random.up_to(1s));
    grower.add_machine();
    ASSERT_TRUE(grower.world.run_until([&] { return has_handed_over; }, 1min));
    EXPECT_THAT(grower.status().warnings, Not(Contains(HasSubstr("nothing counts as saved"))));
  }
}

TEST(FirstMachine, ThatReturnsWithoutItsPiecesIsWarnedOfUntilTheyAreBackOrNotNeeded) {
  for (const bool disk_returns : {false, true}) {
    Grower grower;
    const auto restart_with = [&](SimDisk::Files files) {
      grower.cluster.kill(grower.first);
      std::swap(files, grower.first.host.disk().files);
      grower.cluster.start(grower.first);
      grower.world.run_for(30s);
      return files;
    };
    SimDisk& second = grower.add_machine().host.disk();
    second.writable = false;
    grower.world.run_for(10s);
    const SimDisk::Files away = restart_with({});
    second.writable = true;
    restart_with({});
    EXPECT_THAT(grower.status().warnings, Contains(HasSubstr("a piece of job 1 is not found")));
    if (disk_returns) restart_with(away);
    if (!disk_returns) grower.ask(jobs::ChangeJob{1, jobs::ChangeJob::Action::remove});
    grower.world.run_for(5s);
    EXPECT_THAT(grower.status().warnings, testing::IsEmpty());
  }
}

TEST(FirstMachine, MayBeLeftAloneByADrainButNotByNoticeOrWhileAnotherIsDown) {
  using Action = jobs::ChangeNode::Action;
  Grower grower;
  SimNode& second = grower.add_machine();
  SimNode& third = grower.add_machine();
  const auto gets_drained = [&] {
    grower.world.run_for(20s);
    return grower.status().nodes.at(1).note.starts_with("drained");
  };
  ASSERT_FALSE(gets_drained());
  third.node->take_notice([] {});
  grower.ask(jobs::ChangeNode{second.name(), Action::drain});
  EXPECT_FALSE(gets_drained());
  grower.cluster.kill(third);
  EXPECT_FALSE(gets_drained());

  const SimDisk::Files files = second.host.disk().files;
  ASSERT_FALSE(files.empty());
  grower.cluster.kill(grower.first);
  grower.first.host.disk().files.clear();
  grower.cluster.start(grower.first);
  grower.first.host.disk().capacity = 0;
  grower.ask(jobs::ChangeNode{third.name(), Action::forget});
  EXPECT_FALSE(gets_drained());
  grower.first.host.disk().capacity = SimDisk::usual_capacity;
  EXPECT_TRUE(gets_drained());
  for (const auto& [name, bytes] : files) {
    EXPECT_TRUE(grower.first.host.disk().files.contains(name)) << name;
    EXPECT_TRUE(second.host.disk().files.contains(name)) << name;
  }
}

TEST(ThirdMachine, WithoutRoomForItsCopiesIsWarnedOf) {
  Grower grower;
  grower.add_machine();
  SimDisk& third = grower.add_machine().host.disk();
  third.capacity = 0;
  grower.world.run_for(30s);
  EXPECT_THAT(grower.status().warnings, Contains(HasSubstr("room for a third")));
  third.capacity = SimDisk::usual_capacity;
  grower.world.run_for(30s);
  EXPECT_THAT(grower.status().warnings, testing::IsEmpty());
}

}  // namespace
}  // namespace adhex::sim
