#include "placement/shortage.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/cost_model.hpp"

namespace adhex::placement {
namespace {

/// The jobs on the plan's nodes, with their seconds left, soonest first.
std::vector<std::pair<double, const LiveJob*>> ends_on(const Plan& plan,
                                                       const Occupancy& occupancy) {
  std::map<JobId, const LiveJob*> jobs;
  for (const NodeName& node : plan.placement.nodes) {
    for (const auto& [id, use] : occupancy.of(node).jobs) jobs[id] = use.live;
  }
  std::vector<std::pair<double, const LiveJob*>> ends;
  ends.reserve(jobs.size());
  for (const auto& [id, live] : jobs) ends.emplace_back(live->seconds_left(), live);
  std::ranges::stable_sort(ends, {}, [](const auto& end) { return end.first; });
  return ends;
}

bool has_room(const Plan& plan, const Occupancy& occupancy) {
  const auto holds = [&](const NodeName& node, const control::Weight& weight) {
    return occupancy.of(node).reserved + weight.least() <= occupancy.of(node).capacity().memory;
  };
  return std::ranges::equal(plan.placement.nodes, plan.weights, holds);
}

}  // namespace

Shortage shortage_of(const LiveJob& live, const Plan& plan, const Occupancy& occupancy,
                     const std::map<NodeName, std::uint64_t>& wanted) {
  const double ample = plan.seconds * evaluations(live.job);
  const double now =
      ample * slowdown(live.demand, plan.weights, occupancy.shares(live, plan, wanted));
  Shortage shortage{.alone = now};
  if (now < cost::worth_waiting * ample) return shortage;
  Occupancy later = occupancy;
  double soonest = now / cost::worth_waiting;
  for (const auto& [end, other] : ends_on(plan, occupancy)) {
    later.subtract(*other);
    shortage.alone = ample * slowdown(live.demand, plan.weights, later.shares(live, plan, {}));
    if (end + shortage.alone >= soonest) continue;
    soonest = end + shortage.alone;
    shortage.wait = std::max(end, 1e-3);
  }
  shortage.lost = (shortage.wait > 0 ? soonest : now) - shortage.alone;
  return shortage;
}

bool gains_by_half(const LiveJob& live, const Plan& plan, const Occupancy& occupancy) {
  const double ample = plan.seconds * evaluations(live.job);
  Occupancy later = occupancy;
  double by_waiting = INFINITY;
  for (const auto& [end, other] : ends_on(plan, occupancy)) {
    later.subtract(*other);
    if (!has_room(plan, later)) continue;
    const double slower = slowdown(live.demand, plan.weights, later.shares(live, plan, {}));
    by_waiting = std::min(by_waiting, end + ample * slower);
  }
  const std::vector<Share> half = occupancy.squeezed().shares(live, plan, halves_for(plan));
  return ample * slowdown(live.demand, plan.weights, half) < by_waiting;
}

std::map<NodeName, std::uint64_t> halves_for(const Plan& plan,
                                             std::map<NodeName, std::uint64_t> wanted) {
  for (const NodeName& node : plan.placement.nodes) wanted.try_emplace(node);
  return wanted;
}

double seconds_until_it_fits(const Plan& plan, Occupancy occupancy) {
  double seconds = 0;
  for (const auto& [end, other] : ends_on(plan, occupancy)) {
    if (has_room(plan, occupancy)) break;
    occupancy.subtract(*other);
    seconds = end;
  }
  return seconds;
}

}  // namespace adhex::placement
