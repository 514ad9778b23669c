// Blocks that survive a fault go on where they are, and only the lost ones replay, from their
// neighbours' logs. The bits and the receipt are those of the undisturbed run.
#include <gtest/gtest.h>

#include <random>

#include "base/codec.hpp"
#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "protocol/footprint.hpp"
#include "protocol/orders.hpp"

namespace adhex::testing {
namespace {

using namespace std::chrono_literals;
using Nodes = std::vector<std::uint32_t>;

/// Twelve blocks on six nodes. The seventh is a spare.
constexpr int nodes = 7;
const Nodes at_first{0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5};
const Nodes without_node_3{0, 0, 1, 1, 2, 2, 6, 6, 4, 4, 5, 5};

Scene scene_of(JobKind kind = JobKind::gradient, int beats = 1) {
  return {.blocks = {3, 2, 2},
          .steps = 151,
          .kind = kind,
          .beats = beats,
          .resources = {.save_every = 22}};
}

/// Slow enough that a report can tell each round.
class Trial : public Rig {
 public:
  explicit Trial(const Scene& scene, std::uint64_t seed = 1) : Rig(cut(scene), nodes, seed) {
    for (int node = 0; node < nodes; ++node) world.host(fmt::format("n{}", node)).slowness = 5000;
  }

  void run_to(Phase phase, int step) {
    run([&] {
      const Position at = standing().position;
      return at.phase == phase && (phase == Phase::forward ? at.step >= step : at.step <= step);
    });
  }

  void run_for(Duration time) {
    const Duration until = world.now() + time;
    run([&] { return world.now() > until; });
  }

  /// The node's two blocks go to the spare and to the first node.
  void lose_node(std::uint32_t node) {
    restart(node);
    Nodes next = at_first;
    next[2 * std::size_t{node}] = nodes - 1;
    next[2 * std::size_t{node} + 1] = 0;
    assign(next);
  }

  bool ends_like(const Outcome& clean) {
    run();
    return outcome && outcome->digest == clean.digest && outcome->receipt == clean.receipt;
  }
};

TEST(LocalRecovery, OnlyTheLostBlocksReplay) {
  for (const auto& [kind, phase] : {std::pair(JobKind::forward, Phase::forward),
                                    {JobKind::gradient, Phase::forward},
                                    {JobKind::gradient, Phase::reverse}}) {
    const Outcome clean = outcome_of(scene_of(kind), 6);
    Trial local(scene_of(kind));
    Trial global(scene_of(kind));
    for (Trial* run : {&local, &global}) {
      run->assign(at_first);
      run->run_to(phase, phase == Phase::forward ? 80 : 70);
      for (int node = 0; run == &global && node < nodes; ++node) run->restart(node);
      run->lose_node(3);
      ASSERT_TRUE(run->ends_like(clean));
      ASSERT_TRUE(run->troubles.empty());
    }
    const auto redone = [&](const Trial& run) {
      return static_cast<double>(run.outcome->effort.cell_steps) -
             static_cast<double>(clean.effort.cell_steps);
    };
    EXPECT_EQ(local.outcome->recoveries.at(0).replayed_blocks, 2U);
    EXPECT_EQ(global.outcome->recoveries.at(0).replayed_blocks, 12U);
    EXPECT_LT(redone(local), redone(global) / 3);
  }
}

/// Epochs end at random instants, replays included. Each moves some blocks, or loses a node.
bool survives_random_faults(const Scene& scene, const Outcome& clean, std::uint64_t seed,
                            int& local_recoveries) {
  std::mt19937_64 random(seed);
  Trial run(scene, seed);
  const Footprint block = footprint(run.job, run.job.problem.blocks[5]);
  if (seed >= 12) run.memory = 4 * (block.ample(run.job.problem.rounds()) + block.log);
  Nodes placement = at_first;
  run.assign(placement);
  for (int fault = 0; fault < 8; ++fault) {
    const Duration until =
        run.world.now() + Duration(random() % (fault % 2 == 0 ? 15'000'000 : 1'500'000));
    run.run([&] { return run.world.now() > until; });
    if (run.outcome || run.refusal) break;
    if (random() % 2 == 0) run.restart(random() % nodes);
    if (random() % 3 == 0) placement = at_first;
    for (auto moves = random() % 3; moves > 0; --moves)
      placement[1 + random() % 11] = random() % nodes;
    run.assign(placement);
  }
  if (!run.ends_like(clean) || !run.troubles.empty()) return false;
  for (const Recovery& recovery : run.outcome->recoveries) {
    local_recoveries += recovery.replayed_blocks < 12U ? 1 : 0;
  }
  return true;
}

TEST(LocalRecovery, FaultsAtAnyInstantChangeNothing) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    const Scene scene = scene_of(kind, kind == JobKind::fit ? 1 : 2);
    const Outcome clean = outcome_of(scene);
    int local_recoveries = 0;
    for (std::uint64_t seed = 0; seed < 18; ++seed) {
      EXPECT_TRUE(survives_random_faults(scene, clean, seed, local_recoveries)) << seed;
    }
    EXPECT_GT(local_recoveries, 12);
  }
}

TEST(LocalRecovery, TheseTestsSeeASurvivorThatForgetsItsLedger) {
  const Outcome clean = outcome_of(scene_of());
  const PlantBug plant("survivor-forgets-ledger");
  Trial run(scene_of());
  run.assign(at_first);
  run.run_to(Phase::forward, 70);
  run.lose_node(3);
  EXPECT_FALSE(run.ends_like(clean) && run.troubles.empty());
}

TEST(LocalRecovery, AnOriginalThatComesBackTakesOverFromItsDuplicate) {
  const Outcome clean = outcome_of(scene_of());
  for (Duration race = 1ms; race < 4s; race *= 3) {
    Trial run(scene_of());
    run.assign(at_first);
    run.run_to(Phase::reverse, 80);
    run.assign(without_node_3);
    run.run_for(race);
    run.assign(at_first);
    ASSERT_TRUE(run.ends_like(clean)) << race.count();
    EXPECT_TRUE(run.troubles.empty());
    EXPECT_TRUE(race > 100ms || run.outcome->recoveries.back().replayed_blocks == 0U);
  }
}

/// Its last exchange is unfinished, and a block that goes on from the save never sends it again.
TEST(LocalRecovery, AnOriginalThatStandsAtALaterSaveReplays) {
  Scene scene = scene_of();
  scene.resources.save_every = scene.round_steps;
  const Outcome clean = outcome_of(scene);
  for (int saves = 1; saves <= 3; ++saves) {
    Trial run(scene);
    run.assign(at_first);
    run.run_to(Phase::reverse, 80);
    const int step = run.progress->position.step - saves * scene.round_steps;
    for (const int node : {0, 1, 2, 4, 5}) run.restart(node);
    run.assign(without_node_3);
    run.run([&] { return run.progress->position.step <= step; });
    run.assign(at_first);
    ASSERT_TRUE(run.ends_like(clean)) << saves;
  }
}

/// The duplicate sends plain values, and the original's log has coded ones.
TEST(LocalRecovery, AReplayChangesFromADuplicateToItsOriginalWithinAChapter) {
  const Outcome clean = outcome_of(scene_of(JobKind::forward));
  for (Duration race = 100ms; race < 4s; race *= 2) {
    Trial run(scene_of(JobKind::forward));
    run.assign(at_first);
    run.run_to(Phase::forward, 80);
    run.restart(2);
    run.assign(without_node_3);
    run.run_for(race);
    run.assign(at_first);
    ASSERT_TRUE(run.ends_like(clean));
    EXPECT_TRUE(run.troubles.empty()) << race.count();
  }
}

/// They have no log of the links between them.
TEST(LocalRecovery, ABlockThatMovesTakesItsCompanionBackWithIt) {
  Trial run(scene_of());
  run.assign(at_first);
  run.run_to(Phase::reverse, 70);
  Nodes moved = at_first;
  moved[6] = nodes - 1;
  run.assign(moved);
  ASSERT_TRUE(run.ends_like(outcome_of(scene_of())));
  EXPECT_EQ(run.outcome->recoveries.at(0).replayed_blocks, 2U);
}

/// The companion's original can go on, but it is on another node.
TEST(LocalRecovery, ABlockWhoseCompanionReturnsToItsOriginalReplays) {
  Trial run(scene_of(JobKind::forward));
  run.assign(at_first);
  run.run_to(Phase::forward, 80);
  run.assign({0, 0, 1, 1, 6, 6, 6, 6, 4, 4, 5, 5});
  run.run_for(2s);
  run.assign({0, 0, 1, 1, 6, 6, 3, 3, 4, 4, 5, 5});
  ASSERT_TRUE(run.ends_like(outcome_of(scene_of(JobKind::forward))));
  EXPECT_TRUE(run.troubles.empty());
  EXPECT_EQ(run.outcome->recoveries.back().replayed_blocks, 2U);
}

/// A small job has its whole run on the tape, unless it is given only what a large one would be.
TEST(LocalRecovery, ReplayingBlocksRebuildTheirCheckpoints) {
  const Outcome clean = outcome_of(scene_of());
  for (const int step : {150, 130, 97, 61, 30}) {
    for (const Phase phase : {Phase::forward, Phase::reverse}) {
      Trial run(scene_of());
      const Footprint block = footprint(run.job, run.job.problem.blocks[5]);
      run.memory = 3 * (block.ample(run.job.problem.rounds()) + block.log);
      run.assign(at_first);
      run.run_to(phase, step);
      run.lose_node(3);
      ASSERT_TRUE(run.ends_like(clean)) << step;
      EXPECT_TRUE(run.troubles.empty());
      EXPECT_LT(run.outcome->recoveries.at(0).replayed_blocks, 12U) << step;
      EXPECT_GT(run.outcome->effort.cell_steps, clean.effort.cell_steps * 13 / 10);
    }
  }
}

TEST(LocalRecovery, AFallBehindWhatTheLogsHoldRollsAllBlocksBack) {
  Trial run(scene_of());
  run.assign(at_first);
  run.run_to(Phase::reverse, 40);
  run.lose("adjoint");
  run.restart(0);
  run.assign(at_first);
  ASSERT_TRUE(run.ends_like(outcome_of(scene_of())));
  EXPECT_EQ(run.troubles.size(), 1U);
  EXPECT_EQ(run.outcome->recoveries.back().replayed_blocks, 12U);
}

TEST(LocalRecovery, WithoutMemoryForLogsAllBlocksRollBack) {
  Trial run(scene_of());
  const Footprint block = footprint(run.job, run.job.problem.blocks[5]);
  run.memory = 3 * block.ample(run.job.problem.rounds());
  run.assign(at_first);
  run.run_to(Phase::reverse, 70);
  run.lose_node(3);
  ASSERT_TRUE(run.ends_like(outcome_of(scene_of())));
  EXPECT_EQ(run.outcome->recoveries.at(0).replayed_blocks, 12U);
}

/// The logs get a part of the room that they were planned with, in the first epoch or the second.
TEST(LocalRecovery, LogsThatOutgrowTheirMemoryAreGivenUp) {
  const Outcome clean = outcome_of(scene_of());
  for (const Epoch tight : {1, 2}) {
    Trial run(scene_of());
    run.world.network.tap = [tight](sim::Message& message) {
      if (message.channel != Channel::work) return true;
      WorkMessage work = decode_work(message.bytes);
      auto* order = std::get_if<Order>(&work);
      if (order == nullptr || order->setup.empty() || order->epoch != tight) return true;
      auto setup = decode<adhex::Setup>(order->setup);
      setup.log_room = 0.2;
      order->setup = encode(setup);
      message.bytes = encode_work(work);
      return true;
    };
    run.assign(at_first);
    run.run_to(tight == 1 ? Phase::reverse : Phase::forward, 70);
    run.lose_node(3);
    ASSERT_TRUE(run.ends_like(clean));
    EXPECT_EQ(run.troubles.size(), tight - 1);
    for (const Trouble& trouble : run.troubles) EXPECT_FALSE(trouble.unsound);
    EXPECT_EQ(run.outcome->recoveries.back().replayed_blocks, 12U);
  }
}

}  // namespace
}  // namespace adhex::testing
