#include "placement/teams.hpp"

#include <algorithm>

#include "protocol/cost_model.hpp"
#include "protocol/limits.hpp"

namespace adhex::placement {
namespace {

/// Teams are for threads that the blocks would leave idle, and for beats that have not begun.
int most_teams(const LiveJob& live, const std::vector<Candidate>& candidates, int present) {
  double threads = 0;
  for (const Candidate& node : candidates) threads += node.threads;
  const auto blocks = static_cast<double>(live.demand.blocks.size());
  if (threads <= blocks) return 1;
  const int begun = live.job.kind == JobKind::fit ? 0 : live.standing.position.beat + present;
  const auto room = static_cast<int>(std::min<double>(2 * threads, limits::blocks) / blocks);
  return std::clamp(live.demand.beats - begun, 1, room);
}

/// A job can't be made to give up the least that it needs, so teams must leave room for others.
bool leaves_room(const Plan& plan, const std::vector<Candidate>& candidates) {
  return fits(plan, candidates, [](const control::Weight& weight) { return 2 * weight.least(); });
}

}  // namespace

std::optional<Plan> plan_teams(const LiveJob& live, const control::Demand& one_team,
                               const std::vector<Candidate>& candidates, Spread spread) {
  const auto plan_for = [&](int teams) {
    const control::Demand demand = with_teams(one_team, teams);
    Placement previous = live.run.placement;
    previous.node_of_block.resize(std::min(previous.node_of_block.size(), demand.blocks.size()));
    return make_plan(demand, candidates, previous, spread);
  };
  const int present = live.run.placement.teams(live.demand.blocks.size());
  const int most = most_teams(live, candidates, present);
  std::optional<Plan> best = present > 0 ? plan_for(present) : std::nullopt;
  for (int teams = 1; teams <= most; ++teams) {
    const bool saves_a_turn = teams == 1 || live.demand.turns(teams) < live.demand.turns(teams - 1);
    if (teams == present || !saves_a_turn) continue;
    std::optional<Plan> plan = plan_for(teams);
    if (!plan || (teams > 1 && !leaves_room(*plan, candidates))) continue;
    if (!best || plan->seconds * cost::worth_other_teams <= best->seconds) best = std::move(plan);
  }
  return best;
}

}  // namespace adhex::placement
