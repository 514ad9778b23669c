#include <gmock/gmock.h>

#include "model/larchmont.hpp"
#include "saves/checkpoint_plan.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

class Moving : public ::testing::Test, public FakeCluster {
 protected:
  Moving() : FakeCluster({.nodes = 4, .keepers = 1}) { start_of(id); }
  std::size_t blocks_on(const NodeName& node, std::size_t start) {
    const Placement placement = start_of(id, start, 15s).assignment.placement;
    const auto place = std::ranges::find(placement.nodes, node) - placement.nodes.begin();
    return std::ranges::count(placement.node_of_block, place);
  }
  const JobId id = submit(alice, job_taking(60, {4, 4, 4}));
};

TEST_F(Moving, NothingMovesWithoutCause) {
  for (int swing = 0; swing < 20; ++swing) {
    world.host(name(swing % 4)).slowness = swing % 3 == 0 ? 4 : 2;
    world.run_for(swing % 3 == 0 ? 5s : 20s);
    world.host(name(swing % 4)).slowness = 1;
  }
  EXPECT_EQ(stage.starts[id].size(), 1U);
}

TEST_F(Moving, AJobThatSavesNothingOrIsNearlyDoneStays) {
  ask(alice, jobs::ChangeJob{id});
  Job unsaved = job_taking(10, {4, 4, 4});
  unsaved.resources.save_every = 0;
  for (const Job& job : {unsaved, job_taking(1.5, {4, 4, 4})}) {
    const JobId other = submit(alice, job);
    const std::size_t nodes = start_of(other).assignment.placement.nodes.size();
    world.run_for(2s);
    add(name(static_cast<int>(nodes)));
    EXPECT_EQ(wait(other).epoch, 1U);
  }
}

TEST_F(Moving, WorkLeavesASlowNodeOnceAndReturnsWhenItRecovers) {
  world.host("n2").slowness = 4;
  EXPECT_LE(blocks_on("n2", 2), 5U);
  world.run_for(5min);
  EXPECT_EQ(stage.starts[id].size(), 2U);
  world.host("n2").slowness = 1;
  EXPECT_GE(blocks_on("n2", 3), 15U);
}

TEST_F(Moving, WorkSpreadsToANodeThatJoins) {
  add("n4");
  EXPECT_GE(blocks_on("n4", 2), 12U);
}

TEST_F(Moving, ANodeIsDrainedBeforeItCanBeForgotten) {
  using Action = jobs::ChangeNode::Action;
  EXPECT_THROW(ask(admin, jobs::ChangeNode{"n2", Action::forget}), Failure);
  ask(admin, jobs::ChangeNode{"n2", Action::drain});
  EXPECT_EQ(blocks_on("n2", 2), 0U);
  world.run_for(1s);
  ask(admin, jobs::ChangeNode{"n2", Action::forget});
  world.run_for(30s);
  EXPECT_EQ(view("n1").members[2].state, Member::State::left);
  restart("n2");
  world.run_for(1s);
  EXPECT_EQ(view("n1").members[2].state, Member::State::up);
}

TEST_F(Moving, ADrainThatOvertakesAMoveIsNamedAsItsCause) {
  stage.save_every = 1min;
  add("n4");
  world.run_for(30s);
  ask(admin, jobs::ChangeNode{"n2", jobs::ChangeNode::Action::drain});
  const Assignment next = start_of(id, 2).assignment;
  EXPECT_THAT(next.placement.nodes, testing::Not(testing::Contains("n2")));
  EXPECT_EQ(next.interruptions.at(0).cause, "n2 is being drained");
}

TEST_F(Moving, EvenASmallJobLeavesANodeThatDrains) {
  ask(alice, jobs::ChangeJob{id});
  const JobId small = submit(alice, job_taking(25, {1, 1, 1}));
  const NodeName node = start_of(small).assignment.placement.nodes.front();
  ask(admin, jobs::ChangeNode{node, jobs::ChangeNode::Action::drain});
  EXPECT_NE(start_of(small, 2, 10s).assignment.placement.nodes.front(), node);
}

TEST_F(Moving, AKeeperThatARestoreWaitsForCanBeForgottenThoughItHasNoRecord) {
  using Action = jobs::ChangeNode::Action;
  records.replaced = {"n4"};
  EXPECT_THROW(ask(admin, jobs::ChangeNode{"n5", Action::forget}), Failure);
  EXPECT_THROW(ask(admin, jobs::ChangeNode{"n4", Action::drain}), Failure);
  ask(admin, jobs::ChangeNode{"n4", Action::forget});
  restart("n0");
  world.run_for(30s);
  EXPECT_EQ(view("n1").members.at(4).state, Member::State::left);
  add("n4");
  world.run_for(5s);
  EXPECT_EQ(view("n1").members.at(4).state, Member::State::up);
}

/// The fit must move once, after so many `evaluations`, and leave most blocks where they are.
void expect_a_fit_to_give_a_slow_node_less(double slowness, int evaluations) {
  FakeCluster cluster({.nodes = 4, .keepers = 1});
  cluster.world.host("n2").slowness = slowness;
  const JobId id = cluster.submit(alice, as_fit(job_taking(10, {4, 4, 2}), 10));
  const Stage::Start first = cluster.start_of(id);
  const Stage::Start second = cluster.start_of(id, 2, 5min);
  EXPECT_EQ(second.assignment.progress->position.evaluation, evaluations);
  std::map<NodeName, int> arrivals;
  int on_slow = 0;
  for (int block = 0; block < 32; ++block) {
    const NodeName& node = second.assignment.placement.of(block);
    arrivals[node] += node != first.assignment.placement.of(block);
    on_slow += node == "n2";
  }
  EXPECT_LE(on_slow, 6);
  for (const auto& [node, count] : arrivals) EXPECT_LE(count, 2) << node;
  cluster.world.run_for(10min);
  EXPECT_EQ(cluster.stage.starts[id].size(), 2U);
}

TEST(AFit, GivesAMildlySlowNodeLessOnceItsFirstEvaluationIsOver) {
  expect_a_fit_to_give_a_slow_node_less(1.35, 1);
}

TEST(AFit, GivesALaggingNodeLessWithinItsFirstEvaluation) {
  expect_a_fit_to_give_a_slow_node_less(1.8, 0);
}

/// A gradient of a minute on 32 of 33 machines, with moves that take a second and a half.
TEST(ASlowMachine, CostsAMinutesJobUnderFifteenPercentAndOnlyItsBlockMoves) {
  for (const Duration when : {3s, 20s, 45s}) {
    FakeCluster cluster({.nodes = 33});
    cluster.stage.restart_takes = 1500ms;
    cluster.stage.save_every = 2s;
    const JobId id = cluster.submit(alice, job_taking(60, {4, 2, 4}));
    const Stage::Start first = cluster.start_of(id);
    const Placement& before = first.assignment.placement;
    cluster.world.run_for(when);
    cluster.world.host(before.of(5)).slowness = 4;
    cluster.wait(id);
    const double took = seconds(cluster.world.now() - first.time);
    fmt::print("slow after {} s: {:.1f} s\n", seconds(when), took);
    EXPECT_LT(took, 60 * 1.15);
    const Placement after = cluster.start_of(id, 2).assignment.placement;
    for (int block = 0; block < 32; ++block) {
      EXPECT_EQ(after.of(block) != before.of(block), block == 5) << block;
    }
  }
}

/// A gradient of a minute in 64 blocks of a million cells.
Job minute_of_large_blocks() {
  Job job = job_of({4, 4, 4}, {128, 128, 64});
  job.problem.steps *= 60 / estimated_seconds(job, job.problem.blocks.front());
  return job;
}

TEST(ASlowMachine, AtHalfItsSpeedGivesItsPlaceToTheSpare) {
  for (const Duration when : {5s, 20s, 30s, 40s}) {
    FakeCluster cluster({.nodes = 17, .threads = 4});
    cluster.stage.restart_takes = 2s;
    cluster.stage.save_every = 2s;
    const JobId id = cluster.submit(alice, minute_of_large_blocks());
    const Stage::Start first = cluster.start_of(id);
    const double calm = placement::demand_of(first.assignment.job).core_seconds / 64;
    const Placement& before = first.assignment.placement;
    cluster.world.run_for(when);
    cluster.world.host(before.of(5)).slowness = 2;
    EXPECT_EQ(cluster.wait(id).epoch, 2U);
    const double took = seconds(cluster.world.now() - first.time);
    fmt::print("half after {} s: {:.1f} s against {:.1f} s\n", seconds(when), took, calm);
    EXPECT_LT(took, 1.15 * calm);
    const Placement after = cluster.start_of(id, 2).assignment.placement;
    for (int block = 0; block < 64; ++block)
      EXPECT_EQ(after.of(block) != before.of(block), before.of(block) == before.of(5)) << block;
  }
}

TEST(AFirstJob, LeavesOutOneSlowMachineAndGivesAnotherLess) {
  FakeCluster cluster({.nodes = 17, .threads = 4, .tries_speeds = true});
  cluster.world.host("n5").slowness = 3;
  cluster.world.host("n9").slowness = 2;
  cluster.world.run_for(10s);
  const Placement placement =
      cluster.start_of(cluster.submit(alice, minute_of_large_blocks())).assignment.placement;
  std::map<NodeName, int> blocks;
  for (int block = 0; block < 64; ++block) ++blocks[placement.of(block)];
  EXPECT_EQ(blocks["n5"], 0);
  EXPECT_LE(blocks["n9"], 2);
}

/// The nodes of a job that begins as soon as an earlier one ends. `during` runs that one's minute.
std::vector<NodeName> nodes_of_a_later_job(
    const std::function<void(FakeCluster&, const NodeName& node)>& during, NodeName& node) {
  FakeCluster cluster({.nodes = 17, .threads = 4});
  const JobId first = cluster.submit(alice, minute_of_large_blocks());
  node = cluster.start_of(first).assignment.placement.of(5);
  during(cluster, node);
  cluster.ask(alice, jobs::ChangeJob{first});
  return cluster.start_of(cluster.submit(alice, minute_of_large_blocks()))
      .assignment.placement.nodes;
}

TEST(ALaterJob, KeepsAMachineThatHasBeenSlowOnlyForAMoment) {
  NodeName node;
  const auto dip = [](FakeCluster& cluster, const NodeName& name) {
    cluster.world.run_for(40s);
    cluster.world.host(name).slowness = 1.7;
    cluster.world.run_for(4s);
  };
  const std::vector<NodeName> nodes = nodes_of_a_later_job(dip, node);
  EXPECT_THAT(nodes, testing::Contains(node));
}

TEST(ALaterJob, LeavesOutAMachineThatSwingsAboutThreeQuartersOfItsSpeed) {
  NodeName node;
  const auto swing = [](FakeCluster& cluster, const NodeName& name) {
    for (int turn = 0; turn < 12; ++turn) {
      cluster.world.host(name).slowness = turn % 2 == 0 ? 1.7 : 1.1;
      cluster.world.run_for(3500ms);
    }
  };
  const std::vector<NodeName> nodes = nodes_of_a_later_job(swing, node);
  EXPECT_THAT(nodes, testing::Not(testing::Contains(node)));
}

TEST(AFirstJob, OfALargeClusterSoonKnowsItsSlowMachines) {
  FakeCluster cluster({.nodes = 300, .tries_speeds = true});
  cluster.world.host("n105").slowness = 4;
  cluster.world.run_for(5s);
  const JobId id = cluster.submit(alice, job_taking(60, {8, 8, 4}));
  EXPECT_THAT(cluster.start_of(id).assignment.placement.nodes,
              testing::Not(testing::Contains("n105")));
}

TEST(AFirstJob, LeavesOutAMachineWhoseTrialsAreQuickButWhoseHostStealsItsTime) {
  for (const NodeName robbed : {"n3", "n6"}) {
    FakeCluster cluster({.nodes = 10, .keepers = 1, .tries_speeds = true});
    cluster.world.host(robbed).stolen_share = 0.65;
    cluster.world.run_for(30s);
    const JobId id = cluster.submit(alice, job_taking(60, {2, 2, 2}));
    EXPECT_THAT(cluster.start_of(id).assignment.placement.nodes,
                testing::Not(testing::Contains(robbed)));
  }
}

TEST(AWideJob, BlamesALinkOnlyOnceItsFirstSecondsAreOver) {
  FakeCluster cluster({.nodes = 81});
  cluster.stage.duty = 0.3;
  const JobId id = cluster.submit(alice, job_taking(200, {5, 4, 4}));
  const std::vector<NodeName> nodes = cluster.start_of(id).assignment.placement.nodes;
  const auto complain_for = [&](Duration time) {
    for (; time > 0s; time -= 500ms) {
      for (const int witness : {1, 2}) {
        control::send(cluster.world.host(nodes[witness]), cluster.leader(),
                      control::HealthReport{.slow_links = {nodes[3]}});
      }
      cluster.world.run_for(500ms);
    }
  };
  complain_for(10s);
  EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
  complain_for(20s);
  EXPECT_THAT(cluster.start_of(id, 2).assignment.placement.nodes,
              testing::Not(testing::Contains(nodes[3])));
}

TEST(AJobBesideManyTinyOnes, HasTheDiskForAllItsCheckpoints) {
  FakeCluster cluster({.nodes = 2, .threads = 32, .keepers = 1});
  const Job job = job_taking(5, {1, 1, 1});
  for (const char* node : {"n0", "n1"})
    cluster.services(node).free_disk = 12 * footprints(job)[0].disk;
  cluster.world.run_for(12s);
  for (int user = 0; user < 30; ++user)
    cluster.start_of(cluster.submit({std::to_string(user)}, job_of({1, 1, 1}, {8, 8, 8}, 400'000)));
  const saves::CheckpointPlan plan(cluster.start_of(cluster.submit(alice, job)).assignment);
  EXPECT_FALSE(plan.whole().work.advances_again);
}

TEST(SpeedTrials, AreRareAndStopWhileANodeHasBlocks) {
  const auto in_a_minute = [](FakeCluster& cluster) {
    cluster.world.run_for(20s);
    cluster.speed_trials = 0;
    cluster.world.run_for(60s);
    return cluster.speed_trials;
  };
  FakeCluster few({.nodes = 4, .tries_speeds = true});
  EXPECT_NEAR(in_a_minute(few), 4 * 12, 4);
  few.submit(alice, job_taking(200, {2, 2, 1}));
  EXPECT_EQ(in_a_minute(few), 0);
  FakeCluster one({.nodes = 1, .keepers = 1, .tries_speeds = true});
  EXPECT_EQ(in_a_minute(one), 0);
  FakeCluster many({.nodes = 300, .tries_speeds = true});
  EXPECT_LE(in_a_minute(many), 60 * 40);
}

TEST(AOneCoreLeader, OfALargeClusterGetsNoBlocks) {
  FakeCluster cluster({.nodes = 130});
  const JobId id = cluster.submit(alice, job_taking(20, {13, 10, 2}));
  EXPECT_THAT(cluster.start_of(id).assignment.placement.nodes,
              testing::Not(testing::Contains(cluster.leader())));
}

/// A gradient of 47 s whose nodes each hold 4 million cells.
std::size_t epochs_of_large_blocks(double slowness, Duration spell) {
  FakeCluster cluster({.nodes = 9, .threads = 4});
  Job job = job_of({4, 2, 4}, {128, 128, 64});
  job.problem.steps *= 47 / estimated_seconds(job, job.problem.blocks.front());
  const JobId id = cluster.submit(alice, job);
  sim::SimHost& host = cluster.world.host(cluster.start_of(id).assignment.placement.of(5));
  cluster.world.run_for(5s);
  host.slowness = slowness;
  cluster.world.run_for(spell);
  host.slowness = 1;
  return cluster.wait(id).epoch;
}

TEST(LargeBlocks, MoveOnlyForALastingStraggler) {
  EXPECT_EQ(epochs_of_large_blocks(4, 4s), 1U);
  EXPECT_EQ(epochs_of_large_blocks(1.4, 60s), 1U);
  EXPECT_EQ(epochs_of_large_blocks(2.3, 60s), 2U);
  EXPECT_EQ(epochs_of_large_blocks(4, 8s), 2U);
}

TEST(LargeBlocks, SitOutAMildSpell) { EXPECT_EQ(epochs_of_large_blocks(1.7, 20s), 1U); }

TEST(AKeeper, IsNotCalledSlowForWhatEtcdTakesAndIsTheLastToGetWork) {
  FakeCluster cluster({.nodes = 8});
  const JobId few = cluster.submit(alice, job_taking(40, {5, 1, 1}));
  EXPECT_THAT(cluster.start_of(few).assignment.placement.nodes,
              testing::UnorderedElementsAre("n3", "n4", "n5", "n6", "n7"));
  cluster.wait(few);
  for (const char* node : {"n1", "n4"}) cluster.world.host(node).slowness = 2 / 0.85;
  cluster.submit(alice, job_taking(40, {2, 2, 2}));
  cluster.world.run_for(10s);
  const std::vector<NodeStatus> nodes = cluster.ask(admin, jobs::GetCluster{}).nodes;
  EXPECT_EQ(nodes[1].note, "");
  EXPECT_THAT(nodes[4].note, testing::HasSubstr("slow"));
}

/// A long fit on machines whose speeds differ by up to a factor of two. Every 40 s or so one of
/// them falls to between a half and a quarter of its speed, for 5 to 60 s.
class Drift : public FakeCluster {
 public:
  static constexpr int machines = 33;
  Drift(std::uint64_t seed, Duration move_takes, bool movable)
      : FakeCluster({.nodes = machines, .threads = 4}) {
    stage.restart_takes = move_takes;
    Job fit = as_fit(job_taking(150, {8, 4, 4}), 10);
    if (!movable) fit.resources.save_every = 0;
    id_ = submit(alice, fit);
    sim::Random random(seed);
    for (int node = 0; node < machines; ++node) {
      world.host(name(node)).slowness = 1 + random.fraction();
    }
    for (Duration time{}; time < length; time += random.up_to(80s)) {
      double& slowness = world.host(name(random.between(0, machines - 1))).slowness;
      const double factor = 2 + 2 * random.fraction();
      world.after(time, [&slowness, factor] { slowness *= factor; });
      world.after(time + 5s + random.up_to(55s), [&slowness, factor] { slowness /= factor; });
    }
    world.run_for(length);
  }
  double done() { return status(id_).standing.fraction_done; }
  std::size_t moves() { return stage.starts[id_].size() - 1; }

 private:
  static constexpr Duration length = 700s;
  JobId id_ = 0;
};

/// The work done in 700 s against that of a job that never moves, and the number of moves.
std::pair<double, double> mean_of_drifts(Duration move_takes) {
  constexpr int seeds = 3;
  std::pair<double, double> mean;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    Drift moved(seed, move_takes, true);
    mean.first += moved.done() / Drift(seed, move_takes, false).done() / seeds;
    mean.second += static_cast<double>(moved.moves()) / seeds;
  }
  fmt::print("moves of {} s: {:.3f} of the work, in {:.1f} moves\n", seconds(move_takes),
             mean.first, mean.second);
  return mean;
}

TEST(DriftingSpeeds, CheapMovesGain) { EXPECT_GT(mean_of_drifts(2s).first, 1.1); }

TEST(DriftingSpeeds, DearMovesAreSoonGivenUp) {
  const auto [work, moves] = mean_of_drifts(60s);
  EXPECT_GT(work, 0.9);
  EXPECT_LE(moves, 2);
}

}  // namespace
}  // namespace adhex::node
