// Blocks that recompute while they wait, on a whole simulated cluster.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;

/// A banded gradient, with a watch on the order in which its blocks recompute.
class Watched {
 public:
  Watched(const Workload& workload, int machines, const Resources& resources = {})
      : cluster(world, {.machines = machines, .slowness = 20 / estimated_seconds(workload.job)}),
        errand(client, workload, submission(workload.job, resources)) {
    spdlog::set_level(spdlog::level::off);
    sweep::round_observer() = [this, audited = sweep::round_observer()](const auto& round) {
      audited(round);
      watch(round);
    };
    errand.start();
  }

  Fingerprint finish() {
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 10min));
    EXPECT_EQ(audit.violation(), "");
    return errand.fingerprint();
  }

  World world{1};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand;
  int tick = 0;
  NodeName last_to_compute;
  int starts_from_midpoints = 0;
  int most_reversals_in_a_row = 0;  ///< With no recomputation between them, while some was left.

 private:
  struct Block {
    int recomputed = -1;
    int reversals = 0;
  };

  static jobs::Submit submission(Job job, const Resources& resources) {
    job.resources = resources;
    return {.token = "job", .job = std::move(job)};
  }

  void watch(const sweep::ComputedRound& round) {
    tick = round.tick;
    last_to_compute = SimHost::computing()->name();
    Block& block = blocks_[{round.team, round.cells.owned().lo}];
    if (round.pass == halo::Pass::forward) block = {};
    if (round.pass == halo::Pass::reverse) ++block.reversals;
    if (round.pass != halo::Pass::recomputation) return;
    most_reversals_in_a_row = std::max(most_reversals_in_a_row, std::exchange(block.reversals, 0));
    const bool jumps = std::exchange(block.recomputed, round.round) != round.round - 1;
    if (jumps && !round.beat.shape.segments.begins_at(round.round)) ++starts_from_midpoints;
  }

  std::map<std::pair<int, Index>, Block> blocks_;
};

/// The first whose checkpoints code to so little that all its blocks have room for their midpoints.
/// In most of these short bars, some block is awake throughout.
Workload gradient_of_one_beat() {
  for (std::uint64_t seed = 0; seed < 150; seed += 3) {
    Workload workload = banded_workload(seed);
    if (workload.job.problem.beats.size() > 1) continue;
    Watched run(workload, 4);
    run.finish();
    if (run.starts_from_midpoints > 0) return workload;
  }
  fail("no job has used its midpoints");
}

TEST(Midpoints, AreUsedOnSeveralMachinesAndChangeNoBit) {
  const Workload workload = gradient_of_one_beat();
  const Fingerprint alone = [&] {
    Watched run(workload, 1);
    Fingerprint bits = run.finish();
    EXPECT_EQ(run.starts_from_midpoints, 0);
    return bits;
  }();
  Watched run(workload, 4);
  EXPECT_TRUE(run.finish() == alone);
  EXPECT_GT(run.most_reversals_in_a_row, 2);
}

TEST(Midpoints, AreGivenUpWhereMemoryIsShort) {
  const Workload workload = gradient_of_one_beat();
  const Fingerprint calm = Watched(workload, 1).finish();
  Random random(1);
  Watched run(workload, 4, {.memory_per_node = tight_memory(workload.job, 4, random)});
  EXPECT_TRUE(run.finish() == calm);
  EXPECT_EQ(run.starts_from_midpoints, 0);
}

TEST(Midpoints, AreNotMissedAfterALossInEitherPass) {
  const Workload workload = gradient_of_one_beat();
  const Fingerprint calm = Watched(workload, 1).finish();
  for (int tick = 10; tick < 2 * workload.job.problem.rounds() - 5; tick += 7) {
    Watched run(workload, 4, {.save_every = tick % 2 == 0 ? std::optional(32) : std::nullopt});
    ASSERT_TRUE(run.world.run_until([&] { return run.tick >= tick; }, 1min));
    run.cluster.kill(*std::ranges::find(run.cluster.nodes(), run.last_to_compute, &SimNode::name));
    EXPECT_TRUE(run.finish() == calm) << tick;
  }
}

}  // namespace
}  // namespace adhex::sim
