#include "placement/planner.hpp"

#include <gmock/gmock.h>

#include "sim/sim_clock.hpp"
#include "unit/placement/jobs.hpp"

namespace adhex::placement {
namespace {

using control::Demand;
using control::Weight;

using ::testing::Each;

std::map<NodeName, int> counts(const Placement& placement) {
  std::map<NodeName, int> counts;
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    ++counts[placement.of(block)];
  }
  return counts;
}

/// The cells on faces between blocks of different nodes.
std::size_t surface(const Job& job, const Placement& placement) {
  const Partition partition = job.problem.partition();
  std::size_t cells = 0;
  partition.blocks().for_each([&](Index place) {
    for (int axis = 0; axis < 3; ++axis) {
      Index next = place;
      if (++next[axis] == partition.counts[axis]) continue;
      if (placement.of(partition.block_at(place)) == placement.of(partition.block_at(next)))
        continue;
      cells += partition.box_at(place).size() / partition.box_at(place).extent(axis);
    }
  });
  return cells;
}

int moved(const Placement& before, const Placement& after) {
  int moved = 0;
  for (std::size_t block = 0; block < before.node_of_block.size(); ++block) {
    moved += static_cast<int>(before.of(block) != after.of(block));
  }
  return moved;
}

class Larchmont : public ::testing::Test {
 protected:
  Placement place(const std::vector<Candidate>& nodes, const Placement& previous = {}) const {
    return make_plan(demand, nodes, previous, Spread::useful).value().placement;
  }
  const Job job = job_of({8, 8, 8}, {128, 128, 64}, 4000);
  const Demand demand = demand_of(job);
};

TEST_F(Larchmont, GetsFourBlocksANodeInTheShapeOfLeastSurface) {
  const Placement placement = place(equal_nodes(128, 4));
  EXPECT_THAT(counts(placement), Each(::testing::Pair(::testing::_, 4)));
  // Boxes of 256 x 128 x 128 cells: 3 + 7 planes across x and y, and 3 across z.
  EXPECT_EQ(surface(job, placement), 10U * 1024 * 512 + 3U * 1024 * 1024);
}

TEST_F(Larchmont, LeavesANodeThatWouldNotHelpAsASpareAndUsesItAfterALoss) {
  std::vector<Candidate> nodes = equal_nodes(129, 4);
  const Placement before = place(nodes);
  ASSERT_EQ(before.nodes.size(), 128U);
  nodes.erase(nodes.begin() + 17);
  const Placement after = place(nodes, before);
  EXPECT_EQ(moved(before, after), 4);
  EXPECT_EQ(counts(after).at("n128"), 4);
}

TEST_F(Larchmont, MovesOnlyTheLostBlocksWithoutASpareAndBackWhenTheNodeReturns) {
  std::vector<Candidate> nodes = equal_nodes(128, 4);
  const Placement before = place(nodes);
  nodes.erase(nodes.begin() + 17);
  const Placement after = place(nodes, before);
  EXPECT_EQ(moved(before, after), 4);
  EXPECT_THAT(counts(after), Each(::testing::Pair(::testing::_, ::testing::Le(5))));
  const Placement back = place(equal_nodes(128, 4), after);
  EXPECT_EQ(moved(after, back), 4);
  EXPECT_THAT(counts(back), Each(::testing::Pair(::testing::_, 4)));
}

TEST_F(Larchmont, LeavesOutANodeWhoseOneBlockWouldHoldUpTheRest) {
  std::vector<Candidate> nodes = equal_nodes(128, 4);
  const Placement before = place(nodes);
  nodes[5].speed = 0.25;
  EXPECT_FALSE(counts(place(nodes, before)).contains("n5"));
}

TEST(Planner, KeepsAllNodesThatLightenTheLoadThoughSomeMustTakeTwoBlocks) {
  const auto plan = make_plan(demand_of(job_of({4, 2, 4})), equal_nodes(30), {}, Spread::useful);
  EXPECT_EQ(plan.value().weights.size(), 30U);
}

TEST(Mending, GivesLostBlocksToIdleNodesFirstAndThenToNeighbours) {
  const Demand demand = demand_of(job_of({24, 1, 1}));
  const Placement before = make_plan(demand, equal_nodes(8), {}, Spread::all).value().placement;
  std::vector<Candidate> nodes = equal_nodes(9);
  std::erase_if(nodes, [&](const Candidate& node) { return node.name == before.of(15); });
  nodes.back().threads = 0.3;  // Enough for one block.
  const std::map<NodeName, int> after = counts(mend_plan(demand, nodes, before).value().placement);
  EXPECT_EQ(after.at("n8"), 1);
  EXPECT_EQ(after.at(before.of(14)), 4);
  EXPECT_EQ(after.at(before.of(18)), 4);
}

TEST_F(Larchmont, KeepsTheSurvivorsPlacesInTheTreeOfAWideJob) {
  std::vector<Candidate> nodes = equal_nodes(129, 4);
  const Placement before = place(nodes);
  std::erase_if(nodes, [&](const Candidate& node) { return node.name == before.nodes[70]; });
  Placement after = mend_plan(demand, nodes, before).value().placement;
  EXPECT_EQ(moved(before, after), 4);
  after.nodes.at(70) = before.nodes[70];
  EXPECT_EQ(after.nodes, before.nodes);
}

TEST(Mending, PrefersANodeThatHasAmpleMemory) {
  const Demand demand = demand_of(job_of({3, 1, 1}));
  const Placement before = make_plan(demand, equal_nodes(3), {}, Spread::all).value().placement;
  std::vector<Candidate> nodes = equal_nodes(5);
  nodes[3].memory = demand.blocks[1].least();
  nodes.erase(nodes.begin());
  EXPECT_TRUE(counts(mend_plan(demand, nodes, before).value().placement).contains("n4"));
}

TEST(Mending, MovesNoBlockOfASurvivorWhateverItsSpeedAndStaysWithinMemory) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    sim::Random random(seed);
    const Demand demand = demand_of(job_of({random.between(3, 8), random.between(2, 8), 2}));
    std::vector<Candidate> nodes = equal_nodes(random.between(4, 12));
    const Placement before = make_plan(demand, nodes, {}, Spread::all).value().placement;
    const NodeName lost = before.of(random.below(demand.blocks.size()));
    std::erase_if(nodes, [&](const Candidate& node) { return node.name == lost; });
    const std::uint64_t largest = std::ranges::max(demand.blocks, {}, &Weight::least).least();
    const std::uint64_t memory = largest * (demand.blocks.size() / nodes.size() + 2);
    for (Candidate& node : nodes) node = {node.name, 1, 0.1 + random.fraction(), memory};
    const Plan plan = mend_plan(demand, nodes, before).value();
    EXPECT_EQ(moved(before, plan.placement), counts(before).at(lost)) << seed;
    EXPECT_TRUE(before.nodes[0] == lost || plan.placement.nodes[0] == before.nodes[0]) << seed;
    for (const Weight& weight : weights_of(demand, plan.placement)) {
      EXPECT_LE(weight.least(), memory) << seed;
    }
  }
}

TEST(Planner, CutsInThirdsWhereThoseDivideEvenly) {
  const Job job = job_of({6, 6, 6});
  const auto plan = make_plan(demand_of(job), equal_nodes(27), {}, Spread::useful);
  EXPECT_EQ(surface(job, plan.value().placement), 6U * 384 * 384);
}

TEST(Planner, GivesBlocksInProportionToThreadsAndSpeed) {
  std::vector<Candidate> nodes = equal_nodes(3);
  nodes[1].threads = 3;
  nodes[2] = {"n2", 2, 2, nodes[2].memory};
  const auto plan = make_plan(demand_of(job_of({4, 4, 4})), nodes, {}, Spread::useful);
  const std::map<NodeName, int> expected{{"n0", 8}, {"n1", 24}, {"n2", 32}};
  EXPECT_EQ(counts(plan.value().placement), expected);
}

TEST(Planner, SpreadsATinyJobOnlyWhenAskedTo) {
  const Demand demand = demand_of(job_of({2, 2, 2}, {4, 4, 4}));
  EXPECT_EQ(make_plan(demand, equal_nodes(5, 8), {}, Spread::useful).value().weights.size(), 1U);
  EXPECT_EQ(make_plan(demand, equal_nodes(5, 8), {}, Spread::all).value().weights.size(), 5U);
  EXPECT_EQ(make_plan(demand, equal_nodes(9, 8), {}, Spread::all).value().weights.size(), 8U);
}

TEST(Planner, FillsMemoryExactlyButNoFurther) {
  const Demand demand = demand_of(job_of({2, 2, 2}));
  std::vector<Candidate> nodes = equal_nodes(4);
  Weight two = demand.blocks.front();
  two += demand.blocks.front();
  for (Candidate& node : nodes) node.memory = two.least();
  EXPECT_TRUE(make_plan(demand, nodes, {}, Spread::useful));
  --nodes[2].memory;
  EXPECT_FALSE(make_plan(demand, nodes, {}, Spread::useful));
}

TEST(Planner, BalancesRaggedBlocksOnUnequalNodesWithinMemory) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    sim::Random random(seed);
    Job job = job_of({random.between(1, 8), random.between(1, 8), random.between(1, 8)});
    for (model::BlockInfo& block : job.problem.blocks) {
      block.stored = block.padded = block.cells = 1 + random.below(block.cells);
    }
    const Demand demand = demand_of(job);
    Weight total;
    for (const Weight& block : demand.blocks) total += block;
    const Weight largest = std::ranges::max(demand.blocks, {}, &Weight::seconds);
    std::vector<Candidate> nodes = equal_nodes(random.between(1, 20));
    double threads = 0;
    for (Candidate& node : nodes) {
      threads += node.threads = random.between(1, 4);
      if (seed % 2 == 0) node.memory = total.least() / nodes.size() + 2 * largest.least();
    }
    const Plan plan = make_plan(demand, nodes, {}, Spread::useful).value();
    EXPECT_EQ(counts(plan.placement).size(), plan.placement.nodes.size()) << seed;
    for (const Weight& weight : weights_of(demand, plan.placement)) {
      EXPECT_LE(weight.least(), nodes[0].memory) << seed;
    }
    const double bound = total.seconds / threads + largest.seconds + demand.exchange_seconds;
    const double latency = plan.nodes.size() > 1 ? demand.exchange_seconds : 0;
    for (std::size_t node = 0; node < plan.nodes.size() && seed % 2 == 1; ++node) {
      const double seconds = plan.weights[node].seconds / plan.nodes[node].threads;
      EXPECT_LE(seconds + latency, 1.15 * bound) << seed;
    }
  }
}

}  // namespace
}  // namespace adhex::placement
