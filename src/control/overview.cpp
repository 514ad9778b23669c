#include "control/overview.hpp"

#include <algorithm>

#include "control/queues.hpp"
#include "protocol/limits.hpp"

namespace adhex::control {
namespace {

constexpr std::size_t released_jobs_shown = 20;
const char* const unsaved = "the cluster has one machine, so nothing counts as saved";

std::string note_on(const Enrolled& node, Duration now) {
  if (node.record.offer.numerics != numerics_version) {
    return fmt::format("it has numerics version {}, and the leader has {}",
                       node.record.offer.numerics, numerics_version);
  }
  if (node.state() == Member::State::draining && node.record.offer.drained) {
    return "drained: it can be stopped and forgotten";
  }
  const std::string ailment = node.gauge.ailment(now);
  return ailment.empty() ? "" : "slow: it " + ailment;
}

}  // namespace

Overview::Overview(Host& host, const NodeSettings& settings, const Records& records,
                   const Roster& roster, const Watch& watch, const JobBook& book,
                   const Inventory& inventory)
    : host_(host),
      settings_(settings),
      records_(records),
      roster_(roster),
      watch_(watch),
      book_(book),
      inventory_(inventory) {}

JobSummary Overview::summary(const JobRecord& record) const {
  JobSummary summary = inventory_.correct(record.summary);
  if (!book_.released(summary)) summary.loss.reset();
  return summary;
}

JobStatus Overview::job(const JobRecord& record) const {
  if (record.summary.state != JobState::queued) return job(record, {});
  return job(record, forecast(book_, Occupancy(roster_, book_, host_.name())));
}

JobStatus Overview::job(const JobRecord& record, const std::map<JobId, Forecast>& forecasts) const {
  const JobId id = record.summary.id;
  JobStatus status{summary(record), book_.released(record.summary),
                   book_.release_waits_for(record.summary), record.steps, record.beats};
  status.leader = host_.name();
  if (roster_.single_machine()) status.warnings.emplace_back(unsaved);
  if (const auto live = book_.live().find(id); live != book_.live().end()) {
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

void Overview::describe(const LiveJob& live, JobStatus& status) const {
  const RunRecord& run = live.run;
  status.epoch = run.epoch;
  status.standing = live.standing;
  status.standing.saved.reset();
  status.waits_for = live.waits_for;
  if (holds_nodes(live)) status.nodes = run.placement.nodes;
  if (run.seconds) status.seconds = *run.seconds + seconds(host_.now() - live.aged);
  if (live.progress) {
    if (!roster_.single_machine()) status.standing.saved = live.progress->position;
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

ClusterStatus Overview::cluster(const User& user) const {
  const Occupancy occupancy(roster_, book_, host_.name());
  ClusterStatus status{host_.name(), watch_.stamp().term, roster_.single_machine(),
                       records_.health().keepers, nodes(user, occupancy)};
  for (const auto& [name, jobs] : book_.queues()) {
    if (may_use(user, name)) status.queues.push_back(queue(name, jobs));
  }
  const std::map<JobId, Forecast> forecasts = forecast(book_, occupancy);
  std::size_t released = 0;
  for (auto at = book_.kept().rbegin(); at != book_.kept().rend(); ++at) {
    const JobRecord& record = at->second;
    if (!may_use(user, record.summary.queue)) continue;
    if (book_.released(record.summary) && ++released > released_jobs_shown) continue;
    status.jobs.push_back(job(record, forecasts));
  }
  std::ranges::sort(status.jobs, {},
                    [](const JobStatus& job) { return std::pair(job.released, job.summary.id); });
  status.warnings = warnings();
  const std::set<JobId>& forgotten = book_.forgotten().noticed();
  if (user.is_operator) status.forgotten.assign(forgotten.begin(), forgotten.end());
  return status;
}

std::vector<NodeStatus> Overview::nodes(const User& user, const Occupancy& occupancy) const {
  std::map<NodeName, std::vector<JobId>> jobs;
  for (const auto& [id, live] : book_.live()) {
    if (!holds_nodes(live) || !may_use(user, book_.kept().at(id).summary.queue)) continue;
    for (const NodeName& node : live.run.placement.nodes) jobs[node].push_back(id);
  }
  std::vector<NodeStatus> nodes;
  for (const auto& [name, node] : roster_.nodes()) {
    nodes.push_back({Roster::member(name, node), node.record.offer.capacity,
                     occupancy.of(name).reserved, jobs[name], note_on(node, host_.now())});
  }
  return nodes;
}

QueueStatus Overview::queue(const std::string& name, const JobBook::Queue& queue) const {
  QueueStatus status{name};
  for (const JobId id : queue.kept) {
    const JobSummary& job = book_.kept().at(id).summary;
    if (has_ended(job.state)) {
      ++(book_.released(job) ? status.released : status.held);
    } else {
      ++(job.state == JobState::queued ? status.queued : status.running);
    }
  }
  return status;
}

std::vector<std::string> Overview::warnings() const {
  std::vector<std::string> warnings;
  if (roster_.single_machine()) warnings.emplace_back(unsaved);
  if (const auto few = too_few_machines()) warnings.push_back(*few);
  if (const std::string risk = records_.health().warning; !risk.empty()) warnings.push_back(risk);
  for (const auto& [a, b] : watch_.cuts()) {
    warnings.push_back(fmt::format("{} and {} can't reach each other, and share no job", a, b));
  }
  if (watch_.silence() > settings_.silence) {
    warnings.push_back(fmt::format("after false suspicions, a node may be silent for {:.1f} s",
                                   seconds(watch_.silence())));
  }
  return warnings;
}

std::optional<std::string> Overview::too_few_machines() const {
  const std::size_t needed = roster_.single_machine() ? 1 : 2;
  const std::size_t up = roster_.machines_up(needed);
  if (up >= needed) return std::nullopt;
  return up == 0 ? "no machine is up" : "only one machine is up, and saving takes two";
}

jobs::Released Overview::released(const User& user, const std::optional<std::string>& queue,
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
    std::optional<JobId> waits_for;
    for (auto at = book_.kept().upper_bound(after); at != book_.kept().end() && has_room(); ++at) {
      const auto& live = book_.live();
      if (!live.empty() && at->first > live.begin()->first) waits_for = live.begin()->first;
      if (may_use(user, at->second.summary.queue)) add(at->second, waits_for);
    }
  } else if (const auto found = book_.queues().find(*queue); found != book_.queues().end()) {
    const std::set<JobId>& kept = found->second.kept;
    for (auto id = kept.upper_bound(after); id != kept.end() && has_room(); ++id) {
      const JobRecord& record = book_.kept().at(*id);
      add(record, book_.release_waits_for(record.summary));
    }
  }
  return list;
}

}  // namespace adhex::control
