#include "placement/cost_model.hpp"

#include <algorithm>
#include <utility>

#include "protocol/footprint.hpp"

namespace adhex::control {
namespace {

/// Small virtual machines, and a busy host, take 2 ms. A quiet network takes far less.
constexpr double seconds_per_exchange = 5e-4;

/// Blocks at a wall have fewer ghosts, and some are a cell longer. Chasing such differences would
/// give ragged groups, whose surface costs more than the balance gains.
bool nearly_equal(const std::vector<model::BlockInfo>& blocks) {
  const auto [least, most] = std::ranges::minmax(blocks, {}, &model::BlockInfo::cells);
  return 4 * most.cells <= 5 * least.cells;
}

}  // namespace

double evaluations(const Job& job) {
  if (job.kind == JobKind::fit) return 1.2 * job.fit.iterations + 1;
  return job.kind == JobKind::verify ? 4 : 1;
}

Demand demand_of(const Job& job) {
  const model::Problem& problem = job.problem;
  Demand demand{.block_shape = problem.partition().box(0).shape()};
  Weight total;
  for (const model::BlockInfo& block : problem.blocks) {
    const Footprint bytes = footprint(job, block);
    total += demand.blocks.emplace_back(
        Weight{estimated_seconds(job, block), bytes.least(), bytes.ample, block.cells});
    demand.corners.push_back(problem.partition().box(block.id).lo);
  }
  if (nearly_equal(problem.blocks)) {
    const double mean = total.seconds / static_cast<double>(demand.blocks.size());
    for (Weight& block : demand.blocks) block.seconds = mean;
  }
  const int passes = job.kind == JobKind::forward ? 1 : 3;
  demand.exchange_seconds =
      seconds_per_exchange * passes * problem.rounds() * static_cast<double>(problem.beats.size());
  demand.core_seconds = total.seconds * evaluations(job);
  if (job.kind != JobKind::verify) demand.beats = static_cast<int>(problem.beats.size());
  return demand;
}

/// The copies lie in a row along the longest axis, where bisection cuts first, and do not touch.
Demand with_teams(const Demand& demand, int teams) {
  Index extent{};
  for (const Index& corner : demand.corners) {
    for (int axis = 0; axis < 3; ++axis) {
      extent[axis] = std::max(extent[axis], corner[axis] + demand.block_shape[axis]);
    }
  }
  const auto axis = std::ranges::max_element(extent) - extent.begin();
  const double part = 1.0 * demand.turns(std::max(teams, 1)) / demand.beats;
  Demand all{{}, {}, demand.block_shape, demand.exchange_seconds * part, demand.core_seconds};
  for (int team = 0; team < teams; ++team) {
    for (std::size_t block = 0; block < demand.blocks.size(); ++block) {
      all.blocks.emplace_back(demand.blocks[block]).seconds *= part;
      all.corners.emplace_back(demand.corners[block])[axis] += 2 * team * extent[axis];
    }
  }
  return all;
}

}  // namespace adhex::control
