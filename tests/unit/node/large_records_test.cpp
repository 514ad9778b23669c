// Jobs whose records take megabytes.
#include <gmock/gmock.h>

#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

namespace keys = control::keys;
using Action = jobs::ChangeJob::Action;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class LargeRecords : public ::testing::TestWithParam<std::uint64_t>, public FakeCluster {
 protected:
  LargeRecords() : FakeCluster({.nodes = 3, .seed = GetParam()}) {
    call_.job.provenance.release = "0.2.0";
    call_.job.provenance.keys.resize(std::size_t{3} << 20);
    for (char& letter : call_.job.provenance.keys)
      letter = static_cast<char>('a' + world.random.below(26));
  }

  JobId submit_it() { return ask(alice, call_).id; }
  bool is_whole(const Job& job) const { return job.provenance.keys == call_.job.provenance.keys; }
  bool gives_it(JobId id) { return is_whole(ask(alice, jobs::GetResult{id}).job); }

  control::LeaderId holder() const {
    return control::from_record<control::Claim>(records.table.load(keys::leader).at(0)).leader;
  }

  std::size_t bytes_recorded() const {
    std::size_t bytes = 0;
    for (const Record& record : records.table.load("")) bytes += record.value.size();
    return bytes;
  }

  jobs::Submit call_{"key", "", job_taking(2, {1, 1, 1})};
};

TEST_P(LargeRecords, OnASlowLinkDeposeNoLeader) {
  records.bytes_per_second = 400'000;
  const std::uint64_t term = holder().term;
  const JobId id = submit_it();
  ASSERT_TRUE(wait(id).released);
  EXPECT_TRUE(gives_it(id));
  EXPECT_EQ(holder().term, term);
}

TEST_P(LargeRecords, OnASlowLinkHoldUpNoOtherCall) {
  records.bytes_per_second = 400'000;
  for (const char* token : {"a", "b", "b", "c"}) {
    jobs::Submit call = call_;
    call.token = token;
    world.call(leader(), Service::jobs, alice, jobs::encode_request(call), [](const auto&) {});
  }
  const Duration end = world.now() + 120s;
  while (ask(alice, jobs::ListResults{}).jobs.size() < 3) {
    const Duration asked = world.now();
    ask(alice, jobs::GetCluster{});
    ASSERT_LT(world.now() - asked, 2s);
    ASSERT_LT(world.now(), end);
  }
  for (const JobId id : {1, 2, 3}) EXPECT_TRUE(gives_it(id));
  world.run_for(10s);
  EXPECT_EQ(ask(alice, jobs::ListResults{}).jobs.size(), 3U);
  EXPECT_EQ(records.table.load(keys::parts).size(), 3U);
}

TEST_P(LargeRecords, OfAResultThatIsCancelledAsItIsWrittenLeaveNothing) {
  records.bytes_per_second = 400'000;
  const JobId id = submit_it();
  ASSERT_TRUE(world.run_until([&] { return !records.table.load(keys::result).empty(); }, 60s));
  EXPECT_EQ(ask(alice, jobs::ChangeJob{id, Action::cancel}).state, JobState::cancelled);
  world.run_for(5s);
  EXPECT_LT(bytes_recorded(), 10'000U);
  EXPECT_TRUE(records.table.load(keys::parts).empty());
}

TEST(PartsAhead, ServeARecordThatHasChangedMeanwhile) {
  const std::string first(5 * control::part_bytes + 1, 'a');
  for (const std::size_t parts : {2, 5, 8}) {
    control::RecordTable table;
    const auto commit = [&](const control::Change& change) {
      table.commit({.puts = change.puts, .erases = change.erases});
    };
    control::RecordParts record_parts(1);
    const auto ahead = record_parts.plan_ahead({keys::body, Bytes::copy(first)});
    while (const auto step = record_parts.step_ahead()) commit(step->first);
    ahead->is_ready = true;
    const std::string key = keys::of(keys::spec, 7);
    const std::string value = "b" + std::string(parts * control::part_bytes, 'a');
    const auto steps = record_parts.cut({{{key, Bytes::copy(value)}}});
    EXPECT_LE(steps.size(), parts > 5 ? 7U : 4U);
    std::ranges::for_each(steps, commit);
    EXPECT_TRUE(control::join_parts(control::group_parts(table.load("")).back()).value.view() ==
                value);

    control::RecordParts next_leaders(2);
    for (const Record& record : table.load(keys::parts)) next_leaders.load(record);
    std::ranges::for_each(next_leaders.cut({.erases = {key}}), commit);
    EXPECT_TRUE(table.load("").empty());
  }
}

TEST_P(LargeRecords, StayWholeAndLeaveNothingWheneverLeadersDie) {
  records.bytes_per_second = 4'000'000;
  records.unknown = 0.1;
  const auto interrupt = [&](const char* prefix, std::size_t most) {
    const std::size_t parts = 1 + world.random.below(most);
    ASSERT_TRUE(world.run_until([&] { return records.table.load(prefix).size() >= parts; }, 60s));
    restart(holder().name);
  };
  world.call("n2", Service::jobs, alice, jobs::encode_request(call_), [](const auto&) {});
  interrupt(keys::body, 24);
  const JobId id = submit_it();
  restart(leader());
  interrupt(keys::result, 2);
  ASSERT_TRUE(wait(id).released);
  EXPECT_TRUE(is_whole(start_of(id).assignment.job));
  restart(leader());
  EXPECT_TRUE(gives_it(id));
  EXPECT_EQ(records.table.load(keys::parts).size(), 1U);

  ask(alice, jobs::ChangeJob{id, Action::remove});
  EXPECT_LT(bytes_recorded(), 10'000U);
  EXPECT_TRUE(records.table.load(keys::parts).empty());
}

TEST_P(LargeRecords, OnASlowLinkAreConfirmedAtTheFirstTry) {
  records.bytes_per_second = 400'000;
  const sim::Answer answer = world.call_and_wait(leader() == "n0" ? "n1" : "n0", Service::jobs,
                                                 alice, jobs::encode_request(call_), 60s);
  EXPECT_TRUE(jobs::read_reply<jobs::Submit>(answer.reply.value()));
}

TEST_P(LargeRecords, AreLoadedOnceForAllWhoAsk) {
  const JobId id = wait(submit_it()).summary.id;
  restart(leader());
  leader();
  records.loads.clear();
  int answers = 0;
  for (int call = 0; call < 20; ++call) {
    world.call("n2", Service::jobs, alice, jobs::encode_request(jobs::GetResult{id}),
               [&](const auto&) { ++answers; });
  }
  ASSERT_TRUE(world.run_until([&] { return answers == 20; }, 60s));
  EXPECT_TRUE(gives_it(id));
  EXPECT_LE(records.loads[keys::of(keys::result, id)], 1);
}

TEST_P(LargeRecords, AreWrittenOnceForAJobAndItsResultAndNotLoadedToLead) {
  const JobId id = wait(submit_it()).summary.id;
  EXPECT_LE(records.table.load(keys::result).size(), 3U);
  restart(leader());
  records.loads.clear();
  ask(alice, jobs::GetCluster{});
  for (const auto& [prefix, count] : records.loads) EXPECT_FALSE(prefix.starts_with(keys::body));
  EXPECT_TRUE(gives_it(id));
}

TEST_P(LargeRecords, ThatLackTheirJobsPartsAreNotRead) {
  const JobId id = wait(submit_it()).summary.id;
  for (const Record& part : records.table.load(keys::body))
    records.table.commit({.erases = {part.key}});
  restart(leader());
  EXPECT_THAT([&] { gives_it(id); }, ThrowsMessage<Failure>(HasSubstr("is missing")));
}

TEST_P(LargeRecords, ThatLackAPartAreNotRead) {
  const JobId id = wait(submit_it()).summary.id;
  records.table.commit({.erases = {records.table.load(keys::result).back().key}});
  restart(leader());
  EXPECT_THAT([&] { gives_it(id); }, ThrowsMessage<Failure>(HasSubstr("is missing")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeRecords, ::testing::Values(1, 2, 3));

}  // namespace
}  // namespace adhex::node
