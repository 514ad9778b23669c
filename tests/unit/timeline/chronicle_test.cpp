#include "timeline/chronicle.hpp"

#include <gtest/gtest.h>

#include "sim/sim_host.hpp"
#include "timeline/clocks.hpp"
#include "timeline/pace.hpp"
#include "timeline/packing.hpp"

namespace adhex::timeline {
namespace {

using namespace std::chrono_literals;
using enum Figure;

Assignment assignment_of(std::size_t nodes) {
  Assignment assignment{.id = 1, .epoch = 1, .shares = std::vector<Share>(nodes)};
  for (std::size_t i = 0; i < nodes; ++i)
    assignment.placement.nodes.push_back(fmt::format("node{}", i));
  return assignment;
}

/// One epoch, whose samples the test makes up.
struct Story {
  explicit Story(Assignment given) : assignment(std::move(given)) {}

  /// `fill` gives a node's shares of the time. It waits for the next node in the rest.
  void pass(Duration time, const std::function<void(std::uint32_t node, Figures&)>& fill) {
    const double from = chronicle.now();
    world.run_for(time);
    const auto nodes = static_cast<std::uint32_t>(assignment.shares.size());
    for (std::uint32_t node = 0; node < nodes; ++node) {
      Figures figures;
      fill(node, figures);
      if (figures.seconds() == 0) continue;
      figures[wait_neighbours] = 1 - figures.seconds();
      TimeSample sample{node, from, chronicle.now()};
      for (std::size_t i = 0; i < figure_count; ++i)
        sample.figures[i] = static_cast<float>(figures.values[i] * seconds(time));
      add_wait(sample.awaited, (node + 1) % nodes, figures[wait_neighbours] * seconds(time));
      chronicle.add(sample);
      chronicle.add(sample);  // The network may repeat it.
    }
  }
  Timeline close() { return unpack(chronicle.close().packed); }

  sim::World world{1};
  Assignment assignment;
  Chronicle chronicle{world.add("driver"), assignment};
};

void usual_node(std::uint32_t /*node*/, Figures& figures) {
  figures[kernel] = 0.4;
  figures[cell_steps] = 1e6;
}

TEST(Chronicle, ASampleIsSharedBetweenThePhasesThatItSpans) {
  Story story(assignment_of(1));
  story.world.run_for(1s);
  story.chronicle.follow({.phase = Phase::forward});
  story.world.run_for(3s);
  story.chronicle.add({0, 0, 4, {4}});
  const Timeline found = story.close();
  EXPECT_NEAR(found.tracks[0].totals[std::size_t(Period::loading)][kernel], 1, 1e-3);
  EXPECT_NEAR(found.tracks[0].totals[std::size_t(Period::forward)][kernel], 3, 1e-3);
}

TEST(Chronicle, AFitOfHoursOnAThousandNodesStaysSmallAndKeepsItsTotals) {
  Story story(assignment_of(1000));
  const auto noise = [&](std::uint32_t /*node*/, Figures& figures) {
    for (double& value : figures.values)
      value = 1e-5 * static_cast<double>(story.world.random.below(4000));
    figures[wait_neighbours] = 0;
    figures[kernel] = 0.25;
  };
  for (int evaluation = 0; evaluation < 300; ++evaluation) {
    for (const Phase phase : {Phase::forward, Phase::reverse}) {
      story.chronicle.follow({.evaluation = evaluation, .phase = phase});
      story.pass(30s, noise);
      story.chronicle.saved({});
    }
  }
  EXPECT_LT(story.chronicle.copy().packed.size(), 500'000U);
  const Timeline found = story.close();
  EXPECT_LE(found.spans.size(), most_spans);
  EXPECT_LE(found.saves.size(), most_saves);
  EXPECT_EQ(found.save_count, 600U);
  EXPECT_NEAR(found.period_seconds[std::size_t(Period::reverse)], 9000, 1e-3);
  for (const Track& track : found.tracks) {
    ASSERT_LE(track.buckets.size(), most_node_buckets / 1000);
    ASSERT_NEAR(track.totals[std::size_t(Period::reverse)][kernel], 2250, 1);
    ASSERT_NEAR(track.total().seconds(), 18'000, 1);
    ASSERT_NEAR(track.buckets[3].figures.seconds(), found.width, 1e-3 * found.width);
  }
}

TEST(Chronicle, OnlyTheFirstSilentNodeOfABranchIsBlamed) {
  Story story(assignment_of(20));
  story.pass(5s, usual_node);
  story.pass(3s, [](std::uint32_t node, Figures& figures) {
    if (node != 2 && node < 17) usual_node(node, figures);
  });
  const Timeline found = story.close();
  EXPECT_NEAR(found.tracks[2].total()[silent], 3, 1e-3);
  EXPECT_NEAR(found.tracks[17].total().seconds(), 5, 1e-3);
  EXPECT_EQ(find_pace(found).setters.at(0).node, "node2");
}

TEST(Chronicle, ALaterEpochGoesOnWhereTheFaultLeftTheJob) {
  Story first(assignment_of(3));
  first.pass(1s, usual_node);
  first.chronicle.loaded();
  first.pass(9s, usual_node);
  Assignment next = assignment_of(2);
  next.epoch = 2;
  next.placement.nodes = {"spare", "node2"};
  next.timeline = first.chronicle.close();
  next.seconds_so_far = 11;
  next.interruptions = {{.cause = "node0 is down", .seconds_ago = 2, .epoch = 1}};
  Story second(next);
  second.pass(5s, usual_node);
  const Timeline found = second.close();
  EXPECT_NEAR(found.seconds, 17, 1e-6);
  EXPECT_NEAR(found.period_seconds[std::size_t(Period::interrupted)], 2, 1e-6);
  EXPECT_NEAR(found.tracks.at(0).total().seconds(), 10, 1e-2);
  EXPECT_NEAR(found.tracks.at(2).total().seconds(), 15, 1e-2);
  EXPECT_EQ(found.tracks.at(found.tracks.at(3).awaited.at(0).first).name, "node2");
  EXPECT_EQ(found.events.at(1).text, "node0 is down");
}

TEST(Chronicle, ADamagedCopyOnlyLosesTheEarlierEpochs) {
  Assignment assignment = assignment_of(1);
  assignment.timeline.packed = Bytes::copy("no timeline");
  EXPECT_THROW(unpack(assignment.timeline.packed), Failure);
  Story story(assignment);
  story.pass(1s, usual_node);
  EXPECT_NEAR(story.close().mean.total().seconds(), 1, 1e-3);
}

TEST(PaceSetters, AreNamedWithTheirCause) {
  const auto cause_of = [](Figure figure, double work) {
    Story story(assignment_of(5));
    story.pass(10s, [&](std::uint32_t node, Figures& figures) {
      usual_node(node, figures);
      if (node != 3) return;
      figures[figure] += 0.4;
      figures[cell_steps] *= work;
    });
    const PaceFindings pace = find_pace(story.close());
    EXPECT_EQ(pace.setters.at(0).node, "node3");
    EXPECT_NEAR(pace.setters.at(0).delay.seconds(), 4, 0.1);
    EXPECT_NEAR(pace.all_waited, 2, 0.1);
    return pace.setters.at(0).delay.chief_cause();
  };
  EXPECT_EQ(cause_of(kernel, 1), "slow processor");
  EXPECT_EQ(cause_of(kernel, 2), "more work");
  EXPECT_EQ(cause_of(stolen, 1), "processor taken");
  EXPECT_EQ(cause_of(other_jobs, 1), "other jobs");
  EXPECT_EQ(cause_of(wait_transit, 1), "network");
  EXPECT_EQ(cause_of(wait_disk, 1), "disk");
  EXPECT_EQ(cause_of(stalled, 1), "stalled");
}

TEST(PaceSetters, MoreWorkIsNotBlamedOnWhatAllNodesLose) {
  Story story(assignment_of(3));
  story.pass(10s, [](std::uint32_t node, Figures& figures) {
    const double work = node == 1 ? 2 : 1;
    figures[kernel] = 0.15 * work;
    figures[stolen] = 0.3 * work;
    figures[cell_steps] = 1e6 * work;
  });
  EXPECT_EQ(find_pace(story.close()).setters.at(0).delay.chief_cause(), "more work");
}

TEST(JobClock, FollowsTheQuickestOrderAndADriverWhoseClockIsSlow) {
  sim::World world(1);
  JobClock clock(world.add("a"), 5);
  clock.hear(7);
  clock.hear(6);
  EXPECT_EQ(clock.now(), 7);
  world.run_for(1000s);
  clock.hear(1006.9);
  EXPECT_EQ(clock.now(), 1006.9);
}

}  // namespace
}  // namespace adhex::timeline
