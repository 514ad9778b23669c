#include "control/siting.hpp"

#include <algorithm>

#include "base/sizes.hpp"

namespace adhex::control {
namespace {

/// The node of the placement that is in the most cuts within it, if there is a cut.
std::optional<NodeName> most_cut(const Placement& placement, const std::vector<Link>& cuts) {
  const auto placed = [&](const NodeName& node) {
    return std::ranges::find(placement.nodes, node) != placement.nodes.end();
  };
  std::map<NodeName, int> counts;
  for (const auto& [a, b] : cuts) {
    if (!placed(a) || !placed(b)) continue;
    ++counts[a];
    ++counts[b];
  }
  if (counts.empty()) return std::nullopt;
  return std::ranges::max_element(counts, {}, [](const auto& count) { return count.second; })
      ->first;
}

}  // namespace

std::optional<Plan> Siting::plan(const LiveJob& live, const Occupancy& occupancy,
                                 Occupancy::Scope scope) const {
  return plan_on(live, occupancy.candidates(live.job, scope));
}

std::optional<Plan> Siting::plan_on(const LiveJob& live, std::vector<Candidate> candidates) const {
  const std::vector<Link> cuts = watch_.cuts();
  while (true) {
    std::optional<Plan> plan = make_plan(live.demand, candidates, live.run.placement, spread_);
    const std::optional<NodeName> unwanted = plan ? most_cut(plan->placement, cuts) : std::nullopt;
    if (!unwanted) return plan;
    std::erase_if(candidates, [&](const Candidate& node) { return node.name == *unwanted; });
  }
}

std::optional<Plan> Siting::best(const LiveJob& live, const Occupancy& occupancy,
                                 double entitled) const {
  const std::size_t blocks = live.demand.blocks.size();
  const double threads = std::min<double>(entitled, blocks);
  std::optional<Plan> best;
  if (occupancy.idle_threads() >= threads) {
    best = plan(live, occupancy, Occupancy::Scope::idle);
  } else {
    std::set<NodeName> nodes = occupancy.least_harmed(blocks, threads);
    std::vector<Candidate> candidates = occupancy.candidates(live.job, Occupancy::Scope::up);
    std::erase_if(candidates, [&](const Candidate& node) { return !nodes.contains(node.name); });
    best = plan_on(live, std::move(candidates));
  }
  return best ? best : plan(live, occupancy, Occupancy::Scope::up);
}

std::optional<std::string> Siting::never_fits(const LiveJob& live,
                                              const Occupancy& occupancy) const {
  const std::vector<Candidate> nodes = occupancy.candidates(live.job, Occupancy::Scope::empty);
  if (nodes.empty()) {
    return fmt::format("no node has the model '{}' in version '{}' with numerics version {}",
                       live.job.problem.model, live.job.problem.model_version, live.job.numerics);
  }
  if (make_plan(live.demand, nodes, {}, Spread::all)) return std::nullopt;
  Weight total;
  for (const Weight& block : live.demand.blocks) total += block;
  std::uint64_t memory = 0;
  for (const Candidate& node : nodes) memory += node.memory;
  return fmt::format(
      "it does not fit in memory: its {} blocks need {} in all and up to {} each, and the {} nodes "
      "offer {} in all and up to {} each{}",
      live.demand.blocks.size(), format_bytes(total.least),
      format_bytes(std::ranges::max(live.demand.blocks, {}, &Weight::least).least), nodes.size(),
      format_bytes(memory), format_bytes(std::ranges::max(nodes, {}, &Candidate::memory).memory),
      live.job.resources.memory_per_node ? " within memory_per_node" : "");
}

}  // namespace adhex::control
