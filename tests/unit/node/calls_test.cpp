#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "base/planted.hpp"
#include "protocol/limits.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using Action = jobs::ChangeJob::Action;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class Calls : public ::testing::Test, public FakeCluster {
 protected:
  template <class Call>
  std::string rejection(const User& user, const Call& call) {
    try {
      ask(user, call);
    } catch (const Failure& failure) {
      return fmt::format("{}: {}", static_cast<int>(failure.kind()), failure.what());
    }
    return "taken";
  }

  std::vector<JobId> results(const User& user, std::optional<std::string> queue) {
    std::vector<JobId> ids;
    for (const JobSummary& job : ask(user, jobs::ListResults{std::move(queue)}).jobs) {
      ids.push_back(job.id);
    }
    return ids;
  }

  /// Job 1 is alice's and long. Her job 2 and bob's job 3 have ended.
  void overtake() {
    submit(alice, long_job);
    submit(alice, tiny_job);
    wait(submit(bob, tiny_job));
    world.run_for(1s);
  }

  const Job tiny_job = job_taking(0.04, {1, 1, 1});
  const Job long_job = job_taking(100, {2, 1, 1});
};

TEST_F(Calls, ATinyJobWaitsForNoTimer) {
  const Duration began = world.now();
  const JobId id = submit(alice, tiny_job);
  EXPECT_EQ(wait(id).summary.state, JobState::done);
  EXPECT_EQ(ask(alice, jobs::GetResult{id}).outcome.loss, 1);
  EXPECT_LT(world.now() - began, 100ms) << "of which the pretended job takes 50";
}

TEST_F(Calls, AStrangersJobHoldsBackNoResults) {
  submit(bob, job_taking(10'000, {1, 1, 1}));
  const JobId id = wait(submit(alice, tiny_job)).summary.id;
  const jobs::Released hers = ask(alice, jobs::ListResults{});
  ASSERT_EQ(hers.jobs.size(), 1);
  EXPECT_EQ(hers.jobs[0].id, id);
  EXPECT_EQ(ask(admin, jobs::ListResults{}).held, 1);
  EXPECT_THAT(rejection(alice, jobs::ListResults{.life = hers.life + 1}), HasSubstr("afresh"));
}

TEST_F(Calls, AnAttendedJobEndsOnceNobodyWaitsForIt) {
  const Job job = job_taking(10'000, {1, 1, 1});
  const auto attended = [&](const std::string& name) {
    return ask(alice, jobs::Submit{name, "/" + name, job, {}, {.attended = true}}).id;
  };
  const JobId awaited = attended("awaited");
  const JobId left = attended("left");
  const JobId detached = submit(alice, job);
  for (int look = 0; look < 5; ++look) {
    EXPECT_EQ(status(left).summary.state, JobState::running) << "a look attends no job";
    ask(alice, jobs::Status{awaited, 4500ms});
  }
  EXPECT_EQ(status(left).summary.state, JobState::cancelled);
  EXPECT_TRUE(status(left).abandoned);
  EXPECT_EQ(status(awaited).summary.state, JobState::running);

  wait(awaited, 400s);
  kill(leader());
  world.run_for(60s);
  EXPECT_EQ(status(awaited).summary.state, JobState::running) << "it has more to lose";
  world.run_for(90s);
  EXPECT_TRUE(status(awaited).abandoned);
  EXPECT_EQ(status(detached).summary.state, JobState::running);
}

TEST_F(Calls, OnlyAGradientOfACotangentPauses) {
  Job forward = tiny_job;
  forward.kind = JobKind::forward;
  EXPECT_THAT(rejection(alice, jobs::Submit{"t", "", forward, {}, {.pauses = true}}),
              HasSubstr("can pause"));
  const JobId running = submit(alice, long_job);
  EXPECT_NE(ask(alice, jobs::Submit{"t", "", long_job, {}, {.resumes = running}}).id, running);
}

TEST_F(Calls, AJobThatFollowsACancelledOneGetsTheRoomOfItsCheckpoints) {
  const JobId first = submit(alice, long_job);
  const std::uint64_t all = start_of(first).assignment.shares.front().disk;
  for (int node = 0; node < 4; ++node) {
    services(name(node)).free_disk = all / 2;
    services(name(node)).checkpoints = {{first, all / 2}};
  }
  world.run_for(30s);
  ASSERT_EQ(ask(admin, jobs::GetCluster{}).nodes.back().capacity.free_disk, all / 2);
  ask(alice, jobs::ChangeJob{first, Action::cancel});
  EXPECT_EQ(start_of(submit(alice, long_job)).assignment.shares.front().disk, all);
}

class Cotangents : public Calls {
 protected:
  Job seeded_with(std::uint64_t content) const {
    Job job = long_job;
    job.problem.beats[0].observation = model::Observation::cotangent;
    job.inputs[model::observed_name(0)].assign(2, Hash{content, content});
    return job;
  }

  /// Job 1 has saved a step, and loses a node.
  void crash() {
    ask(alice, jobs::Submit{"first", "", seeded_with(1), {}, {.pauses = true}});
    wait(1, 1s);
    const std::vector<NodeName> nodes = start_of(1).assignment.placement.nodes;
    kill(nodes.back() == leader() ? nodes.front() : nodes.back());
  }

  JobId resume() {
    return ask(alice, jobs::Submit{"second", "", seeded_with(2), {}, {.resumes = 1}}).id;
  }
};

TEST_F(Cotangents, AreTakenByAJobThatIsOnItsWayBackToItsPause) {
  crash();
  EXPECT_TRUE(start_of(1, 2).assignment.progress);
  EXPECT_EQ(resume(), 1U);
}

TEST_F(Cotangents, AreTakenByAJobThatIsBetweenTwoEpochs) {
  crash();
  const auto restart_all_with = [this](std::uint64_t memory) {
    for (int node = 0; node < 4; ++node) {
      memories[name(node)] = memory;
      restart(name(node));
    }
    wait(1, 1s);
  };
  restart_all_with(limits::mebibyte);
  EXPECT_EQ(resume(), 1U);
  restart_all_with(Layout().memory);
  const Assignment& last = stage.starts[1].back().assignment;
  EXPECT_EQ(last.pause, Pause::over);
  EXPECT_EQ(last.job.inputs, seeded_with(2).inputs);
  EXPECT_TRUE(last.progress);
}

TEST_F(Cotangents, AreStillWaitedForWhileAnotherJobRecovers) {
  stage.save_every = 1h;
  ask(alice, jobs::Submit{"first", "", seeded_with(1), {}, {.pauses = true}});
  const NodeName driver = start_of(1).assignment.placement.nodes.front();
  services(driver).leadership->show(1, 1, {}, [](const Inputs& /*cotangents*/) {});
  const JobId other = submit(bob, long_job);
  for (Epoch epoch = 1; epoch <= 6; ++epoch) {  // Each begins a little later than the last.
    const NodeName node = start_of(other, epoch).assignment.placement.nodes.front();
    services(node).leadership->report(other, epoch, {"a link was cut"});
  }
  EXPECT_FALSE(status(1).abandoned);
}

TEST_F(Calls, AQueueReleasesInOrderAndHoldsUpNoOther) {
  overtake();
  EXPECT_EQ(status(2).summary.state, JobState::done);
  EXPECT_EQ(status(2).release_waits_for, 1U);
  EXPECT_FALSE(status(2).summary.loss);
  EXPECT_THAT(rejection(alice, jobs::GetResult{2}), HasSubstr("not released"));
  EXPECT_THAT(results(alice, ""), IsEmpty());
  EXPECT_THAT(results(bob, ""), ElementsAre(3));
  EXPECT_THAT(results(admin, {}), IsEmpty());

  ask(alice, jobs::ChangeJob{1, Action::cancel});
  EXPECT_THAT(results(alice, ""), ElementsAre(1, 2));
  EXPECT_THAT(results(admin, {}), ElementsAre(1, 2, 3));
  EXPECT_THAT(results(bob, {}), ElementsAre(3));
  EXPECT_THAT(rejection(alice, jobs::GetResult{1}), HasSubstr("3: job 1 was cancelled"));
}

TEST_F(Calls, ThePlantedReleaseOutOfOrderShows) {
  const PlantBug bug("release-out-of-order");
  overtake();
  EXPECT_THAT(results(alice, ""), ElementsAre(2));
}

TEST_F(Calls, ATokenMakesOneJobForEachUserAcrossLeaders) {
  const jobs::Submit call{"token", "", tiny_job};
  EXPECT_EQ(ask(alice, call).id, 1U);
  kill(leader());
  EXPECT_EQ(ask(alice, call).id, 1U);
  EXPECT_EQ(ask(bob, call).id, 2U);
  EXPECT_THAT(rejection(alice, jobs::Submit{"token", "", long_job}), HasSubstr("another job"));
  const PlantBug bug("submit-retry-duplicates");
  EXPECT_GT(ask(alice, call).id, 2U);
}

TEST_F(Calls, NorDoesACopyThatComesAfterItsTokenIsForgotten) {
  jobs::Submit call{
      .token = "token", .job = tiny_job, .since = ask(alice, jobs::GetView{}).last_job};
  const auto finish_and_remove = [&](JobId id) {
    ask(alice, jobs::ChangeJob{wait(id).summary.id, Action::remove});
  };
  finish_and_remove(ask(alice, call).id);
  world.run_for(11min);
  finish_and_remove(submit(alice, tiny_job));
  kill(leader());
  const jobs::Submitted late = ask(alice, call);
  EXPECT_EQ(late.id, 0U);
  EXPECT_THAT(ask(admin, jobs::GetCluster{}).jobs, IsEmpty());

  call.since = late.since;  // Only a caller that is still there can do this.
  finish_and_remove(submit(alice, tiny_job));
  EXPECT_EQ(ask(alice, call).id, 4U);
}

TEST_F(Calls, ALateCopyOfASubmissionDoesNotBringARemovedJobBack) {
  const jobs::Submit call{"token", "", tiny_job};
  ask(alice, jobs::ChangeJob{wait(ask(alice, call).id).summary.id, Action::remove});
  kill(leader());
  EXPECT_THAT(rejection(alice, call), HasSubstr("job 1, which has just been removed"));
  world.run_for(11min);
  ask(alice, jobs::ChangeJob{wait(submit(alice, tiny_job)).summary.id, Action::remove});
  EXPECT_EQ(records.table.load(control::keys::token).size(), 1U);
}

TEST_F(Calls, AKeyIsFreeOnceItsJobIsRemovedButNotForALateCopy) {
  const jobs::Submit first{"key", "", tiny_job, 0};
  ask(alice, jobs::ChangeJob{wait(ask(alice, first).id).summary.id, Action::remove});
  EXPECT_EQ(ask(alice, first).removed, 1U);
  const jobs::Submit second{"key", "", long_job, 1};
  EXPECT_EQ(ask(alice, second).id, 2U);
  kill(leader());
  world.run_for(11min);
  ask(bob, jobs::ChangeJob{wait(submit(bob, tiny_job)).summary.id, Action::remove});
  EXPECT_EQ(ask(alice, second).id, 2U);
  for (const Action action : {Action::cancel, Action::remove})
    ask(alice, jobs::ChangeJob{2, action});
  EXPECT_EQ(ask(alice, second).removed, 2U);
}

TEST_F(Calls, AJobIsTakenOnlyWithItsInputs) {
  jobs::Submit call{"token", "", tiny_job};
  call.job.inputs["mask"] = {{7, 7}};
  stage.missing_inputs = {{7, 7}};
  const jobs::Submitted refused = ask(alice, call);
  EXPECT_EQ(refused.id, 0U);
  EXPECT_THAT(refused.missing, ElementsAre(Hash{7, 7}));
  stage.missing_inputs.clear();
  EXPECT_EQ(ask(alice, call).id, 1U);
}

TEST_F(Calls, OnlyOwnersUseAQueueAndOnlySubmittersChangeAJob) {
  const JobId own = submit(alice, long_job, "/sweep");
  const JobId joint = submit(alice, long_job, "alice+bob/paper");
  EXPECT_EQ(status(own).summary.queue, "alice/sweep");
  EXPECT_THAT(rejection(bob, jobs::Status{own}), HasSubstr("not bob's"));
  EXPECT_THAT(rejection(bob, jobs::GetResult{own, true}), HasSubstr("not bob's"));
  EXPECT_THAT(rejection(bob, jobs::ChangeJob{own}), HasSubstr("not bob's"));
  for (const char* queue : {"alice", "alice/bob", "bobby", "alice+bobby/x"}) {
    EXPECT_THAT(rejection(bob, jobs::Submit{"t", queue, tiny_job}), HasSubstr("not bob's"));
    EXPECT_THAT(rejection(bob, jobs::ListResults{queue}), HasSubstr("not bob's"));
  }
  EXPECT_EQ(rejection(bob, jobs::Status{joint}), "taken");
  EXPECT_THAT(rejection(bob, jobs::ChangeJob{joint}), HasSubstr("is alice's"));
  EXPECT_EQ(ask(bob, jobs::GetCluster{}).jobs.size(), 1U);
  EXPECT_EQ(ask(bob, jobs::GetCluster{}).queues.size(), 1U);
  EXPECT_THAT(rejection(bob, jobs::ChangeNode{"n3"}), HasSubstr("only the operator"));
  EXPECT_EQ(ask(admin, jobs::ChangeJob{own}).state, JobState::cancelled);
  EXPECT_EQ(rejection(bob, jobs::Submit{"t", "shared/x", tiny_job}), "taken");
}

TEST_F(Calls, BadRequestsAreRejectedByCauseAndTakeNoSequence) {
  Job job = tiny_job;
  job.problem.steps = limits::steps + 1;
  EXPECT_THAT(rejection(alice, jobs::Submit{"t", "", job}), HasSubstr("2: the number of steps"));
  EXPECT_THAT(rejection(alice, jobs::Submit{"", "", tiny_job}), HasSubstr("token"));
  EXPECT_THAT(rejection(alice, jobs::Submit{"t", "/a\nb", tiny_job}), HasSubstr("control"));
  EXPECT_THAT(rejection(alice, jobs::Status{9}), HasSubstr("no job 9"));
  EXPECT_TRUE(world.call_and_wait("n3", Service::jobs, alice, Bytes::copy("junk")).failure);
  EXPECT_EQ(submit(alice, tiny_job), 1U);
}

TEST_F(Calls, AUserHasALimitedNumberOfUnfinishedJobs) {
  const Job endless = job_taking(1e4, {1, 1, 1});
  for (std::size_t job = 0; job < limits::unfinished_jobs_per_user; ++job) submit(alice, endless);
  EXPECT_THAT(rejection(alice, jobs::Submit{"t", "", tiny_job}), HasSubstr("the limit"));
  EXPECT_TRUE(wait(submit(bob, tiny_job), 1s).released);
}

TEST_F(Calls, AFitThatWasAskedToStopNeedsNobodyToWaitForIt) {
  const jobs::Submit call{"token", "", as_fit(long_job, 50), {}, {.attended = true}};
  const JobId id = ask(alice, call).id;
  for (int node = 0; node < 4; ++node) ask(admin, jobs::ChangeNode{name(node)});
  kill(start_of(id).assignment.placement.nodes.front());
  ask(alice, jobs::ChangeJob{id, Action::stop});
  world.run_for(60s);
  EXPECT_FALSE(has_ended(status(id).summary.state)) << "no node can end it yet";
}

TEST_F(Calls, AStopOutlivesTheLeaderAndTheEpoch) {
  EXPECT_THAT(rejection(alice, jobs::ChangeJob{submit(alice, tiny_job), Action::stop}),
              HasSubstr("no fit"));
  const JobId id = submit(alice, as_fit(long_job, 50));
  const NodeName driver = start_of(id).assignment.placement.nodes.front();
  kill(driver);
  ask(alice, jobs::ChangeJob{id, Action::stop});
  restart(leader());
  EXPECT_EQ(wait(id, 10s).summary.state, JobState::done);
}

TEST_F(Calls, ASaveFreesEarlierItemsAndARemovalAllThatNoOtherJobNames) {
  Job job = job_taking(2.5, {1, 1, 1});
  job.inputs = {{"mask", {{1, 1}}}, {"extra", {{2, 2}}}};
  const JobId id = submit(alice, job);
  FakeServices& node = services("n3");
  ASSERT_TRUE(world.run_until([&] { return node.notices[id].save == 2; }, 2200ms));
  EXPECT_THAT(node.notices[id].keep, ElementsAre(ItemId{id, 1, 2, "state"}));
  job.inputs.erase("extra");
  wait(submit(alice, job));

  const ItemId output{id, 1, 3, "out"};
  const ItemId state{id, 1, 2, "state"};
  const Hash mask = input_piece(alice.name, {1, 1}).content;
  const Hash extra = input_piece(alice.name, {2, 2}).content;
  node.held = {1, {state, output, {99, 1, 1, "state"}}, {mask, extra, {3, 3}}};
  restart(leader());
  world.run_for(10s);
  EXPECT_THAT(node.collected.items, ElementsAre(state));
  EXPECT_THAT(node.collected.inputs, ElementsAre(Hash{3, 3}));

  ask(alice, jobs::ChangeJob{id, Action::remove});
  world.run_for(70s);
  EXPECT_THAT(node.collected.items, ElementsAre(state, output));
  EXPECT_THAT(node.collected.inputs, ElementsAre(extra, Hash{3, 3}));
  EXPECT_THAT(rejection(alice, jobs::Status{id}), HasSubstr("removed"));
}

TEST_F(Calls, NothingIsSavedWhileTheRecordsHaveOneVoter) {
  const jobs::Submit first{"first", "", tiny_job};
  const JobId id = wait(ask(alice, first).id).summary.id;
  records.lone = true;
  EXPECT_FALSE(ask_once("n0", alice, jobs::Submit{"second", "", tiny_job}));
  EXPECT_FALSE(ask_once("n0", alice, first));
  EXPECT_FALSE(ask(alice, jobs::GetResult{id}).outcome.saved);
  records.lone = false;
  EXPECT_EQ(ask(alice, first).id, id);
  EXPECT_TRUE(ask(alice, jobs::Submit{"second", "", tiny_job}).saved);
  EXPECT_TRUE(ask(alice, jobs::GetResult{id}).outcome.saved);
}

TEST_F(Calls, ALateCopyOfADrainDoesNotUndoAResume) {
  using Change = jobs::ChangeNode;
  const auto member = [&] { return ask(admin, jobs::GetView{}).members.at(3); };
  const Change drain{"n3", Change::Action::drain, member().changes};
  ask(admin, drain);
  ask(admin, drain);
  ask(admin, Change{"n3", Change::Action::resume, member().changes});
  restart("n3");
  restart(leader());
  world.run_for(5s);
  EXPECT_THAT(rejection(admin, drain), HasSubstr("meanwhile"));
  EXPECT_EQ(member().state, Member::State::up);
}

TEST_F(Calls, ARecordOfANewerFormatIsRefusedByName) {
  wait(submit(alice, tiny_job));
  const std::string key = control::keys::of(control::keys::job, 1);
  records.table.commit({{}, {{key, encode(std::tuple(control::record_format + 1, Bytes()))}}});
  for (const NodeName& keeper : records.keepers) restart(keeper);
  world.run_for(8s);
  std::string reason;
  const auto answer =
      world.call_and_wait("n0", Service::jobs, alice, jobs::encode_request(jobs::Status{1}));
  EXPECT_FALSE(jobs::read_reply<jobs::Status>(answer.reply.value(), &reason));
  EXPECT_THAT(reason,
              HasSubstr(fmt::format("'{}': it has format {}", key, control::record_format + 1)));
}

TEST(OneMachine, StaysOneUnderANewNameAndRemembersASecond) {
  FakeCluster cluster({.nodes = 1, .keepers = 1});
  const auto is_single = [&] {
    cluster.world.run_for(10s);
    return cluster.ask(admin, jobs::GetView{2, 10s}).single_machine;
  };
  cluster.machines["n1"] = "n0";
  cluster.add("n1");
  EXPECT_TRUE(is_single());
  cluster.kill("n1");
  cluster.machines = {{"n0", "renamed"}, {"n1", "renamed"}};
  for (const char* node : {"n0", "n0", "n1"}) {
    cluster.restart(node);
    EXPECT_TRUE(is_single());
  }
  cluster.add("n2");
  EXPECT_FALSE(is_single());
  cluster.kill("n2");
  cluster.restart("n0");
  EXPECT_FALSE(is_single());
}

TEST(Outage, ANodeThatHasWaitedInVainGivesItsReasonBeforeAShortTimeout) {
  FakeCluster cluster;
  cluster.records.shut_out = {"n0", "n1", "n2"};
  EXPECT_FALSE(cluster.ask_once("n3", alice, jobs::GetView{}));
  const Bytes request = jobs::encode_request(jobs::GetView{});
  EXPECT_TRUE(cluster.world.call_and_wait("n3", Service::jobs, alice, request, 1s).reply);
}

TEST(OneMachine, AResultIsSavedIfASecondHasJoinedInItsEpoch) {
  FakeCluster cluster({.nodes = 1, .keepers = 1});
  cluster.stage.drifts = true;
  const JobId id = cluster.submit(alice, job_taking(60, {1, 1, 1}));
  cluster.world.run_for(1s);
  cluster.add("n1");
  cluster.wait(id);
  const Outcome outcome = cluster.ask(alice, jobs::GetResult{id}).outcome;
  EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
  EXPECT_TRUE(outcome.saved);
}

TEST(OneMachine, TakesJobsUnsavedIfItWasMadeSoAndWaitsIfItHasShrunk) {
  const jobs::Submit call{"token", "", job_taking(0.1, {1, 1, 1})};
  FakeCluster single({.nodes = 1, .keepers = 1});
  EXPECT_FALSE(single.ask(alice, call).saved);
  EXPECT_TRUE(single.wait(1).released);

  FakeCluster pair({.nodes = 2, .keepers = 1});
  pair.kill("n1");
  pair.world.run_for(3s);
  EXPECT_FALSE(pair.ask_once("n0", alice, call));
  pair.restart("n1");
  pair.world.run_for(1s);
  EXPECT_TRUE(pair.ask(alice, call).saved);
}

}  // namespace
}  // namespace adhex::node
