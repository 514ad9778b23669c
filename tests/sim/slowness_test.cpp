// A machine that is slow in one way or another, on a whole simulated cluster.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;

/// The notes of `status`, by node.
std::map<NodeName, std::string> notes_of(SimCluster& cluster) {
  const Answer answer = cluster.world().call_and_wait(
      cluster.leader()->name(), Service::jobs, {"ann"}, jobs::encode_request(jobs::GetCluster{}));
  const ClusterStatus status = jobs::read_reply<jobs::GetCluster>(answer.reply.value()).value();
  std::map<NodeName, std::string> notes;
  for (const NodeStatus& node : status.nodes) {
    if (!node.note.empty()) notes[node.member.name] = node.note;
  }
  return notes;
}

std::int64_t padding_of(const Message& sent) {
  if (sent.channel != Channel::cluster) return 0;
  control::Message message = control::decode_message(sent.bytes);
  if (const auto* wrapped = std::get_if<control::InLine>(&message))
    message = control::decode_message(Bytes(wrapped->message));
  const auto* probe = std::get_if<control::Probe>(&message);
  return probe != nullptr && probe->traffic ? std::ssize(probe->padding) : 0;
}

/// A gradient of 27 blocks on nine of ten machines. It takes 78 s, and the test begins in its
/// reverse pass, when it has run too long to count as small.
class Ward {
 public:
  Ward() {
    spdlog::set_level(spdlog::level::off);
    errand.start();
    world.run_for(35s);
    patient = audit.placements().at(0).at(4);
  }

  std::map<NodeName, std::string> notes() { return notes_of(cluster); }

  void delay_link(Duration delay) {
    world.network.tap = [this, delay](const Message& message) {
      if ((message.from == patient) == (message.to == patient)) return true;
      world.after(delay, [this, message] { world.deliver(message); });
      return false;
    };
  }

  /// Returns the job's seconds.
  double finish() {
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 30min));
    EXPECT_EQ(audit.violation(), "");
    return errand.outcome().seconds;
  }

  /// The time that the job took, against an undisturbed one with the same bits.
  double finish_and_compare() {
    static const auto undisturbed = [] {
      Ward ward;
      const double seconds = ward.finish();
      return std::pair(seconds, ward.errand.fingerprint());
    }();
    const double seconds = finish();
    EXPECT_TRUE(errand.fingerprint() == undisturbed.second);
    fmt::print("{:.1f} s against {:.1f} s\n", seconds, undisturbed.first);
    return seconds / undisturbed.first;
  }

  static Workload long_workload() {
    Workload workload = wide_workload(1, 3);
    workload.job.problem.steps = 400;
    return workload;
  }

  const Workload workload = long_workload();
  World world{1};
  SimCluster cluster{world, {.machines = 10, .slowness = 600 / estimated_seconds(workload.job)}};
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "one", .job = workload.job}};
  NodeName patient;
};

class Slowness : public testing::Test, public Ward {};

TEST_F(Slowness, OfThreadsIsNamedAndRelieved) {
  world.host(patient).slowness *= 4;
  world.run_for(6s);
  EXPECT_THAT(notes(), ElementsAre(Pair(patient, HasSubstr("of its speed"))));
  EXPECT_LT(finish_and_compare(), 1.25) << "without a move it takes over twice as long";
}

TEST_F(Slowness, OfALinkIsBlamedOnItsMachineAloneAndRelieved) {
  delay_link(300ms);
  world.run_for(6s);
  EXPECT_THAT(notes(), ElementsAre(Pair(patient, "slow: it has a slow link")));
  EXPECT_LT(finish_and_compare(), 1.25) << "without a move it takes over twice as long";
  EXPECT_THAT(errand.outcome().recoveries.at(0).cause, patient + " has a slow link");
}

TEST_F(Slowness, OfALinkThatSoonPassesIsForgotten) {
  delay_link(30ms);
  world.run_for(4s);
  EXPECT_THAT(notes(), ElementsAre(Pair(patient, "slow: it has a slow link")));
  world.network.tap = {};
  world.run_for(4s);
  EXPECT_THAT(notes(), IsEmpty());
}

TEST_F(Slowness, OfOneNodeAfterAnotherStillLetsTheJobEnd) {
  std::vector<NodeName> nodes = audit.placements().at(0);
  std::erase(nodes, cluster.leader()->name());
  for (std::size_t turn = 0; turn < 100 && !errand.finished(); ++turn) {
    SimHost& host = world.host(nodes[turn % nodes.size()]);
    host.pause();
    world.run_for(4500ms);
    host.resume();
    world.run_for(1500ms);
  }
  ASSERT_TRUE(errand.finished());
  finish_and_compare();
}

TEST_F(Slowness, OfADiskIsNamedAndHoldsUpNoSaves) {
  world.host(patient).disk().latency = 2s;
  world.run_for(10s);
  EXPECT_THAT(notes(), ElementsAre(Pair(patient, "slow: it has a slow disk")));
  const std::size_t saves = audit.saves();
  world.run_for(30s);
  EXPECT_GE(audit.saves() - saves, 3U);
  EXPECT_LT(finish_and_compare(), 1.05);
  EXPECT_THAT(errand.outcome().recoveries, IsEmpty());
}

TEST_F(Slowness, OfAllDisksLinksOrThreadsIsNobodysFault) {
  world.network.loss = 0.01;
  world.network.jitter = 5ms;
  world.network.delay = 50ms;
  for (SimNode& node : cluster.nodes()) {
    node.host.disk().latency = 100ms;
    node.host.slowness *= 4;
  }
  for (int look = 0; look < 60; ++look) {
    world.run_for(1s);
    world.network.loss = 0;
    ASSERT_THAT(notes(), IsEmpty()) << look;
    world.network.loss = 0.01;
  }
  finish_and_compare();
  EXPECT_THAT(errand.outcome().recoveries, IsEmpty());
}

/// A job of so many blocks, each on its own machine, beside two idle machines.
class SmallWard {
 public:
  SmallWard(int blocks, int steps, double seconds, std::optional<Duration> per_ghost = {})
      : workload(row_workload(blocks, steps)),
        cluster{world,
                {.machines = blocks + 2,
                 .slowness = blocks * seconds / estimated_seconds(workload.job),
                 .tries_speeds = true}} {
    spdlog::set_level(spdlog::level::off);
    if (per_ghost) narrow_all_links(*per_ghost);
    errand.start();
    world.run_for(6s);
    EXPECT_EQ(audit.placements().at(0).size(), blocks);
    patient = audit.placements().at(0).back();
  }

  void delay_link(const std::function<Duration(const Message&)>& delay) {
    world.network.tap = [this, delay](const Message& message) {
      if ((message.from == patient) == (message.to == patient)) return true;
      Duration& due = last_due[{message.from, message.to}];
      due = std::max(due + 1us, world.now() + delay(message));
      world.at(due, [this, message] { world.deliver(message); });
      return false;
    };
  }

  void narrow_all_links(Duration per_ghost) {
    world.network.tap = [this, per_ghost](const Message& message) {
      if (message.from == message.to) return true;
      if (is_widened && message.from != patient) return true;
      if (message.channel == Channel::ghosts) ghost_bytes = std::ssize(message.bytes);
      Duration& due = last_due[{message.from, {}}];
      due =
          std::max(due, world.now()) + (message.channel == Channel::ghosts
                                            ? per_ghost
                                            : 50us + per_ghost * padding_of(message) / ghost_bytes);
      world.at(due, [this, message] { world.deliver(message); });
      return false;
    };
  }

  void expect_named_and_left(const std::string& note) {
    const auto has_left = [this] {
      const auto& jobs = audit.placements();
      return !jobs.empty() && std::ranges::count(jobs[0], patient) == 0;
    };
    for (int look = 0; look < 40 && !has_left(); ++look) world.run_for(1s);
    EXPECT_TRUE(has_left());
    EXPECT_THAT(notes_of(cluster), ElementsAre(Pair(patient, HasSubstr(note))));
  }

  const Workload workload;
  World world{1};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "one", .job = workload.job}};
  NodeName patient;
  std::map<std::pair<NodeName, NodeName>, Duration> last_due;
  std::int64_t ghost_bytes = 1;  ///< Of the last one, by which narrow links time a trial's load.
  bool is_widened = false;       ///< Of the narrow links, only the patient's is left.
};

TEST(SlowLink, OfOneOfAJobsTwoNodesIsFound) {
  SmallWard ward(2, 2000, 60);
  ward.delay_link([](const Message&) { return 150ms; });
  ward.expect_named_and_left("slow link");
}

TEST(SlowLink, OfAFewMillisecondsIsFoundIfRoundsAreShorter) {
  SmallWard ward(4, 8000, 20);
  ward.delay_link([](const Message&) { return 15ms; });
  ward.expect_named_and_left("slow link");
}

TEST(SlowLink, ThatLosesATenthOfItsPacketsIsFound) {
  SmallWard ward(4, 4000, 30);
  ward.delay_link([&](const Message& message) {
    return message.to == ward.patient && ward.world.random.chance(0.1) ? 200'000us : 100us;
  });
  ward.expect_named_and_left("slow link");
}

TEST(SlowLink, IsNotOneThatTwoNeighboursGhostsFill) {
  SmallWard ward(3, 8000, 30, 15ms);
  for (int look = 0; look < 120; ++look) {
    ward.world.run_for(1s);
    ASSERT_THAT(notes_of(ward.cluster), IsEmpty()) << look;
  }
}

TEST(SlowLink, OfTheNodeThatSendsTheMostIsFound) {
  SmallWard ward(3, 8000, 30);
  ward.patient = ward.audit.placements().at(0).at(1);
  ward.delay_link([](const Message&) { return 15ms; });
  ward.expect_named_and_left("slow link");
}

TEST(SlowLink, OfTheNodeThatSendsTheMostIsFoundThoughItWasNeverQuicker) {
  SmallWard ward(3, 8000, 30, 15ms);
  ward.patient = ward.audit.placements().at(0).at(1);
  ward.is_widened = true;
  ward.expect_named_and_left("slow link");
}

TEST(SlowLink, BetweenTwoSoundMachinesIsLeft) {
  for (const int blocks : {2, 4}) {
    SmallWard ward(blocks, 4000, 60);
    const std::vector<NodeName> first = ward.audit.placements().at(0);
    ward.patient = first[0];
    ward.delay_link([&](const Message& message) {
      return message.from == first[1] || message.to == first[1] ? 50'000us : 100us;
    });
    const auto are_apart = [&] {
      const std::vector<NodeName> nodes = ward.audit.placements().at(0);
      return std::ranges::count(nodes, first[0]) + std::ranges::count(nodes, first[1]) == 1;
    };
    EXPECT_TRUE(
        ward.world.run_until([&] { return !ward.audit.placements().empty() && are_apart(); }, 60s));
  }
}

/// Other processes take so much of the core of a job's only node, and so much of each other's.
void share_cores(SmallWard& ward, double of_patient, double of_others) {
  for (SimNode& node : ward.cluster.nodes())
    node.host.others_share = node.name() == ward.patient ? of_patient : of_others;
  ward.world.host(ward.patient).slowness /= 1 - of_patient;
}

TEST(Starvation, OfHalfTheCoreOfAJobsOnlyNodeIsFound) {
  SmallWard ward(1, 1000, 100);
  share_cores(ward, 0.48, 0.05);
  ward.expect_named_and_left("of its speed");
}

TEST(Starvation, OfHalfOfEveryCoreIsNobodysFault) {
  SmallWard ward(1, 1000, 100);
  share_cores(ward, 0.48, 0.48);
  for (int look = 0; look < 60; ++look) {
    ward.world.run_for(1s);
    ASSERT_THAT(notes_of(ward.cluster), IsEmpty()) << look;
  }
}

TEST(Starvation, OfAJobsOnlyNodeIsFound) {
  SmallWard ward(1, 1000, 100);
  ward.world.host(ward.patient).slowness *= 10;
  ward.world.host(ward.patient).is_starved = true;
  ward.expect_named_and_left("of its speed");
}

TEST(Starvation, OfAllNodesIsNobodysFault) {
  SmallWard ward(1, 1000, 100);
  for (SimNode& node : ward.cluster.nodes()) {
    node.host.slowness *= 10;
    node.host.is_starved = true;
  }
  for (int look = 0; look < 120; ++look) {
    ward.world.run_for(1s);
    ASSERT_THAT(notes_of(ward.cluster), IsEmpty()) << look;
  }
}

}  // namespace
}  // namespace adhex::sim
