#include "placement/fair_share.hpp"

#include <algorithm>
#include <queue>
#include <tuple>

namespace adhex::placement {
namespace {

/// Of so many. A job that a new leader has yet to read has no blocks, and is taken to use all.
double threads_it_can_use(const control::Demand& demand, double threads) {
  return demand.blocks.empty() ? threads : std::min<double>(demand.blocks.size(), threads);
}

}  // namespace

std::vector<JobId> waiting_line(const LiveJobs& live_jobs, const Occupancy& occupancy) {
  std::map<std::string, double> holdings = occupancy.holdings();
  const double threads = occupancy.threads();
  std::vector<std::tuple<double, Duration, bool, JobId>> turns;
  for (const auto& [id, live] : live_jobs) {
    if (live.run.epoch > 0 && (live.run.active || !live.turn.given_to)) continue;
    double& holding = holdings[live.user];
    turns.emplace_back(holding, live.waiting.first_since, live.run.epoch > 0, id);
    holding += threads_it_can_use(live.demand, threads);
  }
  count_walk(live_jobs, 3);
  std::ranges::sort(turns);
  std::vector<JobId> line;
  line.reserve(turns.size());
  for (const auto& [holding, since, has_run, id] : turns) line.push_back(id);
  // Or others would take the memory that was freed for it, and each be stopped in its turn.
  std::ranges::stable_partition(line, [&](JobId id) { return live_jobs.at(id).waiting.is_heir; });
  return line;
}

std::map<JobId, Forecast> forecast(const LiveJobs& live_jobs, const Occupancy& occupancy) {
  std::priority_queue<double, std::vector<double>, std::greater<>> ends;
  for (const auto& [id, live] : live_jobs) {
    if (live.run.active) ends.push(live.seconds_left());
  }
  count_walk(live_jobs, 4);
  if (ends.empty()) ends.push(0);
  const double threads = std::max(occupancy.threads() / static_cast<double>(ends.size()), 1.0);
  std::map<JobId, Forecast> forecasts;
  for (const JobId id : waiting_line(live_jobs, occupancy)) {
    const control::Demand& demand = live_jobs.at(id).demand;
    const double start = ends.top();
    ends.pop();
    ends.push(start + demand.core_seconds / threads_it_can_use(demand, threads));
    forecasts.emplace(id, Forecast{static_cast<std::uint32_t>(forecasts.size() + 1), start});
  }
  return forecasts;
}

}  // namespace adhex::placement
