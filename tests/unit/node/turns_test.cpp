// Turns and moves cost no work, and hold no job up for good.
#include <gmock/gmock.h>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

const User cy{"cy"};

Job taking(double seconds) { return job_taking(seconds, {4, 1, 1}); }

std::uint64_t room_for(double blocks, const Job& job) {
  const auto least = static_cast<double>(placement::demand_of(job).blocks[0].least());
  return static_cast<std::uint64_t>(blocks * least);
}

/// Its four machines have the memory for one large job at a time.
class OneAtATime : public ::testing::Test, public FakeCluster {
 protected:
  OneAtATime() : FakeCluster({.nodes = 4, .memory = room_for(3, taking(5000))}) {}

  JobId run_long(const User& user) {
    const JobId id = submit(user, taking(5000));
    start_of(id);
    return id;
  }
  std::size_t epochs(JobId id) { return stage.starts[id].size(); }
};

TEST_F(OneAtATime, AJobThatCannotSaveKeepsItsTurnUntilItCan) {
  stage.unsaved = {1};
  const JobId hers = run_long(alice);
  world.run_for(5s);
  const JobId his = submit(bob, taking(20));
  world.run_for(25min);
  EXPECT_EQ(epochs(hers), 1U);
  EXPECT_EQ(epochs(his), 0U);
  stage.unsaved.clear();
  start_of(his, 1, 5s);
}

TEST_F(OneAtATime, AJobThatWaitsForRoomGivesUpItsMachinesOnlyIfTheyAreWanted) {
  stage.unsaved = stage.crowded = {1};
  const JobId hers = run_long(alice);
  world.run_for(5min);
  EXPECT_EQ(epochs(hers), 1U);
  start_of(submit(bob, taking(5000)), 1, 2s);
}

TEST_F(OneAtATime, ATurnIsCalledOffOnceItsSavesFail) {
  stage.save_every = 1min;
  const JobId hers = run_long(alice);
  const JobId his = submit(bob, taking(20));
  world.run_for(5s);
  stage.unsaved = {hers};
  world.run_for(5s);
  ask(admin, jobs::ChangeJob{his, jobs::ChangeJob::Action::cancel});
  stage.unsaved.clear();
  world.run_for(5min);
  EXPECT_EQ(epochs(hers), 1U);
}

TEST_F(OneAtATime, AFarShorterJobPassesALongOneThatWaitsAndRunsToItsEnd) {
  run_long(alice);
  const JobId his = submit(bob, taking(5000));
  world.run_for(10s);
  const JobId brief = submit(cy, taking(40));
  start_of(brief, 1, 5s);
  EXPECT_EQ(wait(brief).epoch, 1U);
  start_of(his, 1, 5s);
}

TEST_F(OneAtATime, AUsersSmallJobsTakeNoTurnFromTheirLargeOne) {
  run_long(alice);
  Job small = job_of({1, 1, 1}, {16, 16, 16});
  small.kind = JobKind::forward;
  small.problem.steps *= 25 / estimated_seconds(small, small.problem.blocks.front());
  start_of(submit(bob, small, "/other"), 1, 1s);
  start_of(submit(bob, taking(20)), 1, 5s);
}

TEST_F(OneAtATime, AJobThatGaveWayForAMachineGoesOnOnceThatIsBack) {
  add("n4");
  world.run_for(5s);
  kill("n4");
  stage.lack = Lack::awaited;
  const JobId hers = submit(alice, taking(100));
  world.run_for(25s);
  const JobId his = submit(bob, taking(5000));
  start_of(his, 1, 1s);
  stage.lack = Lack::none;
  world.run_for(1min);
  const std::size_t before = epochs(hers);
  EXPECT_THAT(status(hers).nodes, IsEmpty());
  memories["n4"] = 1;
  restart("n4");
  start_of(hers, before + 1, 10s);
}

TEST_F(OneAtATime, ATurnEndsInTimeThoughLeadersComeAndGo) {
  Job job = taking(5000);
  job.resources.memory_per_node = room_for(3, job);
  start_of(submit(alice, job));
  const JobId his = submit(bob, job);
  for (int minute = 0; minute < 7 && epochs(his) == 0; ++minute) {
    world.run_for(1min);
    restart(leader());
  }
  EXPECT_GT(epochs(his), 0U);
}

/// A job that waits is due a thread, but can't use it, and another holds more than its due.
TEST(Resizes, GiveAJobWhatItWasStoppedFor) {
  Job tall = job_of({1, 1, 1}, {128, 128, 128}, 400'000);
  tall.resources.save_every = 0;
  const std::uint64_t memory = room_for(0.9, tall);
  FakeCluster cluster({.nodes = 5, .memory = memory});
  cluster.memories["n4"] = room_for(1.8, tall);
  cluster.restart("n4");
  cluster.world.run_for(5s);
  const auto forward = [](double seconds, int blocks) {
    Job job = job_taking(4 * seconds, {blocks, 1, 1});
    job.kind = JobKind::forward;
    return job;
  };
  cluster.start_of(cluster.submit({"x"}, tall));
  cluster.stage.seem_done = {2};
  cluster.start_of(cluster.submit({"y"}, forward(58, 2)));
  cluster.world.run_for(2s);
  cluster.start_of(cluster.submit(cy, forward(32, 1)));
  const JobId id = cluster.submit(alice, forward(5000, 2));
  cluster.submit(bob, tall);
  ASSERT_EQ(cluster.start_of(id).assignment.shares.size(), 1U);
  EXPECT_EQ(cluster.start_of(id, 2, 5min).assignment.shares.size(), 2U);
}

TEST(Notices, SendAllJobsOffANodeAtOnceSavedOrNot) {
  FakeCluster cluster({.nodes = 5, .threads = 32});
  for (int job = 0; job < 80; ++job)
    cluster.submit({std::to_string(job)}, job_taking(job % 2 == 0 ? 25 : 500, {1, 1, 1}));
  cluster.world.run_for(2s);
  const auto jobs_on_n4 = [&] { return cluster.ask(admin, jobs::GetCluster{}).nodes.at(4).jobs; };
  ASSERT_GE(jobs_on_n4().size(), 12U);
  for (const JobId id : jobs_on_n4()) {
    if (id % 4 == 0) cluster.stage.unsaved.insert(id);
  }
  ASSERT_THAT(cluster.stage.unsaved, ::testing::Not(IsEmpty()));
  cluster.world.run_for(1s);
  cluster.give_notice("n4", 20s);
  cluster.world.run_for(4s);
  EXPECT_THAT(jobs_on_n4(), IsEmpty());
}

TEST(Drains, WaitForAJobThatCannotSaveAndSayWhy) {
  FakeCluster cluster({.nodes = 5});
  cluster.stage.unsaved = {1};
  const JobId id = cluster.submit(alice, job_taking(1000, {5, 1, 1}));
  cluster.start_of(id);
  cluster.world.run_for(5s);
  cluster.ask(admin, jobs::ChangeNode{"n4"});
  cluster.world.run_for(5min);
  EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
  EXPECT_THAT(cluster.ask(admin, jobs::GetCluster{}).nodes.at(4).note,
              HasSubstr("waits for job 1"));
  cluster.stage.unsaved.clear();
  cluster.start_of(id, 2, 5s);
}

}  // namespace
}  // namespace adhex::node
