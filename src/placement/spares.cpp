#include "placement/spares.hpp"

#include <algorithm>
#include <map>

#include "protocol/cost_model.hpp"

namespace adhex::placement {

std::optional<Plan> with_spares(const control::Demand& demand,
                                const std::vector<Candidate>& candidates, Placement placement) {
  const auto rate_of = [](const Candidate* node) {
    return node->threads * node->speed * node->pace;
  };
  std::map<NodeName, double> own_rates;
  std::vector<NodeName*> places;
  for (NodeName& node : placement.nodes) {
    own_rates[node] = 0;
    places.push_back(&node);
  }
  std::vector<const Candidate*> spares;
  for (const Candidate& node : candidates) {
    if (own_rates.contains(node.name)) {
      own_rates[node.name] = rate_of(&node);
    } else {
      spares.push_back(&node);
    }
  }
  std::ranges::stable_sort(places, {}, [&](const NodeName* node) { return own_rates.at(*node); });
  std::ranges::stable_sort(spares, std::greater(), rate_of);
  std::size_t replaced = 0;
  for (; replaced < std::min(places.size(), spares.size()); ++replaced) {
    if (rate_of(spares[replaced]) <= cost::tolerated_lag * own_rates.at(*places[replaced])) break;
    *places[replaced] = spares[replaced]->name;
  }
  return replaced > 0 ? plan_as(demand, candidates, placement) : std::nullopt;
}

}  // namespace adhex::placement
