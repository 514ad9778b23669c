// The timeline of a job on a whole simulated cluster, against causes that the test has planted.
#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "sim/sim_client.hpp"
#include "timeline/pace.hpp"
#include "timeline/packing.hpp"

namespace adhex::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

/// A gradient of eight blocks, which takes about half a minute on eight of nine machines.
class Timed : public testing::Test {
 protected:
  Timed() {
    spdlog::set_level(spdlog::level::off);
    errand.start();
    world.run_for(3s);
    nodes = audit.placements().at(0);
    patient = nodes[nodes[4] == cluster.leader()->name() ? 5 : 4];
  }

  SimNode& node(const NodeName& name) {
    return *std::ranges::find(cluster.nodes(), name, &SimNode::name);
  }

  void finish() {
    ASSERT_TRUE(world.run_until([&] { return errand.finished(); }, 30min));
    EXPECT_EQ(audit.violation(), "");
    found = timeline::unpack(errand.outcome().timeline);
    pace = timeline::find_pace(found);
    const auto& periods = found.period_seconds;
    EXPECT_NEAR(std::accumulate(periods.begin(), periods.end(), 0.0), found.seconds, 1e-6);
  }

  timeline::Figures total_of(const NodeName& name) const {
    const auto track = std::ranges::find(found.tracks, name, &timeline::Track::name);
    return track == found.tracks.end() ? timeline::Figures() : track->total();
  }

  void expect_pace_setter(std::string_view cause) const {
    ASSERT_FALSE(pace.setters.empty());
    EXPECT_EQ(pace.setters.front().node, patient);
    EXPECT_EQ(pace.setters.front().delay.chief_cause(), cause);
  }

  /// Kills these after 13 s of the job.
  void expect_history_without(const std::set<NodeName>& victims) {
    world.run_for(10s);
    for (const NodeName& victim : victims) cluster.kill(node(victim));
    finish();
    for (const NodeName& name : nodes) EXPECT_GT(total_of(name).seconds(), 10) << name;
    ASSERT_GE(found.events.size(), 3U);
    EXPECT_TRUE(found.events[1].ends);
  }

  static Workload long_workload() {
    Workload workload = wide_workload(1, 2);
    workload.job.problem.steps = 1000;
    return workload;
  }

  const Workload workload = long_workload();
  World world{1};
  SimCluster cluster{world, {.machines = 9, .slowness = 200 / estimated_seconds(workload.job)}};
  Audit audit{cluster};
  SimClient client{cluster, audit, {"ann"}};
  Errand errand{client, workload, {.token = "one", .job = workload.job}};
  std::vector<NodeName> nodes;
  NodeName patient;
  timeline::Timeline found;
  timeline::PaceFindings pace;
};

TEST_F(Timed, EachNodesPartsAddUpToTheJobsTimeAndItsCountsToTheEffort) {
  finish();
  const Outcome& outcome = errand.outcome();
  EXPECT_NEAR(found.seconds, outcome.seconds + outcome.load_seconds, 1e-3);
  for (const NodeName& name : nodes)
    EXPECT_NEAR(total_of(name).seconds(), found.seconds, 0.01 * found.seconds) << name;
  const timeline::Figures all = found.mean.total();
  EXPECT_NEAR(all.seconds(), found.seconds, 0.01 * found.seconds);
  EXPECT_NEAR(all[Figure::cell_steps] / static_cast<double>(outcome.effort.cell_steps), 1, 0.01);
  EXPECT_NEAR(all[Figure::ghost_bytes] / static_cast<double>(outcome.effort.ghost_bytes), 1, 0.01);
  EXPECT_GT(found.save_count, 0U);
}

TEST_F(Timed, ASlowNodeSetsThePaceAndIsTheOneWaitedFor) {
  world.host(patient).slowness *= 1.6;
  finish();
  ASSERT_FALSE(pace.setters.empty());
  EXPECT_EQ(pace.setters.front().node, patient);
  for (const timeline::Track& track : found.tracks) {
    if (track.name == patient || std::ranges::count(nodes, track.name) == 0) continue;
    EXPECT_EQ(found.tracks.at(track.awaited.at(0).first).name, patient) << track.name;
  }
}

TEST_F(Timed, APauseIsBlamedOnItsNode) {
  for (int pause = 0; pause < 4; ++pause) {
    world.host(patient).pause();
    world.run_for(1s);
    world.host(patient).resume();
    world.run_for(4s);
  }
  finish();
  expect_pace_setter("stalled");
  EXPECT_NEAR(total_of(patient)[Figure::stalled], 4, 0.5);
}

TEST_F(Timed, GhostsOnASlowLinkAreInTransit) {
  world.network.tap = [this](const Message& message) {
    if (message.channel != Channel::ghosts || (message.from == patient) == (message.to == patient))
      return true;
    world.after(15ms, [this, message] { world.deliver(message); });
    return false;
  };
  finish();
  EXPECT_GT(total_of(patient)[Figure::wait_transit], 0.1 * total_of(patient).seconds());
  EXPECT_GT(total_of(patient)[Figure::wait_transit], total_of(patient)[Figure::wait_neighbours]);
}

TEST_F(Timed, WhatADeadNodeHadReportedSurvives) {
  expect_history_without({patient});
  EXPECT_THAT(found.events.at(1).text, HasSubstr(patient));
}

TEST_F(Timed, ItSurvivesItsDriver) { expect_history_without({nodes.front()}); }

TEST_F(Timed, ItSurvivesTheLeader) { expect_history_without({cluster.leader()->name(), patient}); }

TEST_F(Timed, ItSurvivesItsDriverAndTheLeaderTogether) {
  expect_history_without({nodes.front(), cluster.leader()->name()});
}

/// With no save yet, the records know nothing of the job's time.
TEST_F(Timed, TheJobsSecondsIncludeThoseBeforeAnEarlyLossOfTheLeader) {
  const Duration submitted = world.now() - 3s;
  Duration last_step{};
  world.network.tap = [&](const Message& message) {
    if (message.channel == Channel::ghosts) last_step = world.now();
    return true;
  };
  cluster.kill(*cluster.leader());
  cluster.kill(node(patient));
  finish();
  EXPECT_NEAR(errand.outcome().seconds, seconds(last_step - submitted), 1);
}

}  // namespace
}  // namespace adhex::sim
