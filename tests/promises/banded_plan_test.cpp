// A schedule may count on sleeping tiles to keep its checkpoints small. If they are not, that costs
// one recovery, and no block takes more memory than it was given.
#include <gtest/gtest.h>

#include <cmath>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "protocol/checkpoint_planner.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

/// The front has left the bar well before the run ends.
const Scene bar{.grid = {{96, 16, 16}, {0.25, 0.27, 0.23}},
                .blocks = {2, 1, 1},
                .round_steps = 4,
                .steps = 2560,
                .sleeps = true};

/// With little more memory than the tape and the expected checkpoints need at the least.
Outcome run_tightly(JobKind kind = JobKind::gradient, double room = 2.1) {
  Rig rig(cut(bar), 2);
  const double share = checkpoint_share(rig.job);
  EXPECT_LT(share, 0.5);
  rig.job.kind = kind;
  const Footprint block = rig.largest_footprint();
  const auto product = static_cast<double>(block.per_taped_round * block.per_slot) *
                       rig.job.problem.rounds() * share;
  rig.memory = block.fixed + static_cast<std::uint64_t>(room * std::sqrt(product));
  rig.run();
  EXPECT_TRUE(rig.outcome) << rig.refusal.value_or("");
  return rig.outcome.value_or(Outcome());
}

TEST(BandedPlan, RecomputesOnceWhereDenseCheckpointsWouldNotFit) {
  const Outcome ample = outcome_of(bar, 2);
  const Outcome tight = run_tightly();
  EXPECT_EQ(tight.digest, ample.digest);
  EXPECT_TRUE(tight.recoveries.empty());
  EXPECT_LT(tight.effort.dense_cell_steps, ample.effort.dense_cell_steps * 102 / 100);
}

/// Sending all ghosts again would take half as many bytes more.
TEST(BandedPlan, GivesWhatItSparesToTheGhostCache) {
  const Outcome ample = outcome_of(bar, 2);
  const Outcome tight = run_tightly(JobKind::gradient, 2.6);
  EXPECT_EQ(tight.digest, ample.digest);
  EXPECT_TRUE(tight.recoveries.empty());
  EXPECT_LT(tight.effort.ghost_bytes, ample.effort.ghost_bytes * 11 / 10);
}

/// For each of two nodes.
std::uint64_t least_memory_to_recompute_once(const Job& job) {
  const PlanTerms terms = plan_terms(job);
  const std::vector<Weight> blocks = block_weights(job, footprints(job));
  const Awake guess = guess_awake(job);
  const std::vector<std::uint32_t> node_of_block{0, 1};
  for (std::uint64_t memory = blocks[0].least();; memory += memory / 50) {
    const std::vector<Share> shares(2, {memory, any_disk});
    const auto plan = CheckpointPlanner(terms, blocks, guess).plan(node_of_block, shares);
    if (plan && plan->time() == 1) return memory;
  }
}

TEST(BandedPlan, TaperedSegmentsGoOnFromASaveInEitherPass) {
  Rig rig(cut(bar), 2);
  rig.job.provenance.appraisal.front_speed = {0.4, 0.4, 0.4};
  rig.job.resources.save_every = 256;
  rig.memory = least_memory_to_recompute_once(rig.job);
  for (const Phase phase : {Phase::forward, Phase::reverse}) {
    rig.run([&] { return rig.progress && rig.progress->position.phase == phase; });
    ASSERT_FALSE(saves::decode_state(rig.progress.value().state).segments.value().starts.empty());
    rig.restart(1);
    rig.assign();
  }
  rig.run();
  EXPECT_TRUE(rig.troubles.empty());
  EXPECT_EQ(rig.outcome.value().digest, outcome_of(bar, 2).digest);
}

TEST(BandedPlan, IsGivenUpOnceIfTheCheckpointsAreLarge) {
  const PlantBug plant("premise-fails", 0);
  const Outcome ample = outcome_of(bar, 2);
  const Outcome tight = run_tightly();
  EXPECT_EQ(tight.digest, ample.digest);
  EXPECT_EQ(tight.receipt, ample.receipt);
  EXPECT_EQ(tight.recoveries.size(), 1U);
}

/// The guess has the front far too slow, and a dense plan would recompute twice.
TEST(BandedPlan, AfterAnOverrunRestsOnTheTilesThatWoke) {
  Rig rig(cut(bar), 2);
  rig.job.provenance.appraisal.front_speed = {0.4, 0.4, 0.4};
  rig.memory = least_memory_to_recompute_once(rig.job) * 9 / 8;
  rig.job.provenance.appraisal.front_speed = {0.1, 0.1, 0.1};
  rig.job.resources.save_every = 0;
  rig.run();
  const Outcome ample = outcome_of(bar, 2);
  EXPECT_EQ(rig.troubles.size(), 1U);
  EXPECT_EQ(rig.outcome.value().digest, ample.digest);
  EXPECT_LT(rig.standing().effort.dense_cell_steps, ample.effort.dense_cell_steps * 102 / 100);
}

/// Each evaluation has a plan of its own, in one epoch, and later ones leave room for more pairs.
TEST(BandedPlan, AFitsTapeHasTheMemoryOfThePairsThatItHasYetToMake) {
  Scene scene{.blocks = {2, 1, 1}, .steps = 256, .kind = JobKind::fit};
  const auto tapes_with = [&](std::optional<int> rounds, Digest& digest) {
    Rig rig(cut(scene), 2);
    rig.job.fit.iterations = 12;
    const Footprint block = rig.largest_footprint();
    if (rounds) rig.memory = block.unsparing() + *rounds * block.per_taped_round;
    std::map<int, int> tapes;
    sweep::round_observer() = [&](const sweep::ComputedRound& round) {
      if (round.beat.reversed)
        tapes[round.evaluation] = round.beat.shape.segments.length * round.beat.shape.slots;
    };
    rig.run();
    sweep::round_observer() = {};
    EXPECT_TRUE(rig.troubles.empty());
    digest = rig.outcome.value().digest;
    return tapes;
  };
  Digest ample;
  Digest tight;
  tapes_with({}, ample);
  const std::map<int, int> tapes = tapes_with(4, tight);
  EXPECT_EQ(tight, ample);
  EXPECT_GT(tapes.at(0), tapes.at(2));
  EXPECT_GT(tapes.at(2), tapes.at(10));
}

TEST(BandedPlan, IsNotTriedForTheDenseRunOfAVerification) {
  EXPECT_TRUE(run_tightly(JobKind::verify).recoveries.empty());
}

}  // namespace
}  // namespace adhex::testing
