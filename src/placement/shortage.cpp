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

/// A running job's time, over what the cost model gives it with the threads that it gets.
std::optional<double> lateness_of(const LiveJob& live, const Occupancy& occupancy) {
  const double done = live.standing.fraction_done;
  if (is_small(live) || !live.run.seconds || done <= 0.01) return std::nullopt;
  double threads = 0;
  for (const NodeName& node : live.run.placement.nodes) {
    const Occupancy::Use& use = occupancy.of(node);
    threads += use.jobs.at(live.id).busy * use.pace() * use.speed;
  }
  return *live.run.seconds / done * threads / live.demand.core_seconds;
}

}  // namespace

double lateness(const std::vector<const LiveJob*>& jobs, const Occupancy& occupancy) {
  // A job that is later still has stalled, and says nothing of the machines.
  constexpr double most_lateness = 4;
  std::optional<double> least;
  for (const LiveJob* job : jobs) {
    if (const auto factor = lateness_of(*job, occupancy))
      least = std::min(least.value_or(most_lateness), *factor);
  }
  return std::max(least.value_or(1), 1.0);
}

double expected_seconds(const LiveJob& live, const Plan& plan, const Occupancy& occupancy) {
  std::vector<const LiveJob*> others;
  for (const auto& [end, other] : ends_on(plan, occupancy)) others.push_back(other);
  return plan.seconds * evaluations(live.job) * lateness(others, occupancy);
}

std::optional<double> seconds_until_unshared(const Plan& plan, const Occupancy& occupancy) {
  const auto is_shared = [&](const NodeName& node) {
    std::set<std::string_view> users;
    for (const auto& [id, use] : occupancy.of(node).jobs) {
      if (!is_small(*use.live)) users.insert(use.live->user);
    }
    return users.size() >= 2;
  };
  if (2 * std::ranges::count_if(plan.placement.nodes, is_shared) <= std::ssize(plan.weights))
    return std::nullopt;
  for (const auto& [end, other] : ends_on(plan, occupancy)) {
    if (!is_small(*other)) return end;
  }
  return std::nullopt;
}

Shortage shortage_of(const LiveJob& live, const Plan& plan, const Occupancy& occupancy,
                     const std::map<NodeName, std::uint64_t>& wanted) {
  const double ample = expected_seconds(live, plan, occupancy);
  const double now = ample * occupancy.slowdown(live, plan, wanted);
  Shortage shortage{.alone = now};
  if (now < cost::worth_waiting * ample) return shortage;
  Occupancy later = occupancy;
  double soonest = now / cost::worth_waiting;
  for (const auto& [end, other] : ends_on(plan, occupancy)) {
    later.subtract(*other);
    shortage.alone = ample * later.slowdown(live, plan);
    if (end + shortage.alone >= soonest) continue;
    soonest = end + shortage.alone;
    shortage.wait = std::max(end, 1e-3);
  }
  shortage.lost = (shortage.wait > 0 ? soonest : now) - shortage.alone;
  return shortage;
}

bool gains_by_half(const LiveJob& live, const Plan& plan, const Occupancy& occupancy) {
  const double ample = expected_seconds(live, plan, occupancy);
  Occupancy later = occupancy;
  double by_waiting = INFINITY;
  for (const auto& [end, other] : ends_on(plan, occupancy)) {
    later.subtract(*other);
    if (!has_room(plan, later)) continue;
    const double slower = later.slowdown(live, plan);
    by_waiting = std::min(by_waiting, end + ample * slower);
  }
  return ample * occupancy.squeezed().slowdown(live, plan, halves_for(plan)) < by_waiting;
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
