#include "placement/placer.hpp"

#include <algorithm>
#include <cmath>

#include "base/sizes.hpp"
#include "placement/cuts.hpp"
#include "placement/disk_room.hpp"
#include "placement/search.hpp"
#include "placement/spares.hpp"
#include "placement/teams.hpp"
#include "protocol/cost_model.hpp"

namespace adhex::placement {
namespace {

/// An evaluation's time with the memory that the plan would get.
double price_of(const Plan& plan, const LiveJob& live, const Occupancy& others) {
  return plan.seconds * others.slowdown(live, plan);
}

/// `favourite`, unless `other` is quicker by more than `factor`.
std::optional<Plan> quicker_of(std::optional<Plan> favourite, std::optional<Plan> other,
                               double factor, const LiveJob& live, const Occupancy& others) {
  const bool keeps = favourite && (!other || price_of(*favourite, live, others) <=
                                                 factor * price_of(*other, live, others));
  return keeps ? std::move(favourite) : std::move(other);
}

/// The recomputations of a plan that even all of its nodes' memory leaves so few checkpoints that
/// it would waste hours. A job that is soon over may recompute as often as it likes. The time is
/// that of its longest block, so that the verdict does not change with the nodes' load.
std::optional<double> waste_of(const Plan& plan, const control::Demand& demand) {
  constexpr double most_recomputations = 50;
  constexpr double long_evaluation = 1800;
  const double once = std::ranges::max(demand.blocks, {}, &control::Weight::seconds).seconds;
  if (once * time_factor(demand.segments.rounds) < long_evaluation) return std::nullopt;
  std::vector<Share> shares;
  for (const Candidate& node : plan.nodes)
    shares.push_back({node.memory, any_disk, static_cast<int>(std::ceil(node.threads))});
  const auto planned = demand.planner().plan(plan.placement.node_of_block, shares);
  const double times = planned ? planned->recomputations : 0;
  if (times <= most_recomputations || once * time_factor(times) < long_evaluation)
    return std::nullopt;
  return times;
}

/// What it would need instead, if machines like the largest would do.
std::string advice_against_waste(const control::Demand& demand, const Plan& plan) {
  const Candidate& largest = *std::ranges::max_element(plan.nodes, {}, &Candidate::memory);
  std::uint64_t enough = 0;
  for (const control::Weight& weight : weights_of(demand, plan.placement))
    enough = std::max(enough, weight.least() + 2 * fewest_checkpoints * weight.per_slot);
  const auto machines = demand.planner().fewest_machines(
      {largest.memory, any_disk, static_cast<int>(largest.threads)}, 0);
  return fmt::format(
      "Give it {} on each node{}{}", format_bytes(enough),
      demand.terms.memory_per_node ? ", also in memory_per_node" : "",
      machines ? fmt::format(", or more machines: on {} it recomputes once", *machines) : "");
}

/// The job's own nodes that are up, and `others`.
std::vector<Candidate> own_and(const std::set<NodeName>& others, const LiveJob& live,
                               const Occupancy& occupancy) {
  std::set<NodeName> nodes = others;
  nodes.insert(live.run.placement.nodes.begin(), live.run.placement.nodes.end());
  std::vector<Candidate> candidates = occupancy.candidates(live.job, Occupancy::Scope::up);
  std::erase_if(candidates, [&](const Candidate& node) { return !nodes.contains(node.name); });
  return candidates;
}

}  // namespace

double cramping(const Plan& plan, const LiveJob& live, const Occupancy& others) {
  return others.slowdown(live, plan) / others.slowdown(live);
}

std::optional<Plan> Placer::plan(const LiveJob& live, const Occupancy& occupancy,
                                 Occupancy::Scope scope) const {
  return plan_on(live, occupancy.candidates(live.job, scope));
}

std::vector<Candidate> Placer::fit_for(const LiveJob& live,
                                       std::vector<Candidate> candidates) const {
  // A small job would be over before the verdict.
  if (live.run.epoch == 0 && is_small(live)) {
    std::erase_if(candidates, [&](const Candidate& node) { return detector_.suspects(node.name); });
  }
  std::erase_if(candidates, [&](const Candidate& node) {
    const bool doubtful =
        detector_.stalls(node.name) || std::ranges::count(live.troubles.stuck_on, node.name) > 0;
    return live.avoids(node.name) || (doubtful && !live.waiting.needs_doubtful);
  });
  for (const membership::Split& split : detector_.splits()) keep_to_one_side(split, candidates);
  return candidates;
}

std::optional<Plan> Placer::plan_on(const LiveJob& live, std::vector<Candidate> candidates,
                                    Aim aim) const {
  const Placement& previous = live.run.placement;
  const control::Demand& demand = live.demand;
  std::optional<Plan> plan =
      plan_around(detector_.cuts(), fit_for(live, std::move(candidates)), [&](const auto& nodes) {
        return aim == Aim::speed ? plan_teams(live, demand, nodes, spread_)
                                 : mend_plan(as_placed(demand, previous), nodes, previous);
      });
  // One that has started goes on from its saved checkpoints, which bound what it recomputes.
  if (plan && live.run.epoch == 0 && waste_of(*plan, demand)) return std::nullopt;
  if (plan) plan->weights = weights_of(demand, plan->placement);
  return plan;
}

std::optional<Plan> Placer::best(const LiveJob& live, const Occupancy& occupancy,
                                 double entitled) const {
  const std::size_t blocks = live.demand.blocks.size();
  const double threads = std::min<double>(entitled, blocks);
  std::optional<Plan> best;
  if (occupancy.idle_threads() >= threads) {
    best = plan_on(live, occupancy.candidates(live.job, Occupancy::Scope::idle));
  } else {
    best = plan_on(live, own_and(occupancy.least_harmed(blocks, threads), live, occupancy));
  }
  if (best && occupancy.slowdown(live, *best) < cost::worth_waiting) return best;
  // Part of every node may be the same share of the threads, with far more memory.
  std::optional<Plan> wide = on_all(live, occupancy);
  return !best || (wide && occupancy.slowdown(live, *wide) < cost::worth_waiting) ? wide : best;
}

/// If one job of a pair took more of a node that is empty just now, the next would overload it.
std::optional<Plan> Placer::on_all(const LiveJob& live, const Occupancy& occupancy) const {
  std::vector<Candidate> nodes = occupancy.candidates(live.job, Occupancy::Scope::up);
  if (occupancy.has_queue_beside(live) || 2 * occupancy.idle_threads() < occupancy.threads()) {
    for (Candidate& node : nodes)
      node.threads = std::min(node.threads, occupancy.of(node.name).capacity().threads / 2.0);
  }
  return plan_on(live, std::move(nodes));
}

/// A pool divides its time evenly, so a newcomer takes more than the gaps. It therefore keeps off
/// the nodes of other users who have no more than their share.
std::optional<Plan> Placer::in_gaps(const LiveJob& live, const Occupancy& occupancy,
                                    double entitled) const {
  std::vector<Candidate> nodes = occupancy.candidates(live.job, Occupancy::Scope::slack);
  std::map<std::string, double> holdings = occupancy.holdings();
  const auto is_spared = [&](const auto& job_use) {
    const LiveJob& other = *job_use.second.live;
    return other.user != live.user && !is_small(other) && holdings[other.user] <= entitled;
  };
  std::erase_if(nodes, [&](const Candidate& node) {
    return std::ranges::any_of(occupancy.of(node.name).jobs, is_spared);
  });
  std::ranges::stable_sort(nodes, std::greater(), &Candidate::threads);
  auto end = nodes.begin();
  for (; end != nodes.end() && entitled > 0; ++end)
    entitled -= occupancy.of(end->name).capacity().threads;
  nodes.erase(end, nodes.end());
  return plan_on(live, std::move(nodes));
}

std::optional<Plan> Placer::on_spares(const LiveJob& live, const Occupancy& others,
                                      std::vector<Candidate> candidates) const {
  const Placement& placement = live.run.placement;
  const std::set<std::string_view> own(placement.nodes.begin(), placement.nodes.end());
  std::erase_if(candidates, [&](const Candidate& node) {
    return !own.contains(node.name) && !others.of(node.name).jobs.empty();
  });
  std::optional<Plan> plan =
      with_spares(live.demand, fit_for(live, std::move(candidates)), placement);
  if (plan && most_cut(plan->placement, detector_.cuts())) return std::nullopt;
  return plan;
}

std::optional<Plan> Placer::relief(const LiveJob& live, const Occupancy& others,
                                   const std::vector<Candidate>& candidates) const {
  const auto straggles = [&](const NodeName& node) { return others.of(node).straggles; };
  if (std::ranges::none_of(live.run.placement.nodes, straggles)) return std::nullopt;
  std::optional<Plan> plan = on_spares(live, others, candidates);
  if (!plan) plan = plan_as(live.demand, fit_for(live, candidates), live.run.placement);
  if (!plan || most_cut(plan->placement, detector_.cuts())) return std::nullopt;
  // A dense job has no balance over time to keep, so a new deal serves it as well as a search.
  if (live.demand.awake.shares.empty() || std::ranges::none_of(plan->placement.nodes, straggles))
    return plan;
  return lightened(live.demand, std::move(*plan));
}

std::optional<Plan> Placer::least_change(const LiveJob& live, const Occupancy& others,
                                         const std::vector<Candidate>& candidates) const {
  return quicker_of(plan_on(live, candidates, Aim::least_change),
                    on_spares(live, others, candidates), cost::worth_another_plan, live, others);
}

std::optional<Plan> Placer::at(const Placement& placement, const LiveJob& live,
                               const Occupancy& others) const {
  if (most_cut(placement, detector_.cuts())) return std::nullopt;
  return plan_as(live.demand, fit_for(live, others.candidates(live.job, Occupancy::Scope::up)),
                 placement);
}

std::optional<Plan> Placer::mend(const LiveJob& live, const Occupancy& others) const {
  const std::vector<Candidate> all = others.candidates(live.job, Occupancy::Scope::up);
  std::optional<Plan> plan = least_change(live, others, own_and(others.idle_nodes(), live, others));
  if (!plan) plan = plan_on(live, all, Aim::least_change);
  if (!plan || cramping(*plan, live, others) < cost::worth_waiting) return plan;
  for (const Aim aim : {Aim::least_change, Aim::speed}) {
    std::optional<Plan> other = plan_on(live, all, aim);
    if (other &&
        price_of(*other, live, others) * cost::worth_waiting < price_of(*plan, live, others))
      plan = std::move(other);
  }
  return plan;
}

std::optional<Plan> Placer::without(const NodeName& lost, const LiveJob& live,
                                    const Occupancy& others) const {
  std::vector<Candidate> nodes = own_and(others.idle_nodes(), live, others);
  std::erase_if(nodes, [&](const Candidate& node) { return node.name == lost; });
  return nodes.empty() ? std::nullopt : least_change(live, others, nodes);
}

std::optional<Plan> Placer::next(const LiveJob& live, const Occupancy& others, double fair) const {
  ADHEX_CHECK(live.state() == LiveJob::State::between_epochs);
  const auto is_up = [&](const NodeName& node) { return others.of(node).up(); };
  const std::vector<NodeName>& nodes = live.run.placement.nodes;
  std::optional<Plan> plan;
  if (live.move.is_asked() && std::ranges::all_of(nodes, is_up)) plan = better(live, others, fair);
  if (live.move.destination) {
    plan = quicker_of(at(*live.move.destination, live, others), std::move(plan),
                      cost::tolerated_lag, live, others);
  }
  if (!plan && std::ranges::any_of(nodes, is_up)) plan = mend(live, others);
  return plan ? plan : best(live, others, fair);
}

/// On nodes that are not idle a job gains what others lose, so it goes there only if its user has
/// far less than their share. It can't wait for idle ones then: the waiting jobs take those first.
std::optional<Plan> Placer::better(const LiveJob& live, const Occupancy& others,
                                   double fair) const {
  const std::size_t blocks = live.demand.blocks.size();
  const double due = std::min<double>(fair - others.holdings()[live.user], blocks);
  double held = 0;
  for (const Share& share : live.run.shares) held += share.threads;
  const bool claims = 2 * held <= due && others.idle_threads() < due;
  std::vector<Candidate> nodes =
      own_and(claims ? others.least_harmed(blocks, due) : others.idle_nodes(), live, others);
  // One block behind a slow link may hold up a job as much as many.
  std::erase_if(nodes, [&](const Candidate& node) { return others.of(node.name).node->slow_link; });
  return quicker_of(relief(live, others, nodes), plan_on(live, nodes), cost::worth_another_plan,
                    live, others);
}

std::optional<std::string> never_fits(const Job& job, const control::Demand& demand,
                                      const Occupancy& occupancy) {
  const std::vector<Candidate> nodes = occupancy.candidates(job, Occupancy::Scope::empty);
  if (nodes.empty()) {
    return fmt::format("no node has the model '{}' in version '{}' with numerics version {}",
                       job.problem.model, job.problem.model_version, job.numerics);
  }
  control::Weight total;
  for (const control::Weight& block : demand.blocks) total += block;
  const std::uint64_t largest = std::ranges::max(nodes, {}, &Candidate::memory).memory;
  if (total.ample <= largest) return outgrows_disks(demand, occupancy);
  const std::optional<Plan> plan = make_plan(demand, nodes, {}, Spread::all);
  if (const auto times = plan ? waste_of(*plan, demand) : std::nullopt) {
    return fmt::format(
        "it would compute each step {:.0f} times, as the memory of the {} nodes holds too few "
        "checkpoints. {}",
        *times + 1, nodes.size(), advice_against_waste(demand, *plan));
  }
  if (plan || total.least() <= largest) return outgrows_disks(demand, occupancy);
  std::uint64_t memory = 0;
  for (const Candidate& node : nodes) memory += node.memory;
  return fmt::format(
      "it does not fit in memory: its {} blocks need {} in all and up to {} each, and the {} nodes "
      "offer {} in all and up to {} each{}. Give it more memory or more machines",
      demand.blocks.size(), format_bytes(total.least()),
      format_bytes(std::ranges::max(demand.blocks, {}, &control::Weight::least).least()),
      nodes.size(), format_bytes(memory), format_bytes(largest),
      job.resources.memory_per_node ? " within memory_per_node" : "");
}

}  // namespace adhex::placement
