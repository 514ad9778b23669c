#include "client/estimate.hpp"

#include <algorithm>
#include <limits>

#include "base/error.hpp"
#include "base/sizes.hpp"
#include "protocol/footprint.hpp"

namespace adhex::client {

Estimate estimate(const Job& job) {
  Estimate total;
  for (const model::BlockInfo& block : job.problem.blocks) {
    const Footprint bytes = footprint(job, block);
    total.cells += block.cells;
    total.least_memory += bytes.least();
    total.ample_memory += bytes.ample;
    total.largest_block = std::max(total.largest_block, bytes.least());
    total.disk += bytes.disk;
    total.core_seconds += estimated_seconds(job, block);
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

double estimated_wall_seconds(const Job& job, const std::vector<Capacity>& nodes) {
  double cores = 0;
  for (const Capacity& node : nodes) cores += node.threads * node.speed;
  const std::size_t teams = job.kind == JobKind::verify ? 1 : job.problem.beats.size();
  const auto blocks = static_cast<double>(teams * job.problem.blocks.size());
  return estimate(job).core_seconds / std::min(cores, blocks);
}

}  // namespace adhex::client
