#include "placement/cuts.hpp"

#include <algorithm>
#include <map>
#include <set>

namespace adhex::placement {
namespace {

/// Each cut may double the choices.
constexpr int most_dead_ends = 64;

}  // namespace

std::optional<NodeName> most_cut(const Placement& placement,
                                 const std::vector<membership::Link>& cuts) {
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

void keep_to_one_side(const membership::Split& split, std::vector<Candidate>& candidates) {
  const auto memory_of = [&](const std::set<NodeName>& side) {
    std::uint64_t memory = 0;
    for (const Candidate& node : candidates) memory += side.contains(node.name) ? node.memory : 0;
    return memory;
  };
  const std::set<NodeName>& lesser = *std::ranges::min_element(split, {}, memory_of);
  std::erase_if(candidates, [&](const Candidate& node) { return lesser.contains(node.name); });
}

std::optional<Plan> plan_around(
    const std::vector<membership::Link>& cuts, std::vector<Candidate> candidates,
    const std::function<std::optional<Plan>(const std::vector<Candidate>&)>& planner) {
  std::vector<std::vector<Candidate>> choices;
  choices.push_back(std::move(candidates));
  for (int dead_ends = 0; !choices.empty() && dead_ends < most_dead_ends;) {
    std::optional<Plan> plan = planner(choices.back());
    if (!plan) {
      choices.pop_back();
      ++dead_ends;
      continue;
    }
    const std::optional<NodeName> unwanted = most_cut(plan->placement, cuts);
    if (!unwanted) return plan;
    std::set<NodeName> unreached;
    for (const auto& [a, b] : cuts) {
      if (a == *unwanted || b == *unwanted) unreached.insert(a == *unwanted ? b : a);
    }
    std::vector<Candidate> without = choices.back();
    std::erase_if(without, [&](const Candidate& node) { return node.name == *unwanted; });
    std::erase_if(choices.back(),
                  [&](const Candidate& node) { return unreached.contains(node.name); });
    choices.push_back(std::move(without));
  }
  return std::nullopt;
}

}  // namespace adhex::placement
