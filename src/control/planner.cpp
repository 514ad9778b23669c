#include "control/planner.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <numeric>
#include <queue>
#include <span>
#include <tuple>

#include "control/bisection.hpp"

namespace adhex::control {
namespace {

constexpr std::uint32_t nowhere = std::numeric_limits<std::uint32_t>::max();
constexpr double never = std::numeric_limits<double>::infinity();

/// A guess at what recomputing more than once costs. It only has to favour room.
constexpr double short_of_memory = 1.2;
/// More nodes must gain this much to be worth taking.
constexpr double worth_a_node = 1.03;
/// A node may lag this much before its blocks are moved, or compactness is given up.
constexpr double tolerated_lag = 1.1;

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
    node_of_[block] = node;
    weights_[node] += demand_->blocks[block];
    longest_[node] = std::max(longest_[node], demand_->blocks[block].seconds);
  }

  /// A block runs on one thread at a time, so the longest bounds the node.
  double seconds(std::uint32_t node, Weight more = {}) const {
    const Candidate& candidate = nodes_[node];
    const double longest = std::max(longest_[node], more.seconds);
    more += weights_[node];
    if (more.least > candidate.memory) return never;
    return std::max(more.seconds / candidate.threads, longest) / candidate.speed *
           (more.ample > candidate.memory ? short_of_memory : 1);
  }

  double seconds() const {
    if (std::ranges::find(node_of_, nowhere) != node_of_.end()) return never;
    double slowest = 0;
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
      slowest = std::max(slowest, seconds(node));
    }
    const auto used = std::ranges::count_if(weights_, [](const Weight& w) { return w.least > 0; });
    return slowest + (used > 1 ? demand_->exchange_seconds : 0);
  }

  /// Longest first.
  std::vector<std::uint32_t> undealt() const {
    std::vector<std::uint32_t> blocks;
    for (std::uint32_t block = 0; block < node_of_.size(); ++block) {
      if (node_of_[block] == nowhere) blocks.push_back(block);
    }
    std::ranges::stable_sort(blocks, std::greater(), [&](std::uint32_t block) {
      return std::pair(demand_->blocks[block].seconds, demand_->blocks[block].least);
    });
    return blocks;
  }

  Deal greedy(std::size_t nodes) const;
  Deal compact(const Deal& greedy) const;
  Plan plan() const;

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
  if (blocks.empty()) return deal;
  const Weight typical{demand_->blocks[blocks[blocks.size() / 2]].seconds};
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
    if (greedy.weights_[node].least == weights_[node].least) continue;
    quotas.push_back({node, greedy.weights_[node].seconds - weights_[node].seconds});
  }
  std::vector<std::uint32_t> blocks = undealt();
  std::vector<std::uint32_t> node_of_block(node_of_.size());
  bisect(*demand_, blocks, quotas, node_of_block);
  Deal deal = *this;
  for (const std::uint32_t block : blocks) deal.put(block, node_of_block[block]);
  return deal;
}

Plan Deal::plan() const {
  Plan plan{.seconds = seconds()};
  std::vector<std::uint32_t> place(nodes_.size());
  for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
    if (weights_[node].least == 0) continue;
    place[node] = static_cast<std::uint32_t>(plan.weights.size());
    plan.placement.nodes.push_back(nodes_[node].name);
    plan.weights.push_back(weights_[node]);
  }
  for (const std::uint32_t node : node_of_) plan.placement.node_of_block.push_back(place[node]);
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
    const bool keeps_up = before.seconds(node) <= goal * tolerated_lag;
    if (keeps_up || deal.seconds(node, demand.blocks[block]) <= goal * 1.001) deal.put(block, node);
  }
  return deal;
}

/// The greedy deal on the fewest nodes that are about as quick as all.
Deal on_fewest(const Deal& start, std::size_t nodes) {
  const double goal = start.greedy(nodes).seconds() * worth_a_node;
  const auto too_slow = [&](std::size_t count) { return start.greedy(count).seconds() > goal; };
  // One node pays nothing for exchanges, so it may be quicker than two.
  if (!too_slow(1)) return start.greedy(1);
  std::vector<std::size_t> counts(nodes);
  std::iota(counts.begin(), counts.end(), 1);
  return start.greedy(*std::partition_point(counts.begin(), counts.end() - 1, too_slow));
}

/// The job's own nodes come first, and then the quickest.
void rank(std::vector<Candidate>& candidates, const Placement& previous) {
  std::map<std::string_view, std::size_t> places;
  for (const NodeName& name : previous.nodes) places.emplace(name, places.size());
  std::ranges::stable_sort(candidates, {}, [&](const Candidate& candidate) {
    const auto place = places.find(candidate.name);
    return std::pair(place == places.end() ? places.size() : place->second,
                     -candidate.threads * candidate.speed);
  });
}

std::optional<Plan> complete(const Deal& start, std::size_t nodes, Spread spread) {
  const Deal greedy = spread == Spread::all ? start.greedy(nodes) : on_fewest(start, nodes);
  if (greedy.seconds() == never) return std::nullopt;
  const Deal compact = start.compact(greedy);
  return (compact.seconds() <= greedy.seconds() * tolerated_lag ? compact : greedy).plan();
}

}  // namespace

std::optional<Plan> make_plan(const Demand& demand, std::vector<Candidate> candidates,
                              const Placement& previous, Spread spread) {
  if (candidates.empty()) return std::nullopt;
  rank(candidates, previous);
  std::optional<Plan> fresh = complete(Deal(demand, candidates), candidates.size(), spread);
  if (!fresh || previous.nodes.empty()) return fresh;
  const double exchange = fresh->weights.size() > 1 ? demand.exchange_seconds : 0;
  const Deal staying = stay(demand, candidates, previous, fresh->seconds - exchange);
  std::optional<Plan> kept = complete(staying, candidates.size(), spread);
  return kept && kept->seconds <= fresh->seconds * tolerated_lag ? kept : fresh;
}

std::vector<Weight> weights_of(const Demand& demand, const Placement& placement) {
  std::vector<Weight> weights(placement.nodes.size());
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    weights[placement.node_of_block[block]] += demand.blocks[block];
  }
  return weights;
}

double seconds_of(const Demand& demand, const std::vector<Candidate>& candidates,
                  const Placement& placement) {
  return deal_as(demand, candidates, homes(candidates, placement)).seconds();
}

}  // namespace adhex::control
