// Jobs against the sizes of the nodes' memory and disks.
#include <gmock/gmock.h>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr std::uint64_t mebibyte = 1 << 20;

std::uint64_t least_of(const Job& job) {
  Footprint all;
  for (const Footprint& block : footprints(job)) all += block;
  return all.least();
}

/// Why the job is not taken, if it is not.
std::string objection(FakeCluster& cluster, const Job& job) {
  try {
    cluster.submit(alice, job);
    return "";
  } catch (const Failure& failure) {
    EXPECT_EQ(failure.kind(), FailureKind::bad_input);
    return failure.what();
  }
}

/// Its result has 2 MiB for each beat.
Job with_result_of(int mebibytes, double seconds = 1) {
  Job job = job_taking(4 * seconds / (mebibytes / 2.0), {1, 1, 1});
  job.kind = JobKind::forward;
  job.problem.beats.resize(mebibytes / 2);
  return job;
}

void set_disks(FakeCluster& cluster, const std::vector<int>& sizes, const std::vector<int>& room) {
  for (int node = 0; node < std::ssize(sizes); ++node) {
    cluster.services(FakeCluster::name(node)).disk = sizes[node] * mebibyte;
    cluster.services(FakeCluster::name(node)).room = room[node] * mebibyte;
  }
  cluster.world.run_for(12s);
}

/// n0 to n2 keep the records, and have no memory for jobs.
void add(FakeCluster& cluster, const NodeName& name, std::uint64_t memory) {
  cluster.memories[name] = memory;
  cluster.add(name);
  cluster.world.run_for(3s);
}

TEST(Memory, ThatNoNodesHaveIsRefusedAtOnceAndNodesThatAreDownCount) {
  const Job fits = job_taking(5, {4, 1, 1});
  FakeCluster cluster({.nodes = 4, .memory = least_of(fits) / 3});
  cluster.kill("n3");
  cluster.world.run_for(10s);
  EXPECT_THAT(objection(cluster, job_taking(5, {5, 1, 1})), HasSubstr("does not fit in memory"));
  EXPECT_THAT(cluster.status(cluster.submit(alice, fits)).waits_for, HasSubstr("nodes"));
}

TEST(Memory, IsNotAskedOfAJobThatItsKeyHasMade) {
  const jobs::Submit call{"key", "", job_taking(5, {4, 1, 1})};
  FakeCluster cluster({.nodes = 4, .memory = least_of(call.job) / 3});
  const JobId id = cluster.ask(alice, call).id;
  cluster.memories["n3"] = 1;
  cluster.restart("n3");
  cluster.world.run_for(10s);
  EXPECT_THAT(objection(cluster, call.job), HasSubstr("does not fit in memory"));
  EXPECT_EQ(cluster.ask(alice, call).id, id);
}

TEST(Disks, ThatCannotHoldTwoCopiesEvenEmptyRefuseAJob) {
  FakeCluster cluster({.nodes = 4});
  set_disks(cluster, {40, 40, 40, 40}, {0, 0, 0, 0});
  cluster.kill("n3");
  cluster.world.run_for(10s);
  EXPECT_THAT(objection(cluster, with_result_of(82)), HasSubstr("does not fit on the disks"));
  EXPECT_EQ(objection(cluster, with_result_of(80)), "");
  set_disks(cluster, {1000, 10, 10}, {0, 0, 0});
  EXPECT_THAT(objection(cluster, with_result_of(62)), HasSubstr("does not fit on the disks"));
}

TEST(Disks, OfAnUnknownSizeRefuseAndHoldNothing) {
  FakeCluster cluster({.nodes = 3});
  set_disks(cluster, {1, 1, 0}, {0, 0, 0});
  EXPECT_EQ(cluster.wait(cluster.submit(alice, with_result_of(80))).summary.state, JobState::done);
}

TEST(Disks, WithoutRoomHoldAJobAndItsQueueButNoOther) {
  FakeCluster cluster({.nodes = 3});
  set_disks(cluster, {100, 100, 100}, {20, 20, 20});
  const JobId large = cluster.submit(alice, with_result_of(40));
  const JobId behind = cluster.submit(alice, with_result_of(20));
  EXPECT_TRUE(cluster.wait(cluster.submit(alice, with_result_of(20), "/other"), 20s).released);
  EXPECT_THAT(cluster.status(large).waits_for, HasSubstr("room on the disks"));
  EXPECT_EQ(cluster.status(behind).summary.state, JobState::queued);
  set_disks(cluster, {100, 100, 100}, {80, 80, 80});
  EXPECT_TRUE(cluster.wait(behind, 20s).released);
}

TEST(Disks, AreNotPromisedToTwoResultsThatFitOnlyAlone) {
  FakeCluster cluster({.nodes = 3});
  set_disks(cluster, {40, 40, 40}, {40, 40, 40});
  cluster.start_of(cluster.submit(alice, with_result_of(40, 100)));
  const JobId second = cluster.submit(bob, with_result_of(40));
  EXPECT_TRUE(cluster.wait(cluster.submit(bob, with_result_of(2), "/other"), 20s).released);
  EXPECT_THAT(cluster.status(second).waits_for, HasSubstr("beside those of the running jobs"));
}

class Cramped : public ::testing::Test {
 protected:
  Cramped() {
    add(cluster_, "tight", least_of(job_) + mebibyte);
    add(cluster_, "roomy", 100 * least_of(job_));
    id_ = cluster_.submit(alice, job_);
    EXPECT_THAT(nodes_in(1), ElementsAre("roomy"));
    cluster_.world.run_for(5s);
  }

  std::vector<NodeName> nodes_in(std::size_t epoch, Duration limit = 60s) {
    return cluster_.start_of(id_, epoch, limit).assignment.placement.nodes;
  }

  Job job_ = job_taking(100, {1, 1, 1});
  FakeCluster cluster_{{.nodes = 3, .memory = 1}};
  JobId id_ = 0;
};

TEST_F(Cramped, SurvivorsWaitForALostNode) {
  cluster_.kill("roomy");
  cluster_.world.run_for(20s);
  cluster_.restart("roomy");
  EXPECT_THAT(nodes_in(2, 5s), ElementsAre("roomy"));
}

TEST_F(Cramped, SurvivorsGoOnAfterHalfAMinuteAndGiveTheJobBackAtOnce) {
  cluster_.kill("roomy");
  EXPECT_THAT(nodes_in(2, 35s), ElementsAre("tight"));
  cluster_.restart("roomy");
  EXPECT_THAT(nodes_in(3, 6s), ElementsAre("roomy"));
}

TEST_F(Cramped, NodesArePassedOverForOneThatIsShortButFarLessSo) {
  add(cluster_, "wider", 2 * least_of(job_));
  cluster_.kill("roomy");
  EXPECT_THAT(nodes_in(2, 35s), ElementsAre("wider"));
}

}  // namespace
}  // namespace adhex::node
