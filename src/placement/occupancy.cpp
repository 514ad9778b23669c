#include "placement/occupancy.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/cost_model.hpp"
#include "protocol/crowd.hpp"
#include "protocol/work_meter.hpp"
#include "saves/checkpoint_plan.hpp"

namespace adhex::placement {
namespace {

/// Speeds within this factor of the median count as equal: measurements are noisier than that.
constexpr double speed_noise = 1.3;
/// Jobs that wait for something other than each other would leave time unused, however many came.
constexpr int most_crowding = 4;
constexpr double nearly_full = 0.85;
/// Leading so many nodes leaves only this part of a lone core, so that node gets blocks last of
/// all.
constexpr std::size_t large_cluster = 128;
constexpr double left_by_leading = 0.1;

std::uint64_t minus(std::uint64_t a, std::uint64_t b) { return a > b ? a - b : 0; }

bool can_run(const control::Offer& offer, const Job& job) {
  const auto equation = offer.equations.find(job.problem.model);
  return offer.numerics == job.numerics && equation != offer.equations.end() &&
         equation->second == job.problem.model_version;
}

std::uint64_t within_limit(const Job& job, std::uint64_t memory) {
  return std::min(memory, job.resources.memory_per_node.value_or(memory));
}

/// An even part of the free disk, or more for a job that is larger than the node's others. Saves
/// grow about as the memory that a job needs.
std::uint64_t disk_for(const control::Weight& weight, const Occupancy::Use& use) {
  const std::uint64_t free = use.capacity().free_disk + use.freed_disk;
  const auto by_size = __uint128_t{free} * weight.least() / (weight.least() + use.needed);
  return std::max(free / (use.jobs.size() + 1), static_cast<std::uint64_t>(by_size));
}

/// Frequent saves make more checkpoints than `ample` holds, so the plan must count on their being
/// small, and the job goes back to its save if they are not. A little more memory rules that out.
std::uint64_t room_for_all_checkpoints(const control::Demand& demand,
                                       const control::Weight& weight) {
  constexpr std::uint64_t little = std::uint64_t{64} << 20;
  const schedule::Segments& segments = demand.segments;
  const std::uint64_t all = weight.fixed + segments.length * weight.per_taped_round +
                            (segments.count(0, segments.rounds) - 1) * weight.per_slot;
  const std::uint64_t more = minus(all, weight.ample);
  return more <= little ? more : 0;
}

/// For a job that need keep no room for a lost node's blocks.
std::vector<Share> without_slack(std::vector<Share> shares) {
  for (Share& share : shares) share.most_memory = 0;
  return shares;
}

bool has_large_job(const Occupancy::Use& use) {
  return !std::ranges::all_of(use.jobs, [](const auto& job) { return is_small(*job.second.live); });
}

}  // namespace

bool is_small(const LiveJob& live) {
  return std::max(live.demand.core_seconds, live.run.seconds.value_or(0)) <= small_core_seconds;
}

bool holds_nodes(const LiveJob& live) {
  return live.run.epoch > 0 && !live.waiting.reason && !live.result_waits();
}

std::uint64_t Occupancy::Use::headroom() const { return capacity().memory / headroom_divisor; }

double Occupancy::Use::slack() const {
  const int threads = capacity().threads;
  const bool has_room = sound() && busy < most_crowding * threads && used < nearly_full * threads;
  return has_room ? threads - used : 0;
}

Occupancy::Occupancy(const membership::MemberTable& members, NodeName leader)
    : leader_(std::move(leader)), single_machine_(members.single_machine()) {
  for (const auto& [name, node] : members.nodes()) {
    const double pace = members.pace(node);
    const double lasting = members.lasting_pace(node);
    const double offered = node.record.offer.capacity.speed;
    // A quick machine that turns ordinary would hold up the job with the extra blocks.
    const double usual = std::min(node.health.usual(), std::sqrt(node.health.usual()));
    uses_.emplace_hint(uses_.end(), name,
                       Use{.node = &node,
                           .speed = offered * pace,
                           .straggles = pace < 1,
                           .measured = pace < 1 ? 1 : usual,
                           .lasting_speed = offered * lasting,
                           .lasting_measured = lasting < 1 ? 1 : usual});
  }
  level_speeds();
  const auto leading = uses_.find(leader_);
  if (uses_.size() >= large_cluster && leading != uses_.end() &&
      leading->second.capacity().threads == 1) {
    leading->second.speed *= left_by_leading;
    leading->second.lasting_speed *= left_by_leading;
  }
  count_work(uses_.size() * 500ns);
}

Occupancy::Occupancy(const membership::MemberTable& members, const LiveJobs& live_jobs,
                     const NodeName& leader)
    : Occupancy(members, leader) {
  for (auto& [name, use] : uses_) {
    for (const auto& [id, bytes] : use.capacity().checkpoints)
      use.freed_disk += live_jobs.contains(id) ? 0 : bytes;
  }
  count_walk(live_jobs);
  for (const auto& [id, live] : live_jobs) {
    if (holds_nodes(live)) {
      add(live);
    } else if (waiting_.size() < 2 && !live.run.active && !is_small(live) &&
               live.demand.tape_of_all < 1 && live.waiting.want != Waiting::Want::nodes) {
      waiting_.push_back(id);
    }
  }
}

void Occupancy::level_speeds() {
  std::vector<double> speeds;
  for (const auto& [name, use] : uses_) {
    if (use.up()) speeds.push_back(use.speed);
  }
  if (speeds.empty()) return;
  std::ranges::sort(speeds);
  const double median = speeds[speeds.size() / 2];
  for (auto& [name, use] : uses_) {
    for (double* speed : {&use.speed, &use.lasting_speed}) {
      if (*speed * speed_noise > median && *speed < median * speed_noise) *speed = median;
    }
  }
}

void Occupancy::count(const LiveJob& live, int sign) {
  ADHEX_CHECK(jobs_.contains(live.id) == (sign < 0));
  jobs_[live.id] = &live;
  if (sign < 0) jobs_.erase(live.id);
  const Placement& placement = live.run.placement;
  std::vector<int> blocks(placement.nodes.size());
  for (const std::uint32_t node : placement.node_of_block) ++blocks[node];
  const std::vector<control::Weight> weights = weights_of(live.demand, placement);
  const std::vector<float>& shares = live.standing.busy;
  const bool measured = live.run.active && shares.size() == blocks.size();
  for (std::size_t node = 0; node < blocks.size(); ++node) {
    Use& use = uses_.at(placement.nodes[node]);
    const int busy = sign * std::min(blocks[node], use.capacity().threads);
    use.jobs[live.id] = {&live, busy};
    if (sign < 0) use.jobs.erase(live.id);
    use.busy += busy;
    use.used += measured ? sign * 1.0 * shares[node] * use.capacity().threads : busy;
    use.reserved += sign * live.run.shares[node].memory;
    use.needed += sign * weights[node].least();
    ADHEX_CHECK(use.busy >= 0 && (!use.jobs.empty() || use.reserved == 0));
  }
}

Occupancy Occupancy::squeezed() const {
  Occupancy occupancy = *this;
  for (auto& [name, use] : occupancy.uses_) use.reserved = use.needed;
  return occupancy;
}

std::vector<Candidate> Occupancy::candidates(const Job& job, Scope scope) const {
  count_work(uses_.size() * 500ns);
  std::vector<Candidate> candidates;
  for (const auto& [name, use] : uses_) {
    const int threads = use.capacity().threads;
    const std::uint64_t memory = use.capacity().memory;
    // What an earlier release recorded of a node holds until that node is back from its upgrade.
    const bool awaited = scope == Scope::empty && use.node->record.offer.numerics < job.numerics &&
                         use.node->record.offer.equations.contains(job.problem.model);
    if (!(awaited || can_run(use.node->record.offer, job)) || use.node->record.left) continue;
    if (scope == Scope::empty) {
      candidates.push_back({name, 1.0 * threads, use.speed, within_limit(job, memory)});
    } else if (scope == Scope::slack) {
      const std::uint64_t spare = minus(memory, use.reserved + memory / headroom_divisor);
      if (use.slack() > 0)
        candidates.push_back(
            {name, use.slack(), use.speed, within_limit(job, spare), use.measured});
    } else if (use.up() && (scope != Scope::idle || (use.sound() && use.busy < threads))) {
      candidates.push_back(
          {name, std::max<double>(threads - use.busy, 1.0 * threads / (use.jobs.size() + 1)),
           scope == Scope::idle ? use.lasting_speed : use.speed,
           within_limit(job, minus(memory, use.reserved)),
           scope == Scope::idle ? use.lasting_measured : use.measured});
    }
  }
  // A slow disk is no reason to move, but one to choose another node. Keepers have other work,
  // and losing the leader together with a driver costs more than either. So those come last, unless
  // another node is clearly slower.
  std::ranges::stable_sort(candidates, {}, [this](const Candidate& candidate) {
    const membership::MemberEntry& node = *of(candidate.name).node;
    const control::Offer& offer = node.record.offer;
    const int duties = candidate.name == leader_ ? 2 : int{offer.keeper};
    const double left = 1 - duties * cost::keeper_threads / std::min(offer.capacity.threads, 4);
    return std::tuple(node.has(Defect::Kind::disk), node.slow_disk || node.slow_link,
                      -left * node.health.usual());
  });
  return candidates;
}

/// A job goes at the pace of its most crowded node, and so do all its threads. The harm is the
/// threads' worth of time that they would lose. One job's nodes sort together, since a second of
/// them costs it nothing more.
std::set<NodeName> Occupancy::least_harmed(std::size_t blocks, double threads) const {
  struct JobPace {
    double pace = 1;
    int busy = 0;
  };
  std::map<JobId, JobPace> paces;
  for (const auto& [name, use] : uses_) {
    for (const auto& [id, job_use] : use.jobs) {
      paces[id] = {std::min(paces[id].pace, use.pace()), paces[id].busy + job_use.busy};
    }
  }
  std::vector<std::tuple<double, int, JobId, NodeName>> order;
  for (const auto& [name, use] : uses_) {
    const double pace = use.pace(std::min(static_cast<int>(blocks), use.capacity().threads));
    double harm = 0;
    for (const auto& [id, job_use] : use.jobs) {
      harm += paces[id].busy * std::max(paces[id].pace - pace, 0.0);
    }
    if (use.sound())
      order.emplace_back(harm, use.busy, use.jobs.empty() ? 0 : use.jobs.begin()->first, name);
  }
  std::ranges::sort(order);
  std::set<NodeName> nodes;
  for (const auto& [harm, busy, job, name] : order) {
    if (threads <= 0) break;
    nodes.insert(name);
    threads -= of(name).capacity().threads;
  }
  return nodes;
}

bool Occupancy::has_queue_beside(const LiveJob& live) const {
  return std::ranges::any_of(waiting_,
                             [&](JobId id) { return id != live.id && !jobs_.contains(id); });
}

std::vector<Share> Occupancy::shares_of_all_spare(
    const LiveJob& live, const Plan& plan, const std::map<NodeName, std::uint64_t>& wanted) const {
  ADHEX_CHECK(!plan.weights.empty() && plan.weights.size() == plan.placement.nodes.size());
  std::vector<Share> shares;
  for (std::size_t node = 0; node < plan.weights.size(); ++node) {
    const NodeName& name = plan.placement.nodes[node];
    const Use& use = uses_.at(name);
    const Capacity& capacity = use.capacity();
    const control::Weight& weight = plan.weights[node];
    const std::uint64_t free = minus(capacity.memory, use.reserved);
    std::uint64_t spare =
        weight.most_of(free, is_small(live) ? 0 : use.headroom()) - weight.least();
    if (wanted.contains(name)) spare = minus(spare, wanted.at(name)) / 2;
    const std::uint64_t most = within_limit(live.job, weight.least() + spare);
    shares.push_back({std::min(weight.ample, most), disk_for(weight, use), capacity.threads, most});
  }
  return shares;
}

/// Two jobs on the same nodes fill each other's waits. So while others wait, a job takes half of
/// the memory. The last in line takes what its partner has left.
std::optional<std::vector<Share>> Occupancy::shares_of_a_pair(
    const LiveJob& live, const Plan& plan, const std::map<NodeName, std::uint64_t>& wanted) const {
  if (is_small(live) || live.demand.tape_of_all >= 1) return std::nullopt;
  const std::vector<NodeName>& nodes = plan.placement.nodes;
  const auto has_partner = [this](const NodeName& node) { return has_large_job(of(node)); };
  const bool is_last = !has_queue_beside(live);
  if (is_last && (!wanted.empty() || std::ranges::none_of(nodes, has_partner))) return std::nullopt;
  double mean_least = 0;
  for (const control::Weight& weight : plan.weights)
    mean_least += 1.0 * weight.least() / nodes.size();
  std::vector<Share> shares = shares_of_all_spare(live, plan, {});
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    const control::Weight& weight = plan.weights[node];
    const std::uint64_t memory = of(nodes[node]).capacity().memory;
    const std::uint64_t promised = wanted.contains(nodes[node]) ? wanted.at(nodes[node]) : 0;
    const std::uint64_t free = minus(memory, of(nodes[node]).reserved + promised);
    const std::uint64_t headroom = memory / headroom_divisor;
    const std::uint64_t usual =
        std::min((memory - headroom) / (is_last ? 1 : 2), minus(free, headroom));
    // A pair leaves no spare, so the headroom holds a lost node's blocks.
    const bool is_heir = live.run.epoch > 0 && weight.least() > cost::tolerated_lag * mean_least;
    Share& share = shares[node];
    share.most_memory = within_limit(live.job, is_heir ? std::min(usual + headroom, free) : usual);
    share.memory = std::min(weight.ample, share.most_memory);
    share.is_paired = has_partner(nodes[node]) || share.memory < weight.ample;
    if (share.memory < weight.least()) return std::nullopt;
  }
  if (slowdown_with(live, plan.placement, without_slack(shares)) > 1) return std::nullopt;
  return shares;
}

std::vector<Share> Occupancy::shares(const LiveJob& live, const Plan& plan,
                                     const std::map<NodeName, std::uint64_t>& wanted) const {
  std::optional<std::vector<Share>> of_a_pair = shares_of_a_pair(live, plan, wanted);
  std::vector<Share> shares =
      of_a_pair ? std::move(*of_a_pair) : shares_of_all_spare(live, plan, wanted);
  // Room for a lost node's blocks means a shorter tape, and so more checkpoints to save.
  const std::uint64_t largest = std::ranges::max(shares, {}, &Share::memory).memory;
  const auto is_spare = [&](const Candidate& node) {
    const std::uint64_t memory = node.memory - node.memory / headroom_divisor;
    // Machines of one kind offer a little more or less.
    return uses_.at(node.name).jobs.empty() && memory + memory / 32 >= largest &&
           std::ranges::count(plan.placement.nodes, node.name) == 0;
  };
  for (std::size_t node = 0; node < shares.size(); ++node) {
    const control::Weight& weight = plan.weights[node];
    if (shares[node].memory < weight.ample) continue;
    std::uint64_t more = room_for_all_checkpoints(live.demand, weight);
    // In a wide job nearly all ghosts come from other nodes, and a kept one is sent only once.
    if (crowd::is_large(shares.size())) more += room_for_ghosts(live.demand, weight);
    shares[node].memory = std::min(weight.ample + more, shares[node].most_memory);
  }
  if (of_a_pair || std::ranges::any_of(candidates(live.job, Scope::idle), is_spare))
    return without_slack(std::move(shares));
  return shares;
}

double Occupancy::slowdown_with(const LiveJob& live, const Placement& placement,
                                const std::vector<Share>& shares) const {
  count_work(placement.node_of_block.size() * 50ns);
  return live.demand.planner(saves::circumstances_of(live.progress, single_machine_))
      .slowdown(placement.node_of_block, shares);
}

double Occupancy::slowdown(const LiveJob& live, const Plan& plan,
                           const std::map<NodeName, std::uint64_t>& wanted) const {
  return slowdown_with(live, plan.placement, shares(live, plan, wanted));
}

double Occupancy::slowdown(const LiveJob& live) const {
  return slowdown_with(live, live.run.placement, live.run.shares);
}

double Occupancy::threads() const {
  double threads = 0;
  for (const auto& [name, use] : uses_) threads += use.up() ? use.capacity().threads : 0;
  return threads;
}

double Occupancy::idle_threads() const {
  double idle = 0;
  for (const auto& [name, use] : uses_) {
    if (use.sound()) idle += std::max(use.capacity().threads - use.busy, 0);
  }
  return idle;
}

double Occupancy::slack_threads() const {
  double slack = 0;
  for (const auto& [name, use] : uses_) slack += use.slack();
  return slack;
}

std::set<NodeName> Occupancy::idle_nodes() const {
  std::set<NodeName> nodes;
  for (const auto& [name, use] : uses_) {
    if (use.sound() && use.busy < use.capacity().threads) nodes.insert(nodes.end(), name);
  }
  return nodes;
}

std::map<std::string, double> Occupancy::holdings() const {
  std::map<std::string, double> holdings;
  for (const auto& [name, use] : uses_) {
    count_work((1 + use.jobs.size()) * 50ns);
    for (const auto& [id, job_use] : use.jobs)
      holdings[job_use.live->user] += job_use.busy * use.pace();
  }
  return holdings;
}

}  // namespace adhex::placement
