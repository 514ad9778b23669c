#include "client/estimate.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/error.hpp"
#include "base/sizes.hpp"
#include "protocol/awake.hpp"
#include "protocol/checkpoint_planner.hpp"
#include "protocol/cost_model.hpp"

namespace adhex::client {
namespace {

double seconds_per_cell(const Job& job) {
  const double passes = job.kind == JobKind::forward ? 1 : cost::passes;
  return cost::per_cell_and_pass * passes * static_cast<double>(job.problem.beats.size());
}

double ample_core_seconds(const Job& job) {
  const std::vector<model::BlockInfo>& blocks = job.problem.blocks;
  const Awake awake = guess_awake(job);
  double seconds = 0;
  for (std::size_t block = 0; block < blocks.size(); ++block) {
    seconds += estimated_seconds(job, blocks[block]) * awake.mean(block, blocks.size()) +
               seconds_per_cell(job) * static_cast<double>(blocks[block].cells);
  }
  return seconds;
}

/// It is 1 if the job does not fit there. A node that has not told of its disk has any.
double recomputations_on(const Job& job, std::size_t nodes, const Capacity& node) {
  const Share machine{node.memory, node.disk > 0 ? node.room_for_saves() : any_disk, node.threads};
  const auto plan = CheckpointPlanner(plan_terms(job), block_weights(job, footprints(job)),
                                      guess_awake(job), {.single_machine = nodes == 1})
                        .plan_on(nodes, machine);
  return plan ? plan->recomputations : 1;
}

}  // namespace

Estimate estimate(const Job& job) {
  Estimate total;
  Footprint all;
  for (const Footprint& block : footprints(job)) {
    all += block;
    total.largest_block = std::max(total.largest_block, block.least());
  }
  for (const model::BlockInfo& block : job.problem.blocks) total.cells += block.cells;
  total.least_memory = all.least();
  total.ample_memory = all.ample;
  total.disk = all.disk;
  total.core_seconds = ample_core_seconds(job);
  if (job.resources.memory_per_node) {
    const Capacity node{.threads = static_cast<int>(job.problem.blocks.size()),
                        .memory = 2 * all.ample};
    total.core_seconds *= time_factor(recomputations_on(job, 1, node));
  }
  return total;
}

void check_fits(const Job& job, const std::vector<Capacity>& nodes) {
  const std::uint64_t cap =
      job.resources.memory_per_node.value_or(std::numeric_limits<std::uint64_t>::max());
  std::uint64_t largest = nodes.empty() ? cap : 0;
  std::uint64_t total = 0;
  for (const Capacity& node : nodes) {
    largest = std::max(largest, std::min(node.memory, cap));
    total += std::min(node.memory, cap);
  }
  const Estimate needs = estimate(job);
  if (needs.largest_block > largest) {
    bad_input(
        "the job can't fit: its largest block needs at least {} of memory, and a node gives it {}. "
        "Use more grid.blocks, or more resources.memory_per_node",
        format_bytes(needs.largest_block), format_bytes(largest));
  }
  if (!nodes.empty() && needs.least_memory > total) {
    bad_input(
        "the job can't fit: it needs at least {} of memory, and the nodes give it {} in all. "
        "Use more machines, or more resources.memory_per_node",
        format_bytes(needs.least_memory), format_bytes(total));
  }
}

double recomputations(const Job& job, std::vector<Capacity> nodes) {
  if (nodes.empty()) return 1;
  std::ranges::sort(nodes, {}, &Capacity::memory);
  return recomputations_on(job, nodes.size(), nodes[nodes.size() / 2]);
}

double estimated_wall_seconds(const Job& job, const std::vector<Capacity>& nodes) {
  double cores = 0;
  for (const Capacity& node : nodes) cores += node.threads * node.speed;
  const std::size_t teams = job.kind == JobKind::verify ? 1 : job.problem.beats.size();
  const auto blocks = static_cast<double>(teams * job.problem.blocks.size());
  const double seconds = ample_core_seconds(job) / std::min(cores, blocks);
  if (nodes.empty()) return seconds;
  const auto used = std::min(nodes.size(), teams * job.problem.blocks.size());
  return seconds * cost::of_spreading(used) * time_factor(recomputations(job, nodes));
}

}  // namespace adhex::client
