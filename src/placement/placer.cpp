#include "placement/placer.hpp"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/sizes.hpp"
#include "placement/cuts.hpp"
#include "placement/disk_room.hpp"
#include "placement/search.hpp"
#include "placement/spares.hpp"
#include "placement/teams.hpp"
#include "placement/units.hpp"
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
std::optional<double> waste_of(const Plan& plan, const control::Demand& demand,
                               const Circumstances& past) {
  constexpr double most_recomputations = 50;
  constexpr double long_evaluation = 1800;
  const double once = std::ranges::max(demand.blocks, {}, &control::Weight::seconds).seconds;
  if (once * time_factor(demand.segments.rounds) < long_evaluation) return std::nullopt;
  std::vector<Share> shares;
  for (const Candidate& node : plan.nodes)
    shares.push_back({node.memory, any_disk, static_cast<int>(std::ceil(node.threads))});
  const auto planned = demand.planner(past).plan(plan.placement.node_of_block, shares);
  const double times = planned ? planned->recomputations : 0;
  if (times <= most_recomputations || once * time_factor(times) < long_evaluation)
    return std::nullopt;
  return times;
}

/// In a job's last reverse pass, its saved checkpoints bound all that it still recomputes.
bool would_waste(const Plan& plan, const LiveJob& live) {
  const Position saved = live.progress ? live.progress->position : Position();
  const bool is_last = live.job.kind == JobKind::gradient && saved.phase == Phase::reverse &&
                       saved.beat + 1 >= std::ssize(live.job.problem.beats);
  return !is_last && waste_of(plan, live.demand, band_of(live));
}

/// What it would need instead, if machines like the largest would do.
std::string advice_against_waste(const control::Demand& demand, const Plan& plan,
                                 const Circumstances& past) {
  const Candidate& largest = *std::ranges::max_element(plan.nodes, {}, &Candidate::memory);
  std::uint64_t enough = 0;
  for (const control::Weight& weight : weights_of(demand, plan.placement))
    enough = std::max(enough, weight.least() + 2 * fewest_checkpoints * weight.per_slot);
  const auto machines = demand.planner(past).fewest_machines(
      {largest.memory, any_disk, static_cast<int>(largest.threads)}, 0);
  return fmt::format(
      "Give it {} on each node{}{}", format_bytes(enough),
      demand.terms.memory_per_node ? ", also in memory_per_node" : "",
      machines ? fmt::format(", or more machines: on {} it recomputes once", *machines) : "");
}

/// The first of the candidates: with at most so many `threads`, unless that is under the `least`,
/// or leaves fewer than the `fewest` nodes.
std::vector<Candidate> first_with(double threads, double least, std::size_t fewest,
                                  std::vector<Candidate> nodes) {
  auto end = nodes.begin();
  for (double sum = 0; end != nodes.end(); sum += (end++)->threads) {
    const bool has_enough = sum >= least && std::cmp_greater_equal(end - nodes.begin(), fewest);
    if (has_enough && sum + end->threads > threads) break;
  }
  nodes.erase(end, nodes.end());
  return nodes;
}

/// The job's own nodes that are up, and others with so many `more` free threads. It counts on the
/// threads that small jobs have just now.
std::vector<Candidate> own_and_free(const LiveJob& live, const Occupancy& others,
                                    double more = INFINITY) {
  const std::set<NodeName> own(live.run.placement.nodes.begin(), live.run.placement.nodes.end());
  std::vector<Candidate> candidates = others.candidates(live.job, Occupancy::Scope::up);
  std::erase_if(candidates, [&](Candidate& node) {
    const int free = others.of(node.name).free_threads();
    node.threads = std::max<double>(node.threads, free);
    if (own.contains(node.name)) return false;
    if (free == 0 || more < free) return true;
    more -= free;
    return false;
  });
  return candidates;
}

/// Whether it would newly take threads of another large job.
bool intrudes(const Placement& placement, const LiveJob& live, const Occupancy& others) {
  return std::ranges::any_of(placement.nodes, [&](const NodeName& node) {
    return others.of(node).free_threads() == 0 && others.of(node).taken > 0 &&
           std::ranges::count(live.run.placement.nodes, node) == 0;
  });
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
        if (aim == Aim::least_change)
          return mend_plan(as_placed(demand, previous), nodes, previous);
        return plan_teams(live, nodes, aim == Aim::speed ? spread_ : Spread::all);
      });
  if (plan && would_waste(*plan, live)) return std::nullopt;
  if (plan) plan->weights = weights_of(demand, plan->placement);
  return plan;
}

/// A small job may recompute as much as it likes, while it stays small.
bool Placer::has_room_to_work(const std::optional<Plan>& plan, const LiveJob& live,
                              const Occupancy& others) const {
  if (!plan) return false;
  const double slowdown = others.slowdown(live, *plan);
  if (slowdown < cost::worth_waiting || slowdown * live.demand.core_seconds < small_core_seconds)
    return true;
  std::vector<const LiveJob*> jobs;
  for (const auto& [id, job] : others.jobs()) jobs.push_back(job);
  const Occupancy empty = others.without(jobs);
  const std::optional<Plan> alone = this->plan(live, empty, Occupancy::Scope::free);
  return !alone || slowdown < cost::worth_waiting * empty.slowdown(live, *alone);
}

std::optional<Plan> Placer::on_its_own(const LiveJob& live, const Occupancy& others,
                                       double threads) const {
  std::vector<Candidate> nodes = fit_for(live, others.candidates(live.job, Occupancy::Scope::free));
  const std::set<NodeName> own(live.run.placement.nodes.begin(), live.run.placement.nodes.end());
  const std::uint64_t block =
      std::ranges::max(live.demand.blocks, {}, &control::Weight::least).least();
  std::ranges::stable_sort(nodes, std::greater(), [&](const Candidate& node) {
    const Occupancy::Use& use = others.of(node.name);
    return std::tuple(node.memory >= block, use.taken == 0, node.speed, own.contains(node.name),
                      use.jobs.empty());
  });
  const Unit& unit = unit_of(live, others);
  const auto is_whole = [&](const Candidate& node) {
    return node.memory >= unit.machine.memory - unit.machine.memory / headroom_divisor;
  };
  // A first deal is compact, so all of a node's blocks are awake at once, and seem to need far more
  // memory than they will after the search.
  const bool counts_on_band =
      !live.demand.awake.shares.empty() && !band_of(live).has_outgrown_a_plan();
  // A job with few blocks needs more machines for their memory than for their threads.
  const std::size_t fewest =
      unit.least >= static_cast<double>(live.demand.blocks.size()) ? unit.machines : 1;
  for (double least = std::min(threads, unit.least); !nodes.empty();
       least = std::max({least, threads, 1.0}) * 1.5) {
    const std::vector<Candidate> some = first_with(threads, std::max(least, 1.0), fewest, nodes);
    const bool are_all = some.size() == nodes.size();
    const auto whole = static_cast<std::size_t>(std::ranges::count_if(some, is_whole));
    const bool is_unit = whole >= fewest && 1.0 * whole * unit.machine.threads >= unit.least;
    std::optional<Plan> plan = plan_on(live, some);
    if (plan && is_unit && plan->nodes.size() < fewest) {
      plan = quicker_of(std::move(plan),
                        plan_on(live, first_with(0, 0, fewest, some), Aim::all_memory), 1, live,
                        others);
    }
    // It is due no more than its unit, even if it has outgrown that.
    if (plan && is_unit && (counts_on_band || are_all)) return plan;
    if (has_room_to_work(plan, live, others)) return plan;
    if (are_all) break;
  }
  return std::nullopt;
}

/// On a busy node each exchange waits for another job's round to end, so one node is quickest.
std::optional<Plan> Placer::beside_others(const LiveJob& live, const Occupancy& others,
                                          double threads) const {
  if (is_small(live)) {
    std::optional<Plan> idle = plan(live, others, Occupancy::Scope::idle);
    if (has_room_to_work(idle, live, others)) return idle;
  }
  std::set<JobId> apart;
  bool has_partner = is_small(live);
  for (const auto& [id, other] : others.jobs()) {
    if (!may_share(live, *other, others)) apart.insert(id);
    has_partner |= !is_small(*other) && !apart.contains(id);
  }
  if (!has_partner && !apart.empty()) return std::nullopt;
  const auto is_apart = [&](const auto& job) { return apart.contains(job.first); };
  std::vector<Candidate> nodes = fit_for(live, others.candidates(live.job, Occupancy::Scope::up));
  std::erase_if(nodes, [&](const Candidate& node) {
    return std::ranges::any_of(others.of(node.name).jobs, is_apart);
  });
  const control::Weight all = live.demand.total();
  // All of a job's nodes wait for its most crowded, so one job bears all that it can.
  std::ranges::stable_sort(nodes, {}, [&](const Candidate& node) {
    const Occupancy::Use& use = others.of(node.name);
    const LiveJob* host = use.jobs.empty() ? &live : use.jobs.begin()->second.live;
    return std::tuple(!use.sound(), all.ample - std::min(node.memory, all.ample),
                      1.0 * use.busy / use.capacity().threads, others.held_by(*host), host->id);
  });
  const double machines = std::ceil(threads / others.typical_machine().threads);
  const auto most = static_cast<std::size_t>(std::min<double>(machines, nodes.size()));
  std::vector<Candidate> some;
  std::uint64_t memory = 0;
  for (const Candidate& node : std::span(nodes).first(most)) {
    some.push_back(node);
    memory += node.memory;
    const bool is_try = some.size() == most || (is_small(live) && std::has_single_bit(some.size()));
    if (!is_try || memory < all.least()) continue;
    std::optional<Plan> plan = plan_on(live, some);
    if (has_room_to_work(plan, live, others)) return plan;
  }
  return std::nullopt;
}

std::optional<Plan> Placer::on_spares(const LiveJob& live, const Occupancy& others,
                                      std::vector<Candidate> candidates) const {
  const Placement& placement = live.run.placement;
  const std::set<std::string_view> own(placement.nodes.begin(), placement.nodes.end());
  std::erase_if(candidates, [&](const Candidate& node) {
    return !own.contains(node.name) && others.of(node.name).taken > 0;
  });
  std::optional<Plan> plan =
      with_spares(live.demand, fit_for(live, std::move(candidates)), placement);
  if (plan && (most_cut(plan->placement, detector_.cuts()) || would_waste(*plan, live)))
    return std::nullopt;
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

/// It goes to the nodes of another large job only if it fits nowhere else.
std::optional<Plan> Placer::mend(const LiveJob& live, const Occupancy& others) const {
  const std::vector<Candidate> nodes = own_and_free(live, others);
  std::optional<Plan> plan = least_change(live, others, nodes);
  if (!plan || cramping(*plan, live, others) >= cost::worth_waiting)
    plan = quicker_of(std::move(plan), plan_on(live, nodes), cost::worth_waiting, live, others);
  if (plan) return plan;
  return beside_others(live, others, is_small(live) ? INFINITY : unit_of(live, others).least);
}

std::optional<Plan> Placer::without(const NodeName& lost, const LiveJob& live,
                                    const Occupancy& others) const {
  std::vector<Candidate> nodes = own_and_free(live, others);
  std::erase_if(nodes, [&](const Candidate& node) { return node.name == lost; });
  return nodes.empty() ? std::nullopt : least_change(live, others, nodes);
}

std::optional<Plan> Placer::next(const LiveJob& live, const Occupancy& others, double more) const {
  ADHEX_CHECK(live.state() == LiveJob::State::between_epochs);
  const auto is_up = [&](const NodeName& node) { return others.of(node).up(); };
  const std::vector<NodeName>& nodes = live.run.placement.nodes;
  std::optional<Plan> plan;
  if (live.move.is_asked() && std::ranges::all_of(nodes, is_up)) plan = better(live, others, more);
  if (live.move.destination && !intrudes(*live.move.destination, live, others)) {
    plan = quicker_of(at(*live.move.destination, live, others), std::move(plan),
                      cost::tolerated_lag, live, others);
  }
  if (!plan) plan = mend(live, others);
  // Its nodes may have gone to another job meanwhile.
  if (!plan) return plan;
  bool shares = false;
  for (const NodeName& node : plan->placement.nodes) {
    const Occupancy::Use& use = others.of(node);
    for (const auto& [id, job] : use.jobs) {
      if (use.free_threads() == 0 && job.live->run.active && !may_share(live, *job.live, others))
        return std::nullopt;
    }
    shares |= use.taken > 0;
  }
  return shares && !has_room_to_work(plan, live, others) ? std::nullopt : plan;
}

/// A job whose only node is slow may do better on a part of a sound one.
std::optional<Plan> Placer::better(const LiveJob& live, const Occupancy& others,
                                   double more) const {
  std::vector<Candidate> nodes = own_and_free(live, others, more);
  // One block behind a slow link may hold up a job as much as many.
  std::erase_if(nodes, [&](const Candidate& node) { return others.of(node.name).node->slow_link; });
  std::optional<Plan> plan = quicker_of(relief(live, others, nodes), plan_on(live, nodes),
                                        cost::worth_another_plan, live, others);
  // Those plans keep a node that the job shares, though as many free ones may be far quicker.
  std::vector<Candidate> unshared = nodes;
  const auto is_shared = [&](const Candidate& node) { return !others.of(node.name).jobs.empty(); };
  const std::size_t size = live.run.placement.nodes.size();
  if (std::erase_if(unshared, is_shared) > 0 && unshared.size() >= size) {
    unshared.resize(size);
    plan = quicker_of(std::move(plan), plan_on(live, unshared), cost::worth_another_plan, live,
                      others);
  }
  if (nodes.size() != 1 || !others.of(nodes.front().name).straggles) return plan;
  std::vector<Candidate> sound = others.candidates(live.job, Occupancy::Scope::up);
  std::erase_if(sound, [&](const Candidate& node) { return others.of(node.name).straggles; });
  if (sound.empty()) return plan;
  std::optional<Plan> shared = plan_on(live, {std::ranges::max(sound, {}, &Candidate::threads)});
  return quicker_of(std::move(plan), std::move(shared), cost::worth_waiting_for_a_node, live,
                    others);
}

std::optional<std::string> never_fits(const Job& job, const control::Demand& demand,
                                      const Occupancy& occupancy, const Circumstances& past) {
  const std::vector<Candidate> nodes = occupancy.candidates(job, Occupancy::Scope::empty);
  if (nodes.empty()) {
    return fmt::format("no node has the model '{}' in version '{}' with numerics version {}",
                       job.problem.model, job.problem.model_version, job.numerics);
  }
  const control::Weight total = demand.total();
  const std::uint64_t largest = std::ranges::max(nodes, {}, &Candidate::memory).memory;
  if (total.ample <= largest) return outgrows_disks(demand, occupancy);
  const std::optional<Plan> plan = make_plan(demand, nodes, {}, Spread::all);
  if (const auto times = plan ? waste_of(*plan, demand, past) : std::nullopt) {
    return fmt::format(
        "it would compute each step {:.0f} times, as the memory of the {} nodes holds too few "
        "checkpoints. {}",
        *times + 1, nodes.size(), advice_against_waste(demand, *plan, past));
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
