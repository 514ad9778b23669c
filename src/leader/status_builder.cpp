#include "leader/status_builder.hpp"

#include <algorithm>

#include "protocol/limits.hpp"
#include "queues/queues.hpp"
#include "saves/checkpoint_plan.hpp"

namespace adhex::leader {

using control::JobRecord;
using queues::may_use;

namespace {

constexpr std::size_t released_jobs_shown = 20;
void warn_of_one_copy(const membership::MemberTable& members, std::vector<std::string>& warnings) {
  if (!members.lacks_second_copies()) return;
  warnings.emplace_back(
      members.single_machine()
          ? "the cluster has one machine, so nothing counts as saved"
          : "nothing counts as saved until the first machine's pieces have second copies");
}

std::optional<Position> shown_as_saved(const placement::LiveJob& live) {
  const std::optional<Position> saved = live.saved_position();
  const std::optional<Position>& shown = live.run.shown;
  return saved && shown && saves::comes_before(*shown, *saved) ? shown : saved;
}

/// A node asks to join every 2 s.
constexpr Duration joins_last = 8s;

std::string note_on(const membership::MemberEntry& node, Duration now) {
  if (node.twin && now - node.twin->second < joins_last) {
    return fmt::format(
        "a second process, at {}, has this name and is not admitted: stop one of the two",
        node.twin->first);
  }
  if (!node.answers() && node.challenges > 2 && now - node.challenged < joins_last) {
    return "it asks to join, but can't hear, or loses long packets: check the firewall and the MTU";
  }
  if (node.record.offer.numerics != numerics_version) {
    return fmt::format("it has numerics version {}, and the leader has {}",
                       node.record.offer.numerics, numerics_version);
  }
  if (node.state() == Member::State::draining && node.record.offer.drained) {
    return "drained: it can be stopped and forgotten";
  }
  if (node.answers() && node.defect) return "defective: it " + node.defect->cause;
  const std::string slowness = node.health.slowness(now);
  return slowness.empty() ? "" : "slow: it " + slowness;
}

}  // namespace

StatusBuilder::StatusBuilder(Host& host, const Records& records,
                             const membership::MemberTable& members,
                             const membership::CopyWatch& copy_watch,
                             const membership::FailureDetector& detector,
                             const queues::JobTable& job_table,
                             const queues::LostResults& lost_results)
    : host_(host),
      records_(records),
      members_(members),
      copy_watch_(copy_watch),
      detector_(detector),
      job_table_(job_table),
      lost_results_(lost_results) {}

JobSummary StatusBuilder::summary(const JobRecord& record) const {
  JobSummary summary = lost_results_.correct(record.summary);
  if (!job_table_.released(summary)) summary.loss.reset();
  return summary;
}

JobStatus StatusBuilder::job(const JobRecord& record) const {
  if (record.summary.state != JobState::queued) return job(record, {});
  return job(record, forecast(job_table_.live(),
                              placement::Occupancy(members_, job_table_.live(), host_.name())));
}

JobStatus StatusBuilder::job(const JobRecord& record,
                             const std::map<JobId, placement::Forecast>& forecasts) const {
  const JobId id = record.summary.id;
  JobStatus status{summary(record), job_table_.released(record.summary),
                   job_table_.release_waits_for(record.summary), record.steps, record.beats};
  status.leader = host_.name();
  status.abandoned = record.abandoned;
  warn_of_one_copy(members_, status.warnings);
  if (const auto live = job_table_.live().find(id); live != job_table_.live().end()) {
    describe(live->second, status);
  } else {
    status.epoch = record.epoch;
    status.standing.position = record.position;
    status.standing.fraction_done = record.summary.state == JobState::done ? 1 : 0;
    status.seconds = record.seconds;
  }
  if (const auto forecast = forecasts.find(id); forecast != forecasts.end()) {
    status.place_in_line = forecast->second.place;
    status.expected_start = forecast->second.start;
  }
  return status;
}

void StatusBuilder::describe(const placement::LiveJob& live, JobStatus& status) const {
  const control::RunRecord& run = live.run;
  status.epoch = run.epoch;
  status.standing = live.standing;
  status.standing.saved.reset();
  status.paused = live.paused.has_value();
  status.waits_for = live.waits_for.value_or(status.paused ? "its cotangent" : "");
  if (holds_nodes(live)) status.nodes = run.placement.nodes;
  if (run.seconds) status.seconds = *run.seconds + seconds(host_.now() - live.aged);
  if (live.progress) {
    if (saves()) status.standing.saved = shown_as_saved(live);
    status.history = live.progress->history;
    status.recoveries = live.progress->recoveries;
  }
  for (const Interruption& interruption : run.interruptions) {
    status.recoveries.push_back({interruption.cause, interruption.standing.position,
                                 live.progress ? live.progress->position : Position{}});
  }
  if (!live.standing.note.empty()) status.warnings.push_back(live.standing.note);
  if (const auto few = too_few_machines()) status.warnings.push_back(*few);
}

ClusterStatus StatusBuilder::cluster(const User& user) const {
  const placement::Occupancy occupancy(members_, job_table_.live(), host_.name());
  ClusterStatus status{host_.name(), detector_.stamp().term, members_.single_machine(),
                       records_.health().keepers, nodes(user, occupancy)};
  for (const auto& [name, jobs] : job_table_.queues()) {
    if (may_use(user, name)) status.queues.push_back(queue(name, jobs));
  }
  const std::map<JobId, placement::Forecast> forecasts = forecast(job_table_.live(), occupancy);
  std::size_t released = 0;
  for (auto at = job_table_.kept().rbegin(); at != job_table_.kept().rend(); ++at) {
    const JobRecord& record = at->second;
    if (!may_use(user, record.summary.queue)) continue;
    if (job_table_.released(record.summary) && ++released > released_jobs_shown) continue;
    status.jobs.push_back(job(record, forecasts));
  }
  std::ranges::sort(status.jobs, {},
                    [](const JobStatus& job) { return std::pair(job.released, job.summary.id); });
  status.warnings = warnings();
  const std::set<JobId>& forgotten = job_table_.forgotten().noticed();
  if (user.is_operator) status.forgotten.assign(forgotten.begin(), forgotten.end());
  return status;
}

std::vector<NodeStatus> StatusBuilder::nodes(const User& user,
                                             const placement::Occupancy& occupancy) const {
  std::map<NodeName, std::vector<JobId>> jobs;
  for (const auto& [id, live] : job_table_.live()) {
    if (!holds_nodes(live) || !may_use(user, job_table_.kept().at(id).summary.queue)) continue;
    for (const NodeName& node : live.run.placement.nodes) jobs[node].push_back(id);
  }
  const std::vector<NodeName> with_set_aside = records_.health().with_set_aside;
  std::vector<NodeStatus> nodes;
  for (const auto& [name, node] : members_.nodes()) {
    nodes.push_back({membership::MemberTable::member(name, node), node.record.offer.capacity,
                     occupancy.of(name).reserved, jobs[name], note_on(node, host_.now())});
    if (nodes.back().note.empty() && std::ranges::count(with_set_aside, name) > 0) {
      nodes.back().note = "it keeps other records in records/set-aside, which can be restored";
    }
  }
  return nodes;
}

QueueStatus StatusBuilder::queue(const std::string& name,
                                 const queues::JobTable::Queue& queue) const {
  QueueStatus status{name};
  for (const JobId id : queue.kept) {
    const JobSummary& job = job_table_.kept().at(id).summary;
    if (has_ended(job.state)) {
      ++(job_table_.released(job) ? status.released : status.held);
    } else {
      ++(job.state == JobState::queued ? status.queued : status.running);
    }
  }
  return status;
}

std::vector<std::string> StatusBuilder::warnings() const {
  std::vector<std::string> warnings;
  warn_of_one_copy(members_, warnings);
  if (const auto few = too_few_machines()) warnings.push_back(*few);
  if (const auto lack = copy_watch_.warning()) warnings.push_back(*lack);
  if (const std::string risk = records_.health().warning; !risk.empty()) warnings.push_back(risk);
  for (const auto& [a, b] : detector_.cuts()) {
    warnings.push_back(fmt::format("{} and {} can't reach each other, and share no job", a, b));
  }
  if (detector_.silence() > detector_.least_silence()) {
    warnings.push_back(fmt::format("after false suspicions, a node may be silent for {:.1f} s",
                                   seconds(detector_.silence())));
  }
  return warnings;
}

std::optional<std::string> StatusBuilder::too_few_machines() const {
  const std::size_t needed = members_.single_machine() ? 1 : 2;
  const std::size_t up = members_.machines_up(needed);
  if (up < needed)
    return up == 0 ? "no machine is up" : "only one machine is up, and saving takes two";
  if (needed == 1 || !records_.health().lone) return std::nullopt;
  return "only one machine keeps the records, and nothing is saved until a second does";
}

bool StatusBuilder::saves() const {
  return !members_.lacks_second_copies() && !records_.health().lone;
}

jobs::Released StatusBuilder::released(const User& user, const std::optional<std::string>& queue,
                                       JobId after) const {
  jobs::Released list;
  const auto add = [&](const JobRecord& record, std::optional<JobId> waits_for) {
    if (!has_ended(record.summary.state)) return;
    if (!waits_for) return list.jobs.push_back(summary(record));
    ++list.held;
    list.held_behind = *waits_for;
  };
  const auto has_room = [&] { return list.jobs.size() < limits::results_per_reply; };
  if (!queue) {
    const auto first_live = std::ranges::find_if(job_table_.live(), [&](const auto& live) {
      return may_use(user, job_table_.kept().at(live.first).summary.queue);
    });
    std::optional<JobId> waits_for;
    for (auto at = job_table_.kept().upper_bound(after);
         at != job_table_.kept().end() && has_room(); ++at) {
      if (first_live != job_table_.live().end() && at->first > first_live->first) {
        waits_for = first_live->first;
      }
      if (may_use(user, at->second.summary.queue)) add(at->second, waits_for);
    }
  } else if (const auto found = job_table_.queues().find(*queue);
             found != job_table_.queues().end()) {
    const std::set<JobId>& kept = found->second.kept;
    for (auto id = kept.upper_bound(after); id != kept.end() && has_room(); ++id) {
      const JobRecord& record = job_table_.kept().at(*id);
      add(record, job_table_.release_waits_for(record.summary));
    }
  }
  return list;
}

}  // namespace adhex::leader
