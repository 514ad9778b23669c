#include "placement/planner.hpp"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <queue>
#include <set>
#include <span>
#include <tuple>

#include "placement/bisection.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/crowd.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {

using control::Demand;
using control::Weight;

namespace {

constexpr double never = std::numeric_limits<double>::infinity();

/// About what CheckpointPlanner::slowdown() would give a dense job, at far less cost. Half of what
/// is spare goes to the tape. With s slots, n segments are each computed about (s! n)^(1/s) - (s +
/// 1) / 2 times.
double handicap(const Demand& demand, const Weight& weight, std::uint64_t memory) {
  if (weight.ample <= memory) return 1;
  if (weight.per_slot == 0 || weight.per_taped_round == 0) return cost::short_of_memory;
  const std::uint64_t spare = memory - weight.least();
  const std::uint64_t tape = std::min<std::uint64_t>(spare / 2 / weight.per_taped_round + 1,
                                                     std::max(demand.segments.length, 1));
  const std::uint64_t slots = (spare - (tape - 1) * weight.per_taped_round) / weight.per_slot + 1;
  const auto s = static_cast<double>(std::min<std::uint64_t>(slots, 64));
  const double segments = demand.segments.rounds / static_cast<double>(tape);
  const double times = std::pow(std::tgamma(s + 1) * segments, 1 / s) - (s + 1) / 2;
  return std::max(cost::short_of_memory, 1 + (times - 1) / cost::gradient_in_forward_passes);
}

/// Blocks on candidates, some perhaps nowhere yet.
class Deal {
 public:
  Deal(const Demand& demand, std::span<const Candidate> nodes)
      : demand_(&demand),
        nodes_(nodes),
        node_of_(demand.blocks.size(), nowhere),
        weights_(nodes.size()),
        longest_(nodes.size()) {}

  void put(std::uint32_t block, std::uint32_t node) {
    ADHEX_CHECK(node_of_[block] == nowhere && node < nodes_.size());
    node_of_[block] = node;
    weights_[node] += demand_->blocks[block];
    longest_[node] = std::max(longest_[node], demand_->blocks[block].seconds);
  }

  int used() const {
    return static_cast<int>(weights_.size() - std::ranges::count(weights_, 0U, &Weight::least));
  }

  /// A block is sure of only one thread, so the longest bounds the node.
  double seconds(std::uint32_t node, Weight more = {}) const {
    const Candidate& candidate = nodes_[node];
    const double longest = std::max(longest_[node], more.seconds);
    more += weights_[node];
    if (more.least() > candidate.memory) return never;
    return std::max(more.seconds / candidate.threads, longest) / candidate.speed *
           handicap(*demand_, more, candidate.memory);
  }

  double seconds() const {
    if (std::ranges::find(node_of_, nowhere) != node_of_.end()) return never;
    double slowest = 0;
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
      slowest = std::max(slowest, seconds(node));
    }
    return slowest + (used() > 1 ? demand_->exchange_seconds : 0);
  }

  /// The same, if the nodes that it uses all took their mean time. A front makes a few blocks the
  /// busiest, so there it counts that a node's other threads help with large ones.
  double mean_seconds() const {
    constexpr std::size_t large_block = std::size_t{1} << 18;
    const bool helps =
        !demand_->awake.shares.empty() && Box{{}, demand_->block_shape}.size() >= large_block;
    double sum = 0;
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
      if (weights_[node].seconds == 0) continue;
      const double idle = nodes_[node].threads * longest_[node] / weights_[node].seconds - 1;
      sum += seconds(node) / (helps && idle > 0 ? 1 + cost::helper_worth * idle : 1);
    }
    return sum / std::max(used(), 1) + (used() > 1 ? demand_->exchange_seconds : 0);
  }

  /// Longest first.
  std::vector<std::uint32_t> undealt() const {
    std::vector<std::uint32_t> blocks;
    for (std::uint32_t block = 0; block < node_of_.size(); ++block) {
      if (node_of_[block] == nowhere) blocks.push_back(block);
    }
    std::ranges::stable_sort(blocks, std::greater(), [&](std::uint32_t block) {
      return std::pair(demand_->blocks[block].seconds, demand_->blocks[block].least());
    });
    return blocks;
  }

  Deal greedy(std::size_t nodes) const;
  Deal compact(const Deal& greedy) const;
  Plan plan(const Placement& previous) const;

 private:
  const Demand* demand_;
  std::span<const Candidate> nodes_;
  std::vector<std::uint32_t> node_of_;
  std::vector<Weight> weights_;
  std::vector<double> longest_;
};

/// Gives each undealt block to whichever of the first `nodes` nodes would be done soonest.
Deal Deal::greedy(std::size_t nodes) const {
  Deal deal = *this;
  const std::vector<std::uint32_t> blocks = undealt();
  count_work(std::chrono::nanoseconds(150 * (node_of_.size() + nodes)));
  if (blocks.empty()) return deal;
  const Weight& typical = demand_->blocks[blocks[blocks.size() / 2]];
  using Entry = std::tuple<double, double, std::uint32_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> soonest;
  const auto enter = [&](std::uint32_t node) {
    const double rate = nodes_[node].threads * nodes_[node].speed;
    soonest.emplace(deal.seconds(node, typical), deal.weights_[node].seconds / rate, node);
  };
  for (std::uint32_t node = 0; node < nodes; ++node) enter(node);
  for (const std::uint32_t block : blocks) {
    std::vector<std::uint32_t> tried;
    while (deal.node_of_[block] == nowhere) {
      if (soonest.empty()) return deal;
      const std::uint32_t node = std::get<2>(soonest.top());
      soonest.pop();
      if (deal.seconds(node, demand_->blocks[block]) < never) deal.put(block, node);
      if (deal.seconds(node, demand_->blocks[blocks.back()]) < never) tried.push_back(node);
    }
    std::ranges::for_each(tried, enter);
  }
  return deal;
}

/// Deals the undealt blocks in the amounts that `greedy` gave, by bisection.
Deal Deal::compact(const Deal& greedy) const {
  std::vector<Quota> quotas;
  for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
    if (greedy.weights_[node].least() == weights_[node].least()) continue;
    quotas.push_back({node, greedy.weights_[node].seconds - weights_[node].seconds});
  }
  std::vector<std::uint32_t> blocks = undealt();
  std::vector<std::uint32_t> node_of_block(node_of_.size());
  bisect(*demand_, blocks, quotas, node_of_block);
  Deal deal = *this;
  for (const std::uint32_t block : blocks) deal.put(block, node_of_block[block]);
  return deal;
}

/// The driver stays where it was, if its node does. In a wide job all nodes keep their places, so
/// that orders go down the paths which are open already.
Plan Deal::plan(const Placement& previous) const {
  std::vector<std::uint32_t> order;
  std::map<std::string_view, std::uint32_t> place_of;
  for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
    if (weights_[node].least() == 0) continue;
    place_of[nodes_[node].name] = order.size();
    order.push_back(node);
  }
  const std::size_t kept = crowd::is_large(order.size()) ? order.size() : 1;
  for (std::size_t place = 0; place < std::min(kept, previous.nodes.size()); ++place) {
    const auto from = place_of.find(previous.nodes[place]);
    if (from == place_of.end()) continue;
    std::swap(order[place], order[from->second]);
    std::swap(place_of[nodes_[order[from->second]].name], from->second);
  }
  Plan plan;
  for (const std::uint32_t node : order) {
    plan.placement.nodes.push_back(nodes_[node].name);
    plan.weights.push_back(weights_[node]);
    plan.nodes.push_back(nodes_[node]);
  }
  for (const std::uint32_t node : node_of_)
    plan.placement.node_of_block.push_back(place_of.at(nodes_[node].name));
  plan.seconds = Loads(*demand_, plan.nodes, plan.placement.node_of_block).seconds();
  return plan;
}

/// Each block's node among the candidates, or nowhere.
std::vector<std::uint32_t> homes(std::span<const Candidate> nodes, const Placement& placement) {
  std::map<std::string_view, std::uint32_t> places;
  for (std::uint32_t node = 0; node < nodes.size(); ++node) places[nodes[node].name] = node;
  std::vector<std::uint32_t> homes;
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    const auto place = places.find(placement.of(block));
    homes.push_back(place == places.end() ? nowhere : place->second);
  }
  return homes;
}

Deal deal_as(const Demand& demand, std::span<const Candidate> nodes,
             const std::vector<std::uint32_t>& homes) {
  Deal deal(demand, nodes);
  for (std::uint32_t block = 0; block < homes.size(); ++block) {
    if (homes[block] != nowhere) deal.put(block, homes[block]);
  }
  return deal;
}

/// The blocks that stay. A node that would lag keeps only what it can do in `goal` seconds.
Deal stay(const Demand& demand, std::span<const Candidate> nodes, const Placement& previous,
          double goal) {
  const std::vector<std::uint32_t> home = homes(nodes, previous);
  const Deal before = deal_as(demand, nodes, home);
  Deal deal(demand, nodes);
  for (std::uint32_t block = 0; block < home.size(); ++block) {
    const std::uint32_t node = home[block];
    if (node == nowhere) continue;
    const bool keeps_up = before.seconds(node) <= goal * cost::tolerated_lag;
    if (keeps_up || deal.seconds(node, demand.blocks[block]) <= goal * 1.001) deal.put(block, node);
  }
  return deal;
}

/// The greedy deal on the fewest nodes that are about as quick as all. That goes for the mean node
/// too: 32 blocks need two on some of 30 nodes, but on 16 nodes any slow one would hold them up.
Deal on_fewest(const Deal& start, std::size_t nodes) {
  const Deal all = start.greedy(nodes);
  const auto too_slow = [&](std::size_t count) {
    const Deal deal = start.greedy(count);
    return deal.seconds() > all.seconds() * cost::worth_another_plan ||
           deal.mean_seconds() > all.mean_seconds() * cost::worth_another_plan;
  };
  // One node pays nothing for exchanges, so it may be quicker than two.
  Deal alone = start.greedy(1);
  if (alone.seconds() <= all.seconds() * cost::worth_another_plan) return alone;
  std::vector<std::size_t> counts(nodes);
  std::iota(counts.begin(), counts.end(), 1);
  return start.greedy(*std::partition_point(counts.begin(), counts.end() - 1, too_slow));
}

/// The nodes with a block that touches one which has no home. If many have none, all are near one.
std::set<std::string_view> neighbours_of_lost(const Demand& demand, const Placement& previous,
                                              const std::vector<std::uint32_t>& home) {
  constexpr std::ptrdiff_t many = 256;
  std::set<std::string_view> neighbours;
  if (std::ranges::count(home, nowhere) > many) return neighbours;
  for (std::size_t lost = 0; lost < home.size(); ++lost) {
    if (home[lost] != nowhere) continue;
    const Index reach = demand.block_shape + Index{1, 1, 1};
    const Box near{demand.corners[lost] - reach, demand.corners[lost] + reach + Index{1, 1, 1}};
    for (std::size_t block = 0; block < home.size(); ++block) {
      if (near.contains(demand.corners[block])) neighbours.insert(previous.of(block));
    }
  }
  return neighbours;
}

/// The job's own nodes come first, with the neighbours of its lost blocks at their head, and then
/// the quickest.
void rank(std::vector<Candidate>& candidates, const Demand& demand, const Placement& previous) {
  const std::set<std::string_view> own(previous.nodes.begin(), previous.nodes.end());
  const auto neighbours = neighbours_of_lost(demand, previous, homes(candidates, previous));
  std::ranges::stable_sort(candidates, std::greater(), [&](const Candidate& candidate) {
    return std::tuple(own.contains(candidate.name), neighbours.contains(candidate.name),
                      candidate.threads * candidate.speed);
  });
}

std::optional<Deal> complete(const Deal& start, std::size_t nodes, Spread spread) {
  const Deal greedy = spread == Spread::all ? start.greedy(nodes) : on_fewest(start, nodes);
  if (greedy.seconds() == never) return std::nullopt;
  const Deal compact = start.compact(greedy);
  return compact.seconds() <= greedy.seconds() * cost::tolerated_lag ? compact : greedy;
}

}  // namespace

std::optional<Plan> make_plan(const Demand& demand, std::vector<Candidate> candidates,
                              const Placement& previous, Spread spread) {
  if (candidates.empty()) return std::nullopt;
  rank(candidates, demand, previous);
  const std::optional<Deal> fresh = complete(Deal(demand, candidates), candidates.size(), spread);
  if (!fresh) return std::nullopt;
  // On under half of its nodes most blocks move anyway. Those that stayed would scatter the others,
  // and a band's blocks would then need more memory than its unit has.
  const bool shrinks =
      !demand.awake.shares.empty() && 2 * candidates.size() < previous.nodes.size();
  if (previous.nodes.empty() || shrinks) return fresh->plan(previous);
  const double exchange = fresh->used() > 1 ? demand.exchange_seconds : 0;
  const Deal staying = stay(demand, candidates, previous, fresh->seconds() - exchange);
  const std::optional<Deal> kept = complete(staying, candidates.size(), spread);
  // Only a job that does best on one node gains much by moving more blocks than it must.
  const bool gathers =
      fresh->used() == 1 && kept && kept->seconds() > fresh->seconds() * cost::tolerated_lag;
  return (kept && !gathers ? *kept : *fresh).plan(previous);
}

std::optional<Plan> mend_plan(const Demand& demand, std::vector<Candidate> candidates,
                              const Placement& previous) {
  rank(candidates, demand, previous);
  const Deal survivors = deal_as(demand, candidates, homes(candidates, previous));
  const std::optional<Deal> deal = complete(survivors, candidates.size(), Spread::all);
  return deal ? std::optional(deal->plan(previous)) : std::nullopt;
}

std::vector<Weight> weights_of(const Demand& demand, const Placement& placement) {
  const Demand all = as_placed(demand, placement);
  std::vector<Weight> weights(placement.nodes.size());
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    weights[placement.node_of_block[block]] += all.blocks[block];
  }
  return weights;
}

std::optional<Plan> plan_as(const Demand& demand, const std::vector<Candidate>& candidates,
                            const Placement& placement) {
  const Demand all = as_placed(demand, placement);
  const Deal deal = deal_as(all, candidates, homes(candidates, placement));
  return deal.seconds() < never ? std::optional(deal.plan(placement)) : std::nullopt;
}

double seconds_of(const Demand& demand, const std::vector<Candidate>& candidates,
                  const Placement& placement) {
  const std::optional<Plan> plan = plan_as(demand, candidates, placement);
  return plan ? plan->seconds : never;
}

}  // namespace adhex::placement
