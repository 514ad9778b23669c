// A crash costs at most the cell-steps that were computed since the last saved step. In reverse,
// one segment's recomputation may count among them. The bits and the receipt never change.
#include <gtest/gtest.h>

#include <random>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "protocol/footprint.hpp"
#include "saves/checkpoint_plan.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

using namespace std::chrono_literals;
using Nodes = std::vector<std::uint32_t>;

/// Six blocks on three nodes. The fourth is a spare.
constexpr int nodes = 4;
const Nodes at_first{0, 0, 3, 3, 2, 2};
const Nodes on_the_spare{0, 0, 1, 1, 2, 2};
const Nodes on_the_others{0, 0, 0, 2, 2, 2};

Scene scene_of(std::optional<int> save_every, JobKind kind = JobKind::gradient) {
  return {.grid = {{9, 8, 6}, {0.25, 0.27, 0.23}},
          .blocks = {3, 2, 1},
          .steps = 300,
          .kind = kind,
          .resources = {.save_every = save_every}};
}

enum class Room : std::uint8_t { ample, little_memory, small_disks, no_spare };

/// Slow enough that a report can tell each round.
class Trial : public Rig {
 public:
  explicit Trial(const Scene& scene, Room room = Room::ample, std::uint64_t seed = 1)
      : Rig(cut(scene), nodes, seed) {
    for (int node = 0; node < nodes; ++node) world.host(fmt::format("n{}", node)).slowness = 5000;
    const Footprint block = largest_footprint();
    const std::uint64_t least = block.fixed + block.per_slot + block.per_taped_round;
    const std::uint64_t uncoded = block.ample - block.pasts;
    if (room == Room::little_memory) memory = (3 * least + uncoded) / 2;
    if (room == Room::no_spare) most_memory = memory = 3 * (least + uncoded) / 2;
    if (room == Room::small_disks) disk = 0;
    sweep::round_observer() = [this](const sweep::ComputedRound& round) {
      cell_rounds_[round.tick] += round.cells.owned_count();
      segment_ = round.beat.shape.segments.length;
    };
    assign(at_first);
  }
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() override { sweep::round_observer() = {}; }

  void run_to(Phase phase, int step) {
    run([&] {
      const Position at = standing().position;
      return at.phase == phase && (phase == Phase::forward ? at.step >= step : at.step <= step);
    });
  }

  /// Adds to what the promise allows this run to compute twice.
  void lose_node_3() {
    const Position saved = progress ? progress->position : Position();
    const int round = saved.step / job.problem.round_steps;
    const bool reverse = saved.phase == Phase::reverse;
    restart(3);
    assign(most_memory == 0 ? on_the_spare : on_the_others);
    run([&] { return standing().position.phase != Phase::loading; });
    allowed += rounds_from(reverse ? 2 * job.problem.rounds() - round : round);
    allowed += reverse ? segment_ : 0;
    computed_ += rounds_from(0);
    cell_rounds_.clear();
  }

  bool ends_like(const Outcome& clean) {
    run();
    return outcome && outcome->digest == clean.digest && outcome->receipt == clean.receipt &&
           troubles.empty();
  }

  double computed() const { return computed_ + rounds_from(0); }
  double rounds_of(double cell_rounds) const {
    std::uint64_t cells = 0;
    for (const model::BlockInfo& block : job.problem.blocks) cells += block.cells;
    return cell_rounds / static_cast<double>(cells);
  }

  double allowed = 0;  ///< In rounds of all blocks.

 private:
  double rounds_from(int tick) const {
    double sum = 0;
    for (auto at = cell_rounds_.lower_bound(tick); at != cell_rounds_.end(); ++at) {
      sum += static_cast<double>(at->second);
    }
    return rounds_of(sum);
  }

  std::map<int, std::uint64_t> cell_rounds_;  ///< Of this epoch, by tick.
  double computed_ = 0;
  int segment_ = 0;
};

struct Calm {
  Outcome outcome;
  double computed = 0;
};

Calm run_calmly(const Scene& scene, Room room) {
  Trial run(scene, room);
  run.run();
  return {run.outcome.value(), run.computed()};
}

/// The rounds by which the run passes the bound, once it has ended.
double excess(Trial& run, const Calm& calm) {
  EXPECT_TRUE(run.ends_like(calm.outcome));
  const double redone = run.computed() - calm.computed;
  double reported = 0;
  for (const Recovery& recovery : run.outcome.value_or(Outcome()).recoveries) {
    reported += run.rounds_of(static_cast<double>(recovery.redone_cell_steps)) / 2;
  }
  const auto faults = static_cast<double>(run.outcome.value_or(Outcome()).recoveries.size());
  // The lost node's own work is estimated, and it may be a round of each pass from its neighbours.
  EXPECT_NEAR(reported, std::max(redone, 0.0), 2 * faults) << "rounds reported as redone";
  return redone - run.allowed;
}

constexpr double rounding = 1e-9;

TEST(LostWork, IsWithinTheBoundWhereverANodeIsLost) {
  int recomputes_twice = 0;
  for (const Room room : {Room::ample, Room::little_memory, Room::small_disks, Room::no_spare}) {
    for (const std::optional<int> save_every : {std::optional(22), {62}, {}}) {
      const Calm calm = run_calmly(scene_of(save_every), room);
      recomputes_twice += calm.computed > 3 * 150 ? 1 : 0;
      for (const Phase phase : {Phase::forward, Phase::reverse}) {
        for (const int step : {290, 201, 60}) {
          Trial run(scene_of(save_every), room);
          run.run_to(phase, step);
          run.lose_node_3();
          EXPECT_LE(excess(run, calm), rounding) << step << " of phase " << static_cast<int>(phase);
        }
      }
    }
  }
  EXPECT_GE(recomputes_twice, 3);
}

TEST(LostWork, IsWithinTheBoundUnderRepeatedFaults) {
  for (std::uint64_t seed = 0; seed < 18; ++seed) {
    const Scene scene = scene_of(seed % 2 == 0 ? std::optional(14) : std::nullopt,
                                 seed < 3 ? JobKind::forward : JobKind::gradient);
    const auto room = static_cast<Room>(seed % 3);
    const Calm calm = run_calmly(scene, room);
    std::mt19937_64 random(seed);
    Trial run(scene, room, seed);
    for (int fault = 0; fault < 8; ++fault) {
      const Duration until =
          run.world.now() + Duration(random() % (fault % 2 == 0 ? 15'000'000 : 1'500'000));
      run.run([&] { return run.world.now() > until; });
      if (run.outcome) break;
      run.lose_node_3();
    }
    EXPECT_LE(excess(run, calm), rounding) << seed;
  }
}

TEST(LostWork, IsReportedTrulyWhenTheLeaderIsLostToo) {
  const Calm calm = run_calmly(scene_of(22), Room::ample);
  Trial run(scene_of(22));
  run.has_new_leader = true;
  for (const Phase phase : {Phase::forward, Phase::reverse}) {
    run.run_to(phase, 201);
    run.lose_node_3();
  }
  EXPECT_LE(excess(run, calm), rounding);
}

TEST(LostWork, TheSurvivorsTellWhereTheJobStoodWhenTheLeaderIsLostToo) {
  Trial run(scene_of(200));
  run.has_new_leader = true;
  run.run_to(Phase::forward, 260);
  const int step = run.standing().position.step;
  run.lose_node_3();
  run.run();
  const Recovery& recovery = run.outcome.value().recoveries.at(0);
  EXPECT_FALSE(recovery.is_unlocated);
  EXPECT_EQ(recovery.position.phase, Phase::forward);
  EXPECT_NEAR(recovery.position.step, step, 8);

  Trial wiped(scene_of(200));
  wiped.has_new_leader = true;
  wiped.run_to(Phase::forward, 260);
  for (int node = 0; node < nodes; ++node) wiped.restart(node);
  wiped.assign(at_first);
  wiped.run();
  EXPECT_TRUE(wiped.outcome.value().recoveries.at(0).is_unlocated);
}

// A fault's place is the last that the driver told, so that must not go back as a beat ends.
TEST(LostWork, TheJobsPlaceNeverGoesBackInACalmRun) {
  for (const JobKind kind : {JobKind::forward, JobKind::gradient, JobKind::fit}) {
    Scene scene = scene_of(200, kind);
    scene.beats = 2;
    scene.round_steps = 4;
    scene.sleeps = true;  // A gradient's size is then judged after its last beat.
    Trial run(scene);
    Position furthest;
    int falls = 0;
    run.run([&] {
      if (run.outcome) return true;
      const Position at = run.standing().position;
      falls += saves::comes_before(at, furthest) ? 1 : 0;
      furthest = at;
      return false;
    });
    EXPECT_EQ(falls, 0) << static_cast<int>(kind);
  }
}

TEST(LostWork, WhatAnEpochWithLittleMemoryOnlyPlannedIsNotReported) {
  const Calm calm = run_calmly(scene_of(22), Room::ample);
  for (const int last_step : {34, 80}) {  // Before that epoch's first save, and after it.
    Trial run(scene_of(22));
    run.run_to(Phase::forward, 30);
    const std::uint64_t ample = std::exchange(run.memory, 2 * run.largest_footprint().least());
    run.lose_node_3();
    run.run_to(Phase::forward, last_step);
    run.memory = ample;
    run.lose_node_3();
    excess(run, calm);
  }
}

TEST(LostWork, AFitsLastRunIsNotReportedAsAGradient) {
  const Scene scene = scene_of({}, JobKind::fit);
  const Calm calm = run_calmly(scene, Room::ample);
  Trial run(scene);
  run.run([&] {
    const Position at = run.standing().position;
    return at.evaluation == calm.outcome.history.back().evaluations && at.step > 100;
  });
  run.lose_node_3();
  ASSERT_TRUE(run.ends_like(calm.outcome));
  const auto reported = static_cast<double>(run.outcome->recoveries.at(0).redone_cell_steps);
  EXPECT_NEAR(run.rounds_of(reported) / 2, run.computed() - calm.computed, 2);
}

TEST(LostWork, TheseTestsSeeASaveWithoutItsCheckpoints) {
  const Calm calm = run_calmly(scene_of(22), Room::ample);
  const PlantBug plant("save-drops-checkpoints");
  for (const Phase phase : {Phase::forward, Phase::reverse}) {
    Trial run(scene_of(22));
    run.run_to(phase, 201);
    run.lose_node_3();
    EXPECT_GT(excess(run, calm), 20);
  }
}

TEST(LostWork, SurvivorsWithFullDisksKeepTheSchedule) {
  const Calm calm = run_calmly(scene_of(22), Room::ample);
  Trial run(scene_of(22));
  run.run_to(Phase::forward, 100);
  run.disk = 0;
  run.lose_node_3();
  EXPECT_LE(excess(run, calm), rounding);
}

TEST(LostWork, SurvivorsWithLessMemoryUseTheSavedCheckpoints) {
  const Calm calm = run_calmly(scene_of(22), Room::ample);
  Trial run(scene_of(22));
  run.run_to(Phase::reverse, 280);
  const Footprint block = run.largest_footprint();
  run.memory = 2 * (block.fixed + block.per_slot +
                    preferred_segments(run.job).length * block.per_taped_round);
  ASSERT_LT(run.memory, 2 * block.ample);
  run.lose_node_3();
  EXPECT_LE(excess(run, calm), rounding);
}

}  // namespace
}  // namespace adhex::testing
