#include "driver/coarse_plan.hpp"

#include <gtest/gtest.h>

#include <set>

#include "base/hash.hpp"
#include "fit/coarse_grid.hpp"
#include "model/larchmont.hpp"
#include "model/reference.hpp"

namespace adhex::driver {
namespace {

/// The Larchmont run's fit, with its blocks dealt out at random.
Assignment full_size(std::uint32_t nodes) {
  Assignment assignment;
  model::Problem& problem = assignment.job.problem =
      model::larchmont_problem(model::larchmont_shape, model::larchmont_steps, 1);
  problem.sleeps = true;
  std::vector<std::uint32_t>& node_of = assignment.placement.node_of_block;
  for (BlockId id = 0; id < problem.partition().blocks().size(); ++id) {
    const Box box = problem.partition().box(id);
    problem.blocks.push_back({id, box.size(), problem.grid.pad(box, problem.round_steps).size()});
    node_of.push_back(id % nodes);
    std::swap(node_of.back(), node_of[mix(id) % node_of.size()]);
  }
  assignment.placement.nodes.resize(nodes);
  assignment.job.fit.coarse = fit::coarsening_of(problem, 4, problem.dt);
  return assignment;
}

/// Each node has room for so many rounds of the fine tape.
CoarsePlan plan_of(const Assignment& assignment, std::uint64_t taped_rounds) {
  const std::vector<ExactSum> survey(64, ExactSum(32.0 * 32 * 128));
  const std::vector budgets(assignment.placement.nodes.size(),
                            schedule::Budget{taped_rounds, 1, 1});
  return {assignment, survey, {schedule::Segments::cut(1000, 0, 16), 64, 64}, budgets};
}

/// How many coarse blocks each node has that has any.
std::map<std::uint32_t, int> guests_on_nodes(const Assignment& assignment) {
  const CoarsePlan plan = plan_of(assignment, 16);
  EXPECT_EQ(plan.problem.blocks.size(), 64U);
  std::set<BlockId> hosts;
  std::map<std::uint32_t, int> guests;
  for (const auto& [guest, host] : plan.hosts) {
    EXPECT_TRUE(hosts.insert(host).second);
    ++guests[assignment.placement.node_of_block.at(host)];
  }
  return guests;
}

TEST(CoarsePlan, TheFullSizeGridIsColumnsThatLieEvenlyOverTheNodes) {
  ASSERT_EQ(full_size(1).job.fit.coarse.value().block_counts, (Index{8, 8, 1}));
  EXPECT_EQ(full_size(1).job.fit.coarse.value().round_steps, 8);
  for (const std::uint32_t nodes : {1, 16, 64, 120, 128, 512}) {
    const std::map<std::uint32_t, int> guests = guests_on_nodes(full_size(nodes));
    ASSERT_EQ(guests.size(), std::min(nodes, 64U));
    for (const auto& [node, count] : guests) EXPECT_EQ(count * guests.size(), 64U);
  }
}

TEST(CoarsePlan, ItsDenseTapeHoldsTheWholeRunOnlyIfTheNodesHaveRoom) {
  const CoarsePlan roomy = plan_of(full_size(1), 100);
  EXPECT_EQ(roomy.dense_shape.segments.length, roomy.problem.rounds());
  EXPECT_LT(plan_of(full_size(1), 2).dense_shape.segments.length, roomy.problem.rounds() / 2);
}

// The run is too long for the job's own rule to freeze anything, and its front has to crawl through
// a scar that begins on a tile's edge.
TEST(CoarseGrid, ItsRoughBandLeavesOutMostCellsAndHardlyMovesATime) {
  model::Problem problem = model::larchmont_problem({160, 24, 1}, 2000, 1);
  problem.grid.spacing = {0.5, 0.5, 0.5};
  problem.dt = 0.2;
  problem.beats = {{{{.radius = 2, .end_step = 10, .amplitude = 0.5}}}};
  problem.blocks = {{0, problem.grid.box().size()}};
  Values sigma;
  problem.grid.box().for_each(
      [&](Index cell) { sigma.push_back(cell[0] >= 64 && cell[0] < 84 ? 0.02 : 0.2); });
  for (model::Parameter& parameter : problem.parameters) {
    if (parameter.name.starts_with("fibre_")) parameter.uniform = parameter.name == "fibre_x";
  }
  const Bytes piece = Bytes::adopt(std::move(sigma));
  const auto run = [&] {
    return run_reference(problem, {{"sigma_l", piece}, {"sigma_t", piece}},
                         model::ReferencePass::forward);
  };
  const Values dense = run().outputs.at(model::activation_name(0));
  problem.sleeps = problem.rough = true;
  const model::ReferenceResult rough = run();
  EXPECT_LT(rough.beats[0].computed_share, 0.2);
  for (std::size_t i = 0; i < dense.size(); ++i)
    ASSERT_NEAR(rough.outputs.at(model::activation_name(0))[i], dense[i], 0.01) << i;
}

}  // namespace
}  // namespace adhex::driver
