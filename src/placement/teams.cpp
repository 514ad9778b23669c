#include "placement/teams.hpp"

#include <algorithm>

#include "protocol/cost_model.hpp"
#include "protocol/limits.hpp"

namespace adhex::placement {
namespace {

/// Teams are for beats that have not begun. They take the threads that the blocks would leave idle,
/// or else each one `unit` of several machines.
int most_teams(const LiveJob& live, double threads, std::optional<double> unit, int present) {
  const auto blocks = static_cast<double>(live.demand.blocks.size());
  const double room = unit ? threads / *unit : threads > blocks ? 2 * threads / blocks : 1;
  const int begun = live.job.kind == JobKind::fit ? 0 : live.standing.position.beat + present;
  const auto most = static_cast<int>(std::min(room, limits::blocks / blocks));
  return std::max(std::min(live.demand.beats - begun, most), 1);
}

/// Teams that are no units leave room for other jobs.
bool has_room(const control::Weight& weight, const Candidate& node) {
  return 2 * weight.least() <= node.memory;
}

}  // namespace

std::optional<Plan> plan_teams(const LiveJob& live, const std::vector<Candidate>& candidates,
                               Spread spread) {
  const auto plan_for = [&](int teams) {
    const control::Demand demand = with_teams(live.demand, teams);
    Placement previous = live.run.placement;
    previous.node_of_block.resize(std::min(previous.node_of_block.size(), demand.blocks.size()));
    return make_plan(demand, candidates, previous, spread);
  };
  const int present = live.run.placement.teams(live.demand.blocks.size());
  const double threads = threads_of(candidates);
  std::optional<double> unit;
  if (live.unit && live.unit->least > live.unit->machine.threads) unit = live.unit->least;
  // A team waits for the slowest of its machines.
  const auto price_of = [&](const Plan& plan) {
    const std::size_t each = plan.nodes.size() / plan.placement.teams(live.demand.blocks.size());
    return plan.seconds * (unit ? cost::of_spreading(std::max<std::size_t>(each, 1)) : 1);
  };
  const bool may_stay = present == 1 || (present > 1 && (present - 1) * unit.value_or(0) < threads);
  std::optional<Plan> best = may_stay ? plan_for(present) : std::nullopt;
  for (int teams = 1; teams <= most_teams(live, threads, unit, present); ++teams) {
    const bool saves_a_turn = teams == 1 || live.demand.turns(teams) < live.demand.turns(teams - 1);
    if (teams == present || !saves_a_turn) continue;
    std::optional<Plan> plan = plan_for(teams);
    if (!plan || (teams > 1 && !unit && !std::ranges::equal(plan->weights, plan->nodes, has_room)))
      continue;
    const double margin = unit && present == 0 ? cost::worth_another_plan : cost::worth_other_teams;
    if (!best || price_of(*plan) * margin <= price_of(*best)) best = std::move(plan);
  }
  return best;
}

}  // namespace adhex::placement
