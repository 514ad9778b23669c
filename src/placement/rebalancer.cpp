#include "placement/rebalancer.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "placement/search.hpp"
#include "placement/turns.hpp"
#include "placement/units.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::placement {
namespace {

constexpr std::size_t looks_per_tick = 8;
constexpr Duration least_pause = 500ms;
/// A node above this pace is mostly in a spell of starvation, which passes. A move for its sake is
/// taken to cost at least so many seconds.
constexpr double mild_pace = 0.55;
constexpr double price_of_mild_moves = 8;

/// The stragglers from which `plan` takes blocks, by their places in the job's placement.
std::set<std::uint32_t> relieved_by(const Plan& plan, const LiveJob& live,
                                    const Occupancy& occupancy) {
  const Placement& placement = live.run.placement;
  std::set<std::uint32_t> relieved;
  for (std::size_t block = 0; block < placement.node_of_block.size(); ++block) {
    const NodeName& node = placement.of(block);
    if (block < plan.placement.node_of_block.size() && plan.placement.of(block) == node) continue;
    if (occupancy.of(node).straggles) relieved.insert(placement.node_of_block[block]);
  }
  return relieved;
}

/// Relieving stragglers wins back only the time for which the typical node waits for them. One that
/// seems slow, but is no busier than the others, holds nobody up.
double share_spent_waiting(const LiveJob& live, const std::set<std::uint32_t>& stragglers,
                           const Occupancy& occupancy) {
  std::vector<float> busy = live.standing.busy;
  // A job measures nothing while it recovers, and a finding from before is no evidence.
  if (busy.size() != live.run.placement.nodes.size())
    busy.assign(live.run.placement.nodes.size(), 0);
  float busiest = 0;
  for (const std::uint32_t node : stragglers) {
    const Occupancy::Use& use = occupancy.of(live.run.placement.nodes[node]);
    busiest = std::max(busiest, use.node->slow_link || !use.jobs.empty() ? 1 : busy[node]);
  }
  std::ranges::sort(busy);
  return busiest > 0 ? 1 - busy[(busy.size() - 1) / 2] / busiest : 0;
}

/// A small job may be held up for long.
bool lasts(const LiveJob& live) { return !is_small(live) || live.run.seconds > small_core_seconds; }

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
  const Slice looking;
  const int blocks = clear_unfit_nodes() + look_around();
  const Duration pause = std::max<Duration>({least_pause, blocks * 200us, 10 * looking.work()});
  host_.after(pause, lifetime_.bind([this] { tick(); }));
}

void Rebalancer::follow_jobs() {
  std::erase_if(watches_, [this](const auto& of) { return !live_jobs_.contains(of.first); });
  for (const auto& [id, live] : live_jobs_) {
    if (live.run.epoch == 0) continue;
    Watch& watch = watches_.try_emplace(id, Watch{MovePolicy(evaluations(live.job))}).first->second;
    watch.policy.follow(host_.now(), live.run.epoch, live.standing);
  }
}

Occupancy Rebalancer::occupancy_of_large_jobs() const {
  Occupancy occupancy(members_, host_.name());
  for (const auto& [id, live] : live_jobs_) {
    if (holds_nodes(live) && !is_small(live)) occupancy.add(live);
  }
  return occupancy;
}

/// A notice is no longer for many jobs than for one, so all that the slice allows go at once.
int Rebalancer::clear_unfit_nodes() {
  std::vector<std::pair<LiveJob*, Eviction>> leaving;
  count_walk(live_jobs_, 3);
  for (auto& [id, live] : live_jobs_) {
    if (auto eviction = eviction_of(live)) leaving.emplace_back(&live, std::move(*eviction));
  }
  if (leaving.empty()) return 0;
  std::ranges::stable_partition(leaving,
                                [this](const auto& job) { return job.first->id > last_evicted_; });
  Occupancy occupancy = occupancy_of_large_jobs();
  int blocks = 0;
  const Slice slice;
  for (const auto& [live, eviction] : leaving) {
    const bool is_counted = occupancy.jobs().contains(live->id);
    if (is_counted) occupancy.subtract(*live);
    evict(*live, eviction, occupancy);
    if (is_counted) occupancy.add(*live);
    if (!live->move.is_ordered()) blocks += static_cast<int>(live->demand.blocks.size());
    last_evicted_ = live->id;
    if (slice.is_over()) break;
  }
  return blocks;
}

/// Small jobs are neither moved nor counted: they are over before a move would pay.
int Rebalancer::look_around() {
  std::vector<LiveJob*> movable;
  count_walk(live_jobs_, 3);
  for (auto& [id, live] : live_jobs_) {
    if (live.can_yield() && !live.move.is_asked() && lasts(live)) movable.push_back(&live);
  }
  if (movable.empty()) return 0;
  Occupancy occupancy = occupancy_of_large_jobs();
  const Allotment allotment(live_jobs_, occupancy);
  const auto next = std::ranges::upper_bound(movable, last_looked_at_, {}, &LiveJob::id);
  std::rotate(movable.begin(), next, movable.end());
  movable.resize(std::min(movable.size(), looks_per_tick));
  int blocks = 0;
  const Slice slice;
  for (LiveJob* live : movable) {
    blocks += static_cast<int>(live->demand.blocks.size());
    const double more = allotment.unclaimed(*live, occupancy);
    if (!is_small(*live)) occupancy.subtract(*live);
    look_at(*live, occupancy, more);
    if (!is_small(*live)) occupancy.add(*live);
    last_looked_at_ = live->id;
    // Two jobs that moved at once would both go for the same nodes.
    if (live->move.is_asked() || slice.is_over()) break;
  }
  return blocks;
}

/// A job that must leave may go to nodes that it avoids, as it would if its own were lost. The
/// scheduler then takes back as few of them as it can.
std::optional<Plan> Rebalancer::way_out(LiveJob& live, const Occupancy& occupancy,
                                        bool must_leave) const {
  std::optional<Plan> plan = placer_.mend(live, occupancy);
  if (plan || !must_leave) return plan;
  // It only has to wait for other jobs.
  if (placer_.plan(live, Occupancy(members_, host_.name()), Occupancy::Scope::up))
    return std::nullopt;
  const Waiting before = live.waiting;
  live.waiting.needs_avoided = live.run.avoided.size();
  live.waiting.needs_doubtful = true;
  plan = placer_.plan(live, occupancy, Occupancy::Scope::up);
  live.waiting = before;
  return plan;
}

/// A job leaves half of a notice for its last pieces to be handed on. One that can't save has
/// nothing to wait for, unless it may end by then. A drain has no deadline, so it waits for such a
/// job.
std::optional<Rebalancer::Eviction> Rebalancer::eviction_of(const LiveJob& live) const {
  if (!live.can_be_forced()) return std::nullopt;
  const Duration now = host_.now();
  std::optional<Eviction> most_urgent;
  const auto consider = [&](Eviction eviction) {
    const auto time = [](const Eviction& of) { return of.within.value_or(Duration::max()); };
    if (!most_urgent || time(eviction) < time(*most_urgent)) most_urgent = std::move(eviction);
  };
  for (const NodeName& node : live.run.placement.nodes) {
    const membership::MemberEntry& member = *members_.find(node);
    const bool drains = member.state() == Member::State::draining;
    if (member.health.stalls(now) && (drains || lasts(live)) && live.job.resources.save_every != 0)
      consider(
          {fmt::format("{} {}", node, member.health.slowness(now)), drains, live.patience(now)});
    if (!drains) continue;
    const std::string cause = node + " is being drained";
    if (member.record.offer.has_notice) {
      const Duration half = member.record.offer.notice / 2;
      const bool waits = live.can_save() || live.seconds_left() < seconds(half);
      consider({cause, true, waits ? half : Duration()});
    } else if (live.can_yield()) {
      consider({cause, true});
    } else if (stands_idle(live, now)) {
      consider({cause, true, Duration()});
    }
  }
  return most_urgent;
}

/// Small jobs are not counted, so all would choose one node. Each is placed as its epoch ends.
void Rebalancer::evict(LiveJob& live, const Eviction& eviction, const Occupancy& occupancy) {
  std::optional<Placement> destination;
  if (std::optional<Plan> plan = way_out(live, occupancy, eviction.drains); !plan) {
    // It then waits for the turn of another job, as after the node's loss.
    const auto can_save = [](const auto& job) { return job.second->can_save(); };
    const bool may_wait =
        (eviction.drains && eviction.within) || std::ranges::all_of(occupancy.jobs(), can_save);
    if (!may_wait || !placer_.plan(live, Occupancy(members_, host_.name()), Occupancy::Scope::up))
      return;
  } else if (lasts(live)) {
    const Plan settled = settle(live, std::move(*plan), occupancy);
    watches_.at(live.id).prepared.reset();
    moves_.prepare(live, settled);
    destination = settled.placement;
  }
  eviction.within ? moves_.by_force(live, eviction.cause, *eviction.within, std::move(destination))
                  : moves_.at_a_save(live, eviction.cause, std::move(destination));
}

bool Rebalancer::rearrange(LiveJob& live, const std::vector<Candidate>& nodes) {
  MovePolicy& policy = watches_.at(live.id).policy;
  if (live.job.kind != JobKind::fit || !policy.has_begun_an_evaluation()) return false;
  const std::optional<Plan> present = plan_as(live.demand, nodes, live.run.placement);
  if (!present) return false;
  Plan plan = rearranged(live.demand, *present);
  const double gain = 1 - plan.seconds / present->seconds;
  if (!policy.advises_between_evaluations({gain, true, loading_seconds(plan)})) return false;
  move(live, "it runs faster with its blocks placed by the last evaluation", std::move(plan));
  return true;
}

/// A plan that is made for this moment's speeds always promises much, since among many nodes some
/// are slow just now. So the first such plan is held to the speeds that come after it, and only
/// what it would have gained then is evidence. If that is too little, `plan` goes on trial instead.
double Rebalancer::gain_on_trial(const LiveJob& live, const Plan& plan, double present_seconds,
                                 const Occupancy& occupancy) {
  Watch& watch = watches_.at(live.id);
  std::optional<Trial>& trial = watch.trial;
  const auto tried = trial ? placer_.at(trial->placement, live, occupancy) : std::nullopt;
  const double gain = tried ? 1 - tried->seconds / present_seconds : 0;
  if (gain < cost::least_gain_of_a_move || !watch.policy.has_evidence()) {
    watch.policy.advises({});
    trial = {plan.placement};
    return 1 - plan.seconds / present_seconds;
  }
  // A slow node's rate takes a while to settle, so the plan is renewed, though ever more rarely.
  if (std::has_single_bit(++trial.value().looks)) trial->placement = plan.placement;
  return gain;
}

/// Then the typical node waits for nobody, and yet is held up.
bool Rebalancer::is_mostly_starved(const LiveJob& live) const {
  const std::vector<NodeName>& nodes = live.run.placement.nodes;
  const auto starves = [this](const NodeName& node) {
    return members_.find(node)->health.starves(host_.now());
  };
  return 2 * std::ranges::count_if(nodes, starves) > std::ssize(nodes);
}

void Rebalancer::look_at(LiveJob& live, const Occupancy& occupancy, double more) {
  ADHEX_CHECK(live.can_yield() && !occupancy.jobs().contains(live.id));
  const std::vector<Candidate> nodes = occupancy.candidates(live.job, Occupancy::Scope::up);
  if (rearrange(live, nodes)) return;
  Watch& watch = watches_.at(live.id);
  std::optional<Plan> plan = placer_.better(live, occupancy, more);
  if (!plan) return void(watch.policy.advises({}));
  const double present_seconds = seconds_of(live.demand, nodes, live.run.placement);
  const double quicker = present_seconds / plan->seconds;
  const double roomier = 1 / cramping(*plan, live, occupancy);
  // It may get nowhere as it is, so the policy would never see it make progress.
  if (live.waiting.cramped && std::min(roomier, quicker * roomier) > cost::worth_waiting) {
    return move(live, "it gets more memory", settle(live, std::move(*plan), occupancy));
  }
  double gain = 1 - 1 / (quicker * roomier);
  std::string cause = roomier > quicker ? "it gets more memory"
                                        : fmt::format("it runs faster on {} nodes as they are now",
                                                      plan->placement.nodes.size());
  const std::set<std::uint32_t> slow = relieved_by(*plan, live, occupancy);
  bool at_once = false;
  double price = loading_seconds(*plan);
  if (!slow.empty()) {
    // What more memory wins does not depend on who waits for whom.
    const double waiting = is_mostly_starved(live) ? 1 : share_spent_waiting(live, slow, occupancy);
    gain = std::min(gain, 1 - (1 - waiting) / std::max(roomier, 1.0));
    // Nor does a move that pays by memory alone wait for proof that a node is slow.
    const bool is_for_speed = quicker > roomier && 1 - 1 / roomier < cost::least_gain_of_a_move;
    if (is_for_speed) gain = std::min(gain, gain_on_trial(live, *plan, present_seconds, occupancy));
    const std::vector<NodeName>& names = live.run.placement.nodes;
    const auto speed_of = [&](std::uint32_t node) { return occupancy.of(names[node]).speed; };
    const NodeName& slowest = names[std::ranges::min(slow, {}, speed_of)];
    cause = slowest + " " + members_.find(slowest)->health.lag(host_.now());
    if (members_.pace(*members_.find(slowest)) > mild_pace && is_for_speed)
      price = std::max(price, price_of_mild_moves);
    // A save would have to cross a slow link. And going back to a recent save may cost less than
    // crawling on to the next. If the node is to keep some blocks, the wait tells how many.
    const bool leaves = std::ranges::count(plan->placement.nodes, slowest) == 0;
    const double redoing = (1 - gain) * seconds(host_.now() - live.saved_at);
    at_once = members_.find(slowest)->slow_link || (leaves && redoing < gain * cost::per_save);
  }
  if (watch.policy.advises({gain, !slow.empty(), price})) {
    move(live, cause, settle(live, std::move(*plan), occupancy), at_once);
  } else if (watch.policy.is_nearly_sure()) {
    moves_.prepare(live, settle(live, std::move(*plan), occupancy));
  } else {
    watch.prepared.reset();
  }
}

/// Gives the plan to prepare for. It stays the one that the heirs are loading, while that is about
/// as good as any.
Plan Rebalancer::settle(const LiveJob& live, Plan plan, const Occupancy& occupancy) {
  std::optional<Placement>& prepared = watches_.at(live.id).prepared;
  std::optional<Plan> kept = prepared ? placer_.at(*prepared, live, occupancy) : std::nullopt;
  if (kept && kept->seconds <= plan.seconds * cost::worth_another_plan) return std::move(*kept);
  plan = refined(live.demand, std::move(plan), live.run.placement);
  prepared = plan.placement;
  return plan;
}

void Rebalancer::move(LiveJob& live, const std::string& cause, Plan plan, bool at_once) {
  watches_.at(live.id).prepared.reset();
  moves_.prepare(live, plan);
  at_once ? moves_.now(live, cause, std::move(plan.placement))
          : moves_.at_a_save(live, cause, std::move(plan.placement));
}

}  // namespace adhex::placement
