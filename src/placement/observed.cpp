#include "placement/observed.hpp"

#include "placement/occupancy.hpp"

namespace adhex::placement {

membership::Rates rates_of(const LiveJob& live, const membership::MemberTable& members) {
  const std::vector<NodeName>& nodes = live.run.placement.nodes;
  if (live.standing.rates.size() != nodes.size()) return {};
  const std::vector<control::Weight> weights = weights_of(live.demand, live.run.placement);
  membership::Rates rates;
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    const double rate = live.standing.rates[node];
    const double offered = members.find(nodes[node])->record.offer.capacity.speed;
    const double per_cell = weights[node].seconds / static_cast<double>(weights[node].cells);
    if (rate > 0) rates.emplace_back(rate * per_cell / offered, &nodes[node]);
  }
  return rates;
}

std::vector<membership::JobLoad> loads_of(const LiveJobs& live_jobs,
                                          const membership::MemberTable& members) {
  const Occupancy occupancy(members, live_jobs, {});
  std::vector<membership::JobLoad> loads;
  for (const auto& [id, live] : live_jobs) {
    if (!holds_nodes(live)) continue;
    membership::JobLoad& load = loads.emplace_back(membership::JobLoad{live.run.placement.nodes});
    if (live.run.active) load.running_since = live.contact.placed_at;
    for (const NodeName& node : load.nodes) {
      const Occupancy::Use& use = occupancy.of(node);
      load.busiest = std::max(load.busiest, use.used / std::min(use.busy, use.capacity().threads));
    }
  }
  return loads;
}

}  // namespace adhex::placement
