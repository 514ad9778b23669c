#include "placement/leeway.hpp"

#include <algorithm>
#include <cmath>
#include <span>

#include "placement/shortage.hpp"

namespace adhex::placement {
namespace {

using Jobs = std::vector<const LiveJob*>;

Occupancy without(Occupancy occupancy, std::span<const LiveJob* const> jobs) {
  for (const LiveJob* job : jobs) occupancy.subtract(*job);
  return occupancy;
}

/// If the jobs ended in the order of `key`, those that would have to for the waiting one to start.
template <class Key>
Jobs in_the_way(const Occupancy& occupancy, const Leeway::Start& start, Key key) {
  Jobs jobs;
  for (const auto& [id, job] : occupancy.jobs()) jobs.push_back(job);
  std::ranges::stable_sort(jobs, {}, key);
  for (std::size_t too_few = 0; too_few + 1 < jobs.size();) {
    const std::size_t middle = (too_few + jobs.size()) / 2;
    if (start(without(occupancy, std::span(jobs).first(middle)))) {
      jobs.resize(middle);
    } else {
      too_few = middle;
    }
  }
  return jobs;
}

void take(std::map<NodeName, std::uint64_t>& spare, const Placement& placement,
          const std::vector<Share>& shares) {
  for (std::size_t node = 0; node < shares.size(); ++node) {
    std::uint64_t& left = spare[placement.nodes[node]];
    left -= std::min(left, shares[node].memory);
  }
}

}  // namespace

Leeway::Leeway(const LiveJob& waiting, const Occupancy& occupancy, const Start& start)
    : waiting_(waiting.id) {
  if (occupancy.jobs().empty()) return;
  const auto has_passed = [&](const LiveJob* job) {
    return !waiting.waiting.found_running.contains(job->id);
  };
  // The caller of a paused job may be waiting for the newcomer.
  const auto work_of = [&](const LiveJob* job) {
    return has_passed(job) && (!job->paused() || is_small(*job)) ? job->demand.core_seconds
                                                                 : INFINITY;
  };
  most_core_seconds_ = work_of(in_the_way(occupancy, start, work_of).back()) / 2;

  Jobs small;
  for (const auto& [id, job] : occupancy.jobs()) {
    if (is_small(*job)) small.push_back(job);
  }
  awaits_large_job_ = small.empty() || !start(without(occupancy, small));

  Jobs ending = in_the_way(occupancy, start, &LiveJob::seconds_left);
  seconds_ = ending.back()->seconds_left();
  lateness_ = lateness(ending, occupancy);
  std::erase_if(ending, has_passed);
  const Occupancy then = without(occupancy, ending);
  const std::optional<Plan> plan = start(then);
  if (!plan) return;
  for (const auto& [name, use] : then.uses())
    spare_[name] = use.capacity().memory - std::min(use.capacity().memory, use.reserved);
  take(spare_, plan->placement, then.shares(waiting, *plan, {}));
}

bool Leeway::has_time_for(const LiveJob& live, double threads) const {
  if (live.demand.core_seconds > most_core_seconds_) return false;
  const double work = lateness_ * live.demand.core_seconds;
  return work / threads < seconds_ || (work <= small_core_seconds && awaits_large_job_);
}

bool Leeway::may_have_memory_for(const LiveJob& live) const {
  std::uint64_t spare = 0;
  for (const auto& [name, bytes] : spare_) spare += bytes;
  control::Weight all;
  for (const control::Weight& block : live.demand.blocks) all += block;
  return (live.job.resources.memory_per_node ? all.least() : all.ample) <= spare;
}

bool Leeway::has_memory_for(const Placement& placement, const std::vector<Share>& shares) const {
  const auto is_spare = [this](const NodeName& node, const Share& share) {
    return spare_.contains(node) && share.memory <= spare_.at(node);
  };
  return std::ranges::equal(placement.nodes, shares, is_spare);
}

void Leeway::add(const LiveJob& live) { take(spare_, live.run.placement, live.run.shares); }

}  // namespace adhex::placement
