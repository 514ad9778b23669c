#include "placement/search.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>

#include "protocol/cost_model.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {

using control::Demand;
using control::Weight;

namespace {

constexpr double tries_per_block = 800;
/// A search is a hundredth of an evaluation, and no more than one of these.
constexpr double thorough_seconds = 0.3;
constexpr double brief_seconds = 0.03;
/// Of the blocks that a node has. It must load each, in a fit with its optimiser's vectors.
constexpr double most_new_in_a_move = 0.25;

/// Many blocks miss the cache.
double seconds_per_try(const Demand& demand) {
  const auto blocks = static_cast<double>(demand.blocks.size());
  const double phases = static_cast<double>(demand.awake.shares.size()) / blocks;
  return (3e-7 + 2e-8 * phases) * (1 + blocks / 4096);
}

class Search {
 public:
  /// A node takes at most `most_new` times its present number of blocks from other nodes.
  Search(const Demand& demand, const Plan& plan, std::vector<std::uint32_t> movable,
         double most_new)
      : demand_(demand),
        home_(plan.placement.node_of_block),
        vacancies_(plan.nodes.size()),
        nodes_(plan.nodes),
        loads_(demand, nodes_, plan.placement.node_of_block),
        movable_(std::move(movable)),
        is_movable_(demand.blocks.size()),
        weights_(plan.weights),
        powers_(nodes_.size() + 2, std::vector<double>(loads_.phases())),
        sums_(loads_.phases()) {
    for (const std::uint32_t block : movable_) is_movable_[block] = true;
    for (const std::uint32_t node : home_) ++vacancies_[node];
    for (int& count : vacancies_) count = static_cast<int>(std::ceil(most_new * count));
    set_limits();
    for (std::uint32_t node = 0; node < nodes_.size(); ++node) {
      find_powers(node, powers_[node]);
      std::ranges::transform(sums_, powers_[node], sums_.begin(), std::plus());
    }
    for (const double sum : sums_) cost_ += root(sum);
  }

  const Loads& run(int tries) {
    count_work(std::chrono::nanoseconds(std::llround(1e9 * seconds_per_try(demand_) * tries)));
    for (; tries > 0; --tries) try_one();
    return loads_;
  }

 private:
  static double root(double sum) { return std::sqrt(std::sqrt(std::sqrt(std::abs(sum)))); }
  std::uint32_t draw(std::size_t count) { return (random_() >> 32) * count >> 32; }

  /// The node with the least memory for its blocks sets how much all recompute, so none may become
  /// more crowded than that. A node's saves grow with its blocks too.
  void set_limits() {
    double crowding = 0.8;
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      crowding = std::max(crowding, 1.0 * weights_[node].ample / nodes_[node].memory);
    }
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      most_ample_.push_back(1.001 *
                            std::min(crowding * nodes_[node].memory, 1.6 * weights_[node].ample));
    }
  }

  /// The eighth root of the sum of the nodes' eighth powers is a smooth maximum.
  void find_powers(std::uint32_t node, std::vector<double>& powers) const {
    loads_.time(node, powers);
    for (double& x : powers) {
      x *= x;
      x *= x;
      x *= x;
    }
  }

  /// Only its least and its ample memory count.
  Weight after(std::uint32_t node, const Weight& coming, const Weight& going) const {
    return {{.fixed = weights_[node].least() + coming.least() - going.least(),
             .ample = weights_[node].ample + coming.ample - going.ample}};
  }
  bool holds(std::uint32_t node, const Weight& coming, const Weight& going) const {
    const Weight weight = after(node, coming, going);
    return weight.least() > 0 && weight.least() <= nodes_[node].memory &&
           1.0 * weight.ample <= most_ample_[node];
  }

  std::uint32_t near(std::uint32_t block) {
    const auto links = loads_.links(block);
    return links.empty() ? block : links[draw(links.size())].block;
  }

  /// A block goes to the node of any other, or of one near it, which may come in return.
  void try_one() {
    const std::uint32_t kind = draw(4);
    const std::uint32_t block = movable_[draw(movable_.size())];
    std::uint32_t other = kind % 2 == 0 ? near(block) : draw(demand_.blocks.size());
    if (kind == 2) other = near(other);
    const bool swaps = kind >= 2 && is_movable_[other];
    const std::uint32_t from = loads_.node_of()[block];
    const std::uint32_t to = loads_.node_of()[other];
    const Weight& out = demand_.blocks[block];
    const Weight back = swaps ? demand_.blocks[other] : Weight();
    if (from == to || !holds(to, out, back) || !holds(from, back, out)) return;
    const auto strange = [&](std::uint32_t node) {
      return int(home_[block] != node) - int(swaps && home_[other] != node);
    };
    if (vacancies_[to] < strange(to) || vacancies_[from] < -strange(from)) return;
    const auto put = [&](std::uint32_t first, std::uint32_t second) {
      loads_.move(block, first);
      if (swaps) loads_.move(other, second);
    };
    put(to, from);
    if (!accepts(from, to)) return put(from, to);
    vacancies_[to] -= strange(to);
    vacancies_[from] += strange(from);
    weights_[to] = after(to, out, back);
    weights_[from] = after(from, back, out);
  }

  /// Takes two nodes' new loads, if they lower the cost.
  bool accepts(std::uint32_t a, std::uint32_t b) {
    std::vector<double>& new_a = powers_[nodes_.size()];
    std::vector<double>& new_b = powers_[nodes_.size() + 1];
    find_powers(a, new_a);
    find_powers(b, new_b);
    const auto sum = [&](std::size_t i) {
      return sums_[i] - powers_[a][i] - powers_[b][i] + new_a[i] + new_b[i];
    };
    double cost = 0;
    for (std::size_t phase = 0; phase < sums_.size(); ++phase) cost += root(sum(phase));
    if (cost >= cost_) return false;
    for (std::size_t phase = 0; phase < sums_.size(); ++phase) sums_[phase] = sum(phase);
    cost_ = cost;
    powers_[a].swap(new_a);
    powers_[b].swap(new_b);
    return true;
  }

  const Demand& demand_;
  const std::vector<std::uint32_t> home_;
  std::vector<int> vacancies_;  ///< How many more of other nodes' blocks each node may take.
  const std::vector<Candidate>& nodes_;
  Loads loads_;
  std::vector<std::uint32_t> movable_;
  std::vector<bool> is_movable_;
  std::vector<Weight> weights_;
  std::vector<double> most_ample_;
  std::vector<std::vector<double>> powers_;  ///< For each node and phase, and two rows for a try.
  std::vector<double> sums_;
  double cost_ = 0;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
};

std::vector<std::uint32_t> moved_blocks(const Placement& placement, const Placement& previous) {
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t block = 0; block < placement.node_of_block.size(); ++block) {
    const bool stays =
        block < previous.node_of_block.size() && previous.of(block) == placement.of(block);
    if (!stays) blocks.push_back(block);
  }
  return blocks;
}

/// A block that `movable` names several times is tried so much more often.
Plan searched(const Demand& one_team, Plan plan, std::vector<std::uint32_t> movable,
              double most_new, double most_seconds) {
  if (plan.nodes.size() == 1) return plan;
  const Demand demand = as_placed(one_team, plan.placement);
  const auto count = static_cast<double>(movable.size());
  const double affordable = std::min(plan.seconds / 100, most_seconds) / seconds_per_try(demand);
  if (movable.empty() || affordable < 2 * count) return plan;
  Search search(demand, plan, std::move(movable), most_new);
  const Loads& loads = search.run(static_cast<int>(std::min(affordable, tries_per_block * count)));
  if (loads.seconds() * cost::worth_another_plan > plan.seconds) return plan;
  plan.seconds = loads.seconds();
  plan.placement.node_of_block = loads.node_of();
  plan.weights = weights_of(one_team, plan.placement);
  for (const Weight& weight : plan.weights) ADHEX_CHECK(weight.least() > 0);  // Each has a block.
  return plan;
}

/// The first deal has balanced a dense job for nodes of one pace.
bool is_even(const Demand& demand, const Plan& plan) {
  const auto [slowest, quickest] = std::ranges::minmax(plan.nodes, {}, &Candidate::pace);
  return demand.awake.shares.empty() && quickest.pace < 1.15 * slowest.pace;
}

}  // namespace

Plan refined(const Demand& one_team, Plan plan, const Placement& previous) {
  if (is_even(one_team, plan)) return plan;
  std::vector<std::uint32_t> movable = moved_blocks(plan.placement, previous);
  if (2 * movable.size() > plan.placement.node_of_block.size())
    movable = moved_blocks(plan.placement, {});
  return searched(one_team, std::move(plan), std::move(movable),
                  static_cast<double>(one_team.blocks.size()), thorough_seconds);
}

Plan rearranged(const Demand& one_team, Plan plan) {
  if (is_even(one_team, plan)) return plan;
  std::vector<std::uint32_t> movable = moved_blocks(plan.placement, {});
  return searched(one_team, std::move(plan), std::move(movable), most_new_in_a_move,
                  thorough_seconds);
}

Plan lightened(const Demand& one_team, Plan plan) {
  std::vector<Candidate> by_speed = plan.nodes;
  std::ranges::sort(by_speed, {}, &Candidate::speed);
  const double usual = by_speed[by_speed.size() / 2].speed;
  std::vector<std::uint32_t> movable = moved_blocks(plan.placement, {});
  std::vector<std::uint32_t> on_slow_nodes = movable;
  std::erase_if(on_slow_nodes, [&](std::uint32_t block) {
    return plan.nodes[plan.placement.node_of_block[block]].speed >= usual;
  });
  for (std::size_t i = 0, blocks = movable.size(); i < blocks && !on_slow_nodes.empty(); ++i)
    movable.push_back(on_slow_nodes[i % on_slow_nodes.size()]);
  return searched(one_team, std::move(plan), std::move(movable), most_new_in_a_move, brief_seconds);
}

}  // namespace adhex::placement
