#include "control/mover.hpp"

#include <algorithm>

#include "control/line.hpp"

namespace adhex::control {
namespace {

constexpr std::size_t looks_per_tick = 8;

}  // namespace

Mover::Mover(Host& host, const Roster& roster, JobBook& book, Epochs& epochs, const Siting& siting)
    : host_(host), roster_(roster), book_(book), epochs_(epochs), siting_(siting) {
  tick();
}

/// Planning takes time in step with the blocks, and must stay a small part of the leader's.
void Mover::tick() {
  follow_jobs();
  const Duration pause = std::max<Duration>(500ms, look_around() * 200us);
  host_.after(pause, lifetime_.bind([this] { tick(); }));
}

void Mover::follow_jobs() {
  std::erase_if(prudences_, [this](const auto& of) { return !book_.live().contains(of.first); });
  for (const auto& [id, live] : book_.live()) {
    if (live.run.epoch == 0) continue;
    Prudence& prudence = prudences_.try_emplace(id, evaluations(live.job)).first->second;
    prudence.follow(host_.now(), live.run.epoch, live.standing);
  }
}

/// Small jobs are neither moved nor counted: they are over before a move would be.
int Mover::look_around() {
  std::vector<LiveJob*> movable;
  for (auto& [id, live] : book_.live()) {
    if (live.can_yield() && !is_small(live)) movable.push_back(&live);
  }
  if (movable.empty()) return 0;
  Occupancy occupancy(roster_, host_.name());
  for (const auto& [id, live] : book_.live()) {
    if (holds_nodes(live) && !is_small(live)) occupancy.add(live);
  }
  const auto next = std::ranges::upper_bound(movable, last_looked_at_, {}, &LiveJob::id);
  std::rotate(movable.begin(), next, movable.end());
  movable.resize(std::min(movable.size(), looks_per_tick));
  int blocks = 0;
  for (LiveJob* live : movable) {
    blocks += static_cast<int>(live->demand.blocks.size());
    occupancy.subtract(*live);
    look_at(*live, occupancy);
    occupancy.add(*live);
    last_looked_at_ = live->id;
    // Two jobs that moved at once would both go for the same nodes.
    if (!live->yield.empty()) break;
  }
  return blocks;
}

void Mover::look_at(LiveJob& live, const Occupancy& occupancy) {
  for (const NodeName& node : live.run.placement.nodes) {
    if (roster_.find(node)->record.draining &&
        siting_.plan(live, occupancy, Occupancy::Scope::up)) {
      epochs_.yield(live, node + " is being drained");
      return;
    }
  }
  const std::optional<Plan> plan = siting_.better(live, occupancy, fair_share(book_, occupancy));
  if (!plan) {
    prudences_.at(live.id).advises({});
    return;
  }
  const std::vector<Candidate> nodes = occupancy.candidates(live.job, Occupancy::Scope::up);
  const double gain = 1 - plan->seconds / seconds_of(live.demand, nodes, live.run.placement);
  const std::optional<NodeName> slow = relieved_by(*plan, live);
  if (!prudences_.at(live.id).advises({gain, slow.has_value()})) return;
  if (!slow) {
    epochs_.yield(live, fmt::format("it runs faster on {} nodes as they are now",
                                    plan->placement.nodes.size()));
    return;
  }
  const Enrolled& node = *roster_.find(*slow);
  const std::string cause = *slow + " " + node.gauge.ailment(host_.now());
  // A save would have to cross the slow link.
  node.slow_link ? epochs_.move_now(live, cause) : epochs_.yield(live, cause);
}

/// A slow node from which `plan` takes blocks, if there is one.
std::optional<NodeName> Mover::relieved_by(const Plan& plan, const LiveJob& live) const {
  const Placement& placement = live.run.placement;
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    const NodeName& node = placement.of(block);
    if (block < plan.placement.node_of_block.size() && plan.placement.of(block) == node) continue;
    if (roster_.pace(*roster_.find(node)) < 1) return node;
  }
  return std::nullopt;
}

}  // namespace adhex::control
