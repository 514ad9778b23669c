#include <gmock/gmock.h>

#include "placement/occupancy.hpp"
#include "saves/checkpoint_plan.hpp"
#include "saves/job_state.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using placement::larchmont_gradient;
using ::testing::HasSubstr;

const Job small_job = job_taking(0.5, {1, 1, 1});

/// Memory for this many of the job's blocks, at the least.
std::uint64_t room_for(double blocks, const Job& job) {
  const control::Weight largest =
      std::ranges::max(placement::demand_of(job).blocks, {}, &control::Weight::least);
  return static_cast<std::uint64_t>(blocks * static_cast<double>(largest.least()));
}

TEST(Sharing, ASweepWaitsItsTurnWhileOthersAndSmallJobsStartAtOnce) {
  FakeCluster cluster({.nodes = 8});
  for (int job = 0; job < 25; ++job) cluster.submit(alice, job_taking(60, {4, 1, 1}));
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.ask(alice, jobs::GetCluster{}).queues.at(0).running, 8U);
  const JobStatus waiting = cluster.status(11);
  EXPECT_EQ(waiting.place_in_line, 3U);
  EXPECT_NEAR(waiting.expected_start.value(), 238, 10);

  cluster.start_of(cluster.submit(bob, job_taking(60, {8, 1, 1})), 1, 100ms);
  cluster.start_of(cluster.submit(alice, small_job, "/other"), 1, 100ms);
  EXPECT_TRUE(cluster.wait(25, 20min).released);
}

TEST(Sharing, AUsersBurstOfTinyJobsStartsAtOnceOnAFullCluster) {
  FakeCluster cluster({.nodes = 4});
  for (int user = 0; user < 4; ++user)
    cluster.submit({std::to_string(user)}, job_taking(99, {1, 1, 1}));
  for (int job = 0; job < 8; ++job) cluster.start_of(cluster.submit(alice, small_job), 1, 100ms);
  EXPECT_THAT(cluster.status(cluster.submit(alice, small_job)).waits_for, HasSubstr("its turn"));
}

TEST(Sharing, ASmallJobTakesOneNodeIfAllAreBusy) {
  FakeCluster cluster({.nodes = 3});
  cluster.start_of(cluster.submit(alice, job_taking(500, {3, 1, 1})));
  const JobId id = cluster.submit(bob, job_taking(1, {3, 1, 1}));
  EXPECT_EQ(cluster.start_of(id, 1, 100ms).assignment.shares.size(), 1U);
}

TEST(Sharing, ASmallJobKeepsOffANodeThatIsInDoubt) {
  FakeCluster cluster({.nodes = 4});
  cluster.world.host("n3").pause();
  cluster.world.run_for(1100ms);
  const JobId id = cluster.submit(alice, small_job);
  EXPECT_NE(cluster.start_of(id, 1, 100ms).assignment.placement.of(0), "n3");
}

TEST(Sharing, AJobThatBeganInACrowdGrowsToItsShareBesideAnEndlessSweep) {
  FakeCluster cluster({.nodes = 16});
  for (int job = 0; job < 200; ++job) cluster.submit(alice, job_taking(40 + job % 9, {2, 1, 1}));
  for (int user = 0; user < 6; ++user)
    cluster.submit({std::to_string(user)}, job_taking(20, {2, 1, 1}));
  cluster.world.run_for(2s);
  const JobId id = cluster.submit(bob, job_taking(1000, {4, 4, 2}));
  EXPECT_LE(cluster.start_of(id).assignment.placement.nodes.size(), 5U);
  cluster.world.run_for(5min);
  const double before = cluster.status(id).standing.fraction_done;
  cluster.world.run_for(100s);
  const double threads = (cluster.status(id).standing.fraction_done - before) * 32 * 1000 / 100;
  EXPECT_NEAR(threads, 8, 2.7);
}

TEST(Sharing, ALargeJobThatWaitsForMemoryIsNotStarvedBySmallerOnes) {
  const Job large = job_taking(20, {4, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.2, large)});
  const auto submit_others = [&](int count) {
    for (int job = 0; job < count; ++job) cluster.submit(bob, job_taking(5 + job % 7, {1, 1, 1}));
  };
  submit_others(4);
  const JobId id = cluster.submit(alice, large);
  submit_others(50);
  EXPECT_THAT(cluster.status(id).waits_for, HasSubstr("memory"));
  cluster.start_of(id, 1, 10s);
}

/// Its memory is fixed, so it has none to give up.
Job forward_run(double block_seconds, int blocks) {
  Job job = job_of({blocks, 1, 1});
  job.kind = JobKind::forward;
  job.problem.steps *= block_seconds / estimated_seconds(job, job.problem.blocks.front());
  return job;
}

/// It can't give up its turn.
Job unsaved(Job job) {
  job.resources.save_every = 0;
  return job;
}

/// Three nodes, of which `wide_` needs all the memory but for `spare` blocks on each.
class Passing : public ::testing::Test {
 protected:
  Layout layout(double spare = 0, std::uint64_t seed = 1) const {
    return {.nodes = 3, .memory = room_for(4.1 + spare, wide_), .seed = seed};
  }
  /// Two jobs of Alice's, which need a fourth node.
  static void submit_for_a_lost_node(FakeCluster& cluster) {
    cluster.add("lost");
    cluster.world.run_for(5s);
    cluster.kill("lost");
    cluster.world.run_for(10s);
    for (int job = 0; job < 2; ++job) {
      const JobId id = cluster.submit(alice, forward_run(40, 16), "/first");
      EXPECT_THAT(cluster.wait(id, 2s).waits_for, HasSubstr("too few are up"));
    }
  }
  const Job wide_ = forward_run(0.1, 12);
  const Job tiny_ = forward_run(0.1, 1);
};

TEST_F(Passing, EndsHoweverWrongTheEstimatesAre) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    FakeCluster cluster(layout(0, seed));
    const int estimate = 20 + static_cast<int>(cluster.world.random.below(20));
    const int slowness = 2 + static_cast<int>(cluster.world.random.below(3));
    for (const char* node : {"n0", "n1", "n2"}) cluster.world.host(node).slowness = slowness;
    const Duration each = estimate * slowness * 1s;
    for (int job = 0; job < 3; ++job) {
      cluster.submit(bob, forward_run(estimate, 1));
      cluster.world.run_for(each / 4);
    }
    const JobId id = cluster.submit(alice, wide_);
    for (int job = 0; job < 30; ++job)
      cluster.submit(bob, forward_run(estimate, 1), fmt::format("/{}", job % seed));
    EXPECT_NO_THROW(cluster.start_of(id, 1, 3 * each)) << seed;
  }
}

TEST_F(Passing, EndsForASweepThatWasSubmittedFirst) {
  FakeCluster cluster(layout());
  for (const char* node : {"n0", "n1", "n2"}) cluster.world.host(node).slowness = 8;
  for (int job = 0; job < 40; ++job) cluster.submit(bob, forward_run(35 + 7 * job % 20, 1));
  cluster.world.run_for(8 * 60s);
  cluster.start_of(cluster.submit(alice, wide_), 1, 2 * 8 * 55s);
}

TEST_F(Passing, EndsForAJobBehindOthersThatLackNodes) {
  for (const auto& passer : {alice, bob}) {
    FakeCluster cluster(layout());
    submit_for_a_lost_node(cluster);
    for (const char* node : {"n0", "n1", "n2"}) cluster.world.host(node).slowness = 2;
    for (int job = 0; job < 3; ++job) {
      cluster.submit(passer, forward_run(40, 1));
      cluster.world.run_for(20s);
    }
    const JobId id = cluster.submit(alice, forward_run(40, 12), "/second");
    for (int job = 0; job < 12; ++job) {
      cluster.submit(passer, forward_run(40, 1), fmt::format("/{}", job));
      cluster.world.run_for(30s);
    }
    EXPECT_NO_THROW(cluster.start_of(id, 1, 1s)) << passer.name;
  }
}

TEST_F(Passing, IsNoRightOfAUserWhoseFirstJobsLackNodes) {
  FakeCluster cluster(layout());
  submit_for_a_lost_node(cluster);
  for (int job = 0; job < 4; ++job) cluster.submit(alice, forward_run(10, 12));
  const JobId last = cluster.submit(alice, forward_run(10, 12));
  cluster.start_of(cluster.submit(bob, forward_run(10, 12)), 1, 10min);
  EXPECT_EQ(cluster.status(last).summary.state, JobState::queued);
}

TEST_F(Passing, IsNotProlongedByALongJobThatIsNotInTheWay) {
  FakeCluster cluster(layout());
  cluster.start_of(cluster.submit({"cy"}, unsaved(forward_run(5000, 1))));
  for (int job = 0; job < 2; ++job) {
    cluster.start_of(cluster.submit(bob, forward_run(40, 1)));
    cluster.world.run_for(15s);
  }
  const JobId id = cluster.submit(alice, forward_run(0.1, 11));
  for (int job = 0; job < 30; ++job) cluster.submit(bob, forward_run(40, 1));
  cluster.start_of(id, 1, 80s);
}

TEST_F(Passing, IsOpenToTheUsersOtherQueues) {
  for (const double seconds : {0.1, 40.0}) {
    FakeCluster cluster(layout());
    cluster.start_of(cluster.submit(alice, unsaved(forward_run(5000, 1))));
    cluster.submit(bob, forward_run(seconds, 12), "/wide");
    const JobId behind = cluster.submit(bob, forward_run(seconds, 1), "/wide");
    cluster.start_of(cluster.submit(bob, forward_run(seconds, 1), "/narrow"), 1, 1s);
    EXPECT_EQ(cluster.status(behind).waits_for, "job 2 to start");
  }
}

TEST_F(Passing, IsOpenToSmallJobsWhileALargeOneOnlySeemsToBeDone) {
  FakeCluster cluster(layout());
  cluster.stage.seem_done = {cluster.submit(alice, unsaved(forward_run(5000, 1)))};
  cluster.submit(bob, wide_);
  cluster.world.run_for(10s);
  cluster.start_of(cluster.submit({"cy"}, tiny_), 1, 1s);
}

TEST_F(Passing, IsOpenToLongJobsAsFarAsTheyLeaveTheWaitingOneItsMemory) {
  FakeCluster cluster(layout());
  cluster.memories["small"] = room_for(1.02, tiny_);  // Too little for a block with ghosts.
  cluster.start_of(cluster.submit(alice, forward_run(100, 3)));
  cluster.add("small");
  cluster.world.run_for(5s);
  const JobId id = cluster.submit(bob, wide_);
  const JobId harmless = cluster.submit({"cy"}, forward_run(5000, 1));
  cluster.submit({"dee"}, forward_run(5000, 1));
  cluster.start_of(harmless, 1, 1s);
  cluster.start_of(id, 1, 100s);
}

TEST(Turns, FitsThatMadeWayForAShortJobGoOnAtFullSpeedBeforeALaterFitStarts) {
  Job fit = as_fit(job_taking(2, {3, 1, 1}), 3000);
  const Job gradient = job_taking(1, {18, 1, 1});
  FakeCluster cluster({.nodes = 3, .memory = room_for(2.4, fit) + room_for(6, gradient)});
  fit.resources.memory_per_node = room_for(2.5, fit);
  const JobId id = cluster.submit(alice, fit);
  const Assignment first = cluster.start_of(id).assignment;
  const JobId brief = cluster.submit({"cy"}, gradient);
  const JobId later = cluster.submit({"cy"}, fit);
  cluster.start_of(brief, 1, 3s);
  cluster.wait(brief);
  cluster.world.run_for(1min);
  EXPECT_EQ(cluster.status(id).waits_for, "");
  for (const JobId job : {id, later}) {
    for (const Stage::Start& start : cluster.stage.starts[job])
      EXPECT_EQ(start.assignment.shares[0].memory, first.shares[0].memory) << job;
  }
}

TEST(Turns, ALongJobMakesWayAtOnceForAShortOneAndAfterAWhileForOneAsLong) {
  const Job job = job_taking(1000, {4, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(3, job)});
  const Assignment first = cluster.start_of(cluster.submit(alice, job)).assignment;
  EXPECT_GT(first.shares[0].memory, room_for(2.5, job));
  EXPECT_LT(first.shares[0].memory, room_for(2.8, job)) << "some is left for small jobs";
  const JobId brief = cluster.submit(bob, job_taking(20, {4, 1, 1}));
  cluster.start_of(brief, 1, 3s);
  EXPECT_THAT(cluster.status(1).nodes, ::testing::IsEmpty());
  EXPECT_THAT(cluster.start_of(1, 2).assignment.interruptions.at(0).cause, HasSubstr("its turn"));

  const JobId as_long = cluster.submit(bob, job);
  cluster.world.run_for(4min);
  EXPECT_THAT(cluster.status(as_long).waits_for, HasSubstr("other jobs hold"));
  cluster.start_of(as_long, 1, 70s);
  for (const JobId id : {JobId{1}, as_long}) EXPECT_TRUE(cluster.wait(id, 3h).released);
}

TEST(Turns, ASmallJobGetsTheMemoryThatWasFreedForItThoughLargeOnesAreAheadInLine) {
  const Job job = job_taking(1000, {4, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.5, job)});
  for (const char* user : {"a", "b", "c", "d"}) cluster.submit({user}, job);
  cluster.world.run_for(5s);
  const JobId small = cluster.submit({"d"}, job_taking(5, {4, 1, 1}), "/other");
  cluster.start_of(small, 1, 3s);
  for (const JobId waiting : {2, 3, 4}) EXPECT_EQ(cluster.stage.starts[waiting].size(), 0U);
}

TEST(Turns, AJobIsNotRestartedOverAndOverForAMachineThatLacksTheMemory) {
  const Job job = job_taking(1000, {6, 1, 1});
  FakeCluster cluster({.nodes = 3, .memory = room_for(4.2, job)});
  cluster.memories["n2"] = room_for(0.5, job);
  cluster.restart("n2");
  cluster.world.run_for(10s);
  const JobId id = cluster.submit(alice, job);
  ASSERT_EQ(cluster.start_of(id).assignment.shares.size(), 2U);
  cluster.submit(bob, job);
  cluster.world.run_for(2min);
  EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
}

/// The typical machine would hold the whole job, but those are another's for good.
TEST(Turns, AJobIsNotStoppedToGiveBackMachinesThatItNeeds) {
  const Job job = job_taking(1000, {6, 1, 1});
  FakeCluster cluster({.nodes = 4});
  cluster.start_of(cluster.submit(admin, unsaved(job_taking(1000, {4, 1, 1}))));
  for (const NodeName name : {"n4", "n5", "n6"}) {
    cluster.memories[name] = placement::demand_of(job).total().ample / 4;
    cluster.add(name);
  }
  cluster.world.run_for(10s);
  const JobId id = cluster.submit(alice, job);
  ASSERT_EQ(cluster.start_of(id).assignment.shares.size(), 3U);
  cluster.submit(bob, job);
  cluster.world.run_for(2min);
  EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
}

TEST(Sharing, ASmallJobStaysSmallWhileItLacksThreadsButNotForEver) {
  const auto is_small_after = [](Duration time, float busy) {
    placement::LiveJob live;
    live.demand = placement::demand_of(small_job);
    live.run.active = true;
    live.run.seconds = 0;
    live.run.shares = {{.threads = 2}};
    live.standing.busy = {busy};
    live.age(time);
    return placement::is_small(live);
  };
  EXPECT_FALSE(is_small_after(40s, 0.5));
  EXPECT_TRUE(is_small_after(100s, 0.1F));
  EXPECT_FALSE(is_small_after(200s, 0.1F));
  EXPECT_FALSE(is_small_after(6min, 0));
}

TEST(Sharing, ASmallJobStaysSmallUnderANewLeaderThatLearnsItsAge) {
  placement::LiveJob live;
  live.demand = placement::demand_of(small_job);
  live.run.seconds = 100;
  EXPECT_TRUE(placement::is_small(live));
}

TEST(Turns, AJobThatWaitsForAMachineWithItsInputGivesUpItsOwn) {
  const Job job = job_taking(100, {4, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.5, job)});
  cluster.stage.lack = Lack::awaited;
  const JobId hers = cluster.submit(alice, job);
  cluster.world.run_for(15s);
  const JobId his = cluster.submit(bob, job);
  cluster.start_of(his, 1, 1s);
  cluster.stage.lack = Lack::none;
  EXPECT_EQ(cluster.wait(his).epoch, 1U);
  EXPECT_TRUE(cluster.wait(hers).released);
}

TEST(Turns, ALongJobThatNeverSavesLeavesMemoryForSmallOnes) {
  const Job job = unsaved(job_taking(5000, {4, 1, 1}));
  FakeCluster cluster({.nodes = 4, .memory = room_for(7, job)});
  cluster.start_of(cluster.submit(alice, job));
  cluster.start_of(cluster.submit(bob, job_taking(1, {8, 1, 1})), 1, 1s);
  EXPECT_EQ(cluster.status(1).epoch, 1U);
}

TEST(Turns, AUserGetsAShareOfMachinesThatAnothersLongJobsHold) {
  FakeCluster cluster({.nodes = 8});
  for (int job = 0; job < 8; ++job) cluster.submit(alice, job_taking(9000, {1, 1, 1}));
  const JobId id = cluster.submit(bob, job_taking(1000, {8, 1, 1}));
  cluster.world.run_for(10s);
  EXPECT_EQ(cluster.status(id).nodes.size(), 4U);
  cluster.ask(bob, jobs::ChangeJob{id});
  cluster.world.run_for(1s);
  for (JobId hers = 1; hers <= 8; ++hers) EXPECT_EQ(cluster.status(hers).waits_for, "");
}

TEST(Sharing, ASmallJobGetsSpareMemoryThoughAnotherWaitsForMore) {
  const Job job = job_taking(1000, {4, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(3.5, job)});
  cluster.start_of(cluster.submit(alice, job));
  const JobId wide = cluster.submit(bob, job_taking(1000, {12, 1, 1}));
  cluster.world.run_for(5s);
  EXPECT_THAT(cluster.status(wide).waits_for, HasSubstr("other jobs hold"));
  const JobId small = cluster.submit(admin, job_taking(6, {4, 1, 1}));
  cluster.world.run_for(1min);
  EXPECT_TRUE(cluster.status(small).released);
}

TEST(Sharing, AJobThatLacksALostCopyHoldsUpNoOtherAndGoesOnWhenThatReturns) {
  for (const bool is_busy : {false, true}) {
    const Job job = job_taking(100, {4, 1, 1});
    FakeCluster cluster({.nodes = 4, .memory = room_for(1.5, job)});
    const JobId hers = cluster.submit(alice, job);
    cluster.world.run_for(5s);
    cluster.stage.restart_takes = 2s;
    cluster.stage.stranded = {hers};
    cluster.stage.on_one_machine = {hers};
    cluster.stage.their_copies = 0;
    cluster.world.run_for(5s);
    const JobId his = cluster.submit(bob, job);
    JobId last = his;
    for (int more = 0; is_busy && more < 100; ++more) last = cluster.submit(bob, job);
    cluster.start_of(his, 1, 3s);
    for (int look = 0; look < 1200; ++look) {
      ASSERT_EQ(cluster.status(hers).summary.state, JobState::refused);
      cluster.world.run_for(100ms);
    }
    EXPECT_TRUE(cluster.status(his).released);
    EXPECT_EQ(cluster.status(hers).epoch, is_busy ? 1U : 2U);

    cluster.stage.stranded.clear();
    cluster.stage.on_one_machine.clear();
    cluster.world.run_for(4min);  // For the job of his that is running, and then hers.
    const JobStatus status = cluster.status(hers);
    EXPECT_EQ(status.summary.state, JobState::done)
        << is_busy << ": epoch " << status.epoch << ", " << status.standing.fraction_done
        << " done; " << status.waits_for;
    EXPECT_NE(cluster.status(last).released, is_busy);
  }
}

TEST(Sharing, SuchAJobWaitsOnlyForWhatItCannotComputeAgain) {
  for (const bool is_checkpoint : {false, true}) {
    const Job job = as_fit(job_taking(100, {4, 1, 1}), 10);
    FakeCluster cluster({.nodes = 4, .memory = room_for(1.5, job)});
    cluster.stage.save_every = 1h;
    const JobId hers = cluster.submit(alice, job);
    const Assignment first = cluster.start_of(hers).assignment;
    const ItemId lost{hers, first.epoch, 1, is_checkpoint ? "state.32" : "point.sigma_l.7"};
    Progress save{first.epoch, 1};
    save.manifest = {{lost}, {{first.epoch, first.placement}}};
    cluster.services(first.placement.nodes.front()).leadership->record(hers, save, [] {});
    cluster.world.run_for(1s);
    cluster.stage.stranded = {hers};
    cluster.stage.on_one_machine = {0};
    cluster.stage.items_on_one_machine = {lost};
    cluster.stage.their_copies = 0;
    cluster.world.run_for(5s);
    for (int more = 0; more < 100; ++more) cluster.submit(bob, job);
    cluster.world.run_for(20s);
    ASSERT_EQ(cluster.status(hers).summary.state, JobState::refused);

    cluster.stage.stranded.clear();
    cluster.stage.on_one_machine.clear();
    cluster.world.run_for(10s);
    EXPECT_EQ(cluster.status(hers).summary.state == JobState::refused, !is_checkpoint);
  }
}

TEST(Sharing, SuchAJobGoesOnThoughItsLastSaveWasNeverShown) {
  const Job job = as_fit(job_taking(100, {1, 1, 1}), 10);
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.5, job)});
  cluster.stage.save_every = 1h;
  const JobId hers = cluster.submit(alice, job);
  const Assignment first = cluster.start_of(hers).assignment;
  const NodeName driver = first.placement.nodes.front();
  const ItemId checkpoint{hers, first.epoch, 1, "state.32"};
  const ItemId point{hers, first.epoch, 1, "point.sigma_l.7"};
  cluster.stage.items_on_one_machine = {checkpoint, point};
  cluster.stage.their_copies = 0;
  cluster.restart(driver == "n3" ? (cluster.leader() == "n2" ? "n1" : "n2") : "n3");
  cluster.world.run_for(5s);
  Progress save{first.epoch, 1};
  save.manifest = {{checkpoint, point}, {{first.epoch, first.placement}}};
  cluster.services(driver).leadership->record(hers, save, [] {});
  cluster.world.run_for(1s);
  cluster.stage.stranded = {hers};
  cluster.world.run_for(5s);
  for (int more = 0; more < 100; ++more) cluster.submit(bob, job);
  cluster.world.run_for(20s);
  ASSERT_EQ(cluster.status(hers).summary.state, JobState::refused);

  cluster.stage.stranded.clear();
  cluster.stage.items_on_one_machine = {checkpoint};
  cluster.world.run_for(10s);
  EXPECT_NE(cluster.status(hers).summary.state, JobState::refused);
}

TEST(Sharing, AJobLeavesADrainingNodeForAnothersSpareMemory) {
  const Job job = job_taking(1000, {1, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(6, job)});
  const NodeName node = cluster.start_of(cluster.submit(bob, job)).assignment.placement.of(0);
  for (int more = 0; more < 3; ++more) cluster.start_of(cluster.submit(alice, as_fit(job, 100)));
  cluster.ask(admin, jobs::ChangeNode{node, jobs::ChangeNode::Action::drain});
  cluster.world.run_for(30s);
  ASSERT_GT(cluster.stage.starts[1].size(), 1U) << cluster.status(1).waits_for;
  EXPECT_NE(cluster.stage.starts[1].back().assignment.placement.of(0), node);
}

TEST(Sharing, ButGoesOnThereIfItWouldGetNone) {
  for (const bool others_save : {false, true}) {
    const Job job = job_taking(1000, {1, 1, 1});
    Job other = as_fit(job, 100);
    if (!others_save) other.resources.save_every = 0;
    FakeCluster cluster({.nodes = 4, .memory = room_for(others_save ? 2.6 : 6, job)});
    const NodeName node = cluster.start_of(cluster.submit(bob, job)).assignment.placement.of(0);
    for (int more = 0; more < 3; ++more) cluster.start_of(cluster.submit(alice, other));
    cluster.ask(admin, jobs::ChangeNode{node, jobs::ChangeNode::Action::drain});
    cluster.world.run_for(30s);
    EXPECT_EQ(cluster.status(1).waits_for, "");
  }
}

/// Nodes with room for one block of `job` at full speed, and for `more` at the least.
Layout roomy_for(const Job& job, double more) {
  return {.nodes = 4, .memory = placement::demand_of(job).blocks[1].ample + room_for(more, job)};
}

TEST(Sharing, AJobThatOnlyJustFitsWaitsForAShortJobsMemory) {
  const Job job = job_taking(5, {4, 1, 1});
  FakeCluster cluster(roomy_for(job, 1.01));
  const Stage::Start first = cluster.start_of(cluster.submit(alice, job));
  const JobId id = cluster.submit(bob, job);
  cluster.world.run_for(1s);
  EXPECT_THAT(cluster.status(id).waits_for, HasSubstr("memory"));
  EXPECT_EQ(cluster.start_of(id).assignment.shares[1].memory, first.assignment.shares[1].memory);
}

TEST(Sharing, AJobThatTheSpareAloneOnlyJustHoldsWaitsForTheOtherNodes) {
  const Job job = job_taking(10, {4, 1, 1});
  FakeCluster cluster({.nodes = 5, .memory = room_for(4.2, job)});
  cluster.start_of(cluster.submit(alice, job));
  EXPECT_EQ(cluster.start_of(cluster.submit(bob, job), 1, 5min).assignment.shares.size(), 4U);
}

TEST(Turns, ALongJobHasHalfOfTheTimeBesideASweep) {
  const Job gradient = job_taking(40, {3, 1, 1});
  const Job fit = as_fit(gradient, 200);
  FakeCluster cluster({.nodes = 3, .memory = roomy_for(fit, 1.01).memory});
  const JobId id = cluster.submit(alice, fit);
  const std::uint64_t ample = cluster.start_of(id).assignment.shares[1].memory;
  JobId last = 0;
  for (int job = 0; job < 8; ++job) last = cluster.submit(bob, gradient);
  const Duration began = cluster.world.now();
  ASSERT_TRUE(cluster.wait(last, 60min).released);
  const double took = seconds(cluster.world.now() - began);
  const double ran =
      cluster.status(id).standing.fraction_done * placement::demand_of(fit).core_seconds / 3;
  EXPECT_NEAR(ran / took, 0.5, 0.1);
  for (const Stage::Start& start : cluster.stage.starts[id])
    EXPECT_EQ(start.assignment.shares[1].memory, ample);
}

TEST(Sharing, AFitWithBarelyItsLeastMemoryTakesMoreThoughANodeSeemsSlow) {
  for (int slow = 0; slow < 3; ++slow) {
    const Job fit = as_fit(job_taking(2, {8, 1, 1}), 3000);
    FakeCluster cluster({.nodes = 3, .memory = room_for(3.05, fit)});
    const JobId id = cluster.submit(alice, fit);
    cluster.world.run_for(10s);
    cluster.world.host(FakeCluster::name(slow)).slowness = 1.55;
    cluster.world.run_for(2min);
    const std::size_t starts = cluster.stage.starts[id].size();
    for (const char* node : {"n3", "n4"}) cluster.add(node);
    cluster.world.run_for(15s);
    EXPECT_GT(cluster.stage.starts[id].size(), starts) << slow;
    EXPECT_GT(cluster.stage.starts[id].back().assignment.shares.size(), 3U) << slow;
  }
}

TEST(AWideJob, GetsMemoryForTheGhostsOfItsSmallBlocksWhereNodesHaveSome) {
  constexpr std::uint64_t memory = std::uint64_t{3200} << 20;
  FakeCluster cluster({.nodes = 130, .memory = memory});
  const Job job = larchmont_gradient({512, 512, 256}, {8, 8, 4});
  cluster.world.run_for(10s);
  const Assignment assignment = cluster.start_of(cluster.submit(alice, job)).assignment;
  const auto weights = placement::weights_of(placement::demand_of(job), assignment.placement);
  for (std::size_t node = 0; node < weights.size(); ++node) {
    EXPECT_GT(assignment.shares[node].memory, weights[node].ample + (150 << 20));
    EXPECT_LT(assignment.shares[node].memory, memory);
  }
}

TEST(Sharing, ASmallJobThatSavesOftenNeedNotCountOnSleepingTiles) {
  Job job = larchmont_gradient({32, 24, 16}, {2, 1, 1});
  job.resources.save_every = 16;
  FakeCluster cluster({.nodes = 3});
  const Assignment given = cluster.start_of(cluster.submit(alice, job)).assignment;
  const saves::CheckpointPlan plan(given);
  EXPECT_FALSE(plan.whole().work.advances_again);
  for (const schedule::Budget& budget : plan.budgets()) EXPECT_FALSE(budget.savings.any());
}

double recomputations_of(const Assignment& assignment) {
  const saves::CheckpointPlan plan(assignment);
  return 1.0 * plan.whole().work.rounds / assignment.job.problem.rounds() - 1;
}

TEST(LittleMemory, ABandedGradientThatBarelyFitsRecomputesAFewTimes) {
  FakeCluster cluster({.nodes = 4, .threads = 4, .memory = std::uint64_t{12800} << 20});
  const JobId id = cluster.submit(alice, larchmont_gradient({512, 512, 256}, {4, 4, 4}));
  EXPECT_LT(recomputations_of(cluster.start_of(id).assignment), 3);
}

TEST(LittleMemory, ADenseGradientTakesHeadroomForItsFewestCheckpoints) {
  const Job job = job_of({1, 1, 1}, {128, 128, 128}, 4000);
  FakeCluster cluster({.nodes = 3, .memory = room_for(1.17, job)});
  EXPECT_LT(recomputations_of(cluster.start_of(cluster.submit(alice, job)).assignment), 15);
}

TEST(LittleMemory, AJobThatWouldRecomputeForHoursIsToldWhatItNeeds) {
  const Job job = job_of({4, 1, 1}, {128, 128, 128}, 4000);
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.001, job)});
  EXPECT_THAT([&] { cluster.submit(alice, job); },
              ::testing::ThrowsMessage<Failure>(HasSubstr("too few checkpoints. Give it")));
}

TEST(LittleMemory, AJobThatIsSoonOverMayRecomputeAnyNumberOfTimes) {
  const Job job = job_of({1, 1, 1}, {32, 32, 32}, 1000);
  FakeCluster cluster({.nodes = 3, .memory = room_for(1.001, job)});
  EXPECT_GT(recomputations_of(cluster.start_of(cluster.submit(alice, job)).assignment), 100);
}

TEST(LittleMemory, AJobWaitsForANodeWithoutWhichItWouldRecomputeForHours) {
  const Job job = job_of({1, 1, 1}, {128, 128, 128}, 4000);
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.001, job)});
  cluster.memories["n3"] = room_for(3, job);
  cluster.restart("n3");
  cluster.world.run_for(10s);
  cluster.kill("n3");
  cluster.world.run_for(10s);
  const JobId id = cluster.submit(alice, job);
  cluster.world.run_for(20s);
  EXPECT_THAT(cluster.status(id).waits_for, HasSubstr("nodes"));
  cluster.restart("n3");
  EXPECT_LT(recomputations_of(cluster.start_of(id).assignment), 3);
}

TEST(LittleMemory, SoDoesOneThatWakesMoreTilesThanWereGuessed) {
  const Job job = larchmont_gradient({256, 256, 64}, {1, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.001, job)});
  cluster.memories["n3"] = room_for(3, job);
  cluster.restart("n3");
  cluster.world.run_for(10s);
  cluster.kill("n3");
  cluster.world.run_for(10s);
  cluster.stage.state = saves::encode_state({.runs_densely = true});
  const JobId id = cluster.submit(alice, job);
  const NodeName first = cluster.start_of(id).assignment.placement.nodes.front();
  cluster.world.run_for(5s);
  cluster.restart(first);
  cluster.world.run_for(2min);
  EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
  EXPECT_THAT(cluster.status(id).waits_for, HasSubstr("nodes"));
  cluster.restart("n3");
  EXPECT_LT(recomputations_of(cluster.start_of(id, 2).assignment), 3);
}

TEST(LittleMemory, SoDoesOneThatHasLostThatNode) {
  const Job job = job_of({1, 1, 1}, {128, 128, 128}, 4000);
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.001, job)});
  cluster.memories["n3"] = room_for(3, job);
  cluster.restart("n3");
  cluster.world.run_for(10s);
  const JobId id = cluster.submit(alice, job);
  cluster.start_of(id);
  cluster.kill("n3");
  cluster.world.run_for(2min);
  EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
  EXPECT_THAT(cluster.status(id).waits_for, HasSubstr("nodes"));
  cluster.restart("n3");
  EXPECT_LT(recomputations_of(cluster.start_of(id, 2).assignment), 3);
}

TEST(Sharing, WideJobsInAQueueAllHaveAmpleMemory) {
  FakeCluster cluster({.nodes = 130});
  const Job job = larchmont_gradient({1024, 512, 256}, {8, 8, 4});
  for (int count = 0; count < 3; ++count) cluster.submit(alice, job);
  ASSERT_TRUE(cluster.wait(3).released);
  for (const auto& [id, starts] : cluster.stage.starts) {
    for (const Stage::Start& start : starts)
      EXPECT_FALSE(saves::CheckpointPlan(start.assignment).whole().work.advances_again);
  }
}

TEST(Sharing, AJobKeepsRoomForALostNodesBlocksOnlyIfNoSpareWouldTakeThem) {
  const auto room_for_more = [](int nodes) {
    FakeCluster cluster({.nodes = nodes});
    const JobId id = cluster.submit(alice, job_taking(60, {2, 2, 1}));
    const std::vector<Share> shares = cluster.start_of(id).assignment.shares;
    EXPECT_EQ(shares.size(), 4U);
    return std::ranges::count_if(shares, [](const Share& share) { return share.most_memory > 0; });
  };
  EXPECT_EQ(room_for_more(4), 4);
  EXPECT_EQ(room_for_more(5), 0);
}

TEST(Sharing, APassingClusterWaitsAMinuteForNodesHoweverLongTheJobWasQueued) {
  const Job job = job_taking(20, {4, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = room_for(1.2, job), .lasts = false});
  const JobId first = cluster.submit(alice, unsaved(job_taking(600, {4, 1, 1})));
  cluster.start_of(first);
  const JobId id = cluster.submit(bob, job);
  cluster.world.run_for(90s);
  cluster.kill("n3");
  cluster.world.run_for(50s);
  EXPECT_EQ(cluster.status(id).summary.state, JobState::queued);
  cluster.world.run_for(30s);
  EXPECT_THAT(cluster.status(id).summary.reason, HasSubstr("waited in vain"));
}

TEST(Sharing, APassingClusterWaitsForAPausedNodeForAsLongAsItLives) {
  for (const bool returns : {true, false}) {
    FakeCluster cluster({.nodes = 1, .lasts = false});
    const JobId id = cluster.submit(alice, job_taking(20, {1, 1, 1}));
    cluster.start_of(id);
    cluster.world.host("n0").pause();
    cluster.world.run_for(5min);
    EXPECT_EQ(cluster.status(id).summary.state, JobState::running);
    returns ? cluster.world.host("n0").resume() : cluster.kill("n0");
    EXPECT_EQ(cluster.wait(id).summary.state, returns ? JobState::done : JobState::refused);
  }
}

TEST(Sharing, AJobThatCanNeverFitIsRefusedWithTheNumbersAndOneThatLostANodeWaits) {
  Job job = job_taking(20, {4, 1, 1});
  job.resources.memory_per_node = room_for(1.5, job);
  FakeCluster cluster({.nodes = 4, .keepers = 1});
  const JobId id = cluster.submit(alice, job);
  cluster.start_of(id);
  cluster.kill("n3");
  cluster.world.run_for(5min);
  EXPECT_THAT(cluster.status(id).waits_for, HasSubstr("too few are up"));
  cluster.restart("n3");
  EXPECT_EQ(cluster.wait(id).summary.state, JobState::done);

  job.resources.memory_per_node = 1 << 20;
  EXPECT_THAT([&] { cluster.submit(alice, job); },
              ::testing::ThrowsMessage<Failure>(
                  HasSubstr("4.0 MiB in all and up to 1.0 MiB each within memory_per_node")));
}

TEST(Scale, NoNodesTrafficGrowsWithTheClusterAndADeepNodeIsStillMissed) {
  FakeCluster cluster({.nodes = 400});
  sim::World& world = cluster.world;
  world.run_for(2s);
  EXPECT_LT(world.messages, 400U * 80);
  const NodeName leader = cluster.leader();
  std::map<NodeName, std::set<NodeName>> peers;
  world.network.tap = [&](const sim::Message& message) {
    peers[message.to].insert(message.from);
    return true;
  };
  const std::uint64_t commits = cluster.records.commits;
  world.run_for(3s);
  for (const auto& [node, others] : peers) EXPECT_LE(others.size(), 32U) << node;
  EXPECT_LE(cluster.records.commits - commits, 12U);

  const auto down = [&] {
    return std::ranges::count(cluster.view("n399").members, Member::State::down, &Member::state);
  };
  for (int node = 3; node < 400; node += 8) cluster.kill(cluster.name(node));
  cluster.kill(leader);
  EXPECT_TRUE(world.run_until([&] { return down() == 51; }, 7s)) << down();
  world.run_for(5s);
  EXPECT_EQ(down(), 51);
}

}  // namespace
}  // namespace adhex::node
