#include "leader/status_builder.hpp"

#include <algorithm>
#include <limits>

#include "leader/doubted_disks.hpp"
#include "leader/zone_warnings.hpp"
#include "protocol/limits.hpp"
#include "protocol/work_meter.hpp"
#include "queues/queues.hpp"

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

/// Those before it are released.
std::set<JobId>::const_iterator first_unreleased(const queues::JobTable::Queue& queue) {
  return queue.live.empty() ? queue.kept.end() : queue.kept.find(*queue.live.begin());
}

/// A node asks to join every 2 s.
constexpr Duration joins_last = 8s;

std::string note_on(const NodeName& name, const membership::MemberEntry& node, Duration now) {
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
  if (node.answers() && node.record.offer.has_notice) return "it has notice, and is handing over";
  if (node.is_drained()) return "drained: it can be stopped and forgotten";
  if (node.answers() && node.defect) return "defective: it " + node.defect->cause;
  if (node.record.barred && !node.record.left) {
    return fmt::format(
        "barred: its machine failed a check of job {} that others passed. Test its memory and "
        "processor, then run `adhex cluster resume {}`",
        *node.record.barred, name);
  }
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

StatusBuilder::Common StatusBuilder::common() const {
  Common common{host_.now(), {}, too_few_machines(), saves()};
  warn_of_one_copy(members_, common.warnings);
  return common;
}

/// A forecast is of all waiting jobs, so it serves for fifty times as long as it took.
const placement::Forecast& StatusBuilder::forecast_of(JobId id, Duration now) const {
  if (now > forecasts_until_ || !forecasts_.contains(id)) {
    const Slice slice;
    forecasts_ = forecast(job_table_.live(),
                          placement::Occupancy(members_, job_table_.live(), host_.name()));
    forecasts_until_ = host_.now() + 50 * slice.work();
  }
  return forecasts_.at(id);
}

JobStatus StatusBuilder::job(const JobRecord& record) const { return job(record, common()); }

JobStatus StatusBuilder::job(const JobRecord& record, const Common& common) const {
  count_work(2us);
  const JobId id = record.summary.id;
  JobStatus status{summary(record), job_table_.released(record.summary),
                   job_table_.release_waits_for(record.summary), record.steps, record.beats};
  status.leader = host_.name();
  status.abandoned = record.abandoned;
  // On one machine, an archive is what saves a job.
  if (!record.archive || !record.archive->keeps_everything() || !members_.single_machine())
    status.warnings = common.warnings;
  if (record.archive) status.archive = record.archive_news;
  if (const auto live = job_table_.live().find(id); live != job_table_.live().end()) {
    describe(live->second, common, status);
  } else {
    status.epoch = record.epoch;
    status.standing.position = record.position;
    status.standing.fraction_done = record.summary.state == JobState::done ? 1 : 0;
    status.seconds = record.seconds;
  }
  return status;
}

void StatusBuilder::describe(const placement::LiveJob& live, const Common& common,
                             JobStatus& status) const {
  const control::RunRecord& run = live.run;
  status.epoch = run.epoch;
  status.standing = live.standing;
  status.standing.saved.reset();
  status.paused = live.paused().has_value();
  status.waits_for = live.waiting.reason.value_or(status.paused ? "its cotangent" : "");
  if (holds_nodes(live)) status.nodes = run.placement.nodes;
  if (run.seconds) status.seconds = *run.seconds + seconds(host_.now() - live.aged);
  if (live.progress) {
    if (common.saves) status.standing.saved = live.saved_position();
    status.history = live.progress->history;
    status.recoveries = live.progress->recoveries;
  }
  for (const Interruption& interruption : run.interruptions) {
    status.recoveries.push_back({interruption.cause, interruption.standing.position,
                                 live.progress ? live.progress->position : Position{}});
  }
  if (!live.standing.note.empty()) status.warnings.push_back(live.standing.note);
  if (live.outcome() && live.troubles.awaits_input) {
    status.warnings.emplace_back(
        "no sound disk that answers has one of its inputs, so its result waits until the nodes "
        "that are down or defective are back, or are forgotten");
  }
  if (live.troubles.lacks_copies) {
    status.warnings.emplace_back(
        "a piece that it needs is not on two machines, so nothing later is shown as saved");
  }
  if (common.too_few_machines) status.warnings.push_back(*common.too_few_machines);
  if (run.epoch > 0) return;
  const placement::Forecast& forecast = forecast_of(live.id, common.now);
  status.place_in_line = forecast.place;
  status.expected_start = forecast.start;
}

ClusterStatus StatusBuilder::cluster(const User& user) const {
  const placement::Occupancy occupancy(members_, job_table_.live(), host_.name());
  ClusterStatus status{host_.name(), detector_.stamp().term, members_.single_machine(),
                       records_.health().keepers, nodes(user, occupancy)};
  std::vector<JobId> shown;
  std::set<JobId> last_released;
  for (const auto& [name, jobs] : job_table_.queues()) {
    if (!may_use(user, name)) continue;
    status.queues.push_back(queue(name, jobs));
    auto id = first_unreleased(jobs);
    shown.insert(shown.end(), id, jobs.kept.end());
    while (id != jobs.kept.begin()) {
      last_released.insert(*--id);
      if (last_released.size() <= released_jobs_shown) continue;
      if (last_released.extract(last_released.begin()).value() == *id) break;
    }
  }
  std::ranges::sort(shown);
  shown.insert(shown.end(), last_released.begin(), last_released.end());
  const Common shared = common();
  status.jobs.reserve(shown.size());
  for (const JobId id : shown) status.jobs.push_back(job(job_table_.kept().at(id), shared));
  status.warnings = warnings();
  for (const JobId id : job_table_.forgotten().noticed()) {
    if (user.is_operator && !job_table_.live().contains(id)) status.forgotten.push_back(id);
  }
  return status;
}

std::vector<NodeStatus> StatusBuilder::nodes(const User& user,
                                             const placement::Occupancy& occupancy) const {
  std::map<NodeName, std::vector<JobId>> jobs;
  std::map<NodeName, JobId> unsaved;
  for (const auto& [id, live] : occupancy.jobs()) {
    for (const NodeName& node : live->run.placement.nodes) {
      if (!live->can_save()) unsaved.try_emplace(node, id);
    }
    if (!may_use(user, job_table_.kept().at(id).summary.queue)) continue;
    for (const NodeName& node : live->run.placement.nodes) jobs[node].push_back(id);
  }
  const std::vector<NodeName> with_set_aside = records_.health().with_set_aside;
  std::vector<NodeStatus> nodes;
  for (const auto& [name, node] : members_.nodes()) {
    nodes.push_back({membership::MemberTable::member(name, node), node.record.offer.capacity,
                     occupancy.of(name).reserved, jobs[name], note_on(name, node, host_.now())});
    if (node.state() == Member::State::draining && unsaved.contains(name) &&
        nodes.back().note.empty()) {
      nodes.back().note =
          fmt::format("its drain waits for job {}, which can't save, and would lose its work",
                      unsaved.at(name));
    }
    if (const std::string file = copy_watch_.stuck_file(name);
        !file.empty() && (nodes.back().note.empty() || nodes.back().note.starts_with("slow"))) {
      nodes.back().note = fmt::format("its disk hangs on {}, so that piece may lack a copy", file);
    }
    if (nodes.back().note.empty() && std::ranges::count(with_set_aside, name) > 0) {
      nodes.back().note = "it keeps other records in records/set-aside, which can be restored";
    }
  }
  return nodes;
}

QueueStatus StatusBuilder::queue(const std::string& name, const Queue& queue) const {
  QueueStatus status{name};
  for (auto id = first_unreleased(queue); id != queue.kept.end(); ++id) {
    const JobState state = job_table_.kept().at(*id).summary.state;
    ++(has_ended(state) ? status.held : state == JobState::queued ? status.queued : status.running);
  }
  status.released = static_cast<std::uint32_t>(queue.kept.size() - queue.live.size()) - status.held;
  return status;
}

std::vector<std::string> StatusBuilder::warnings() const {
  std::vector<std::string> warnings;
  warn_of_one_copy(members_, warnings);
  if (const auto few = too_few_machines()) warnings.push_back(*few);
  if (const auto lack = copy_watch_.warning()) warnings.push_back(*lack);
  if (const auto lack = copy_watch_.lack_of_room()) warnings.push_back(*lack);
  std::ranges::move(lost_results_.warnings(), std::back_inserter(warnings));
  std::ranges::move(disk_doubts(members_), std::back_inserter(warnings));
  if (const std::string risk = records_.health().warning; !risk.empty()) warnings.push_back(risk);
  std::ranges::move(zone_warnings(members_.members(), records_.health()),
                    std::back_inserter(warnings));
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
  std::vector<const Queue*> queues;
  if (!queue) {
    for (const auto& [name, jobs] : job_table_.queues()) {
      if (may_use(user, name)) queues.push_back(&jobs);
    }
  } else if (job_table_.queues().contains(*queue)) {
    queues.push_back(&job_table_.queues().at(*queue));
  }
  JobId first_live = std::numeric_limits<JobId>::max();
  for (const Queue* jobs : queues) first_live = std::min(first_live, jobs->first_live());
  std::set<JobId> first;
  for (const Queue* jobs : queues) {
    for (auto id = jobs->kept.upper_bound(after); id != jobs->kept.end() && *id < first_live;
         ++id) {
      count_work(100ns);
      if (!jobs->live.contains(*id)) first.insert(*id);
      if (first.size() <= limits::results_per_reply) continue;
      if (first.extract(*first.rbegin()).value() == *id) break;
    }
  }
  jobs::Released list;
  for (const JobId id : first) list.jobs.push_back(summary(job_table_.kept().at(id)));
  if (first.size() == limits::results_per_reply) return list;
  const auto later = [from = std::max(after, first_live)](const std::set<JobId>& ids) {
    const auto count = std::distance(ids.upper_bound(from), ids.end());
    count_work(count * 50ns);
    return count;
  };
  for (const Queue* jobs : queues) list.held += later(jobs->kept) - later(jobs->live);
  if (list.held > 0) list.held_behind = first_live;
  return list;
}

}  // namespace adhex::leader
