#include "queues/attendance.hpp"

#include <algorithm>
#include "protocol/work_meter.hpp"

namespace adhex::queues {
namespace {

constexpr Duration period = 250ms;
constexpr double least_grace = 20;
constexpr double most_grace = 900;
/// For a paused job, whose nodes another one may be waiting for.
constexpr double least_grace_in_the_way = 0.75;
/// A caller that comes back must begin again, so a job that has run for long is given longer.
constexpr double share_of_run = 0.25;

double grace(const placement::LiveJob& live, Duration absent, bool others_wait) {
  const double attended = live.run.seconds.value_or(0) - seconds(absent);
  const double least = live.paused() && others_wait ? least_grace_in_the_way : least_grace;
  return std::clamp(share_of_run * attended, least, most_grace);
}

/// A job that recovers from a fault has no epoch for a moment, though no other is in its way.
bool may_wait_for_others(const placement::LiveJob& live) {
  return live.state() == placement::LiveJob::State::queued ||
         live.waiting.want == placement::Waiting::Want::machines;
}

}  // namespace

Attendance::Attendance(Host& host, JobTable& job_table) : job_table_(job_table) {
  lifetime_.repeat(host, period, [this] { tick(); });
}

void Attendance::tick() {
  const placement::LiveJobs& jobs = job_table_.live();
  std::erase_if(absent_, [&](const auto& entry) { return !jobs.contains(entry.first); });
  const bool others_wait = std::ranges::any_of(
      jobs, [](const auto& entry) { return may_wait_for_others(entry.second); });
  count_walk(jobs, 2);
  std::vector<JobId> abandoned;
  for (const auto& [id, live] : jobs) {
    if (!job_table_.kept().at(id).attended || job_table_.unread().contains(id)) continue;
    const Duration absent = absent_[id] += period;
    if (seconds(absent) > grace(live, absent, others_wait)) abandoned.push_back(id);
  }
  const Slice slice;
  for (const JobId id : abandoned) {
    if (!slice.is_over()) job_table_.abandon(id);
  }
}

}  // namespace adhex::queues
