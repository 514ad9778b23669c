#include "placement/occupancy.hpp"

#include <algorithm>
#include <cmath>

#include "placement/disk_room.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/crowd.hpp"
#include "protocol/work_meter.hpp"
#include "saves/checkpoint_plan.hpp"

namespace adhex::placement {
namespace {

/// Speeds within this factor of the median count as equal: measurements are noisier than that.
constexpr double speed_noise = 1.3;
/// Leading so many nodes leaves only this part of a lone core, so that node gets blocks last of
/// all.
constexpr std::size_t large_cluster = 128;
constexpr double left_by_leading = 0.1;
/// A job that takes longer and never saves leaves half of the spare memory, since it can't give any
/// back.
constexpr double long_unsaved_seconds = 300;
/// Longer jobs leave half of the headroom to these, even if they are small.
constexpr double quick_core_seconds = 1;

bool can_run(const control::Offer& offer, const Job& job) {
  const auto equation = offer.equations.find(job.problem.model);
  return offer.numerics == job.numerics && equation != offer.equations.end() &&
         equation->second == job.problem.model_version;
}

std::uint64_t within_limit(const Job& job, std::uint64_t memory) {
  return std::min(memory, job.resources.memory_per_node.value_or(memory));
}

/// Frequent saves make more checkpoints than `ample` holds, so the plan must count on their being
/// small, and the job goes back to its save if they are not. A little more memory rules that out.
std::uint64_t room_for_all_checkpoints(const control::Demand& demand,
                                       const control::Weight& weight) {
  constexpr std::uint64_t little = std::uint64_t{64} << 20;
  const schedule::Segments& segments = demand.segments;
  const std::uint64_t all = weight.unsparing() + segments.length * weight.per_taped_round +
                            (segments.count(0, segments.rounds) - 1) * weight.per_slot;
  const std::uint64_t more = less(all, weight.ample);
  return more <= little ? more : 0;
}

}  // namespace

bool is_small(const LiveJob& live) {
  return std::max(live.demand.core_seconds, live.own_seconds) <= small_core_seconds;
}

bool holds_nodes(const LiveJob& live) {
  return live.run.epoch > 0 && !live.waiting.reason && !live.result_waits() &&
         (live.run.active || !live.turn.given_to);
}

bool wants_machines(const LiveJob& live, const LiveJobs& live_jobs) {
  const auto heir = live_jobs.find(live.turn.given_to.value_or(0));
  if (heir != live_jobs.end() && !heir->second.run.active && !heir->second.turn.given_to &&
      heir->second.waiting.want == Waiting::Want::machines)
    return false;
  return live.waiting.want <= Waiting::Want::machines && !live.archiving.holds_job &&
         !live.outcome() && live.standing.lack != Lack::stranded;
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
  count_walk(live_jobs);
  int large = 0;
  for (const auto& [id, live] : live_jobs) {
    if (holds_nodes(live)) add(live);
    large += is_small(live) ? 0 : 1;
  }
  is_shared_ = large > 1;
  for (auto& [name, use] : uses_) {
    for (const auto& [id, bytes] : use.capacity().checkpoints)
      use.kept_for_waiting += live_jobs.contains(id) && !jobs_.contains(id) ? bytes : 0;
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
    const int threads = use.capacity().threads;
    const int busy = sign * std::min(blocks[node], threads);
    // Another job on the last few threads would hold up all the nodes of both.
    const bool takes_all = blocks.size() > 1 && 2 * busy >= threads;
    if (sign > 0)
      use.jobs[live.id] = {&live, busy, is_small(live) ? 0 : takes_all ? threads : busy};
    use.taken += sign * use.jobs.at(live.id).taken;
    held_[live.id] += use.up() ? sign * use.jobs.at(live.id).taken : 0;
    if (sign < 0) use.jobs.erase(live.id);
    use.busy += busy;
    use.used += measured ? sign * 1.0 * shares[node] * use.capacity().threads : busy;
    use.reserved += sign * live.run.shares[node].memory;
    use.needed += sign * weights[node].least();
    ADHEX_CHECK(use.busy >= 0 && use.taken >= 0);
  }
}

void Occupancy::promise(const std::map<NodeName, std::uint64_t>& memory) {
  for (const auto& [name, bytes] : memory)
    uses_.at(name).reserved = std::max(uses_.at(name).reserved, bytes);
}

Occupancy Occupancy::without(const std::vector<const LiveJob*>& jobs) const {
  count_work(uses_.size() * 200ns);
  Occupancy rest = *this;
  for (const LiveJob* job : jobs) {
    if (rest.jobs_.contains(job->id)) rest.subtract(*job);
  }
  return rest;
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
    } else if (scope == Scope::free) {
      if (use.free_threads() == 0) continue;
      candidates.push_back({name, 1.0 * use.free_threads(), use.lasting_speed,
                            within_limit(job, less(memory, use.reserved)), use.lasting_measured});
    } else if (use.up() && (scope != Scope::idle || (use.sound() && use.busy < threads))) {
      candidates.push_back(
          {name, std::max<double>(threads - use.busy, 1.0 * threads / (use.jobs.size() + 1)),
           scope == Scope::idle ? use.lasting_speed : use.speed,
           within_limit(job, less(memory, use.reserved)),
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

/// An even part of the free disk, or more for a job that is larger than the node's others. Saves
/// grow about as the memory that a job needs. The copies of jobs that run elsewhere count as free,
/// since a plan leaves half of its share for such. So do the saves of jobs that have ended.
std::uint64_t Occupancy::disk_for(const LiveJob& live, const control::Weight& weight,
                                  const NodeName& node) const {
  const Use& use = uses_.at(node);
  std::uint64_t free = use.capacity().room_for_saves();
  for (const auto& [id, bytes] : use.capacity().checkpoints)
    free += id == live.id || use.jobs.contains(id) ? 0 : bytes;
  free = std::max(less(free, use.kept_for_waiting), use.capacity().room_for_saves());
  if (!unmatched_) unmatched_ = unmatched_disks(*this);
  if (unmatched_->contains(node))
    free = static_cast<std::uint64_t>(static_cast<double>(free) * unmatched_->at(node));
  const auto by_size = __uint128_t{free} * weight.least() / (weight.least() + use.needed);
  return std::max(free / (use.jobs.size() + 1), static_cast<std::uint64_t>(by_size));
}

std::vector<Share> Occupancy::shares(const LiveJob& live, const Plan& plan) const {
  ADHEX_CHECK(!plan.weights.empty() && plan.weights.size() == plan.placement.nodes.size());
  const bool leaves_half = live.job.resources.save_every == 0 && uses_.contains(leader_) &&
                           plan.seconds * evaluations(live.job) > long_unsaved_seconds;
  std::vector<Share> shares;
  std::uint64_t largest = 0;
  for (std::size_t node = 0; node < plan.weights.size(); ++node) {
    const Use& use = uses_.at(plan.placement.nodes[node]);
    const control::Weight& weight = plan.weights[node];
    const std::uint64_t free = less(use.capacity().memory, use.reserved);
    const std::uint64_t headroom = use.capacity().memory / headroom_divisor;
    std::uint64_t most = weight.most_of(free, is_small(live) ? 0 : headroom);
    if (is_small(live) && live.demand.core_seconds > quick_core_seconds)
      most = std::max(weight.least(), less(free, headroom / 2));
    if (leaves_half) most = std::max(weight.most_of(most, most), (weight.least() + most) / 2);
    most = within_limit(live.job, most);
    largest = std::max(largest, std::min(weight.ample, most));
    std::uint64_t wanted = weight.ample + room_for_all_checkpoints(live.demand, weight);
    // In a wide job nearly all ghosts come from other nodes, and a kept one is sent only once.
    if (crowd::is_large(plan.weights.size())) wanted += room_for_ghosts(live.demand, weight);
    shares.push_back({std::min(wanted, most), disk_for(live, weight, plan.placement.nodes[node]),
                      use.capacity().threads, most});
  }
  // Room for a lost node's blocks means a shorter tape, and so more checkpoints to save. On a unit
  // that would slow every job, to spare a few jobs some recomputation.
  const auto is_spare = [&](const Candidate& node) {
    const std::uint64_t memory = node.memory - node.memory / headroom_divisor;
    // Machines of one kind offer a little more or less.
    return uses_.at(node.name).jobs.empty() && memory + memory / 32 >= largest &&
           std::ranges::count(plan.placement.nodes, node.name) == 0;
  };
  if ((is_shared_ && !is_small(live)) ||
      std::ranges::any_of(candidates(live.job, Scope::idle), is_spare)) {
    for (Share& share : shares) share.most_memory = 0;
  }
  return shares;
}

double Occupancy::slowdown_with(const LiveJob& live, const Placement& placement,
                                const std::vector<Share>& shares) const {
  count_work(placement.node_of_block.size() * 50ns);
  return live.demand.planner(saves::circumstances_of(live.progress, single_machine_))
      .slowdown(placement.node_of_block, shares);
}

double Occupancy::slowdown(const LiveJob& live, const Plan& plan) const {
  return slowdown_with(live, plan.placement, shares(live, plan));
}

double Occupancy::slowdown(const LiveJob& live) const {
  return slowdown_with(live, live.run.placement, live.run.shares);
}

double Occupancy::threads() const {
  double threads = 0;
  for (const auto& [name, use] : uses_) threads += use.sound() ? use.capacity().threads : 0;
  return threads;
}

double Occupancy::free_threads() const {
  count_work(uses_.size() * 20ns);
  double free = 0;
  for (const auto& [name, use] : uses_) free += use.free_threads();
  return free;
}

double Occupancy::held_by(const LiveJob& live) const {
  const auto held = held_.find(live.id);
  return held == held_.end() ? 0 : held->second;
}

const Share& Occupancy::typical_machine() const {
  if (typical_) return *typical_;
  std::vector<Share> machines;
  for (const auto& [name, use] : uses_) {
    if (!use.up()) continue;
    const Capacity& capacity = use.capacity();
    machines.push_back({capacity.memory, capacity.all_room_for_saves(), capacity.threads});
  }
  if (machines.empty()) machines.emplace_back();
  const auto median = [&](auto field) {
    const auto middle = machines.begin() + std::ssize(machines) / 2;
    std::ranges::nth_element(machines, middle, {}, field);
    return (*middle).*field;
  };
  return typical_.emplace(
      Share{median(&Share::memory), median(&Share::disk), median(&Share::threads)});
}

std::map<std::string, double> Occupancy::holdings(Sizes sizes) const {
  std::map<std::string, double> holdings;
  for (const auto& [name, use] : uses_) {
    count_work((1 + use.jobs.size()) * 50ns);
    for (const auto& [id, job_use] : use.jobs) {
      if (sizes == Sizes::all || !is_small(*job_use.live))
        holdings[job_use.live->user] += job_use.busy * use.pace();
    }
  }
  return holdings;
}

}  // namespace adhex::placement
