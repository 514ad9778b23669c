// What a thousand nodes cost their keepers, on one-core machines whose cold paths open slowly.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "model_cluster.hpp"

namespace adhex::etcd::test {
namespace {

using namespace std::chrono_literals;

TEST(GuardInACrowd, FoundsSoonAndSparesTheKeepers) {
  spdlog::set_level(spdlog::level::off);
  ModelCluster cluster(story_seed(), 1000, 5);
  sim::Tunnels& tunnels = cluster.world.tunnels.emplace(cluster.world, cluster.world.random);
  cluster.set_lucky(true);
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.nodes[0].serves(); }, 60s))
      << tunnels.describe();
  const Line line = cluster.nodes[0].guard->line();
  const auto knows = [&](const ModelNode& node) {
    return node.guard->follows(line) && !node.guard->health().keepers.empty();
  };
  fmt::print("founded after {:.1f} s\n", seconds(cluster.world.now()));
  while (cluster.world.now() < 1min && !std::ranges::all_of(cluster.nodes, knows))
    cluster.world.run_for(250ms);
  fmt::print("known to all after {:.1f} s; {}\n", seconds(cluster.world.now()), tunnels.describe());
  EXPECT_LT(cluster.world.now(), 12s);

  cluster.world.run_for(5s);
  tunnels.traffic.clear();
  cluster.world.run_for(15s);
  fmt::print("15 idle seconds: {}\n", tunnels.describe());
  EXPECT_LE(tunnels.ranked(1).peers, 40U);
  for (const ModelNode& node : cluster.nodes) ASSERT_EQ(node.guard->health().warning, "");
}

TEST(GuardInACrowd, NodesWhoseRelaysAreDeadStillHearOfANewKeeper) {
  spdlog::set_level(spdlog::level::off);
  ModelCluster cluster(story_seed(), 100, 5);
  ASSERT_TRUE(cluster.begin());
  cluster.set_lucky(true);
  // The relays are the first by name: n0, n1, n10, n11 and so on.
  for (ModelNode& node : cluster.nodes) {
    if (node.host.name() < "n2") ModelCluster::kill(node);
  }
  cluster.world.run_for(90s);
  EXPECT_THAT(cluster.keepers(), testing::Not(testing::Contains("n0")));
  for (const ModelNode& node : cluster.nodes) {
    if (!node.guard) continue;
    ASSERT_EQ(node.guard->health().keepers, cluster.keepers()) << node.host.name();
  }
}

}  // namespace
}  // namespace adhex::etcd::test
