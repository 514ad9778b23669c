#include <gtest/gtest.h>

#include "base/codec.hpp"
#include "placement/planner.hpp"
#include "saves/checkpoint_plan.hpp"
#include "sim/sim_clock.hpp"
#include "unit/placement/jobs.hpp"

namespace adhex::placement {
namespace {

/// A job of any size on a few nodes, with anything from its least memory to ample, and any disks.
Assignment random_assignment(sim::Random& random, Job job, const control::Demand& demand) {
  Assignment given{.job = std::move(job), .single_machine = random.below(4) == 0};
  given.placement =
      make_plan(demand, equal_nodes(random.between(1, 6)), {}, Spread::all).value().placement;
  const std::uint64_t part = 1 + random.below(64);
  for (const Weight& weight : weights_of(demand, given.placement)) {
    const std::uint64_t memory = weight.least() + (weight.ample - weight.least()) / part;
    given.shares.push_back({memory, weight.per_slot * random.below(400), random.between(1, 4),
                            random.below(2) * (memory + random.below(memory))});
  }
  return given;
}

TEST(CheckpointPlanner, TheLeaderAndTheDriverAgreeOnTheRecomputation) {
  int recomputing_more = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    sim::Random random(seed);
    const Index counts{random.between(1, 4), random.between(1, 3), random.between(1, 2)};
    const int side = 16 * random.between(2, 8);
    Job job = random.below(3) == 0
                  ? job_of(counts, {side, side, 32}, random.between(40, 8000))
                  : larchmont_gradient({side * counts[0], side * counts[1], 64}, counts);
    if (random.below(3) == 0) job.resources.save_every = 64 * random.between(0, 4);
    // The leader has the demand from its records, and perhaps a measure in place of its guess.
    Awake measured = guess_awake(job);
    std::ranges::fill(measured.shares, 1);
    const auto demand = decode<control::Demand>(encode(demand_of(job, guess_awake(job), measured)));
    const Assignment given = random_assignment(random, job, demand);

    const auto expected = demand.planner(saves::circumstances_of({}, given.single_machine))
                              .plan(given.placement.node_of_block, given.shares)
                              .value();
    const saves::CheckpointPlan driven(given);
    ASSERT_EQ(driven.whole().shape, expected.shape) << seed;
    const double walked = 1.0 * driven.whole().work.rounds / job.problem.rounds() - 1;
    // The estimate takes the segments to be equal, and the last to be recomputed too.
    const double segment = 1.0 * expected.shape.segments.length / job.problem.rounds();
    EXPECT_NEAR(walked, expected.recomputations, 0.05 * walked + 2 * segment) << seed;
    EXPECT_EQ(driven.whole().work.advances_again, expected.recomputations > 1) << seed;
    recomputing_more += expected.recomputations > 1 ? 1 : 0;
  }
  EXPECT_GT(recomputing_more, 100);
}

constexpr Share small_machine{std::uint64_t{12800} << 20, std::uint64_t{7} << 30, 4};

TEST(CheckpointPlanner, ABandedGradientHasNoCliffAboveItsLeastMemory) {
  const control::Demand demand = demand_of(larchmont_gradient({256, 256, 64}, {2, 2, 1}));
  Weight all;
  for (const Weight& block : demand.blocks) all += block;
  const std::vector<std::uint32_t> on_one_node(demand.blocks.size());
  for (std::uint64_t memory = all.least(); memory < all.ample; memory += memory / 50) {
    const Share share{memory, small_machine.disk};
    EXPECT_LT(demand.planner().plan(on_one_node, {&share, 1}).value().recomputations,
              memory < all.least() * 9 / 8 ? 10 : 4)
        << memory;
  }
}

TEST(CheckpointPlanner, TheFewestMachinesRecomputeOnceAndSmallDisksMakeThemMore) {
  const control::Demand demand = demand_of(larchmont_gradient({512, 512, 256}, {4, 4, 4}));
  const CheckpointPlanner planner = demand.planner();
  const std::size_t unit = planner.fewest_machines(small_machine, 1).value();
  EXPECT_EQ(planner.plan_on(unit, small_machine).value().recomputations, 1);
  EXPECT_GT(planner.plan_on(unit - 1, small_machine).value().time(), 1);
  EXPECT_LE(unit, 6U);
  EXPECT_GT(planner.fewest_machines(small_machine, unit), unit);
  Share machine = small_machine;
  machine.disk /= 3;
  EXPECT_GT(planner.fewest_machines(machine, 1), unit);
  machine.memory = demand.blocks[0].least() / 2;
  EXPECT_FALSE(planner.fewest_machines(machine, 1));
}

TEST(CheckpointPlanner, TheLarchmontRunHasAPlanWith400BytesForEachCell) {
  const control::Demand demand = demand_of(larchmont_gradient({1024, 1024, 512}, {8, 8, 8}));
  const CheckpointPlanner::Plan plan = demand.planner().plan_on(16, small_machine).value();
  EXPECT_TRUE(plan.is_lean());
  EXPECT_LT(plan.recomputations, 4.5);
  EXPECT_FALSE(demand.planner().plan_on(32, small_machine).value().is_lean());
}

/// Its optimiser's vectors are a third of its least memory, and would fill these disks.
TEST(CheckpointPlanner, AFitPlansWithTheRoomOfTheVectorsThatItDoesNotHold) {
  Job job = as_fit(larchmont_gradient({1024, 1024, 512}, {8, 8, 8}), 50);
  job.fit.staged = true;
  const control::Demand demand = demand_of(job);
  const auto plan_after = [&](std::optional<int> evaluations) {
    const Share machine{small_machine.memory, std::uint64_t{6} << 30, 4};
    return demand.planner({.evaluations = evaluations}).plan_on(47, machine).value();
  };
  EXPECT_EQ(plan_after(0).recomputations, 1);
  EXPECT_LT(plan_after({}).recomputations, 2);
  EXPECT_GT(plan_after(0).budgets[0].lent, plan_after(5).budgets[0].lent);
  EXPECT_GT(plan_after(5).budgets[0].lent, plan_after(10).budgets[0].lent);
  EXPECT_EQ(plan_after(50).budgets[0].lent, plan_after({}).budgets[0].lent);
}

TEST(CheckpointPlanner, AJobWithNoGuessCountsOnWhatItHasSeenOnlyAfterAnOverrun) {
  const Job job = larchmont_gradient({256, 256, 64}, {2, 2, 1});
  const control::Demand demand = demand_of(job, {});
  const Share machine{demand.total().least() * 9 / 8, any_disk};
  const auto counts_on_band = [&](double slack) {
    const CheckpointPlanner planner = demand.planner({.band = {guess_awake(job), slack}});
    return planner.plan_on(1, machine).value().budgets[0].savings.any();
  };
  EXPECT_FALSE(counts_on_band(1));
  EXPECT_TRUE(counts_on_band(1.05));
  EXPECT_FALSE(counts_on_band(5));
}

/// Nothing is saved while a stretch between two checkpoints is recomputed.
TEST(CheckpointPlanner, AJobThatSavesSpreadsItsCheckpointsEvenly) {
  const control::Demand demand = demand_of(larchmont_gradient({512, 512, 256}, {4, 4, 4}));
  const Share machine{small_machine.memory * 4 / 5, small_machine.disk, 4};
  const schedule::Shape shape = demand.planner().plan_on(4, machine).value().shape;
  ASSERT_GT(recomputations(shape), 2);
  schedule::Cursor cursor(shape, {});
  while (const auto action = cursor.next())
    EXPECT_LE(action->end - action->first, shape.segments.rounds / 8);
}

TEST(CheckpointPlanner, ALimitHoldsTheSeamsOfAllThreadsOrTheKernelIsLean) {
  Job job = job_of({1, 1, 1}, {96, 64, 64}, 4);
  const Weight block = demand_of(job).blocks[0];
  ASSERT_GT(block.seam, 0U);
  job.resources.memory_per_node = block.fixed + block.per_slot + block.per_taped_round + block.seam;
  const auto demand = decode<control::Demand>(encode(demand_of(job)));
  const auto is_lean = [&](int threads) {
    return demand.planner().plan_on(1, {2 * block.ample, any_disk, threads}).value().is_lean();
  };
  EXPECT_FALSE(is_lean(2));
  EXPECT_TRUE(is_lean(3));
}

}  // namespace
}  // namespace adhex::placement
