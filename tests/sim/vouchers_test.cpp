// The leader counts the holders that each write reports, on a whole simulated cluster.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using Action = jobs::ChangeNode::Action;

/// A gradient of about a minute, which saves often.
class Vouchers : public testing::Test {
 protected:
  explicit Vouchers(int machines = 6, int zones = 0, int side = 1)
      : workload(wide_workload(1, side)),
        cluster{world,
                {.machines = machines,
                 .slowness = 60 / estimated_seconds(workload.job),
                 .zones = zones}} {
    spdlog::set_level(spdlog::level::off);
    world.run_for(1s);
  }
  void TearDown() override { EXPECT_EQ(audit.violation(), ""); }

  template <class Call>
  typename Call::Reply ask(const Call& call) {
    const Answer answer = world.call_and_wait(cluster.leader()->name(), Service::jobs,
                                              {"ann", true}, jobs::encode_request(call));
    return jobs::read_reply<Call>(answer.reply.value()).value();
  }
  void start_job() {
    jobs::Submit submit{.token = "job", .job = workload.job};
    submit.job.resources.save_every = workload.job.problem.round_steps;
    errand.emplace(client, workload, submit).start();
    ASSERT_TRUE(world.run_until([&] { return !audit.placements().empty(); }, 20s));
  }
  bool is_done() { return ask(jobs::Status{1}).summary.state == JobState::done; }

  const Workload workload;
  World world{1};
  SimCluster cluster;
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  std::optional<Errand> errand;
};

/// The leader can look nothing up here, since its store reaches no other.
TEST_F(Vouchers, AMachineThatHoldsNothingCostsNoLookupByRestarting) {
  SimNode& idle = cluster.nodes().back();  // It is no keeper.
  ask(jobs::ChangeNode{idle.name(), Action::drain});
  cluster.leader()->host.disk().capacity = 0;
  world.run_for(10s);
  start_job();
  const NodeName leader = cluster.leader()->name();
  ASSERT_THAT(audit.placements().front(), testing::Not(testing::Contains(leader)));
  world.run_for(5s);
  world.network.tap = [&](const Message& message) {
    return message.channel != Channel::store || message.from != leader;
  };
  std::set<int> steps;
  for (int restart = 0; restart < 100 && !is_done(); ++restart) {
    cluster.kill(idle);
    world.run_for(500ms);
    cluster.start(idle);
    world.run_for(1s);
    steps.insert(ask(jobs::Status{1}).standing.saved.value_or(Position()).step);
  }
  EXPECT_TRUE(is_done());
  EXPECT_GT(steps.size(), 3U);
  world.network.tap = {};
}

/// n1 and n3 are the second zone.
class VouchersOfTwoZones : public Vouchers {
 protected:
  VouchersOfTwoZones() : Vouchers(5, 2, 2) {}
};

TEST_F(VouchersOfTwoZones, AWriterThatMissedTheReturnOfOneIsNotBelieved) {
  for (const NodeName name : {"n1", "n3"}) ask(jobs::ChangeNode{name, Action::drain});
  world.run_for(10s);
  const NodeName late = "n4";
  ASSERT_NE(cluster.leader()->name(), late);
  // It hears its parent all the same, so it is never suspected.
  world.network.tap = [&](Message& message) {
    if (message.channel != Channel::cluster || message.to != late) return true;
    control::Message decoded = control::decode_message(message.bytes);
    auto* update = std::get_if<control::StateUpdate>(&decoded);
    if (update == nullptr) return true;
    update->nodes.clear();
    message.bytes = encode(decoded);
    return true;
  };
  for (const NodeName name : {"n1", "n3"}) ask(jobs::ChangeNode{name, Action::resume});
  world.run_for(10s);
  start_job();
  ASSERT_THAT(audit.placements().front(), testing::Contains(late));
  ASSERT_TRUE(world.run_until([&] { return errand->finished(); }, 10min));
  EXPECT_TRUE(errand->outcome().saved);
  EXPECT_FALSE(cluster.nodes().back().node->view().members.at(1).holds_copies());
  world.network.tap = {};
}

}  // namespace
}  // namespace adhex::sim
