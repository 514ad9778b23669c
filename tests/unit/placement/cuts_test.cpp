#include "placement/cuts.hpp"

#include <gtest/gtest.h>

#include <random>

#include "unit/placement/jobs.hpp"

namespace adhex::placement {
namespace {

/// Against all sets of nodes that reach each other.
TEST(Cuts, LeaveAPlanWheneverThereIsOne) {
  const control::Demand demand = demand_of(job_of({8, 1, 1}));
  const auto room_for = [&](int blocks) {
    control::Weight all;
    while (blocks-- > 0) all += std::ranges::max(demand.blocks, {}, &control::Weight::least);
    return all.least();
  };
  const auto planner = [&](const std::vector<Candidate>& nodes) {
    return make_plan(demand, nodes, {}, Spread::all);
  };
  std::mt19937 random(1);
  int possible = 0;
  for (int trial = 0; trial < 200; ++trial) {
    std::vector<Candidate> nodes = equal_nodes(6);
    std::vector<int> blocks;
    for (Candidate& node : nodes)
      node.memory = room_for(blocks.emplace_back(random() % 4 == 0 ? 6 : 1 + random() % 2));
    std::vector<membership::Link> cuts;
    std::vector<unsigned> pairs;
    for (unsigned a = 0; a < 6; ++a) {
      for (unsigned b = a + 1; b < 6; ++b) {
        if (random() % 3 != 0) continue;
        cuts.emplace_back(nodes[a].name, nodes[b].name);
        pairs.push_back(1U << a | 1U << b);
      }
    }
    bool exists = false;
    for (unsigned set = 0; set < 64; ++set) {
      unsigned held = 0;
      for (unsigned node = 0; node < 6; ++node) held += (set >> node & 1U) * blocks[node];
      const auto holds = [&](unsigned pair) { return (set & pair) == pair; };
      exists = exists || (held >= 8 && std::ranges::none_of(pairs, holds));
    }
    const std::optional<Plan> plan = plan_around(cuts, nodes, planner);
    ASSERT_EQ(plan.has_value(), exists) << trial;
    EXPECT_FALSE(plan && most_cut(plan->placement, cuts)) << trial;
    possible += exists ? 1 : 0;
  }
  EXPECT_GT(possible, 50);
}

}  // namespace
}  // namespace adhex::placement
