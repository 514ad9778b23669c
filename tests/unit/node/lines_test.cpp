// What nodes make of leaders whose records have forked from theirs.
#include <gmock/gmock.h>

#include "base/codec.hpp"
#include "unit/node/fake_cluster.hpp"

namespace adhex::node {
namespace {

class Forked : public ::testing::Test, public FakeCluster {
 protected:
  /// Every node starts again, and follows `line`.
  void begin(const Line& line) {
    for (int node = 0; node < 4; ++node) {
      records.lines[name(node)] = line;
      restart(name(node));
    }
    world.run_for(10s);
  }
  /// As `from` would send it while it follows a leader of `line`.
  void send(const NodeName& from, const NodeName& to, const Line& line,
            const control::Message& message) {
    world.deliver({from, to, Channel::cluster,
                   encode(control::Message(control::InLine{line, encode(message)}))});
    world.run_for(100ms);
  }
};

TEST_F(Forked, NothingIsTakenFromAnEarlierOrARivalLeader) {
  begin({{1, 2}});
  const View before = view("n3");
  for (const Line& other : {Line{{1}, 9}, Line{{1, 3}}, Line{{4}, 4}}) {
    const control::LeaderId stranger{before.term + 1000, "n0", "n0:1", other};
    for (int node = 0; node < 4; ++node) send("n0", name(node), other, stranger);
    send("n0", "n3", other, control::StateUpdate{stranger, 0, 1});
    send(before.leader, "n3", other, control::JobNotice{7, 1, 1});
    send(before.leader, "n3", other, control::Review{{.items = {{7}}}, {"n3"}, true});
  }
  world.run_for(10s);
  EXPECT_EQ(view("n3").term, before.term);
  EXPECT_EQ(ask(admin, jobs::GetView{}).term, before.term);
  EXPECT_FALSE(services("n3").notices.contains(7));
  EXPECT_TRUE(services("n3").collected.empty());
  send(before.leader, "n3", {{1, 2}}, control::JobNotice{7, 1, 1});
  EXPECT_TRUE(services("n3").notices.contains(7));
}

TEST_F(Forked, ANodeThatChangesLineFollowsALeaderOfALowerTerm) {
  begin({{1}});
  records.lines["n3"] = {{2}};
  send("n0", "n3", {{2}}, control::StateUpdate{{1'000'000, "gone", "gone:1", {{2}}}, 0, 1});
  ASSERT_EQ(view("n3").leader, "gone");
  const int forgotten = services("n3").times_forgotten;
  records.lines["n3"] = {{1}};
  EXPECT_TRUE(world.run_until([&] { return view("n3").leader != "gone"; }, 10s));
  EXPECT_EQ(services("n3").times_forgotten, forgotten + 1);
}

TEST_F(Forked, ANodeThatChangesLineRunsNoErrandUntilItHasThatLinesView) {
  begin({{1}});
  records.lines["n3"] = {{2}};
  send("n0", "n3", {{2}}, control::ArchiveOrder{1});
  EXPECT_EQ(services("n3").errands, 0);
  control::StateUpdate news{{1'000'000, "n0", "n0:1", {{2}}}, 0, 1};
  news.life = {77};
  send("n0", "n3", {{2}}, news);
  send("n0", "n3", {{2}}, control::ArchiveOrder{1});
  EXPECT_EQ(services("n3").errands, 1);
}

TEST_F(Forked, NoEpochRunsTwiceOnNodesThatHaveForgottenIt) {
  begin({{1}});
  const JobId id = submit(alice, job_taking(60, {4, 1, 1}));
  const Epoch first = start_of(id).assignment.epoch;
  for (auto& [node, line] : records.lines) line = {{1, 5}};
  EXPECT_GT(start_of(id, 2).assignment.epoch, first);
}

TEST_F(Forked, ASecondVoterDisturbsNeitherTheLeaderNorItsJobs) {
  begin({{1}, 5});
  const JobId id = submit(alice, job_taking(60, {4, 1, 1}));
  start_of(id);
  const std::uint64_t term = view("n3").term;
  for (auto& [node, line] : records.lines) line = {{1, 5}};
  EXPECT_EQ(wait(id).summary.state, JobState::done);
  EXPECT_EQ(stage.starts[id].size(), 1U);
  EXPECT_EQ(view("n3").term, term);
  EXPECT_EQ(services("n3").times_forgotten, 0);
}

}  // namespace
}  // namespace adhex::node
