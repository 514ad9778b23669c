#include "placement/search.hpp"

#include <gtest/gtest.h>

#include <set>

#include "placement/spares.hpp"
#include "protocol/rays.hpp"
#include "sim/sim_clock.hpp"
#include "unit/placement/jobs.hpp"

namespace adhex::placement {
namespace {

using control::Demand;

constexpr double spacing = 0.125;

/// A front that starts in the first cell, and takes `ms` to cross a block along each axis.
Job with_front(Job job, double ms) {
  job.problem.sleeps = true;
  job.problem.grid.spacing = {spacing, spacing, spacing};
  job.problem.beats[0].stimuli = {{.radius = spacing}};
  for (int axis = 0; axis < 3; ++axis) {
    job.provenance.appraisal.front_speed[axis] =
        spacing * job.problem.partition().box(0).extent(axis) / ms;
  }
  return job;
}

Plan first_plan(const Demand& demand, const std::vector<Candidate>& nodes) {
  return make_plan(demand, nodes, {}, Spread::all).value();
}

TEST(Awake, FollowsTheFrontAndIsUnknownForARegion) {
  Job job = with_front(job_of({8, 1, 1}, {256, 8, 8}, 8000), 1);
  job.provenance.appraisal.front_speed = {spacing * 256 / 40, 100, 100};
  EXPECT_NEAR(guess_awake(job).mean(2, 8), 69.0 / 160, 0.01);
  job.kind = JobKind::gradient;
  job.problem.beats[0].observation = model::Observation::map;
  const Awake awake = guess_awake(job);
  ASSERT_EQ(awake.phases, 16);  // Of 10 ms. The front crosses block 2 from 88 to 128 ms.
  const auto share = [&](int block, int phase) { return awake.shares.at(16 * block + phase); };
  EXPECT_EQ(share(2, 4), 0);
  EXPECT_LT(share(2, 15), 40);
  EXPECT_EQ(share(1, 15), 0);
  EXPECT_GT(share(2, 10), 240);
  EXPECT_NEAR(awake.mean(2, 8), 69.0 / 160, 0.01);
  EXPECT_EQ(awake.mean(7, 8), 0);
  job.problem.beats[0].stimuli[0].shape = model::Stimulus::Shape::region;
  EXPECT_EQ(guess_awake(job).mean(7, 8), 1);
}

TEST(Rays, FollowTheFibresOfEachPlace) {
  Job job = with_front(job_of({2, 2, 1}, {64, 64, 128}), 8);  // A cube of 16 mm.
  EXPECT_NEAR(Rays(job).travel({0, 0, 1}, {3, 4, 1}), 5, 1e-9);
  job.provenance.appraisal.speeds = {
      {{8, 8, 4}, {2, 0, 0}, 4, 1}, {{8, 8, 12}, {0, 1, 0}, 4, 1}, {{8, 8, 1}, {}, NAN, 0}};
  const Rays rays(job);
  EXPECT_NEAR(rays.travel({0, 0, 1}, {8, 0, 1}), 2, 1e-9);
  EXPECT_NEAR(rays.travel({0, 0, 15}, {8, 0, 15}), 8, 1e-9);
  EXPECT_NEAR(rays.travel({0, 0, 15}, {0, 8, 15}), 2, 1e-9);
}

TEST(Awake, GivesEachTeamItsOwnBeats) {
  Demand demand = demand_of(job_of({1, 1, 1}));
  demand.beats = 3;
  demand.awake = {2, {1, 2, 3, 4, 5, 6}};
  EXPECT_EQ(with_teams(demand, 1).awake.shares, demand.awake.shares);
  EXPECT_EQ(with_teams(demand, 2).awake.shares,
            (std::vector<std::uint8_t>{1, 2, 5, 6, 3, 4, 0, 0}));
}

TEST(Loads, AddUpEachPhasesSlowestNodeWithItsLinks) {
  const Demand demand{.blocks = std::vector<control::Weight>(3, {{}, 10, 64}),
                      .corners = {{0, 0, 0}, {4, 0, 0}, {8, 0, 0}},
                      .block_shape = {4, 4, 4},
                      .exchange_seconds = 100,
                      .awake = {2, {255, 0, 255, 0, 0, 255}},
                      .message_seconds = 2,
                      .ghost_seconds = 0.25,
                      .ghost_depth = 1};
  const std::vector<Candidate> nodes{{"a"}, {.name = "b", .pace = 0.5}};
  // The one link between the nodes costs each end 1 + 1 in each phase.
  EXPECT_NEAR(Loads(demand, nodes, {0, 0, 1}).seconds(), 100 + (10 + 2) + (5 + 2) / 0.5, 1e-9);
}

TEST(Loads, AreTheSameAfterAnyMovesAsWhenCountedAfresh) {
  const Demand demand = demand_of(with_front(job_of({4, 3, 2}, {64, 64, 64}, 5000), 20));
  const std::vector<Candidate> nodes = equal_nodes(5, 4);
  Loads loads(demand, nodes, std::vector<std::uint32_t>(24));
  sim::Random random(1);
  for (int move = 0; move < 200; ++move) {
    loads.move(random.below(24), random.below(5));
    ASSERT_NEAR(loads.seconds(), Loads(demand, nodes, loads.node_of()).seconds(), 1e-9);
  }
}

class AFront : public ::testing::Test {
 protected:
  const Demand demand = demand_of(with_front(job_of({16, 2, 1}, {128, 128, 64}, 15'000), 20));
  std::vector<Candidate> nodes = equal_nodes(8);
};

TEST_F(AFront, KeepsAllNodesBusyAndIsPlacedTheSameEachTime) {
  const Plan compact = first_plan(demand, nodes);
  const Plan plan = refined(demand, compact, {});
  EXPECT_LT(plan.seconds, 0.6 * compact.seconds);
  EXPECT_NEAR(plan.seconds, seconds_of(demand, nodes, plan.placement), 1e-6);
  EXPECT_EQ(refined(demand, compact, {}).placement.node_of_block, plan.placement.node_of_block);
}

TEST_F(AFront, CrowdsNoNodeThatIsShortOfMemory) {
  for (Candidate& node : nodes) node.memory = 4 * demand.blocks[2].least();
  nodes[0].pace = 0.5;
  for (const control::Weight& weight : refined(demand, first_plan(demand, nodes), {}).weights) {
    EXPECT_EQ(weight.cells, 4 * demand.blocks[0].cells);
  }
}

TEST_F(AFront, MovesOnlyALostNodesBlocksAndSpreadsThem) {
  const Placement before = refined(demand, first_plan(demand, nodes), {}).placement;
  nodes.erase(nodes.begin() + 3);
  const Placement after =
      refined(demand, mend_plan(demand, nodes, before).value(), before).placement;
  std::set<NodeName> heirs;
  for (std::size_t block = 0; block < 32; ++block) {
    EXPECT_EQ(before.of(block) == "n3", after.of(block) != before.of(block));
    if (before.of(block) == "n3") heirs.insert(after.of(block));
  }
  EXPECT_GE(heirs.size(), 3U);
}

TEST_F(AFront, StaysAsWellPlacedWhenASpareTakesALostNodesPlace) {
  const Plan before = refined(demand, first_plan(demand, nodes), {});
  nodes = equal_nodes(9);
  EXPECT_FALSE(with_spares(demand, nodes, before.placement));
  nodes.erase(nodes.begin() + 3);
  const Plan after = with_spares(demand, nodes, before.placement).value();
  EXPECT_NEAR(after.seconds, before.seconds, 1e-6);
  for (std::size_t block = 0; block < 32; ++block) {
    const NodeName& was = before.placement.of(block);
    EXPECT_EQ(after.placement.of(block), was == "n3" ? "n8" : was);
  }
  nodes.erase(nodes.begin());
  EXPECT_FALSE(with_spares(demand, nodes, before.placement));
}

TEST_F(AFront, LightensASlowNodeThatNoSpareCanReplace) {
  const Placement placement = refined(demand, first_plan(demand, nodes), {}).placement;
  nodes[3].speed = 0.5;
  const Plan slowed = plan_as(demand, nodes, placement).value();
  EXPECT_LT(lightened(demand, slowed).seconds, 0.8 * slowed.seconds);
}

TEST(ADenseJob, KeepsItsBoxesUnlessPacesDiffer) {
  const Demand demand = demand_of(job_of({4, 4, 2}, {128, 128, 64}, 4000));
  std::vector<Candidate> nodes = equal_nodes(4, 2);
  const Plan boxes = first_plan(demand, nodes);
  EXPECT_EQ(refined(demand, boxes, {}).placement.node_of_block, boxes.placement.node_of_block);
  nodes[1].pace = 0.6;
  const Plan plan = refined(demand, first_plan(demand, nodes), {});
  EXPECT_LE(plan.weights[1].cells, 5 * demand.blocks[0].cells);
  EXPECT_LT(plan.seconds, 1.25 * boxes.seconds);
}

}  // namespace
}  // namespace adhex::placement
