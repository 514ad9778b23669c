// Nodes that answer the leader, but should not be given work.
#include <gmock/gmock.h>

#include <ranges>

#include "control/recorder.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Not;

class Defects : public ::testing::Test, public FakeCluster {
 protected:
  Defects() : FakeCluster({.nodes = 6}) {}

  std::string note_on(int node) { return ask(admin, jobs::GetCluster{}).nodes.at(node).note; }
  JobId submit_wide() { return submit(alice, job_taking(60, {6, 1, 1})); }
  std::vector<NodeName> last_nodes(JobId id) {
    return stage.starts[id].back().assignment.placement.nodes;
  }
};

TEST_F(Defects, ANodeWithoutMemoryIsNamedAndLeftOutUntilItHasSome) {
  stage.without_memory = {"n4"};
  world.run_for(1s);
  EXPECT_EQ(note_on(4), "defective: it gets no more memory");
  const JobId id = submit_wide();
  EXPECT_THAT(start_of(id).assignment.placement.nodes, Not(Contains("n4")));
  wait(id);
  stage.without_memory.clear();
  world.run_for(1s);
  EXPECT_EQ(note_on(4), "");
  EXPECT_THAT(start_of(submit_wide()).assignment.placement.nodes, Contains("n4"));
}

TEST_F(Defects, AJobWaitsWhileNoNodeHasMemory) {
  stage.short_of_memory = stage.without_memory = {"n0", "n1", "n2", "n3", "n4", "n5"};
  const JobId id = submit_wide();
  world.run_for(30s);
  stage.short_of_memory = stage.without_memory = {};
  EXPECT_EQ(wait(id).summary.state, JobState::done);
}

TEST_F(Defects, AJobAvoidsEachNodeOnWhichItRanOutOfMemory) {
  stage.short_of_memory = {"n0", "n1", "n3", "n4", "n5"};
  const JobId id = submit_wide();
  EXPECT_EQ(wait(id).summary.state, JobState::done);
  EXPECT_THAT(last_nodes(id), ElementsAre("n2"));
}

TEST_F(Defects, AJobThatRunsOutOfMemoryEverywhereIsRefused) {
  stage.short_of_memory = {"n0", "n1", "n2", "n3", "n4", "n5"};
  const JobSummary job = wait(submit_wide(), 1min).summary;
  EXPECT_EQ(job.state, JobState::refused);
  EXPECT_THAT(job.reason, HasSubstr("no memory"));
}

TEST_F(Defects, ANodeOnWhichComputationsHangCostsOneJobOneEpoch) {
  stage.hanging = {"n4"};
  const JobId id = submit_wide();
  start_of(id, 2);
  world.run_for(5s);
  EXPECT_THAT(note_on(4), HasSubstr("never ended"));
  const JobId later = submit_wide();
  EXPECT_EQ(wait(id).summary.state, JobState::done);
  EXPECT_EQ(wait(later).summary.state, JobState::done);
  EXPECT_THAT(stage.starts[later][0].assignment.placement.nodes, Not(Contains("n4")));
}

TEST_F(Defects, AJobThatHangsEverywhereIsRefusedAfterThreeMachinesAndMarksNone) {
  stage.hanging = {"n0", "n1", "n2", "n3", "n4", "n5"};
  const JobId id = submit(alice, job_taking(60, {1, 1, 1}));
  EXPECT_EQ(wait(id).summary.state, JobState::refused);
  std::set<NodeName> tried;
  for (const auto& start : stage.starts[id]) tried.insert(start.assignment.placement.nodes[0]);
  EXPECT_EQ(tried.size(), 3U);
  for (int node = 0; node < 6; ++node) EXPECT_EQ(note_on(node), "");
}

TEST_F(Defects, AJobLeavesANodeThatCannotStoreItsResult) {
  const JobId id = submit(alice, job_taking(20, {1, 1, 1}));
  stage.stuck = {start_of(id).assignment.placement.nodes[0]};
  EXPECT_EQ(wait(id, 1min).summary.state, JobState::done);
}

TEST(StuckNode, IsNotLeftForWhatItMetWhileMostKeepersWerePaused) {
  for (const Duration pause : {3s, 6s, 15s}) {
    for (const int sound : {0, 1, 2}) {
      SCOPED_TRACE(fmt::format("n{} ran on for {} s", sound, seconds(pause)));
      FakeCluster cluster({.nodes = 3});
      JobId id = 0;
      while (id == 0 || cluster.start_of(id).assignment.placement.nodes[0] != cluster.name(sound))
        id = cluster.submit(alice, job_taking(600, {1, 1, 1}));
      cluster.world.run_for(10s);
      const NodeName others[] = {cluster.name((sound + 1) % 3), cluster.name((sound + 2) % 3)};
      for (const NodeName& node : others) cluster.world.host(node).pause();
      cluster.records.stalled_until = cluster.world.now() + pause;
      cluster.world.run_for(2s);
      cluster.stage.stuck = {cluster.name(sound)};
      cluster.world.run_for(pause - 2s);
      for (const NodeName& node : others) cluster.world.host(node).resume();
      cluster.world.run_for(2s);
      cluster.stage.stuck.clear();
      cluster.world.run_for(30s);
      EXPECT_EQ(cluster.stage.starts[id].size(), 1U);
      cluster.stage.stuck = {cluster.name(sound)};
      EXPECT_NE(cluster.start_of(id, 2, 2s).assignment.placement.nodes[0], cluster.name(sound));
    }
  }
}

TEST(StuckNode, TheLeadStandsStillInAPauseThatIsShorterThanItsLease) {
  sim::World world(1);
  world.add("n0", 1);
  SharedTable table{.keepers = {"n0"}};
  FlakyRecords records(world, world.host("n0"), table);
  const control::Recorder recorder(world.host("n0"), records, {}, 10s, [] { ADD_FAILURE(); });
  world.run_for(41s);
  EXPECT_GT(recorder.steady_for(), 40s);
  table.stalled_until = world.now() + 6s;
  world.run_for(5s);
  EXPECT_EQ(recorder.steady_for(), 0s);
  world.run_for(11s);
  EXPECT_GT(recorder.steady_for(), 9s);
  EXPECT_LE(recorder.steady_for(), 10s);
}

/// Whether it is the assignment that is lost, or the outcome.
class LongMessages : public Defects, public ::testing::WithParamInterface<bool> {};

TEST_P(LongMessages, ThatALinkToTheLeaderLosesCostAJobOnlyTime) {
  std::optional<NodeName> driver;
  world.network.tap = [&, lead = leader()](const sim::Message& sent) {
    if (sent.channel != Channel::cluster || sent.from == sent.to) return true;
    control::Message message = control::decode_message(sent.bytes);
    if (const auto* wrapped = std::get_if<control::InLine>(&message))
      message = control::decode_message(Bytes(wrapped->message));
    const auto* report = std::get_if<control::Report>(&message);
    const bool is_long = GetParam() ? std::holds_alternative<control::Assign>(message)
                                    : report != nullptr && report->call.index() != 0;
    if (!is_long) return true;
    const NodeName& other = sent.from == lead ? sent.to : sent.from;
    if (!driver) driver = other;
    return other != driver;
  };
  const JobId id = submit(alice, job_taking(20, {1, 1, 1}));
  EXPECT_EQ(wait(id, 3min).summary.state, JobState::done);
  EXPECT_TRUE(driver);
}

INSTANTIATE_TEST_SUITE_P(, LongMessages, ::testing::Bool());

TEST_F(Defects, AJobThatWasStuckOnEveryNodeGetsThemAllBack) {
  stage.stuck = {"n0", "n1", "n2", "n3", "n4", "n5"};
  const JobId id = submit(alice, job_taking(600, {6, 1, 1}));
  world.run_for(1min);
  EXPECT_EQ(stage.starts[id].size(), 4U);
  stage.stuck.clear();
  world.run_for(2min);
  EXPECT_EQ(last_nodes(id).size(), 6U);
}

TEST_F(Defects, NodesWithFullDisksGetBlocksOnlyIfThereIsNoOther) {
  services("n4").free_disk = 0;
  world.run_for(3s);
  EXPECT_EQ(note_on(4), "defective: it has a full disk");
  const JobId id = submit_wide();
  EXPECT_THAT(start_of(id).assignment.placement.nodes, Not(Contains("n4")));
  wait(id);
  for (int node = 0; node < 6; ++node) services(name(node)).free_disk = 0;
  world.run_for(3s);
  EXPECT_EQ(wait(submit_wide()).summary.state, JobState::done);
}

TEST_F(Defects, ADefectLapsesThoughTheReportOfItsEndIsLost) {
  stage.without_memory = {"n4"};
  world.run_for(1s);
  world.network.tap = [](const sim::Message& message) {
    return !std::holds_alternative<control::HealthReport>(control::decode_message(message.bytes));
  };
  stage.without_memory.clear();
  world.run_for(4s);
  EXPECT_EQ(note_on(4), "");
}

TEST_F(Defects, ASecondProcessOfANameIsNamedAndNotAdmitted) {
  const NodeName to = leader();
  send(world.add(twin_name("n4", "elsewhere:1")), to, control::Join{{.address = "elsewhere:1"}});
  world.run_for(1s);
  EXPECT_THAT(note_on(4), HasSubstr("a second process, at elsewhere:1"));
  EXPECT_EQ(view(to).members.at(4).address, "n4:1");
  EXPECT_EQ(view(to).members.at(4).state, Member::State::up);
  world.run_for(10s);
  EXPECT_EQ(note_on(4), "");
}

TEST_F(Defects, SoIsOneWithTheLeadersName) {
  const NodeName name = leader();
  send(world.add(twin_name(name, "elsewhere:1")), "n4", control::Seek{"elsewhere:1"});
  world.run_for(1s);
  EXPECT_THAT(note_on(std::stoi(name.substr(1))), HasSubstr("a second process, at elsewhere:1"));
}

TEST(Idleness, CostsTheBusiestNodeNoMoreInALargeCluster) {
  const auto messages_a_second = [](int nodes) {
    FakeCluster cluster({.nodes = nodes});
    cluster.world.run_for(15s);
    std::map<NodeName, int> handled;
    cluster.world.network.tap = [&](const sim::Message& message) {
      ++handled[message.from];
      ++handled[message.to];
      return true;
    };
    cluster.world.run_for(6s);
    cluster.world.network.tap = {};
    return std::ranges::max(handled | std::views::values) / 6;
  };
  const int few = messages_a_second(64);
  const int many = messages_a_second(300);
  EXPECT_LT(many, 1.1 * few);
}

TEST(TwoHalves, ThatOnlyTheLeaderJoinsCostAJobOneEpoch) {
  FakeCluster cluster({.nodes = 16});
  const NodeName leader = cluster.leader();
  for (int even = 0; even < 16; even += 2) {
    for (int odd = 1; odd < 16; odd += 2) {
      const NodeName a = FakeCluster::name(even);
      const NodeName b = FakeCluster::name(odd);
      if (a != leader && b != leader) cluster.world.network.cuts.insert({{a, b}, {b, a}});
    }
  }
  const JobId id = cluster.submit(alice, job_taking(60, {4, 4, 1}));
  const Duration start = cluster.world.now();
  EXPECT_LT(cluster.start_of(id, 2).time - start, 5s);
  EXPECT_EQ(cluster.wait(id).epoch, 2U);
}

TEST(Repair, ALaterSaveIsRecordedButShownOnlyOnceTheJobsPiecesAreOnTwoMachines) {
  FakeCluster cluster({.nodes = 6});
  const JobId id = cluster.submit(alice, job_taking(600, {6, 1, 1}));
  const auto shown = [&] {
    const Position saved = cluster.status(id).standing.saved.value();
    return std::pair(saved.phase, saved.step);
  };
  cluster.world.run_for(5s);
  cluster.stage.inherits = true;
  cluster.stage.on_one_machine = {id};
  cluster.kill("n5");
  cluster.start_of(id, 2);
  const auto last_on_two = shown();
  cluster.world.run_for(20s);
  EXPECT_EQ(shown(), last_on_two);

  cluster.kill(cluster.leader());
  EXPECT_GT(cluster.start_of(id, 3).assignment.progress.value().position.step, last_on_two.second);
  cluster.world.run_for(5s);
  EXPECT_EQ(shown(), last_on_two);

  cluster.stage.save_every = 1h;
  cluster.stage.on_one_machine = {id + 1};
  cluster.world.run_for(3s);
  EXPECT_GT(shown(), last_on_two);
}

TEST(Growth, NothingStartsOrCountsAsSavedUntilTheFirstMachineHasCaughtUp) {
  FakeCluster cluster({.nodes = 1, .keepers = 1});
  cluster.services("n0").copies = control::Copies::one;
  cluster.world.run_for(1s);
  cluster.add("n1");
  cluster.world.run_for(1s);
  const JobId id = cluster.submit(alice, job_taking(60, {2, 1, 1}));
  cluster.world.run_for(2s);
  EXPECT_EQ(cluster.status(id).summary.state, JobState::queued);
  cluster.services("n0").copies = control::Copies::second_due;
  cluster.world.run_for(3s);
  EXPECT_EQ(cluster.status(id).summary.state, JobState::running);
  EXPECT_FALSE(cluster.status(id).standing.saved);
  cluster.services("n0").copies = control::Copies::two;
  cluster.world.run_for(1s);
  EXPECT_TRUE(cluster.status(id).standing.saved);
}

TEST(Growth, AResultWaitsUntilItsOwnInputsAreOnTwoMachines) {
  FakeCluster cluster({.nodes = 1, .keepers = 1});
  Job job = as_fit(job_taking(1, {1, 1, 1}), 20);
  job.inputs[model::mask_name] = {Hash{1, 2}};
  const JobId id = cluster.submit(alice, job);
  cluster.start_of(id);
  cluster.stage.on_one_machine = {0};
  cluster.add("n1");
  cluster.start_of(id, 2);
  const JobStatus waiting = cluster.wait(id, 2min);
  EXPECT_FALSE(waiting.released);
  EXPECT_FALSE(waiting.standing.saved);
  EXPECT_EQ(waiting.standing.fraction_done, 1);
  cluster.stage.on_one_machine = {};
  EXPECT_TRUE(cluster.wait(id, 3s).released);
  EXPECT_TRUE(cluster.ask(alice, jobs::GetResult{id}).outcome.saved);
}

class AbsentInput : public ::testing::Test, public FakeCluster {
 protected:
  AbsentInput() {
    Job job = job_taking(1, {1, 1, 1});
    job.inputs[model::mask_name] = {Hash{1, 2}};
    stage.on_one_machine = {0};
    stage.their_copies = 0;
    stage.pieces = store::Fetched::Status::unreachable;
    id = submit(alice, job);
    waiting = wait(id, 2min);
  }

  JobId id = 0;
  JobStatus waiting;
};

TEST_F(AbsentInput, HoldsTheResultUntilItIsBack) {
  EXPECT_FALSE(waiting.released);
  EXPECT_THAT(waiting.warnings, testing::Contains(testing::HasSubstr("one of its inputs")));
  stage.on_one_machine = {};
  EXPECT_TRUE(wait(id, 3s).released);
  EXPECT_TRUE(ask(alice, jobs::GetResult{id}).outcome.saved);
}

TEST_F(AbsentInput, HoldsNoMemory) {
  ASSERT_FALSE(waiting.released);
  for (const NodeStatus& node : ask(admin, jobs::GetCluster{}).nodes)
    EXPECT_EQ(node.reserved_memory, 0U);
}

TEST_F(AbsentInput, NoLongerHoldsItOnceEveryMemberLacksIt) {
  stage.pieces = store::Fetched::Status::lost;
  EXPECT_TRUE(wait(id, 10s).released);
  EXPECT_FALSE(ask(alice, jobs::GetResult{id}).outcome.saved);
}

TEST_F(AbsentInput, IsNotGivenUpForSeemingLostForAMoment) {
  stage.pieces = store::Fetched::Status::lost;
  world.run_for(2500ms);
  stage.on_one_machine = {};
  add("n4");
  EXPECT_TRUE(wait(id, 5s).released);
  EXPECT_TRUE(ask(alice, jobs::GetResult{id}).outcome.saved);
}

class Newcomer : public ::testing::Test, public FakeCluster {
 protected:
  Newcomer() : FakeCluster({.nodes = 1, .keepers = 1}) {}

  void join_without_a_survey(const NodeName& name) {
    add(name);
    services(name).copies = control::Copies::second_due;
    world.run_for(2s);
  }
  bool saves() {
    return !::testing::Value(ask(admin, jobs::GetCluster{}).warnings,
                             Contains(HasSubstr("nothing counts as saved")));
  }
};

TEST_F(Newcomer, UnsavesNothingThoughItsSurveyNeverEnds) {
  for (const NodeName name : {"n1", "n2"}) {
    join_without_a_survey(name);
    EXPECT_TRUE(saves());
  }
  kill("n2");
  world.run_for(20s);
  EXPECT_TRUE(saves());
}

TEST_F(Newcomer, OnTheMachineOfAForgottenNodeIsNotWaitedFor) {
  services("n0").copies = control::Copies::second_due;
  world.run_for(1s);
  join_without_a_survey("n1");
  machines["n2"] = machines["n3"] = "n0";
  join_without_a_survey("n2");
  kill("n2");
  services("n0").copies = control::Copies::two;
  world.run_for(5s);
  ask(admin, jobs::ChangeNode{"n2", jobs::ChangeNode::Action::forget});
  join_without_a_survey("n3");
  EXPECT_TRUE(saves());
}

TEST_F(Newcomer, OnTheFirstMachineIsWaitedForWhileThatCatchesUp) {
  services("n0").copies = control::Copies::second_due;
  world.run_for(1s);
  join_without_a_survey("n1");
  machines["n2"] = "n0";
  join_without_a_survey("n2");
  services("n0").copies = control::Copies::two;
  world.run_for(2s);
  EXPECT_FALSE(saves());
  services("n2").copies = control::Copies::two;
  world.run_for(2s);
  EXPECT_TRUE(saves());
}

}  // namespace
}  // namespace adhex::node
