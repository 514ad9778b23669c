// Many machines go at once with their disks, at a seeded moment of a job.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/planted.hpp"
#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;

struct Fleet {
  Fleet(std::uint64_t seed, int zones)
      : world(seed),
        cluster(
            world,
            {.machines = 12, .slowness = 20 / estimated_seconds(workload.job), .zones = zones}) {
    spdlog::set_level(spdlog::level::off);
    world.run_for(2s);
    errand.start();
    EXPECT_TRUE(world.run_until([&] { return !audit.placements().empty(); }, 10s));
    world.run_for(world.random.up_to(10s));
  }

  Fingerprint finish() {
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 10min));
    errand.fetch();
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 1min));
    return errand.fingerprint();
  }

  Workload workload = wide_workload(1, 2);
  World world;
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "job", .job = workload.job}};
};

TEST(ManyMachines, AnyOneOfThreeZonesMayBeDestroyed) {
  const Fingerprint undisturbed = Fleet(0, 3).finish();
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Fleet fleet(seed, 3);
    for (SimNode& node : fleet.cluster.nodes()) {
      if (fleet.cluster.zone_of(node.machine) != fmt::format("z{}", seed % 3)) continue;
      // A save that was complete a moment ago may yet be recorded.
      for (const auto& [file, bytes] : node.host.disk().files)
        fleet.audit.excuse(file, node.machine);
      fleet.cluster.destroy(node);
    }
    EXPECT_TRUE(fleet.finish() == undisturbed) << seed;
    EXPECT_EQ(fleet.audit.fallbacks(), 0) << seed;
    EXPECT_EQ(fleet.audit.violation(), "") << seed;
  }
}

TEST(ManyMachines, TheAuditSeesCopiesThatShareAZone) {
  const PlantBug bug("zones-are-ignored");
  Fleet fleet(1, 3);
  fleet.finish();
  EXPECT_THAT(fleet.audit.violation(), testing::HasSubstr("in one zone"));
}

TEST(ManyMachines, OverHalfMayLeaveWithNoticesThatOverlap) {
  const Fingerprint undisturbed = Fleet(0, 0).finish();
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Fleet fleet(seed, 0);
    const auto leaving = fleet.cluster.nodes() | std::views::drop(5);  // Those are the keepers.
    for (SimNode& node : leaving) {
      const Callback destroy = [&] { fleet.cluster.destroy(node); };
      node.node->take_notice([&fleet, destroy] { fleet.world.after({}, destroy); });
      fleet.world.run_for(fleet.world.random.up_to(seed % 2 * 1s));
    }
    fleet.world.run_for(30s);
    EXPECT_TRUE(std::ranges::all_of(leaving, &SimNode::gone)) << seed;
    EXPECT_TRUE(fleet.finish() == undisturbed) << seed;
    EXPECT_EQ(fleet.audit.fallbacks(), 0) << seed;
    EXPECT_EQ(fleet.audit.violation(), "") << seed;
  }
}

}  // namespace
}  // namespace adhex::sim
