// Hundreds of one-core machines, whose cold paths take seconds to open. ADHEX_LARGE_NODES,
// ADHEX_LARGE_STEPS and ADHEX_LARGE_SEED give other sizes and seeds, and ADHEX_LARGE_LOG shows the
// nodes' logs.
#include <gmock/gmock.h>

#include <cmath>
#include <cstdlib>

#include "sim/sim_client.hpp"
#include "sim/sim_log.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;

int large_setting(const char* name, int otherwise) {
  const char* given = std::getenv(name);
  return given != nullptr ? std::stoi(given) : otherwise;
}

control::Message unwrapped(const Bytes& bytes) {
  const control::Message message = control::decode_message(bytes);
  const auto* wrapped = std::get_if<control::InLine>(&message);
  return wrapped != nullptr ? control::decode_message(wrapped->message) : message;
}

bool is_an_offer(const Bytes& bytes) {
  const control::Message message = unwrapped(bytes);
  const auto* join = std::get_if<control::Join>(&message);
  return join != nullptr && join->stamp.term != 0;
}

class ManySmallMachines : public testing::Test {
 protected:
  void SetUp() override {
    world.network.delay = 1ms;
    world.tunnels.emplace(world, world.random);
    cluster.quorum().committed = [this, audited = cluster.quorum().committed](const auto& change) {
      audited(change);
      for (const Record& put : change.puts) note(put);
    };
    const auto knows_all = [this](const SimNode& node) {
      const auto& members = node.node->view().members;
      return std::ranges::count(members, Member::State::up, &Member::state) == size;
    };
    while (world.now() < 2min && !std::ranges::all_of(cluster.nodes(), knows_all))
      world.run_for(250ms);
    print("the start");
  }

  void note(const Record& put) {
    if (put.key == control::keys::leader) {
      leaders += control::from_record<control::Claim>(put).leader.term == 0 ? 1 : 0;
    } else if (put.key.starts_with(control::keys::node)) {
      marked_down += control::from_record<control::NodeRecord>(put).down ? 1 : 0;
    }
  }

  void print(std::string_view what) {
    fmt::print("{}: {:.1f} s, {} leaders, {} marked down; {}\n", what, seconds(world.now() - began),
               leaders, marked_down, world.tunnels->describe());
  }
  void count_anew() {
    world.tunnels->traffic.clear();
    began = world.now();
  }

  /// The inputs are stored first, and the paths that this opened go cold again.
  void begin_job() {
    for (const auto& [content, bytes] : workload.inputs) {
      client.ask_store(PutInput{content, bytes}, [](const PutInput::Reply& reply) {
        return reply.status == PutInput::Reply::Status::stored;
      });
      world.run_for(5ms);
    }
    world.run_for(35s);
    count_anew();
    errand.start();
    ASSERT_TRUE(world.run_until([this] { return errand.status().epoch > 0; }, 2min));
  }
  void finish_job() {
    EXPECT_TRUE(world.run_until([this] { return errand.status().released; }, 3min));
    print(fmt::format("a job in {} epochs", errand.status().epoch));
    for (const Recovery& recovery : errand.status().recoveries)
      fmt::print("  {:.1f} s: {}\n", recovery.seconds, recovery.cause);
    EXPECT_EQ(audit.violation(), "");
  }
  void run_until_reverse() {
    const auto reverses = [this] {
      return errand.status().standing.position.phase == Phase::reverse;
    };
    ASSERT_TRUE(world.run_until(reverses, 3min));
  }

  const int size = large_setting("ADHEX_LARGE_NODES", 220);
  /// The job takes about as long with any number, so with few its rounds take seconds each.
  const int steps = large_setting("ADHEX_LARGE_STEPS", 14);
  const Workload workload = wide_workload(1, static_cast<int>(std::cbrt(size + 1)), steps);
  World world{static_cast<std::uint64_t>(large_setting("ADHEX_LARGE_SEED", 1))};
  SimLog log{world, std::getenv("ADHEX_LARGE_LOG") != nullptr};
  SimCluster cluster{world,
                     {.machines = size,
                      .slowness = 10.0 * size / estimated_seconds(workload.job),
                      .lists_all = true}};
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "wide", .job = workload.job}};
  Duration began{};
  int leaders = 0;
  int marked_down = 0;
};

TEST_F(ManySmallMachines, StartSoonUnderOneLeaderAndHaveFewPeers) {
  EXPECT_LT(world.now(), 15s);
  EXPECT_LE(world.tunnels->ranked(0.5).peers, 16U);
  world.run_for(30s);
  count_anew();
  world.run_for(30s);
  print("idle");
  EXPECT_EQ(world.tunnels->ranked(1).handshakes, 0U);
  EXPECT_LE(world.tunnels->ranked(0.5).peers, 16U);
  EXPECT_EQ(leaders, 1);
  EXPECT_EQ(marked_down, 0);
}

/// The leader stands still for a second as the others begin to join.
class ManySmallMachinesWithABusyLeader : public ManySmallMachines {
 protected:
  void SetUp() override {
    world.network.tap = [this](const Message& sent) {
      if (sent.channel != Channel::cluster) return true;
      const control::Message message = unwrapped(sent.bytes);
      if (const auto* report = std::get_if<control::CopyReport>(&message))
        copy_reports += report->hops <= 1 ? 1 : 0;
      if (std::holds_alternative<control::Join>(message) && ++joins == 20) {
        world.after({}, [this, leader = sent.to] { world.host(leader).pause(); });
        world.after(1s, [this, leader = sent.to] { world.host(leader).resume(); });
      }
      return true;
    };
    ManySmallMachines::SetUp();
  }

  int joins = 0;
  int copy_reports = 0;
};

TEST_F(ManySmallMachinesWithABusyLeader, SendItLittleButOneRequestAndOneOfferEach) {
  fmt::print("{} joins, {} reports of copies\n", joins, copy_reports);
  EXPECT_LT(joins, 2.2 * size);
  EXPECT_LT(copy_reports, size / 7);
}

TEST_F(ManySmallMachines, BeginAJobOverColdPathsWithNoFalseAlarm) {
  begin_job();
  world.tunnels->slowest_alone = 5s;
  finish_job();
  EXPECT_EQ(errand.status().epoch, 1U);
  EXPECT_LE(world.tunnels->ranked(0.5).peers, 80U);
  EXPECT_EQ(leaders, 1);
  EXPECT_EQ(marked_down, 0);
}

TEST_F(ManySmallMachines, LoseOnlyTheMachineThatIsOff) {
  begin_job();
  run_until_reverse();
  const NodeName lost = audit.placements().at(0).at(size / 2);
  cluster.cut_power(*std::ranges::find(cluster.nodes(), lost, &SimNode::name));
  count_anew();
  EXPECT_TRUE(world.run_until([this] { return marked_down > 0; }, 4s));
  print("finding it");
  finish_job();
  EXPECT_EQ(errand.status().epoch, 2U);
  EXPECT_EQ(leaders, 1);
  EXPECT_EQ(marked_down, 1);
}

TEST_F(ManySmallMachines, AllHearOfAJobInTheTimeOfOneColdPath) {
  std::set<NodeName> at_work;
  std::optional<Duration> first_order;
  world.network.tap = [&](const Message& message) {
    if (message.channel != Channel::work) return true;
    at_work.insert(message.from);
    first_order = first_order.value_or(world.now());
    return true;
  };
  world.after(30s, [this] { world.tunnels->slowest_alone = 5s; });
  begin_job();
  const std::vector<NodeName> nodes = errand.status().nodes;
  ASSERT_TRUE(world.run_until([&] { return at_work.size() >= nodes.size(); }, 1min));
  EXPECT_LT(world.now() - first_order.value(), 6s);
}

TEST_F(ManySmallMachines, ComeBackFromAKillOverFewNewPathsAndDoNotAllCallTheLeaderAtOnce) {
  std::map<std::int64_t, int> offers_by_second;
  world.network.tap = [&](const Message& message) {
    if (message.channel == Channel::cluster && is_an_offer(message.bytes))
      ++offers_by_second[world.now() / 1s];
    return true;
  };
  begin_job();
  ASSERT_TRUE(world.run_until([this] { return errand.status().standing.position.step > 0; }, 1min));
  print("until the first step");
  const auto is_deep_in_reverse = [this] {
    const Position position = errand.status().standing.position;
    return position.phase == Phase::reverse && position.step <= steps * 3 / 4;
  };
  ASSERT_TRUE(world.run_until(is_deep_in_reverse, 3min));
  const NodeName lost = audit.placements().at(0).at(size / 2);
  cluster.kill(*std::ranges::find(cluster.nodes(), lost, &SimNode::name));
  count_anew();
  finish_job();
  EXPECT_EQ(errand.status().epoch, 2U);
  EXPECT_EQ(world.tunnels->ranked(0.5).handshakes, 0U);
  EXPECT_THAT(offers_by_second, testing::Each(testing::Pair(testing::_, testing::Lt(size / 2))));
}

TEST_F(ManySmallMachines, ReplaceADeadLeaderOnceAndBlameNoOther) {
  world.run_for(40s);
  count_anew();
  cluster.cut_power(*cluster.leader());
  world.run_for(30s);
  print("after the leader's death");
  EXPECT_EQ(leaders, 2);
  EXPECT_EQ(marked_down, 1);
}

}  // namespace
}  // namespace adhex::sim
