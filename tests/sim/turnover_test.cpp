// Nodes that stay away are forgotten, unless they may hold something that is needed.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/sim_client.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using State = Member::State;

class Turnover : public testing::Test {
 protected:
  Turnover() {
    spdlog::set_level(spdlog::level::off);
    errand.start();
    EXPECT_TRUE(world.run_until([&] { return errand.finished(); }, 10min));
    world.run_for(30s);
  }

  ClusterStatus status() {
    std::optional<ClusterStatus> got;
    client.ask(jobs::GetCluster{}, [&got](const ClusterStatus& reply) { got = reply; });
    world.run_until([&] { return got.has_value(); }, 1h);
    return got.value();
  }
  std::optional<State> state_of(const SimNode& node) {
    for (const NodeStatus& listed : status().nodes) {
      if (listed.member.name == node.name()) return listed.member.state;
    }
    return std::nullopt;
  }
  void cut_off(const SimNode& node) { world.network.mute = world.network.deaf = {node.name()}; }
  void heal() { world.network.mute = world.network.deaf = {}; }

  const Workload workload = small_workload(0);
  World world{1};
  SimCluster cluster{world, {.machines = 5, .forget_after = 10min}};
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "job", .job = workload.job}};
  SimNode& last = cluster.nodes().back();
};

TEST_F(Turnover, AnAbsenceAddsUpOverLeadersAndTheNodeMayReturn) {
  cut_off(last);
  for (int minutes = 0; minutes < 25; minutes += 5) {
    if (minutes == 5) {
      EXPECT_EQ(state_of(last), State::down);
    }
    SimNode& leader = *cluster.leader();
    cluster.kill(leader);
    cluster.start(leader);
    world.run_for(5min);
  }
  EXPECT_EQ(state_of(last), State::left);
  heal();
  world.run_for(30s);
  EXPECT_EQ(state_of(last), State::up);
}

TEST_F(Turnover, AForgottenNodeReturnsThoughItHasNothingNewToOffer) {
  SimNode& idle = cluster.add_machine();
  errand.change(jobs::ChangeJob::Action::remove);
  world.run_for(1h);
  cluster.start(idle);
  world.run_for(2min);
  cut_off(idle);
  world.run_for(20min);
  EXPECT_EQ(state_of(idle), State::left);
  heal();
  world.run_for(30s);
  EXPECT_EQ(state_of(idle), State::up);
}

TEST_F(Turnover, ARunningNodeThatTheOperatorForgotStaysOut) {
  using Action = jobs::ChangeNode::Action;
  SimClient admin{cluster, audit, {"admin", true}};
  for (const Action action : {Action::drain, Action::forget}) {
    admin.ask(jobs::ChangeNode{last.name(), action}, [](const auto& /*reply*/) {});
    world.run_for(2min);
  }
  world.run_for(30min);
  EXPECT_EQ(state_of(last), State::left);
}

TEST_F(Turnover, TheOnlyHolderOfAPieceStaysUntilItsJobIsRemoved) {
  const std::string file = last.host.disk().files.begin()->first;
  for (SimNode& node : cluster.nodes()) {
    cluster.kill(node);
    if (&node == &last) continue;
    node.host.disk().files.erase(file);
    cluster.start(node);
  }
  world.run_for(30min);
  EXPECT_EQ(state_of(last), State::down);
  errand.change(jobs::ChangeJob::Action::remove);
  world.run_for(3min);
  EXPECT_EQ(state_of(last), State::left);
}

/// A movie that runs for an hour, and a node that is not one of its own.
class TurnoverBesideAJob : public testing::Test {
 protected:
  static Workload movie() {
    Workload made = wide_workload(1, 1, 280);
    made.job.resources.save_every = made.job.problem.round_steps;
    made.job.problem.beats[0].frames = {1};
    return made;
  }
  TurnoverBesideAJob() {
    spdlog::set_level(spdlog::level::off);
    errand.start();
    EXPECT_TRUE(world.run_until([&] { return audit.saves() > 1; }, 30min));
  }
  State state_of(const SimNode& node) {
    const std::vector<Member>& members = cluster.leader()->node->view().members;
    return std::ranges::find(members, node.name(), &Member::name)->state;
  }

  const Workload workload = movie();
  World world{1};
  SimCluster cluster{
      world,
      {.machines = 4, .slowness = 3600 / estimated_seconds(workload.job), .forget_after = 10min}};
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "job", .job = workload.job}};
  SimNode& last = cluster.nodes().back();
};

TEST_F(TurnoverBesideAJob, TheOnlyHolderOfItsFrameStays) {
  const auto is_frame = [](const auto& file) {
    return file.first.find("voltage") != file.first.npos;
  };
  const auto frame = std::ranges::find_if(last.host.disk().files, is_frame);
  ASSERT_NE(frame, last.host.disk().files.end());
  const std::string file = frame->first;
  for (SimNode& node : cluster.nodes()) {
    cluster.kill(node);
    if (&node == &last) continue;
    node.host.disk().files.erase(file);
    cluster.start(node);
  }
  world.run_for(15min);
  ASSERT_FALSE(errand.finished());
  EXPECT_EQ(state_of(last), State::down);
}

TEST_F(TurnoverBesideAJob, AnyOtherIsForgottenThoughTheJobKeepsFreeingItsSaves) {
  cluster.kill(last);
  world.run_for(15min);
  ASSERT_FALSE(errand.finished());
  EXPECT_EQ(state_of(last), State::left);
}

TEST_F(Turnover, NewcomersTakeThePlacesOfTheForgottenInEveryView) {
  // It misses most of the changes.
  SimNode& sleeper = cluster.nodes()[&cluster.nodes()[0] == cluster.leader() ? 1 : 0];
  cut_off(sleeper);
  for (int round = 0; round < 6; ++round) {
    cluster.destroy(cluster.nodes().back());
    world.run_for(15min);
    cluster.start(cluster.add_machine());
    world.run_for(1min);
  }
  heal();
  world.run_for(1min);
  EXPECT_EQ(status().nodes.size(), 5U);
  EXPECT_THAT(status().warnings, testing::IsEmpty());
  EXPECT_EQ(cluster.quorum().table.load(control::keys::node).size(), 5U);
  for (const SimNode& node : cluster.nodes())
    EXPECT_TRUE(node.gone || node.node->view().members.size() == 5) << node.name();
  EXPECT_EQ(audit.untidiness(false), "");
  EXPECT_EQ(audit.violation(), "");
}

}  // namespace
}  // namespace adhex::sim
