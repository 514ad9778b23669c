// What a whole simulated cluster does after a check has failed. Here a check fails by order, after
// a round in reverse. Real faults are planted in flips_test.cpp.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "halo/unsound.hpp"
#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using sweep::ComputedRound;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

/// A gradient of 27 blocks and 7 rounds, which takes some seconds and saves after each round.
class FailedChecks : public testing::Test {
 protected:
  explicit FailedChecks(int machines = 6)
      : cluster{world, {.machines = machines, .slowness = 60 / estimated_seconds(workload.job)}} {
    spdlog::set_level(spdlog::level::off);
    sweep::round_observer() = [this, audited = sweep::round_observer()](const auto& round) {
      audited(round);
      first_ticks[round.job].try_emplace(round.epoch, round.tick);
      if (round.pass != halo::Pass::reverse || round.round != 1) return;
      const std::string failure = check(SimHost::computing()->name(), round);
      if (!failure.empty() && is_in_memory) throw halo::Corrupted(failure);
      if (!failure.empty()) throw halo::Unsound(failure);
    };
    calm = finish(start()).fingerprint();
  }
  void TearDown() override {
    if (!expects_refusal) {
      EXPECT_EQ(audit.violation(), "");
    }
  }

  void fail_on(const NodeName& faulty, int times = INT_MAX) {
    check = [=](const NodeName& node, const ComputedRound&) mutable {
      return node == faulty && times-- > 0 ? "the sums differ" : "";
    };
  }

  Errand& start() {
    jobs::Submit submit{.token = std::to_string(errands.size()), .job = workload.job};
    submit.job.resources.save_every = workload.job.problem.round_steps;
    errands.emplace_back(client, workload, submit).start();
    return errands.back();
  }
  Errand& finish(Errand& errand) {
    const auto finished = [&] {
      for (const auto& placement : audit.placements()) last_nodes = placement;
      return errand.finished();
    };
    EXPECT_TRUE(world.run_until(finished, 30min));
    return errand;
  }
  void run_to_epoch(JobId job, Epoch epoch) {
    ASSERT_TRUE(world.run_until([&] { return first_ticks[job].contains(epoch); }, 5min));
  }
  void restart(SimNode& node) {
    cluster.kill(node);
    cluster.start(node);
  }

  template <class Call>
  typename Call::Reply ask(const Call& call) {
    std::optional<typename Call::Reply> reply;
    admin.ask(call, [&](const auto& given) { reply = given; });
    world.run_until([&] { return reply.has_value(); }, 1min);
    return reply.value();
  }
  std::vector<NodeName> barred() {
    std::vector<NodeName> names;
    for (const NodeStatus& node : ask(jobs::GetCluster{}).nodes) {
      if (node.note.starts_with("barred")) names.push_back(node.member.name);
    }
    return names;
  }

  const Workload workload = wide_workload(1, 3);
  World world{1};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  SimClient admin{cluster, audit, {"root", true}};
  std::deque<Errand> errands;
  /// The failure of a block's check on this node, or "".
  std::function<std::string(const NodeName&, const ComputedRound&)> check =
      [](const NodeName&, const ComputedRound&) { return ""; };
  std::map<JobId, std::map<Epoch, int>> first_ticks;  ///< At which each epoch began to compute.
  std::vector<NodeName> last_nodes;
  Fingerprint calm;
  bool is_in_memory = false;  ///< Of the machine itself, and not in what it was sent.
  bool expects_refusal = false;
};

TEST_F(FailedChecks, ThePassBeginsAgainElsewhereAndTheResultSaysSo) {
  fail_on("n5");
  Errand& errand = start();
  bool saved_in_reverse = false;
  while (!first_ticks[2].contains(2)) {
    world.run_for(100ms);
    const std::optional<Position> saved = errand.status().standing.saved;
    saved_in_reverse |= errand.status().summary.id == 2 && saved && saved->phase == Phase::reverse;
    ASSERT_FALSE(errand.finished());
  }
  EXPECT_TRUE(saved_in_reverse);
  EXPECT_EQ(first_ticks[2][2], 0);
  EXPECT_TRUE(finish(errand).fingerprint() == calm);
  EXPECT_THAT(last_nodes, Not(Contains("n5")));
  ASSERT_EQ(errand.outcome().recoveries.size(), 1U);
  const Recovery& recovery = errand.outcome().recoveries[0];
  EXPECT_EQ(recovery.cause, "a check failed on n5, so the pass began again: the sums differ");
  EXPECT_EQ(recovery.saved.step, 0);
}

/// The flip may be older than the last save, which not every check of memory comes before.
TEST_F(FailedChecks, NoSaveOfTheBeatIsTrustedAfterAFlipInMemory) {
  is_in_memory = true;
  fail_on("n5");
  const Errand& errand = finish(start());
  EXPECT_TRUE(errand.fingerprint() == calm);
  EXPECT_NE(errand.outcome().recoveries.at(0).saved.phase, Phase::reverse);
  EXPECT_EQ(errand.outcome().recoveries.at(0).saved.step, 0);
  EXPECT_THAT(barred(), ElementsAre("n5"));
}

TEST_F(FailedChecks, AMachineIsBarredOnceTheWorkHasPassedElsewhereAndUntilItIsResumed) {
  fail_on("n5", 1);
  Errand& errand = start();
  run_to_epoch(2, 2);
  world.run_for(5s);
  ASSERT_FALSE(errand.finished());
  EXPECT_THAT(barred(), IsEmpty());
  finish(errand);
  EXPECT_THAT(ask(jobs::GetCluster{}).nodes.back().note, HasSubstr("adhex cluster resume n5"));

  for (SimNode& node : cluster.nodes()) restart(node);
  finish(start());
  EXPECT_THAT(last_nodes, Not(Contains("n5")));
  EXPECT_THAT(barred(), ElementsAre("n5"));

  ask(jobs::ChangeNode{"n5", jobs::ChangeNode::Action::resume});
  EXPECT_THAT(barred(), IsEmpty());
  finish(start());
  EXPECT_THAT(last_nodes, Contains("n5"));
}

TEST_F(FailedChecks, ANewLeaderNeitherTrustsThePassNorForgetsTheSuspect) {
  fail_on("n5", 1);
  Errand& errand = start();
  ASSERT_TRUE(world.run_until([&] { return !audit.placements().empty(); }, 1min));
  ASSERT_TRUE(world.run_until([&] { return audit.placements().empty(); }, 5min));
  restart(*cluster.leader());
  EXPECT_TRUE(finish(errand).fingerprint() == calm);
  EXPECT_EQ(first_ticks[2].upper_bound(1)->second, 0);
  EXPECT_THAT(barred(), ElementsAre("n5"));
}

TEST_F(FailedChecks, OtherJobsLeaveABarredMachine) {
  fail_on("n5", 1);
  Errand& failing = start();
  run_to_epoch(2, 2);
  world.run_for(10s);
  Errand& other = start();
  run_to_epoch(3, 1);
  ASSERT_THAT(ask(jobs::Status{3}).nodes, Contains("n5"));
  finish(failing);
  EXPECT_TRUE(finish(other).fingerprint() == calm);
  EXPECT_THAT(last_nodes, Not(Contains("n5")));
}

TEST_F(FailedChecks, APassThatAnotherBeganBarsAMachineOnlyForItsOwnMemory) {
  for (const JobId job : {2, 3}) {
    is_in_memory = job == 3;
    fail_on("n5", 1);
    Errand& errand = start();
    run_to_epoch(job, 1);
    while (ask(jobs::Status{job}).standing.saved.value_or(Position()).step == 0)
      world.run_for(100ms);
    restart(cluster.nodes()[4]);
    EXPECT_TRUE(finish(errand).fingerprint() == calm);
    EXPECT_THAT(errand.outcome().recoveries.back().cause, HasSubstr("a check failed on n5"));
    EXPECT_EQ(barred().size(), is_in_memory ? 1U : 0U);
  }
}

TEST_F(FailedChecks, ANeighbourThatNoticesAFlipFirstIsNotBarred) {
  for (const NodeName flipped : {"n3", "n5"}) {
    // The first block of each node to get there fails, but only one of them for its own memory.
    check = [&, failed = std::set<NodeName>()](const NodeName& node, const auto& round) mutable {
      is_in_memory = node == flipped;
      return round.epoch == 1 && failed.insert(node).second ? "the sums differ" : "";
    };
    EXPECT_TRUE(finish(start()).fingerprint() == calm);
    EXPECT_THAT(barred(), ElementsAre(flipped));
    ask(jobs::ChangeNode{flipped, jobs::ChangeNode::Action::resume});
  }
}

TEST_F(FailedChecks, AtMostAThirdOfTheMachinesAreBarred) {
  for (const char* node : {"n5", "n4", "n3"}) {
    fail_on(node);
    const Errand& errand = finish(start());
    EXPECT_TRUE(errand.fingerprint() == calm);
    EXPECT_EQ(errand.outcome().recoveries.size(), 1U);
  }
  EXPECT_THAT(barred(), ElementsAre("n4", "n5"));
}

TEST_F(FailedChecks, ThreeFaultyMachinesInOnePassRefuseNoJob) {
  check = [](const NodeName& node, const ComputedRound&) {
    return node >= "n3" ? "a fault of " + node : "";
  };
  EXPECT_TRUE(finish(start()).fingerprint() == calm);
}

TEST_F(FailedChecks, OneThatFailsEverywhereRefusesItsJobAndBarsNoMachine) {
  expects_refusal = true;
  check = [](const NodeName&, const ComputedRound&) { return "the sums differ"; };
  const JobSummary& job = finish(start()).status().summary;
  EXPECT_EQ(job.state, JobState::refused);
  EXPECT_THAT(job.reason, HasSubstr("its checks failed 3 times; the last time on n"));
  EXPECT_THAT(barred(), IsEmpty());
}

TEST_F(FailedChecks, SoDoesOneThatFailsInAnotherWayEachTime) {
  expects_refusal = true;
  check = [](const NodeName&, const ComputedRound& round) { return std::to_string(round.epoch); };
  EXPECT_THAT(finish(start()).status().summary.reason, HasSubstr("its checks failed 10 times"));
  EXPECT_THAT(barred(), IsEmpty());
}

class FailedCheckOfOneMachine : public FailedChecks {
 protected:
  FailedCheckOfOneMachine() : FailedChecks(1) {}
};

TEST_F(FailedCheckOfOneMachine, IsRepeatedThereAndBarsNothing) {
  fail_on("n0", 1);
  const Errand& errand = finish(start());
  EXPECT_TRUE(errand.fingerprint() == calm);
  EXPECT_EQ(errand.outcome().recoveries.size(), 1U);
  EXPECT_THAT(barred(), IsEmpty());
}

}  // namespace
}  // namespace adhex::sim
