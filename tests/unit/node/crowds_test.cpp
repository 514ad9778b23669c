// However many jobs and callers there are, no turn of the leader's event loop is long.
#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "protocol/work_meter.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

namespace keys = control::keys;
using ::testing::ElementsAre;
using ::testing::SizeIs;

User user_of(JobId number) { return {"user" + std::to_string(number % 40)}; }

class Crowds : public ::testing::Test, public FakeCluster {
 protected:
  Crowds() : FakeCluster({.nodes = 16, .keepers = 1}) {}

  void TearDown() override { EXPECT_LT(world.longest_turn(), 4 * Slice::length); }

  /// It fits only on all the nodes.
  static Job needing_all(Job job) {
    const std::vector<Footprint> blocks = footprints(job);
    Footprint all;
    Footprint sixteenth;
    for (const Footprint& block : blocks) all += block;
    for (std::size_t i = 0; i < blocks.size() / 16; ++i) sixteenth += blocks[blocks.size() / 2];
    job.resources.memory_per_node =
        all.shared + sixteenth.passing() + (all.least() - all.passing() - all.shared) * 10 / 151;
    return job;
  }

  void lose(const NodeName& node) {
    kill(node);
    world.run_for(5s);
  }

  /// Starts a new leader, which finds so many copies of job 1 in all, of forty users.
  void restart_with_copies(JobId count) {
    kill("n0");
    const auto first = [&](const char* prefix) { return records.table.load(prefix).front(); };
    auto record = control::from_record<control::JobRecord>(first(keys::job));
    Transaction copies{.puts = {control::to_record(keys::count, count)}};
    for (JobId id = 2; id <= count; ++id) {
      record.summary.id = id;
      record.summary.user = record.summary.queue = user_of(id).name;
      record.token = std::to_string(id);
      copies.puts.push_back(control::to_record(keys::of(keys::job, id), record));
      copies.puts.push_back({keys::of(keys::spec, id), first(keys::spec).value});
    }
    records.table.commit(copies);
    restart("n0");
  }
};

TEST_F(Crowds, ManyJobsThatCanStartAtOnceArePlacedInTurns) {
  lose("n15");
  constexpr JobId count = 40;
  for (JobId id = 1; id <= count; ++id)
    submit(user_of(id), needing_all(job_of({16, 16, 8}, {16, 16, 16})));
  ASSERT_TRUE(stage.starts.empty());
  restart("n15");
  EXPECT_TRUE(world.run_until([&] { return stage.starts.size() >= count / 2; }, 60s));
}

TEST_F(Crowds, ANewLeaderAnswersNothingFromHalfALoad) {
  lose("n15");
  submit(user_of(1), needing_all(job_of({8, 8, 4})));
  restart_with_copies(2000);
  const ClusterStatus cluster = ask(user_of(0), jobs::GetCluster{});
  ASSERT_THAT(cluster.queues, SizeIs(1));
  EXPECT_EQ(cluster.queues[0].queued, 50);
  EXPECT_THAT(cluster.nodes, SizeIs(16));
  EXPECT_EQ(status(2000).place_in_line, 2000);
}

TEST_F(Crowds, ANewLeaderServesLongBeforeItHasReadLongQueues) {
  lose("n15");
  Job job = needing_all(job_taking(10, {16, 1, 1}));
  job.provenance = {.release = "0.2.0", .keys = std::string(50'000, ' ')};
  job.inputs["map"].assign(16, {1, 1});
  submit(user_of(1), needing_all(job));
  records.loaded_bytes_per_second = 1'000'000;
  restart_with_copies(2000);
  services("n3").held.inputs = {input_piece(user_of(1).name, {1, 1}).content};
  const Duration began = world.now();
  EXPECT_EQ(ask(user_of(0), jobs::GetCluster{}).queues.at(0).queued, 50);
  const jobs::ChangeJob cancel{1999, jobs::ChangeJob::Action::cancel};
  EXPECT_EQ(ask(user_of(1999), cancel).state, JobState::cancelled);
  EXPECT_TRUE(wait(submit(alice, job_taking(1, {1, 1, 1}))).released);
  restart("n15");
  EXPECT_EQ(start_of(1).assignment.job.provenance.keys.size(), 50'000U);
  EXPECT_LT(world.now() - began, 30s);
  EXPECT_EQ(status(1900).waits_for, "the new leader to read its queue");
  world.run_for(2min);
  EXPECT_NE(status(1900).waits_for, "the new leader to read its queue");
  EXPECT_THAT(services("n3").collected.inputs, SizeIs(0));
}

TEST_F(Crowds, ThousandsOfWaitersShareOneForecast) {
  lose("n15");
  submit(user_of(1), needing_all(job_of({16, 1, 1})));
  constexpr JobId count = 4000;
  restart_with_copies(count);
  status(count);
  std::set<std::uint32_t> places;
  const Slice all;
  for (JobId id = 1; id <= count; ++id) {
    world.call("n1", Service::jobs, user_of(id), jobs::encode_request(jobs::Status{id, 250ms}),
               [&](const sim::Answer& answer) {
                 const auto status = jobs::read_reply<jobs::Status>(answer.reply.value());
                 places.insert(status.value().place_in_line.value());
               });
  }
  EXPECT_TRUE(world.run_until([&] { return places.size() == count; }, 3s));
  EXPECT_LT(all.work(), 1s);
}

TEST_F(Crowds, TheInputsOfALongQueueAreCountedInTurnsAndNoneIsFreedMeanwhile) {
  lose("n15");
  Job job = job_of({8, 8, 8}, {16, 16, 16});
  std::vector<Hash> named;
  for (std::uint64_t number = 1; number <= 60; ++number) {
    for (int map = 0; map < 16; ++map) job.inputs[std::to_string(map)].assign(512, {number, 1});
    ASSERT_EQ(status(submit(alice, needing_all(job))).summary.state, JobState::queued);
    named.push_back(input_piece(alice.name, {number, 1}).content);
  }
  const Hash unnamed = input_piece(alice.name, {61, 1}).content;
  FakeServices& node = services("n3");
  node.held.inputs = named;
  node.held.inputs.push_back(unnamed);
  ASSERT_TRUE(world.run_until([&] { return !node.collected.inputs.empty(); }, 20s));
  EXPECT_THAT(node.collected.inputs, ElementsAre(unnamed));
}

TEST_F(Crowds, JobsThatWaitForANodeHoldUpNoOtherAndCostLittle) {
  lose("n15");
  const Job wide = needing_all(job_taking(10, {8, 4, 2}));
  submit(user_of(1), wide);
  restart_with_copies(1000);
  const JobId id = submit(user_of(1), job_taking(10, {4, 1, 1}), "/other");
  EXPECT_EQ(wait(id, 60s).summary.state, JobState::done);
  const Slice waiting;
  world.run_for(10s);
  EXPECT_LT(waiting.work(), 2s);
  restart("n15");
  start_of(1);
}

/// Each new leader stands still before it has served for long.
TEST(AStepThatOutlastsTheLease, EndsInTheEndAndTheLeaseThenShrinksAgain) {
  FakeCluster cluster;
  const auto term = [&] {
    const Record claim = cluster.records.table.load(keys::leader).at(0);
    return control::from_record<control::Claim>(claim).leader;
  };
  const auto outlasts = [&](Duration step) {
    const NodeName leader = cluster.leader();
    cluster.world.run_for(1s);
    const std::uint64_t before = term().term;
    cluster.world.host(leader).pause();
    cluster.world.run_for(step);
    cluster.world.host(leader).resume();
    cluster.world.run_for(1s);
    return term().term == before;
  };
  int deposed = 0;
  while (deposed < 12 && !outlasts(8s)) ++deposed;
  EXPECT_GT(deposed, 2);
  EXPECT_LT(deposed, 12);
  cluster.world.run_for(5min);
  EXPECT_FALSE(outlasts(2s));
}

}  // namespace
}  // namespace adhex::node
