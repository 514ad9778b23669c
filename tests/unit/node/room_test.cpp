// Jobs against the sizes of the nodes' memory and disks.
#include <gmock/gmock.h>

#include "base/sizes.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::HasSubstr;
using ::testing::Le;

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

TEST(Memory, IsJudgedByTheSchedulerOnceAllNodesAreKnownAndItsQueueGoesOn) {
  const Job fits = job_taking(5, {4, 1, 1});
  FakeCluster cluster({.nodes = 3, .memory = least_of(fits) / 3, .late_nodes = 1});
  const JobId large = cluster.submit(alice, job_taking(5, {5, 1, 1}));
  const JobId behind = cluster.submit(alice, fits);
  cluster.world.run_for(1min);
  EXPECT_THAT(cluster.status(large).waits_for, HasSubstr("more nodes, since it does not fit"));
  cluster.add("n3");
  EXPECT_EQ(cluster.wait(behind, 1min).summary.state, JobState::done);
  const JobStatus refused = cluster.status(large);
  EXPECT_TRUE(refused.released);
  EXPECT_EQ(refused.summary.state, JobState::refused);
  EXPECT_THAT(refused.summary.reason, HasSubstr("does not fit in memory"));
  EXPECT_THAT(refused.summary.reason, HasSubstr(format_bytes(least_of(fits) / 3) + " each"));
}

TEST(Memory, ThatAQueuedJobWasTakenForIsAwaitedAfterItsMachineIsForgotten) {
  const Job job = job_taking(5, {1, 1, 1});
  FakeCluster cluster({.nodes = 3, .memory = 1});
  add(cluster, "old", 2 * least_of(job));
  cluster.kill("old");
  cluster.world.run_for(10s);
  const JobId id = cluster.submit(alice, job);
  cluster.ask(admin, jobs::ChangeNode{"old", jobs::ChangeNode::Action::forget});
  cluster.world.run_for(1min);
  add(cluster, "new", 2 * least_of(job));
  EXPECT_EQ(cluster.wait(id, 10min).summary.state, JobState::done);
}

/// A fit runs, and a small job is behind it. Then its record becomes an earlier release's.
class Upgraded : public ::testing::Test, public FakeCluster {
 protected:
  Upgraded() : FakeCluster({.nodes = 2, .keepers = 1, .memory = least_of(fit())}) {}

  static Job fit() { return as_fit(job_taking(20, {2, 1, 1}), 3); }

  void upgrade_to_a_need_of(std::uint64_t times) {
    start_of(submit(alice, fit()));
    world.run_for(30s);
    submit(alice, job_taking(1, {1, 1, 1}));
    for (const char* node : {"n0", "n1"}) kill(node);
    const Record record = records.table.load(control::keys::of(control::keys::spec, 1)).front();
    auto spec = control::from_record<control::SpecRecord>(record);
    --spec.job.numerics;
    for (model::BlockInfo& block : spec.job.problem.blocks) block.stored *= times;
    records.table.commit({.puts = {control::to_record(record.key, spec)}});
    for (const char* node : {"n0", "n1"}) restart(node);
  }
};

TEST_F(Upgraded, AJobThatNoLongerFitsIsRefusedAndHoldsUpNoQueue) {
  upgrade_to_a_need_of(20);
  world.run_for(10s);
  restart("n0");
  EXPECT_TRUE(wait(2, 50s).released);
  EXPECT_THAT(status(1).summary.reason, HasSubstr("does not fit in memory"));
}

TEST_F(Upgraded, AJobGoesOnIfANodeComesWithMoreMemoryAndThenWaitsForThatNode) {
  upgrade_to_a_need_of(20);
  world.run_for(15s);
  memories["n1"] = 40 * least_of(fit());
  restart("n1");
  start_of(1, 2);
  memories.clear();
  restart("n1");
  world.run_for(2min);
  EXPECT_THAT(status(1).waits_for, HasSubstr("more nodes"));
}

TEST_F(Upgraded, AJobThatIsCancelledIsStillGivenByItsKey) {
  jobs::Submit call{"key", "", job_taking(1000, {2, 1, 1})};
  call.job.provenance = {.release = "0.2.0", .keys = "{}"};
  const JobId id = ask(alice, call).id;
  kill("n0");
  const Record record = records.table.load(control::keys::of(control::keys::spec, id)).front();
  auto spec = control::from_record<control::SpecRecord>(record);
  --spec.job.numerics;
  records.table.commit({.puts = {control::to_record(record.key, spec)}});
  restart("n0");
  ++call.job.problem.steps;  // This release makes another job of the same file.
  ask(alice, jobs::ChangeJob{id, jobs::ChangeJob::Action::cancel});
  EXPECT_EQ(ask(alice, call).id, id);
  call.job.provenance.keys = R"({"kind": "other"})";
  EXPECT_THROW(ask(alice, call), Failure);
}

TEST(Memory, OfAnEarlierReleasesJobGrowsOnlyIfItsCellsAreTheLeastOfIt) {
  const auto growth = [](Job job) {
    job.problem.upgraded = true;
    const std::uint64_t without = least_of(job);
    job.problem.beats[0].stimuli.assign(job.problem.steps, {.radius = 1e9});
    return least_of(job) - without;
  };
  EXPECT_EQ(growth(job_of({4, 4, 4}, {64, 64, 64}, 10)), 0U);
  EXPECT_GT(growth(job_of({4, 4, 4}, {64, 64, 64}, 4000)), 1000 * mebibyte);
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

TEST(Disks, OfTheSmallerZoneLimitWhatFits) {
  FakeCluster cluster({.nodes = 3});
  cluster.zones = {{"n0", "a"}, {"n1", "a"}, {"n2", "b"}};
  for (const char* node : {"n0", "n1", "n2"}) cluster.restart(node);
  set_disks(cluster, {60, 60, 60}, {60, 60, 20});
  EXPECT_THAT(objection(cluster, with_result_of(62)), HasSubstr("does not fit on the disks"));
  const JobId id = cluster.submit(alice, with_result_of(40));
  EXPECT_THAT(cluster.wait(id, 20s).waits_for, HasSubstr("room on the disks"));
  set_disks(cluster, {60, 60, 60}, {60, 60, 60});
  EXPECT_TRUE(cluster.wait(id, 20s).released);
}

TEST(Disks, OfALoneZoneGainNothingFromThirdCopiesAndLimitNothingOnceDrained) {
  FakeCluster cluster({.nodes = 4});
  cluster.zones = {{"n0", "a"}, {"n1", "a"}, {"n2", "a"}, {"n3", "b"}};
  for (const char* node : {"n0", "n1", "n2", "n3"}) {
    cluster.restart(node);
    cluster.services(node).yieldable = 20 * mebibyte;
  }
  set_disks(cluster, {200, 200, 200, 60}, {100, 100, 100, 20});
  const JobId id = cluster.submit(alice, with_result_of(40));
  EXPECT_THAT(cluster.wait(id, 20s).waits_for, HasSubstr("room on the disks"));
  cluster.ask(admin, jobs::ChangeNode{"n3", jobs::ChangeNode::Action::drain});
  EXPECT_TRUE(cluster.wait(id, 1min).released);
  EXPECT_EQ(objection(cluster, with_result_of(80)), "");
}

TEST(Disks, OfOneOfTwoZonesGainNothingFromTheOthersThirdCopies) {
  FakeCluster cluster({.nodes = 4});
  cluster.zones = {{"n0", "a"}, {"n1", "a"}, {"n2", "b"}, {"n3", "b"}};
  for (const char* node : {"n0", "n1", "n2", "n3"}) cluster.restart(node);
  for (const char* node : {"n0", "n1"}) cluster.services(node).yieldable = 40 * mebibyte;
  for (const char* node : {"n2", "n3"}) cluster.services(node).yieldable = 20 * mebibyte;
  set_disks(cluster, {200, 200, 60, 60}, {100, 100, 10, 10});
  const JobId id = cluster.submit(alice, with_result_of(40));
  EXPECT_THAT(cluster.wait(id, 20s).waits_for, HasSubstr("room on the disks"));
}

TEST(Disks, OfAZoneThatIsDownStillLimitWhatIsTaken) {
  FakeCluster cluster({.nodes = 4});
  cluster.zones = {{"n0", "a"}, {"n1", "a"}, {"n2", "a"}, {"n3", "b"}};
  for (const char* node : {"n0", "n1", "n2", "n3"}) cluster.restart(node);
  set_disks(cluster, {200, 200, 200, 60}, {200, 200, 200, 60});
  cluster.kill("n3");
  cluster.world.run_for(10s);
  EXPECT_THAT(objection(cluster, with_result_of(80)), HasSubstr("does not fit on the disks"));
}

TEST(Disks, ThatAQueuedJobWasTakenForAreAwaitedAfterTheirMachineIsForgotten) {
  FakeCluster cluster({.nodes = 3});
  add(cluster, "n3", 1);
  set_disks(cluster, {40, 40, 40, 40}, {40, 40, 40, 40});
  cluster.kill("n3");
  cluster.world.run_for(10s);
  const JobId id = cluster.submit(alice, with_result_of(70));
  cluster.ask(admin, jobs::ChangeNode{"n3", jobs::ChangeNode::Action::forget});
  EXPECT_THAT(cluster.wait(id, 1min).waits_for, HasSubstr("more nodes, since it does not fit"));
  set_disks(cluster, {80, 80, 80}, {80, 80, 80});
  EXPECT_EQ(cluster.wait(id, 1min).summary.state, JobState::done);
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

TEST(Disks, AreKeptForAJobThatWaitsForItsTurn) {
  const Job large = with_result_of(40, 3000);
  FakeCluster cluster({.nodes = 3, .memory = least_of(large) * 5 / 4});
  for (const char* node : {"n1", "n2"}) {
    cluster.memories[node] = 1;
    cluster.restart(node);
  }
  set_disks(cluster, {40, 40, 40}, {40, 40, 40});
  const JobId hers = cluster.submit(alice, large);
  cluster.start_of(hers);
  const JobId his = cluster.submit(bob, large);
  Job brief = with_result_of(2, 20);
  brief.resources.save_every = 0;  // So that it claims next to nothing itself.
  cluster.start_of(cluster.submit({"cy"}, brief));
  cluster.world.run_for(5s);
  ASSERT_THAT(cluster.status(hers).nodes, ::testing::IsEmpty());
  EXPECT_THAT(cluster.status(his).waits_for, HasSubstr("room on the disks"));
}

TEST(Disks, MakeALargeJobWaitToSaveOnlyForRoomThatAnEarlierOneFrees) {
  const Job job = job_taking(100, {1, 1, 1});
  for (const bool will_be_freed : {true, false}) {
    FakeCluster cluster({.nodes = 3});
    set_disks(cluster, {100, 100, 100}, {100, 100, 100});
    const JobId hers = cluster.submit(alice, job);
    cluster.start_of(hers);
    for (const char* node : {"n0", "n1", "n2"})
      cluster.services(node).checkpoints[hers] = will_be_freed ? 80 * mebibyte : 0;
    set_disks(cluster, {100, 100, 100}, {8, 8, 8});
    const JobId his = cluster.submit(bob, job);
    if (will_be_freed) {
      cluster.world.run_for(20s);
      EXPECT_THAT(cluster.status(his).waits_for, HasSubstr("for its saves"));
      for (const char* node : {"n0", "n1", "n2"}) cluster.services(node).checkpoints.clear();
      set_disks(cluster, {100, 100, 100}, {100, 100, 100});
    }
    EXPECT_EQ(cluster.start_of(his, 1, 2min).assignment.withholds_steps, !will_be_freed);
  }
}

TEST(Disks, OfferTheRoomOfThirdCopies) {
  FakeCluster cluster({.nodes = 3});
  for (const char* node : {"n0", "n1", "n2"}) cluster.services(node).yieldable = 20 * mebibyte;
  set_disks(cluster, {100, 100, 100}, {10, 10, 10});
  EXPECT_TRUE(cluster.wait(cluster.submit(alice, with_result_of(40)), 20s).released);
}

TEST(Disks, OfferAllOfThatRoomBesideOneThatIsLarge) {
  FakeCluster cluster({.nodes = 3});
  for (const char* node : {"n0", "n1", "n2"}) cluster.services(node).yieldable = 20 * mebibyte;
  set_disks(cluster, {1000, 100, 100}, {900, 10, 10});
  EXPECT_TRUE(cluster.wait(cluster.submit(alice, with_result_of(76)), 20s).released);
  EXPECT_THAT(cluster.wait(cluster.submit(alice, with_result_of(96)), 20s).waits_for,
              HasSubstr("room on the disks"));
}

TEST(Disks, OfNodesThatAreDownOrDrainingOfferNoRoom) {
  FakeCluster cluster({.nodes = 5});
  set_disks(cluster, {100, 100, 100, 100, 100}, {20, 20, 20, 80, 80});
  cluster.kill("n3");
  cluster.ask(admin, jobs::ChangeNode{"n4", jobs::ChangeNode::Action::drain});
  cluster.world.run_for(10s);
  const JobId id = cluster.submit(alice, with_result_of(40));
  EXPECT_THAT(cluster.wait(id, 20s).waits_for, HasSubstr("room on the disks"));
}

TEST(Disks, OfALargeMachineArePlannedWithOnlyAsFarAsOthersHoldTheSecondCopies) {
  FakeCluster cluster({.nodes = 3});
  for (const char* node : {"n0", "n1"}) cluster.services(node).free_disk = 40 * mebibyte;
  cluster.world.run_for(12s);
  const JobId id = cluster.submit(alice, job_taking(1000, {3, 1, 1}));
  const std::vector<Share> shares = cluster.start_of(id).assignment.shares;
  ASSERT_EQ(shares.size(), 3U);
  EXPECT_NEAR(std::ranges::max(shares, {}, &Share::disk).disk, 80 * mebibyte, mebibyte);
  EXPECT_EQ(std::ranges::min(shares, {}, &Share::disk).disk, 40 * mebibyte);
}

TEST(Disks, ThatNodesShareCountOnce) {
  FakeCluster cluster({.nodes = 4});
  cluster.volumes = {{"n0", 7}, {"n1", 7}, {"n2", 7}};
  for (const char* node : {"n0", "n1", "n2"}) cluster.restart(node);
  set_disks(cluster, {60, 60, 60, 60}, {60, 60, 60, 60});
  EXPECT_THAT(objection(cluster, with_result_of(62)), HasSubstr("does not fit on the disks"));
  EXPECT_EQ(objection(cluster, with_result_of(60)), "");
}

/// The disks hold 96 MiB, and fill as results come. The first job takes 64.
class FillingDisks : public ::testing::Test, public FakeCluster {
 protected:
  FillingDisks() : FakeCluster({.nodes = 4, .threads = 2}) { pass(12s); }

  int done() {
    const auto is_done = [this](JobId id) { return status(id).summary.state == JobState::done; };
    return static_cast<int>(std::ranges::count_if(later_, is_done));
  }
  void pass(Duration time) {
    for (const Duration end = world.now() + time; world.now() < end; world.run_for(1s)) {
      for (const char* node : {"n0", "n1", "n2"}) {
        services(node).disk = (64 + other_files_) * mebibyte;
        services(node).removable = (2 * done() + inputs_) * mebibyte * 2 / 3;
        services(node).room = (96 - 2 * done() - inputs_) * mebibyte * 2 / 3;
      }
      if (world.host("n3").alive()) services("n3").disk = 1;
    }
  }
  void sweep() {
    for (int job = 0; job < 30; ++job) later_.push_back(submit(alice, with_result_of(2, 0.1)));
    pass(90s);
  }
  /// Whether a job with an input of its own, of 2 MiB, is asked for it.
  bool brings_input(const std::string& queue = {}, const jobs::Tie& tie = {}) {
    Job job = with_result_of(2, 1000);
    const Hash content{world.random.next(), 1};
    job.inputs["x"] = {content};
    stage.missing_inputs = {content};
    if (!ask_once("n0", alice, jobs::Submit{"key", queue, job, {}, tie})) return false;
    stage.missing_inputs.clear();
    submit(alice, job, queue);
    inputs_ += 2;
    pass(1s);
    return true;
  }

  std::vector<JobId> later_;
  int inputs_ = 0;
  int other_files_ = 0;  ///< MiB on each disk.
};

TEST_F(FillingDisks, ASweepLeavesARunningJobItsRoom) {
  const JobId first = submit(alice, with_result_of(64, 1000));
  start_of(first);
  sweep();
  EXPECT_THAT(done(), AllOf(Ge(8), Le(16)));
  EXPECT_THAT(status(later_[done()]).waits_for, HasSubstr("before it in its queue"));
  EXPECT_TRUE(wait(submit(alice, with_result_of(2), "/other"), 20s).released);
  ask(alice, jobs::ChangeJob{first, jobs::ChangeJob::Action::cancel});
  EXPECT_TRUE(wait(later_.back(), 1min).released);
}

TEST_F(FillingDisks, ASweepLeavesItToAJobThatWaitsForANode) {
  Job job = job_taking(4, {4, 1, 1});
  job.kind = JobKind::forward;
  job.problem.beats.resize(8);
  job.resources.memory_per_node = least_of(job) / 3;
  ASSERT_EQ(lasting_bytes(job).outputs, 64 * mebibyte);
  kill("n3");
  pass(10s);
  const JobId first = submit(alice, job);
  sweep();
  EXPECT_THAT(status(first).waits_for, HasSubstr("too few are up"));
  EXPECT_THAT(done(), AllOf(Ge(8), Le(16)));
}

TEST_F(FillingDisks, LaterInputsLeaveItToo) {
  start_of(submit(alice, with_result_of(64, 1000)));
  for (int attempt = 0; attempt < 40; ++attempt) {
    if (!brings_input()) pass(5s);
  }
  EXPECT_THAT(inputs_, AllOf(Ge(12), Le(32)));
  EXPECT_TRUE(brings_input("/other"));
}

TEST_F(FillingDisks, InputsOfManyQueuesLeaveItToo) {
  start_of(submit(bob, with_result_of(64, 1000)));
  for (int attempt = 0; attempt < 30; ++attempt) {
    if (!brings_input(fmt::format("/{}", attempt))) pass(5s);
  }
  EXPECT_THAT(inputs_, AllOf(Ge(12), Le(30)));
}

TEST_F(FillingDisks, InputsLeaveNoRoomForWhatAJobHasWritten) {
  const JobId id = submit(bob, with_result_of(64, 1000));
  stage.counts_beats = true;
  start_of(id);
  while (inputs_ < 48) {
    inputs_ = 2 * status(id).standing.position.beat;
    pass(1s);
  }
  for (int attempt = 0; attempt < 30; ++attempt) brings_input(fmt::format("/{}", attempt));
  ASSERT_EQ(status(id).summary.state, JobState::running);
  EXPECT_THAT(inputs_ - 48, AllOf(Ge(8), Le(32)));
}

TEST_F(FillingDisks, InputsLeaveRoomForARunningJobsSavesUnlessTheyAreTiny) {
  const auto leave_for_saves = [&](std::uint64_t bytes) {
    for (const char* node : {"n0", "n1", "n2", "n3"}) services(node).free_disk = bytes / 2;
    pass(20s);
  };
  const Job job = job_taking(1000, {1, 1, 1});
  const JobId id = submit(bob, job);
  start_of(id);
  EXPECT_TRUE(brings_input("/1"));
  leave_for_saves(footprints(job)[0].disk);
  EXPECT_FALSE(brings_input("/2"));

  Job tiny = job_of({1, 1, 1}, {8, 8, 8}, 10);
  stage.missing_inputs = {tiny.inputs["x"].emplace_back(1, 1)};
  EXPECT_TRUE(ask_once("n0", alice, jobs::Submit{"tiny", "/3", tiny}));
  for (const JobId running : {id, id + 1})
    ask(admin, jobs::ChangeJob{running, jobs::ChangeJob::Action::cancel});
  EXPECT_TRUE(brings_input("/2"));
}

TEST_F(FillingDisks, InputsLeaveNoRoomForTheFramesThatAJobHasWritten) {
  Job job = with_result_of(2, 1000);
  job.resources.save_every = 0;
  for (int frame = 0; frame < 31; ++frame) job.problem.beats[0].frames.push_back(frame);
  start_of(submit(bob, job));
  inputs_ = 62;
  pass(12s);
  EXPECT_FALSE(brings_input());
  pass(100s);
  EXPECT_TRUE(brings_input());
}

TEST_F(FillingDisks, InputsOfJobsThatPauseLeaveItToo) {
  start_of(submit(bob, with_result_of(64, 1000)));
  for (int attempt = 0; attempt < 30; ++attempt) {
    if (!brings_input({}, {.pauses = true})) pass(5s);
  }
  EXPECT_THAT(inputs_, AllOf(Ge(12), Le(30)));
}

TEST_F(FillingDisks, AnUploadKeepsItsRoomForAsLongAsItsCallIsRepeated) {
  const auto is_asked_for_input = [&](std::uint64_t number) {
    Job job = with_result_of(84);
    job.inputs["x"] = {{number, 1}};
    stage.missing_inputs.insert({number, 1});
    return ask_once("n0", alice, jobs::Submit{std::to_string(number), "", job}).has_value();
  };
  ASSERT_TRUE(is_asked_for_input(1));
  const JobId meanwhile = submit(alice, with_result_of(90, 1000));
  for (int time = 0; time < 6; ++time) {
    pass(10s);
    EXPECT_TRUE(is_asked_for_input(1));
  }
  ask(alice, jobs::ChangeJob{meanwhile, jobs::ChangeJob::Action::cancel});
  EXPECT_FALSE(is_asked_for_input(2));
}

TEST_F(FillingDisks, InputsThatComeSideBySideLeaveRoomForTheFirstResult) {
  const auto is_asked_for_input = [&](std::uint64_t number) {
    Job job = with_result_of(64);
    job.inputs["x"] = {{number, 1}};
    stage.missing_inputs.insert({number, 1});
    return ask_once("n0", alice, jobs::Submit{std::to_string(number), "", job}).has_value();
  };
  std::uint64_t uploads = 0;
  while (uploads < 40 && is_asked_for_input(uploads + 1)) ++uploads;
  EXPECT_THAT(uploads, AllOf(Ge(8U), Le(16U)));
  EXPECT_TRUE(is_asked_for_input(1)) << "a retry counts once";
  pass(35s);  // Their callers have gone.
  EXPECT_TRUE(is_asked_for_input(50));
}

TEST_F(FillingDisks, LendRoomForInputsAheadOfTheirJobOnlyWhileNoJobCouldMissIt) {
  const auto lends = [&] { return ask(alice, jobs::BorrowRoom{20 * mebibyte}).is_lent; };
  EXPECT_TRUE(lends());
  EXPECT_FALSE(lends());
  pass(20s);
  const JobId id = submit(alice, with_result_of(64, 1000));
  EXPECT_FALSE(lends());
  ask(alice, jobs::ChangeJob{id, jobs::ChangeJob::Action::cancel});
  EXPECT_TRUE(lends());
}

TEST_F(FillingDisks, InputsWaitForNoRemovalUnlessThatCouldNotHelpAfterThem) {
  inputs_ = 50;  // Those of released results.
  pass(12s);
  submit(alice, with_result_of(64));
  int taken = 0;
  while (taken < 20 && brings_input()) ++taken;
  EXPECT_THAT(taken, AllOf(Ge(12), Le(16)));
}

TEST_F(FillingDisks, InputsWaitForNoRemovalBecauseASmallJobRunsElsewhere) {
  inputs_ = 50;
  start_of(submit(bob, with_result_of(2, 1000), "/other"));
  pass(12s);
  submit(alice, with_result_of(64));
  EXPECT_TRUE(brings_input());
}

TEST_F(FillingDisks, InputsWaitWhereOtherFilesLeaveNoRemovalThatCouldHelp) {
  inputs_ = 50;
  other_files_ = 500;
  pass(12s);
  submit(alice, with_result_of(64));
  int taken = 0;
  while (taken < 20 && brings_input()) ++taken;
  EXPECT_THAT(taken, AllOf(Ge(12), Le(16)));
}

TEST_F(FillingDisks, InputsLeaveItToAQueuedJobThatOnlyJustFits) {
  inputs_ = 30;
  pass(12s);
  start_of(submit(alice, with_result_of(2, 1000)));
  submit(alice, with_result_of(64));
  EXPECT_FALSE(brings_input());
}

TEST_F(FillingDisks, InputsWaitForNoJobThatIsBehindOneThatWaitsForARemoval) {
  inputs_ = 50;
  pass(12s);
  submit(alice, with_result_of(64));
  submit(alice, with_result_of(44));
  EXPECT_TRUE(brings_input());
}

TEST(InputBytes, CountTracesListsAndMasksAndEqualPiecesOnce) {
  Job job = job_of({2, 1, 1}, {16, 8, 8}, 100);
  const auto bytes_of = [&](const std::string& name, std::vector<Hash> pieces) {
    job.inputs = {{name, std::move(pieces)}};
    return lasting_bytes(job).inputs;
  };
  const Hash one{1, 1};
  const Hash other{2, 2};
  const Hash empty = content_hash(Bytes());
  EXPECT_EQ(bytes_of(model::mask_name, {one, empty}), job.problem.blocks[0].padded / 8);

  model::Beat& beat = job.problem.beats[0];
  beat.observation = model::Observation::electrodes;
  job.lists = {{.all = 480, .longest = 480}, {.all = 48, .longest = 48}};
  EXPECT_EQ(bytes_of("observed_0", {one, other}), 528U);

  const model::Receiver last{.element = {job.problem.grid.shape[0] - 2, 0, 0}};
  beat.observation = model::Observation::traces;
  beat.receivers = {{}, {}, last, last};
  const std::uint64_t row = job.problem.steps * sizeof(double);
  EXPECT_EQ(bytes_of("observed_0", {one, other}), 4 * row);
  EXPECT_EQ(bytes_of("observed_0", {one, one}), 2 * row);
}

TEST(Memory, OfANodeThatReturnsGoesToItsJobWhileAnotherJobWaitsForAll) {
  const Job job = job_taking(100, {1, 1, 1});
  const Job wide = job_taking(4, {9, 1, 1});
  const std::uint64_t block = placement::demand_of(wide).blocks[1].least();
  FakeCluster cluster({.nodes = 3, .memory = 1});
  add(cluster, "tight", block + mebibyte);
  add(cluster, "roomy", least_of(job_taking(4, {8, 1, 1})) + block / 8);
  const JobId id = cluster.submit(alice, job);
  EXPECT_THAT(cluster.start_of(id).assignment.placement.nodes, ElementsAre("roomy"));
  const JobId waiting = cluster.submit(alice, wide, "/other");
  cluster.kill("roomy");
  EXPECT_THAT(cluster.start_of(id, 2, 45s).assignment.placement.nodes, ElementsAre("tight"));
  cluster.restart("roomy");
  cluster.world.run_for(6s);
  EXPECT_THAT(cluster.status(waiting).waits_for, HasSubstr("memory or threads that other"));
  EXPECT_THAT(cluster.stage.starts[id].back().assignment.placement.nodes, ElementsAre("roomy"));
}

class Cramped : public ::testing::Test {
 protected:
  Cramped() {
    // With fewer checkpoints it would recompute for hours, and so would wait: see LittleMemory.
    add(cluster_, "tight", least_of(job_) + 3 * footprints(job_)[0].per_slot + mebibyte);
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
