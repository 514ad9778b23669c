// What a lost machine costs in simulated seconds, and what the others do to get ready for it.
#include <gmock/gmock.h>

#include "protocol/orders.hpp"
#include "sim/sim_client.hpp"
#include "sim/sim_log.hpp"
#include "store/copy.hpp"
#include "worker/router.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// A gradient of eight blocks and 1,000 rounds, which takes about a minute on eight of nine
/// machines. Its reverse pass begins after about 20 s.
class Trial {
 public:
  Trial() {
    errand.start();
    world.run_for(3s);
    nodes = audit.placements().at(0);
  }

  SimNode& node(const NodeName& name) {
    return *std::ranges::find(cluster.nodes(), name, &SimNode::name);
  }
  NodeName bystander() {
    return nodes.back() != cluster.leader()->name() ? nodes.back() : nodes[nodes.size() - 2];
  }
  NodeName spare() {
    return std::ranges::find_if(
               cluster.nodes(),
               [this](const SimNode& node) { return std::ranges::count(nodes, node.name()) == 0; })
        ->name();
  }

  /// Against an undisturbed run, which has the same bits.
  double extra_seconds() {
    const auto [seconds, fingerprint] = finish();
    static const auto undisturbed = Trial().finish();
    EXPECT_TRUE(fingerprint == undisturbed.second);
    fmt::print("{:.1f} s against {:.1f} s\n", seconds, undisturbed.first);
    return seconds - undisturbed.first;
  }

  /// Harms another node that has blocks in each period, until the job ends. Returns how many.
  int repeat(Duration period, Duration outage, const std::function<void(SimNode&)>& harm,
             const std::function<void(SimNode&)>& heal) {
    int turn = 0;
    for (; turn < 100; ++turn) {
      world.run_for(period - outage);
      if (audit.placements().empty()) break;
      const std::vector<NodeName> now = audit.placements().at(0);
      SimNode& victim = node(now[(3 * turn + 1) % now.size()]);
      harm(victim);
      world.run_for(outage);
      heal(victim);
    }
    return turn;
  }
  int kill_every(Duration period) {
    return repeat(period, 5s, std::bind_front(&SimCluster::kill, &cluster),
                  std::bind_front(&SimCluster::start, &cluster));
  }

  static Workload long_workload() {
    Workload workload = wide_workload(1, 2);
    workload.job.problem.steps = 2000;
    return workload;
  }

  const Workload workload = long_workload();
  World world{1};
  SimLog log{world, spdlog::should_log(spdlog::level::debug)};
  SimCluster cluster{world, {.machines = 9, .slowness = 400 / estimated_seconds(workload.job)}};
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "one", .job = workload.job}};
  std::vector<NodeName> nodes;

 private:
  std::pair<double, Fingerprint> finish() {
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 30min));
    EXPECT_EQ(audit.violation(), "");
    EXPECT_EQ(audit.fallbacks(), 0U);
    return {errand.outcome().seconds, errand.fingerprint()};
  }
};

enum class Harm : std::uint8_t { kill, pause, power_cut };
enum class Victim : std::uint8_t { bystander, driver, leader };

class OneLoss : public testing::TestWithParam<std::tuple<Harm, Victim>>, public Trial {};

TEST_P(OneLoss, CostsAtMostEightSeconds) {
  const auto [harm, victim] = GetParam();
  if (SimNode& idle = *cluster.leader(); idle.name() == spare()) {  // One with blocks takes over.
    cluster.kill(idle);
    world.run_for(2s);
    cluster.start(idle);
  }
  world.run_for(3s + 13s * static_cast<int>(harm) + 4500ms * static_cast<int>(victim));
  SimNode& lost = node(victim == Victim::bystander ? bystander()
                       : victim == Victim::driver  ? nodes.front()
                                                   : cluster.leader()->name());
  ASSERT_THAT(nodes, testing::Contains(lost.name()));
  harm == Harm::kill    ? cluster.kill(lost)
  : harm == Harm::pause ? lost.host.pause()
                        : cluster.cut_power(lost);
  EXPECT_LT(extra_seconds(), 8);
}

INSTANTIATE_TEST_SUITE_P(RecoveryTime, OneLoss,
                         testing::Combine(testing::Values(Harm::kill, Harm::pause, Harm::power_cut),
                                          testing::Values(Victim::bystander, Victim::driver,
                                                          Victim::leader)));

class RecoveryTime : public testing::Test, public Trial {};

TEST_F(RecoveryTime, SavesAreAboutThreeSecondsApartInBothPasses) {
  Duration longest{};
  const Duration start = world.now();
  while (!audit.placements().empty()) {
    world.run_for(100ms);
    longest = std::max(longest, world.now() - std::max(start, audit.last_advance()));
  }
  EXPECT_LT(seconds(longest), 5);
  EXPECT_NEAR(seconds(world.now()) / static_cast<double>(audit.saves()), 3, 0.6);
}

TEST(TwoLosses, TheSecondDuringTheRecoveryCostsNoMoreThanTheFirst) {
  const auto cost = [](bool twice) {
    Trial trial;
    trial.world.run_for(30s);
    SimNode& first = trial.node(trial.bystander());
    trial.cluster.kill(first);
    trial.world.run_for(700ms);
    trial.cluster.start(first);
    if (twice) trial.cluster.kill(trial.node(trial.nodes.at(1)));
    return trial.extra_seconds();
  };
  EXPECT_LT(cost(true), 2 * cost(false));
}

TEST_F(RecoveryTime, TheResultsSecondsCountTheTimeOfLeadersThatDied) {
  world.run_for(10s);
  for (int death = 0; death < 5; ++death) {
    SimNode& leader = *cluster.leader();
    cluster.cut_power(leader);
    world.run_for(4s);
    cluster.start(leader);
    world.run_for(4s);
  }
  ASSERT_TRUE(
      world.run_until([&] { return audit.placements().empty() && errand.finished(); }, 9min));
  const double with_deaths = seconds(world.now()) - errand.outcome().seconds;
  Trial calm;
  calm.extra_seconds();
  EXPECT_NEAR(with_deaths, seconds(calm.world.now()) - calm.errand.outcome().seconds, 2);
}

TEST_F(RecoveryTime, NodesThatWereCutOffTogetherDoNotRaiseTheSilenceLimit) {
  world.run_for(30s);
  const NodeName leader = cluster.leader()->name();
  std::erase(nodes, leader);
  world.network.mute = {nodes.at(1)};
  world.run_for(1s);
  world.network.mute = {nodes.at(1), nodes.at(2)};
  world.network.tap = [](const Message& message) { return message.channel != Channel::store; };
  world.run_for(8s);
  world.network.mute = {};
  world.run_for(2s);
  world.network.tap = {};
  const Answer answer =
      world.call_and_wait(leader, Service::jobs, {"ann"}, jobs::encode_request(jobs::GetCluster{}));
  // The stores could not count copies until this moment.
  EXPECT_THAT(jobs::read_reply<jobs::GetCluster>(answer.reply.value()).value().warnings,
              testing::ElementsAre(testing::HasSubstr("take no machine or disk away")));
}

TEST_F(RecoveryTime, ADeathEveryTenSecondsCostsLessThanHalfOfThem) {
  const int deaths = kill_every(10s);
  EXPECT_LT(extra_seconds() / deaths, 4.3);
}

TEST_F(RecoveryTime, WithADeathEverySixSecondsTheJobStillEnds) {
  EXPECT_LT(kill_every(6s), 40);
  extra_seconds();
}

TEST_F(RecoveryTime, EpochsThatRecordNoSaveLeaveNothingOnTheDisks) {
  world.run_for(30s);
  const SimNode& watched = node(bystander());
  const auto pieces_of = [&](Epoch epoch) {
    return std::ranges::count_if(world.host(watched.name()).disk().files, [&](const auto& file) {
      const auto name = store::FileName::parse(file.first);
      return name && name->id.item.epoch == epoch;
    });
  };
  const auto lose = [&](const NodeName& name) {
    cluster.kill(node(name));
    world.run_for(1500ms);
    cluster.start(node(name));
  };
  world.network.tap = [](const Message& message) {  // The driver hears of no save any more.
    if (message.channel != Channel::driver) return true;
    return std::get<Report>(decode_work(message.bytes)).saves.empty();
  };
  std::erase(nodes, watched.name());
  std::erase(nodes, cluster.leader()->name());
  lose(nodes.at(1));
  ASSERT_TRUE(world.run_until([&] { return pieces_of(2) > 0; }, 10s));
  cluster.kill(node(nodes.at(2)));
  EXPECT_TRUE(world.run_until([&] { return pieces_of(2) == 0; }, 1500ms));
  EXPECT_GT(pieces_of(1), 0);
  world.network.tap = {};
  extra_seconds();
}

TEST_F(RecoveryTime, APauseOfTenSecondsInEveryTwentyCostsLessThanSeven) {
  const int pauses = repeat(
      20s, 10s, [](SimNode& node) { node.host.pause(); },
      [](SimNode& node) { node.host.resume(); });
  EXPECT_LT(extra_seconds() / pauses, 7);
}

/// A simulated job counts as small, and is not moved, until it has run for 30 s.
class Straggler : public testing::TestWithParam<int>, public Trial {
 protected:
  Straggler() { world.run_for(GetParam() * 1s); }
  void expect_at_most_fifteen_percent() {
    const double extra = extra_seconds();
    EXPECT_LT(extra, 0.15 * (errand.outcome().seconds - extra));
  }
};

TEST_P(Straggler, AtAQuarterOfItsSpeedCostsAtMostFifteenPercent) {
  world.host(bystander()).slowness *= 4;
  expect_at_most_fifteen_percent();
}

TEST_P(Straggler, AtHalfItsSpeedCostsNoMore) {
  world.host(bystander()).slowness *= 2;
  expect_at_most_fifteen_percent();
}

TEST_P(Straggler, BehindASlowLinkCostsNoMore) {
  world.network.tap = [this, slow = bystander()](const Message& message) {
    if ((message.from == slow) == (message.to == slow)) return true;
    world.after(300ms, [this, message] { world.deliver(message); });
    return false;
  };
  expect_at_most_fifteen_percent();
}

INSTANTIATE_TEST_SUITE_P(RecoveryTime, Straggler, testing::Values(27, 33, 39));

class FalseAlarm : public RecoveryTime {
 protected:
  /// Its heartbeats and probes still pass.
  void hold_up(const NodeName& node) {
    world.network.tap = [node](const Message& message) {
      return message.from != node || message.to == node || message.channel == Channel::cluster;
    };
  }
};

TEST_F(FalseAlarm, CostsOnlyTheStall) {
  hold_up(bystander());
  world.run_for(3s);
  world.network.tap = {};
  EXPECT_LT(extra_seconds(), 3.5);
  EXPECT_THAT(errand.outcome().recoveries, testing::IsEmpty());
}

TEST_F(FalseAlarm, ThatNeverEndsStillEndsTheEpochAndKeepsTheNodesApart) {
  hold_up(bystander());
  world.run_for(3min);
  extra_seconds();
  EXPECT_THAT(errand.outcome().recoveries.at(0).cause, testing::HasSubstr("heard nothing"));
}

bool is_of_a_pass(const Message& ghosts) {
  const auto body = worker::decode_ghosts(ghosts.bytes).body;
  const auto* delivery = std::get_if<worker::Delivery>(&body);
  return delivery != nullptr && !delivery->messages.empty() &&
         delivery->messages[0].name.occasion.step > 0;
}

class Standby : public RecoveryTime {
 protected:
  Standby() {
    world.network.tap = [this](const Message& message) {
      if (message.channel != Channel::work) return true;
      const WorkMessage work = decode_work(message.bytes);
      if (std::holds_alternative<KeepWarm>(work)) warmed.insert(message.to);
      if (std::holds_alternative<Preload>(work)) preloaded.try_emplace(message.to, world.now());
      const auto* order = std::get_if<Order>(&work);
      if (order != nullptr && order->epoch == 2 && !second_epoch) second_epoch = world.now();
      return true;
    };
  }

  std::set<NodeName> warmed;
  std::map<NodeName, Duration> preloaded;
  std::optional<Duration> second_epoch;
};

TEST_F(Standby, TheSpareIsWarmedAndHasTheSaveBeforeTheVerdict) {
  world.run_for(30s);
  EXPECT_THAT(warmed, ElementsAre(spare()));
  node(bystander()).host.pause();
  ASSERT_TRUE(world.run_until([&] { return second_epoch.has_value(); }, 5s));
  EXPECT_GT(second_epoch.value() - preloaded.at(spare()), 500ms);
  // It can go on though no piece reaches it any more.
  bool recomputes = false;
  world.network.tap = [&, name = spare()](const Message& message) {
    if (message.from == name && message.channel == Channel::ghosts)
      recomputes = recomputes || is_of_a_pass(message);
    return message.to != name || message.channel != Channel::store;
  };
  EXPECT_TRUE(world.run_until([&] { return recomputes; }, 2s));
  world.network.tap = {};
  EXPECT_LT(extra_seconds(), 8);
  EXPECT_THAT(errand.outcome().recoveries, testing::SizeIs(1));
}

class PlannedMove : public Standby {
 protected:
  PlannedMove() {
    world.run_for(30s);
    world.call_and_wait(cluster.leader()->name(), Service::jobs, {"root", true},
                        jobs::encode_request(jobs::ChangeNode{bystander()}));
  }
  /// The job's one interruption.
  Recovery finish_with_one_recovery() {
    extra_seconds();
    EXPECT_THAT(errand.outcome().recoveries, testing::SizeIs(1));
    return errand.outcome().recoveries.at(0);
  }
};

TEST_F(PlannedMove, HasTheHeirLoadFirstAndGoesOnFromTheVeryStep) {
  for (SimNode& node : cluster.nodes()) node.host.disk().latency = 30ms;
  const Recovery move = finish_with_one_recovery();
  EXPECT_GT(second_epoch.value() - preloaded.at(spare()), 500ms);
  EXPECT_EQ(move.saved.phase, Phase::reverse);
  EXPECT_EQ(move.position.step, move.saved.step);
}

TEST_F(PlannedMove, HasTheHeirOpenItsLinksFirst) {
  std::set<NodeName> greeted;
  world.network.tap = [&, watch = world.network.tap, heir = spare()](Message& message) {
    if (message.from == heir && message.channel == Channel::ghosts) greeted.insert(message.to);
    return watch(message);
  };
  ASSERT_TRUE(world.run_until([&] { return second_epoch.has_value(); }, 10s));
  EXPECT_THAT(greeted, testing::SizeIs(7));
}

TEST_F(PlannedMove, AndASecondOneMakeSavesNoMoreFrequent) {
  world.run_for(5s);
  nodes = audit.placements().at(0);
  world.call_and_wait(cluster.leader()->name(), Service::jobs, {"root", true},
                      jobs::encode_request(jobs::ChangeNode{bystander()}));
  world.run_for(6s);
  const std::size_t before = audit.saves();
  world.run_for(15s);
  EXPECT_LE(audit.saves() - before, 7U);
  extra_seconds();
  EXPECT_THAT(errand.outcome().recoveries, testing::SizeIs(2));
}

TEST_F(PlannedMove, BecomesARecoveryIfTheLeaverDies) {
  ASSERT_TRUE(world.run_until([&] { return !preloaded.empty(); }, 2s));
  cluster.kill(node(bystander()));
  EXPECT_THAT(finish_with_one_recovery().cause, testing::HasSubstr("silent"));
}

TEST_F(PlannedMove, GoesOnToAnotherSaveIfItsOwnFails) {
  ASSERT_TRUE(world.run_until([&] { return !preloaded.empty(); }, 2s));
  for (SimNode& node : cluster.nodes()) node.host.disk().writable = false;
  world.run_for(3s);
  EXPECT_FALSE(second_epoch);
  for (SimNode& node : cluster.nodes()) node.host.disk().writable = true;
  EXPECT_THAT(finish_with_one_recovery().cause, testing::HasSubstr("drained"));
}

TEST_F(Standby, APreloadInVainCostsNothing) {
  world.run_for(30s);
  SimHost& stalled = node(bystander()).host;
  stalled.pause();
  ASSERT_TRUE(world.run_until([&] { return !preloaded.empty(); }, 2s));
  stalled.resume();
  EXPECT_LT(extra_seconds(), 1.5);
  EXPECT_FALSE(second_epoch);
}

}  // namespace
}  // namespace adhex::sim
