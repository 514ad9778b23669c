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

TEST_P(LargeRecords, StayWholeAndLeaveNothingWheneverLeadersDie) {
  records.bytes_per_second = 4'000'000;
  records.unknown = 0.1;
  const auto interrupt = [&](const char* prefix) {
    const std::size_t parts = 1 + world.random.below(24);
    ASSERT_TRUE(world.run_until([&] { return records.table.load(prefix).size() >= parts; }, 60s));
    restart(holder().name);
  };
  world.call("n2", Service::jobs, alice, jobs::encode_request(call_), [](const auto&) {});
  interrupt(keys::spec);
  const JobId id = submit_it();
  restart(leader());
  interrupt(keys::result);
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

TEST_P(LargeRecords, ThatLackAPartAreNotRead) {
  const JobId id = wait(submit_it()).summary.id;
  records.table.commit({.erases = {records.table.load(keys::result).back().key}});
  restart(leader());
  EXPECT_THAT([&] { gives_it(id); }, ThrowsMessage<Failure>(HasSubstr("is missing")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LargeRecords, ::testing::Values(1, 2, 3));

}  // namespace
}  // namespace adhex::node
