// Large jobs get machines of their own. See placement/units.hpp.
#include <gmock/gmock.h>

#include <cstdlib>

#include "saves/checkpoint_plan.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::AllOf;
using ::testing::Ge;
using ::testing::Le;

/// A dense gradient of about a minute on its unit.
Job large_job() { return job_taking(20, {4, 4, 4}); }

/// The middle of the memories with which five machines are the job's unit.
std::uint64_t memory_for_five(const Job& job) {
  const control::Demand demand = placement::demand_of(job);
  std::vector<std::uint64_t> memories;
  for (std::uint64_t memory = 64 << 20; memory < 64ULL << 30; memory += memory / 30) {
    if (demand.planner().fewest_machines({memory, 1ULL << 40, 4}, 1) == 5U)
      memories.push_back(memory);
  }
  return memories.at(memories.size() / 2);
}

class Units : public ::testing::Test, public FakeCluster {
 protected:
  explicit Units(int nodes = 17)
      : FakeCluster({.nodes = nodes, .threads = 4, .memory = memory_for_five(large_job())}) {}

  JobId submit_in_turn(int users, int jobs) {
    JobId last = 0;
    for (int job = 0; job < jobs; ++job) last = submit({std::to_string(job % users)}, large_job());
    return last;
  }
  /// The nodes that are up and have no job. None may have two.
  int idle_nodes() {
    int idle = 0;
    for (const NodeStatus& node : ask(admin, jobs::GetCluster{}).nodes) {
      EXPECT_LE(node.jobs.size(), 1U) << node.member.name;
      idle += node.member.state == Member::State::up && node.jobs.empty() ? 1 : 0;
    }
    return idle;
  }
  std::size_t epochs() {
    std::size_t count = 0;
    for (const auto& [id, starts] : stage.starts) count += starts.size();
    return count;
  }
  std::size_t restarts() {
    std::size_t count = 0;
    for (const auto& [id, starts] : stage.starts) count += starts.empty() ? 0 : starts.size() - 1;
    return count;
  }
  static bool recomputes_once(const Stage::Start& start) {
    return !saves::CheckpointPlan(start.assignment).whole().work.advances_again;
  }
};

TEST_F(Units, FortyUsersTakeTurnsOnMachinesOfTheirOwnAndLeaveNoneIdle) {
  const JobId last = submit_in_turn(40, 44);
  world.run_for(5s);
  int looks = 0;
  int idle = 0;
  for (; stage.starts[last].empty(); ++looks) {
    ASSERT_LT(looks, 1000);
    idle += idle_nodes();
    world.run_for(5s);
  }
  EXPECT_LT(idle, looks * 17 / 100);
  for (JobId id = 4; id < last; ++id) {
    ASSERT_EQ(stage.starts[id].size(), 1U) << id;
    const Stage::Start& start = stage.starts[id].front();
    EXPECT_THAT(start.assignment.shares.size(), AllOf(Ge(5U), Le(7U))) << id;
    EXPECT_TRUE(recomputes_once(start)) << id;
    EXPECT_TRUE(id > 40 || start.time >= stage.starts[id - 1].front().time) << id;
  }
}

TEST_F(Units, ADeathTouchesOneJob) {
  submit_in_turn(8, 16);
  for (const JobId id : {2, 7}) {
    start_of(id, 1, 10min);
    world.run_for(10s);
    const std::size_t before = restarts();
    const std::size_t own = stage.starts[id].size();
    const std::vector<NodeName> nodes = status(id).nodes;
    const NodeName lost = *std::ranges::max_element(nodes);
    kill(lost);
    EXPECT_THAT(start_of(id, own + 1, 3s).assignment.placement.nodes, ::testing::IsSubsetOf(nodes));
    world.run_for(20s);
    EXPECT_EQ(restarts(), before + 1);
    EXPECT_EQ(idle_nodes(), 0);
    start_of(submit(alice, job_taking(0.5, {1, 1, 1})), 1, 100ms);
    restart(lost);
  }
}

TEST_F(Units, ALoneJobGivesMachinesBackAtASaveAndTakesThemAgain) {
  const JobId fit = submit(alice, as_fit(large_job(), 50));
  EXPECT_GE(start_of(fit).assignment.shares.size(), 16U);
  world.run_for(10s);
  const JobId id = submit(bob, large_job());
  EXPECT_GE(start_of(id, 1, 3s).assignment.shares.size(), 5U);
  EXPECT_TRUE(start_of(fit, 2, 1s).assignment.progress);
  EXPECT_EQ(idle_nodes(), 0);
  wait(id);
  EXPECT_GE(start_of(fit, 3).assignment.shares.size(), 16U);
}

TEST_F(Units, OfOneUsersSweepGoToAnotherUserNext) {
  submit_in_turn(1, 9);
  start_of(6, 1, 5min);
  const std::size_t before = epochs();
  start_of(submit(alice, large_job()), 1, 5min);
  EXPECT_LE(epochs(), before + 3);
  EXPECT_TRUE(stage.starts[9].empty());
}

TEST_F(Units, FitsOfHoursTakeTurns) {
  for (int user = 0; user < 6; ++user) submit({std::to_string(user)}, as_fit(large_job(), 200));
  for (int minute = 0; minute < 12; ++minute) {
    world.run_for(1min);
    idle_nodes();
  }
  for (JobId id = 1; id <= 6; ++id) EXPECT_GT(status(id).standing.fraction_done, 0.002) << id;
  EXPECT_LT(epochs(), 12U);
}

TEST_F(Units, SurviveANewLeaderWhileAJobWaitsForItsNextTurn) {
  for (int user = 0; user < 4; ++user) submit({std::to_string(user)}, as_fit(large_job(), 200));
  start_of(3, 1, 6min);
  world.run_for(5min + 10s);
  restart(leader());
  for (int look = 0; look < 6; ++look) {
    world.run_for(10s);
    idle_nodes();
  }
  for (JobId id = 1; id <= 4; ++id) {
    if (status(id).nodes.empty()) start_of(id, stage.starts[id].size() + 1, 11min);
  }
}

TEST_F(Units, EachBeatOfALoneJobGetsOne) {
  Job job = large_job();
  job.problem.beats.resize(2);
  const Placement placement = start_of(submit(alice, job)).assignment.placement;
  ASSERT_EQ(placement.teams(64), 2);
  EXPECT_GE(placement.nodes.size(), 15U);
}

TEST(FewBlocks, GetTheMachinesWhoseMemoryTheyNeedHoweverManyThreadsOneHas) {
  const Job job = placement::larchmont_gradient({256, 256, 128}, {2, 2, 1});
  const std::uint64_t memory = placement::demand_of(job).total().least() * 9 / 8;
  FakeCluster cluster({.nodes = 4, .threads = 4, .memory = memory});
  for (int user = 0; user < 3; ++user) cluster.submit({std::to_string(user)}, job);
  for (JobId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(cluster.wait(id, 1h).released);
    for (const Stage::Start& start : cluster.stage.starts[id])
      EXPECT_EQ(start.assignment.shares.size(), 4U) << id;
  }
}

TEST(SmallMachines, RunAsManyBandedJobsAsTheyHaveUnits) {
  const std::uint64_t memory = std::uint64_t{3200} << 20;
  const Job job = placement::larchmont_gradient({512, 512, 256}, {4, 4, 4});
  const control::Demand demand = placement::demand_of(job);
  const auto fewest =
      static_cast<int>(demand.planner().fewest_machines({memory, 1ULL << 40, 1}, 1).value());
  const int unit = fewest + fewest / 10;
  FakeCluster cluster({.nodes = 3 * unit + 1, .memory = memory});
  for (const char* user : {"a", "b", "c"}) cluster.submit({user}, job);
  cluster.world.run_for(10s);
  for (JobId id = 1; id <= 3; ++id) {
    ASSERT_FALSE(cluster.stage.starts[id].empty()) << id;
    const Assignment& last = cluster.stage.starts[id].back().assignment;
    EXPECT_FALSE(saves::CheckpointPlan(last).whole().work.advances_again) << id;
  }
}

TEST(NineMachines, RunTwoJobsWhoseUnitIsJustOverHalfOfThem) {
  FakeCluster cluster({.nodes = 9, .threads = 4, .memory = memory_for_five(large_job())});
  const std::array ids{cluster.submit(alice, large_job()), cluster.submit(bob, large_job())};
  cluster.world.run_for(5s);
  for (const JobId id : ids) EXPECT_THAT(cluster.status(id).nodes.size(), AllOf(Ge(4U), Le(5U)));
}

/// ADHEX_SHARED_NODES=1000 takes a minute or two.
TEST(ManyNodes, RunFortyUsersJobsOnUnitsThroughDeaths) {
  const char* given = std::getenv("ADHEX_SHARED_NODES");  // NOLINT(concurrency-mt-unsafe)
  const int nodes = given == nullptr ? 100 : std::stoi(given);
  const Job job = job_taking(10, {4, 4, nodes / 60 + 1});
  const control::Demand demand = placement::demand_of(job);
  control::Weight all;
  for (const control::Weight& block : demand.blocks) all += block;
  FakeCluster cluster({.nodes = nodes, .memory = 10 * all.ample / nodes});
  for (int user = 0; user < 40; ++user) cluster.submit({std::to_string(user)}, job);
  for (int dead = 0; cluster.stage.starts[40].empty(); ++dead) {
    ASSERT_LT(dead, 30);
    cluster.world.run_for(10s);
    for (const NodeStatus& node : cluster.ask(admin, jobs::GetCluster{}).nodes)
      EXPECT_LE(node.jobs.size(), 1U) << node.member.name;
    cluster.kill(FakeCluster::name(10 + 3 * dead));
  }
  EXPECT_TRUE(cluster.wait(40).released);
}

}  // namespace
}  // namespace adhex::node
