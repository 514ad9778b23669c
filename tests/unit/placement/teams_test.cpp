#include "placement/teams.hpp"

#include <gtest/gtest.h>

#include "unit/placement/jobs.hpp"

namespace adhex::placement {
namespace {

constexpr std::size_t blocks = 4;

LiveJob with_beats(int beats, JobKind kind = JobKind::gradient) {
  LiveJob live;
  live.job = job_of({2, 2, 1});
  live.job.kind = kind;
  live.job.problem.beats.resize(beats);
  live.demand = demand_of(live.job);
  return live;
}

std::vector<Candidate> nodes_of(int count, double threads, std::uint64_t memory = 1ULL << 50) {
  std::vector<Candidate> nodes(count, {"", threads, 1, memory});
  for (int node = 0; node < count; ++node) nodes[node].name = "n" + std::to_string(node);
  return nodes;
}

Placement place(const LiveJob& live, const std::vector<Candidate>& nodes) {
  return plan_teams(live, nodes, Spread::useful).value_or(Plan()).placement;
}

TEST(Teams, AreForThreadsThatTheBlocksLeaveIdle) {
  EXPECT_EQ(place(with_beats(4), nodes_of(1, 4)).teams(blocks), 1);
  EXPECT_EQ(place(with_beats(4), nodes_of(2, 4)).teams(blocks), 2);
  EXPECT_EQ(place(with_beats(4), nodes_of(3, 4)).teams(blocks), 4);
  EXPECT_EQ(place(with_beats(4), nodes_of(20, 4)).teams(blocks), 4);
  EXPECT_EQ(place(with_beats(1), nodes_of(20, 4)).teams(blocks), 1);
  EXPECT_EQ(place(with_beats(4, JobKind::verify), nodes_of(20, 4)).teams(blocks), 1);
}

TEST(Teams, EachGetsANodeOfItsOwn) {
  const Placement placement = place(with_beats(3), nodes_of(5, 4));
  ASSERT_EQ(placement.teams(blocks), 3);
  EXPECT_EQ(placement.nodes.size(), 3U);
  for (std::size_t block = 0; block < 3 * blocks; ++block) {
    EXPECT_EQ(placement.of(block), placement.of(block / blocks * blocks));
  }
}

TEST(Teams, LeaveHalfOfTheMemory) {
  const LiveJob live = with_beats(2);
  control::Weight team;
  for (const control::Weight& block : live.demand.blocks) team += block;
  team += control::Weight(team);
  const std::uint64_t of_two = team.least();
  EXPECT_EQ(place(live, nodes_of(1, 8, 2 * of_two)).teams(blocks), 2);
  EXPECT_EQ(place(live, nodes_of(1, 8, 2 * of_two - 1)).teams(blocks), 1);
}

TEST(Teams, StayUnlessTheyNoLongerFit) {
  LiveJob live = with_beats(4);
  live.run.placement = place(live, nodes_of(4, 4));
  EXPECT_EQ(place(live, nodes_of(1, 4)).teams(blocks), 4);
  const std::uint64_t one_team = weights_of(live.demand, live.run.placement).front().least();
  EXPECT_EQ(place(live, nodes_of(1, 4, one_team)).teams(blocks), 1);
}

TEST(Teams, GrowOnlyForBeatsThatHaveNotBegun) {
  LiveJob live = with_beats(4);
  live.run.placement = place(live, nodes_of(1, 4));
  EXPECT_EQ(place(live, nodes_of(4, 4)).teams(blocks), 2);
  live.standing.position.beat = 2;
  EXPECT_EQ(place(live, nodes_of(4, 4)).teams(blocks), 1);
  live.job.kind = JobKind::fit;
  EXPECT_EQ(place(live, nodes_of(4, 4)).teams(blocks), 4);
}

}  // namespace
}  // namespace adhex::placement
