#include "placement/rebalancer.hpp"

#include <algorithm>
#include <utility>

#include "placement/fair_share.hpp"
#include "placement/search.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {
namespace {

constexpr std::size_t looks_per_tick = 8;
constexpr Duration least_pause = 500ms;

/// A straggler from which `plan` takes blocks, if there is one.
std::optional<NodeName> relieved_by(const Plan& plan, const LiveJob& live,
                                    const Occupancy& occupancy) {
  const Placement& placement = live.run.placement;
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    const NodeName& node = placement.of(block);
    if (block < plan.placement.node_of_block.size() && plan.placement.of(block) == node) continue;
    if (occupancy.of(node).straggles) return node;
  }
  return std::nullopt;
}

/// Relieving a straggler wins back only the time for which the typical node waits.
double idle_share(const LiveJob& live) {
  std::vector<float> busy = live.standing.busy;
  if (busy.empty()) return 1;
  std::ranges::sort(busy);
  return 1 - busy[(busy.size() - 1) / 2];
}

double loading_seconds(const Plan& plan) {
  control::Weight all;
  for (const control::Weight& weight : plan.weights) all += weight;
  return cost::per_cell_moved * static_cast<double>(all.cells) /
         static_cast<double>(plan.weights.size());
}

}  // namespace

Rebalancer::Rebalancer(Host& host, const membership::MemberTable& members, LiveJobs& live_jobs,
                       Moves moves, const Placer& placer)
    : host_(host),
      members_(members),
      live_jobs_(live_jobs),
      moves_(std::move(moves)),
      placer_(placer) {
  host.after(least_pause, lifetime_.bind([this] { tick(); }));
}

/// Planning takes time in step with the blocks, and must stay a small part of the leader's.
void Rebalancer::tick() {
  follow_jobs();
  const Duration pause = std::max<Duration>(least_pause, look_around() * 200us);
  host_.after(pause, lifetime_.bind([this] { tick(); }));
}

void Rebalancer::follow_jobs() {
  std::erase_if(policies_, [this](const auto& of) { return !live_jobs_.contains(of.first); });
  for (const auto& [id, live] : live_jobs_) {
    if (live.run.epoch == 0) continue;
    MovePolicy& policy = policies_.try_emplace(id, evaluations(live.job)).first->second;
    policy.follow(host_.now(), live.run.epoch, live.standing);
  }
}

/// Small jobs are neither moved nor counted: they are over before a move would pay. But they
/// may outlast a notice, so they do leave a node that drains.
int Rebalancer::look_around() {
  std::vector<LiveJob*> movable;
  memory_is_wanted_ = false;
  count_walk(live_jobs_, 3);
  const auto drains = [this](const NodeName& node) {
    return members_.find(node)->state() == Member::State::draining;
  };
  for (auto& [id, live] : live_jobs_) {
    if (live.can_yield() && !live.move.is_asked() &&
        (!is_small(live) || std::ranges::any_of(live.run.placement.nodes, drains)))
      movable.push_back(&live);
    memory_is_wanted_ |= live.waiting.want == Waiting::Want::memory;
  }
  if (movable.empty()) return 0;
  Occupancy occupancy(members_, host_.name());
  for (const auto& [id, live] : live_jobs_) {
    if (holds_nodes(live) && !is_small(live)) occupancy.add(live);
  }
  const double fair = fair_share(live_jobs_, occupancy);
  const auto next = std::ranges::upper_bound(movable, last_looked_at_, {}, &LiveJob::id);
  std::rotate(movable.begin(), next, movable.end());
  movable.resize(std::min(movable.size(), looks_per_tick));
  int blocks = 0;
  const Slice slice;
  for (LiveJob* live : movable) {
    blocks += static_cast<int>(live->demand.blocks.size());
    if (!is_small(*live)) occupancy.subtract(*live);
    look_at(*live, occupancy, fair);
    if (!is_small(*live)) occupancy.add(*live);
    last_looked_at_ = live->id;
    // Two jobs that moved at once would both go for the same nodes.
    if (live->move.is_asked() || slice.is_over()) break;
  }
  return blocks;
}

/// The factor by which the job would be quicker for what it recomputes. Memory that has become free
/// is first for the jobs that wait for some.
double Rebalancer::gain_by_memory(const LiveJob& live, const Plan& plan,
                                  const Occupancy& occupancy) const {
  const control::Demand& demand = live.demand;
  const double factor = slowdown(demand, weights_of(demand, live.run.placement), live.run.shares) /
                        slowdown(demand, plan.weights, occupancy.shares(live, plan, {}));
  return memory_is_wanted_ ? std::min(factor, 1.0) : factor;
}

bool Rebalancer::rearrange(LiveJob& live, const std::vector<Candidate>& nodes) {
  MovePolicy& policy = policies_.at(live.id);
  if (live.job.kind != JobKind::fit || !policy.has_begun_an_evaluation()) return false;
  const std::optional<Plan> present = plan_as(live.demand, nodes, live.run.placement);
  if (!present) return false;
  Plan plan = rearranged(live.demand, *present);
  const double gain = 1 - plan.seconds / present->seconds;
  if (!policy.advises_between_evaluations({gain, true, loading_seconds(plan)})) return false;
  moves_.after_save(live, "it runs faster with its blocks placed by the last evaluation",
                    std::move(plan.placement));
  return true;
}

void Rebalancer::look_at(LiveJob& live, const Occupancy& occupancy, double fair) {
  ADHEX_CHECK(live.can_yield() && !occupancy.jobs().contains(live.id));
  for (const NodeName& node : live.run.placement.nodes) {
    const membership::MemberEntry& member = *members_.find(node);
    const bool stalls = member.health.stalls(host_.now());
    if (member.state() != Member::State::draining && !stalls) continue;
    if (placer_.plan(live, occupancy, Occupancy::Scope::up)) {
      const std::string why = stalls ? member.health.slowness(host_.now()) : "is being drained";
      return moves_.after_save(live, fmt::format("{} {}", node, why), {});
    }
  }
  const std::vector<Candidate> nodes = occupancy.candidates(live.job, Occupancy::Scope::up);
  if (rearrange(live, nodes)) return;
  const std::optional<Plan> plan = placer_.better(live, occupancy, fair);
  if (!plan) {
    policies_.at(live.id).advises({});
    return;
  }
  const double quicker = seconds_of(live.demand, nodes, live.run.placement) / plan->seconds;
  const double roomier = gain_by_memory(live, *plan, occupancy);
  // It may get nowhere as it is, so the policy would never see it make progress.
  if (live.waiting.cramped && std::min(roomier, quicker * roomier) > cost::worth_waiting) {
    return moves_.after_save(live, "it gets more memory", {});
  }
  double gain = 1 - 1 / (quicker * roomier);
  const std::optional<NodeName> slow = relieved_by(*plan, live, occupancy);
  if (slow) gain = std::min(gain, idle_share(live));
  if (!policies_.at(live.id).advises({gain, slow.has_value(), loading_seconds(*plan)})) return;
  if (!slow) {
    moves_.after_save(live,
                      roomier > quicker ? "it gets more memory"
                                        : fmt::format("it runs faster on {} nodes as they are now",
                                                      plan->placement.nodes.size()),
                      {});
    return;
  }
  const membership::MemberEntry& node = *members_.find(*slow);
  const std::string cause = *slow + " " + node.health.slowness(host_.now());
  const double redoing = (1 - gain) * seconds(host_.now() - live.saved_at);
  // A save would have to cross the slow link. If the node is to keep some blocks, the wait tells
  // how many, since its rate may still be falling.
  const bool leaves = std::ranges::count(plan->placement.nodes, *slow) == 0;
  const bool at_once = node.slow_link || (leaves && redoing < cost::per_save);
  at_once ? moves_.now(live, cause) : moves_.after_save(live, cause, {});
}

}  // namespace adhex::placement
