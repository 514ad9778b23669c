#include "leader/call_handler.hpp"

#include <algorithm>
#include <utility>

#include "base/fingerprint.hpp"
#include "control/source.hpp"
#include "placement/placer.hpp"
#include "protocol/footprint.hpp"
#include "protocol/limits.hpp"
#include "protocol/upgrade.hpp"
#include "protocol/work_meter.hpp"
#include "queues/disk_claims.hpp"
#include "queues/queues.hpp"

namespace adhex::leader {

using control::checksum_of;
using control::JobRecord;
using control::ResultRecord;

namespace {

constexpr Duration longest_unread = 2s;

std::vector<Hash> inputs_of(const Job& job) {
  std::set<Hash> contents;
  for (const auto& [name, pieces] : job.inputs) {
    count_work(pieces.size() * 200ns);
    contents.insert(pieces.begin(), pieces.end());
  }
  return {contents.begin(), contents.end()};
}

jobs::Result preview_of(const JobSummary& summary, const placement::LiveJob& live, JobSeal seal) {
  std::optional<Outcome> preview = live.preview();
  if (!preview) fail("job {} has no finished iteration to preview", live.id);
  return {summary, live.job, std::move(*preview), true, seal};
}

/// An operator needs these most while nothing can be saved.
bool is_about_members(const jobs::Request& request) {
  return std::holds_alternative<jobs::GetView>(request) ||
         std::holds_alternative<jobs::GetCluster>(request) ||
         std::holds_alternative<jobs::ChangeNode>(request);
}

}  // namespace

CallHandler::CallHandler(Parts parts)
    : context_(parts),
      attendance_(parts.host, parts.job_table),
      backlog_(parts.host),
      wake_(parts.host, [this] {
        for (const auto& [ticket, open] : open_) attempt(ticket);
      }) {}

/// A call that has waited long is dropped, or a busy leader would answer only callers who have
/// given up. Its node repeats it while the caller waits.
void CallHandler::receive(const NodeName& from, const control::Call& call) {
  const Ticket ticket{from, call.id};
  if (open_.contains(ticket) || !unread_.insert(ticket).second) return;
  const auto step = [this, ticket, call, came = context_.host.now()] {
    unread_.erase(ticket);
    if (context_.host.now() - came < longest_unread) read(ticket, call);
  };
  backlog_.add(step, call.user);
}

void CallHandler::read(const Ticket& ticket, const control::Call& call) {
  Open& open = open_[ticket] = {ticket, {call.user, call.is_operator}};
  attempt_now(ticket, [&](Open& /*open*/) {
    count_coding(call.request);
    open.request = jobs::decode_request(call.request);
    open.is_large = call.request.size() > control::part_bytes;
    if (auto* submit = std::get_if<jobs::Submit>(&open.request)) {
      submit->job.owner = open.user.owner();
      open.job_fingerprint = fingerprint(submit->job);
    }
    open.patient = jobs::patience_of(open.request) > Duration{};
    return serve(open);
  });
  if (!open.patient) return;
  context_.host.after(jobs::patience_of(open.request), lifetime_.bind([this, ticket] {
    if (open_.contains(ticket)) open_.at(ticket).patient = false;
    attempt(ticket);
  }));
}

CallHandler::Served CallHandler::serve(Open& open) {
  open.due = false;
  if (open.busy) return std::nullopt;
  if (context_.cluster_archive && !is_about_members(open.request)) {
    if (auto obstacle = context_.cluster_archive->obstacle()) return jobs::Unavailable{*obstacle};
  }
  return std::visit([&](const auto& call) { return serve(open, call); }, open.request);
}

void CallHandler::attempt(const Ticket& ticket) {
  const auto open = open_.find(ticket);
  if (open == open_.end() || open->second.busy || std::exchange(open->second.due, true)) return;
  attempt(ticket, [this](Open& open) { return serve(open); });
}

void CallHandler::attempt(const Ticket& ticket, Step step) {
  const auto open = open_.find(ticket);
  if (open == open_.end()) return;
  backlog_.add([this, ticket, step = std::move(step)] { attempt_now(ticket, step); },
               open->second.user.name);
}

void CallHandler::attempt_now(const Ticket& ticket, const Step& step) {
  const auto open = open_.find(ticket);
  if (open == open_.end()) return;
  Served reply;
  try {
    reply = step(open->second);
  } catch (const Failure& failure) {
    reply = jobs::Rejected{failure.kind(), failure.what()};
  }
  if (!reply) return;
  open->second.busy = true;
  const Bytes bytes = jobs::encode_reply(*reply);
  count_coding(bytes);
  count_work(50us);  // To send it.
  const auto answer = [this, ticket, bytes] {
    open_.erase(ticket);
    send(context_.host, ticket.first, control::Answer{ticket.second, bytes});
  };
  if (is_about_members(open->second.request)) return context_.recorder.then_in_any_zone(answer);
  context_.recorder.then(answer);
}

JobSeal CallHandler::seal_of(const JobRecord& record) const {
  const std::string text =
      fmt::format("{} {} {}", context_.publisher.life().id, record.summary.user, record.token);
  return checksum(text).low | 1;
}

const JobRecord& CallHandler::readable(const User& user, JobId id, JobSeal seal) const {
  const auto record = context_.job_table.kept().find(id);
  if (record == context_.job_table.kept().end()) {
    if (context_.job_table.forgotten().contains(id)) {
      if (context_.job_table.forgotten().recorded().is_in_gap(id)) {
        bad_input(
            "there is no job {}: that id was skipped at a restart. If a job had it, the cluster "
            "restarted on disks from before that job",
            id);
      }
      bad_input("job {} has been removed, or never was: the records were set back to before it",
                id);
    }
    if (id > 0 && id <= context_.job_table.last_id()) bad_input("job {} has been removed", id);
    bad_input("there is no job {}", id);
  }
  if (seal != 0 && seal != seal_of(record->second)) {
    bad_input(
        "job {} is gone, and another job has its id: the cluster was made afresh, or its records "
        "were set back",
        id);
  }
  if (!queues::may_use(user, record->second.summary.queue)) {
    bad_input("job {} is in a queue that is not {}'s", id, user.name);
  }
  return record->second;
}

const placement::LiveJob* CallHandler::paused(JobId id) const {
  const auto live = context_.job_table.live().find(id);
  return live != context_.job_table.live().end() && live->second.paused() ? &live->second : nullptr;
}

CallHandler::Served CallHandler::load_result(
    Open& open, JobId id, std::function<jobs::Reply(const ResultRecord&)> make_reply) {
  open.busy = true;
  auto loaded = [this, ticket = open.ticket,
                 make_reply = std::move(make_reply)](const queues::ResultReader::Loaded& found) {
    attempt(ticket, [found, make_reply](Open& /*open*/) -> Served {
      if (found.unreadable) fail("{}", *found.unreadable);
      if (!found.result) return jobs::Unavailable{"the result's record is out of reach"};
      return make_reply(*found.result);
    });
  };
  context_.results.load(id, lifetime_.bind(std::move(loaded)));
  return std::nullopt;
}

/// The view is the published one, so that the nodes get it before the client does.
CallHandler::Served CallHandler::serve(Open& open, const jobs::GetView& call) {
  if (open.patient && context_.members.count(Member::State::up) < call.nodes_up)
    return std::nullopt;
  open.busy = true;
  context_.recorder.then_in_any_zone([this, ticket = open.ticket] {
    context_.publisher.flush();
    attempt(ticket, [this](Open& /*open*/) {
      View view = context_.state.view();
      view.last_job = context_.job_table.last_id();
      return view;
    });
  });
  return std::nullopt;
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::Submit& call) {
  if (call.token.empty() || call.token.size() > limits::name_length) {
    bad_input("a submission needs a token of 1 to {} bytes", limits::name_length);
  }
  queues::resolve_queue(open.user, call.queue);
  if (const JobRecord* made = context_.job_table.find(open.user.name, call.token))
    return repeat(open, *made);
  validate(call.job);
  archive::Archiver::check(open.user, call.tie);
  if (const auto few = context_.status_builder.too_few_machines()) return jobs::Unavailable{*few};
  if (const auto& archive = context_.cluster_archive) {
    if (const auto obstacle = archive->obstacle_to_new_job()) return jobs::Unavailable{*obstacle};
  }
  if (call.tie.resumes == 0) check_fits(call.job);
  if (call.job.inputs.empty()) return take_once_written(open, {});
  open.busy = true;
  context_.services.find_inputs(
      call.job.owner, inputs_of(call.job),
      lifetime_.bind([this, ticket = open.ticket](std::vector<Hash> missing) {
        attempt(ticket, [this, missing = std::move(missing)](Open& open) {
          return take_once_written(open, missing);
        });
      }));
  return std::nullopt;
}

/// Nodes that are down count. The scheduler judges a job that comes before all nodes have, and one
/// whose model no node has.
void CallHandler::check_fits(const Job& job) const {
  const membership::MemberTable& members = context_.members;
  if (members.nodes().size() < context_.settings.expected_nodes || members.is_growing()) return;
  const placement::Occupancy idle(members, context_.host.name());
  if (idle.candidates(job, placement::Occupancy::Scope::empty).empty()) return;
  // To guess when its tiles are awake takes time, and can only help it.
  if (!never_fits(job, placement::demand_of(job, {}), idle)) return;
  if (const auto never = never_fits(job, placement::demand_of(job), idle))
    bad_input("the job can't run, since {}", *never);
}

/// An older release's checksum covers more, so the job itself is compared too, where it is kept.
/// That release may also have made another job of the same file.
CallHandler::Served CallHandler::repeat(Open& open, const JobRecord& made) {
  const Job& sent = std::get<jobs::Submit>(open.request).job;
  if (made.is_known_as(sent)) return take(open, {});
  const auto compare = [this, &open, &sent](const Job& stored) -> jobs::Reply {
    const bool earlier = stored.problem.upgraded || is_outdated(stored);
    if (earlier && layout_of(stored) != layout_of(sent))
      return jobs::Submitted{.earlier = layout_of(stored)};
    return take(open, {},
                earlier ? control::compare_sources(stored, sent) == control::Likeness::same
                        : checksum_of(stored) == checksum_of(sent));
  };
  const JobId id = made.summary.id;
  if (context_.specs.awaits(id)) return std::nullopt;
  if (!has_ended(made.summary.state)) return compare(context_.job_table.live().at(id).job);
  if (!made.has_result_record()) {
    // Another release's checksum shows nothing, and no result can be mistaken for this job's.
    return take(open, {},
                made.numerics < numerics_version && made.summary.kind == sent.kind &&
                    std::cmp_equal(made.beats, sent.problem.beats.size()));
  }
  return load_result(open, id, [=](const ResultRecord& result) { return compare(result.job); });
}

/// The job whose place the call takes, now or in an earlier try. Null if it must be a new job.
const JobRecord* CallHandler::resume(const User& user, const jobs::Submit& call) {
  queues::JobTable& job_table = context_.job_table;
  const auto found = job_table.kept().find(call.tie.resumes);
  if (found == job_table.kept().end() || found->second.summary.user != user.name) return nullptr;
  const JobRecord& record = found->second;
  if (call.tie.seal != 0 && call.tie.seal != seal_of(record)) return nullptr;
  if (record.pause == Pause::over)
    return record.checksum == checksum_of(call.job) ? &record : nullptr;
  const auto live = job_table.live().find(record.summary.id);
  if (live == job_table.live().end() || !job_table.resume(live->second, call.job)) return nullptr;
  attendance_.hear(record.summary.id);
  context_.epochs.resume(live->second);
  return &record;
}

/// Jobs before it may wait for the caller of one that can pause.
jobs::Reply CallHandler::ask_for_inputs(const jobs::Submit& call, const std::string& queue,
                                        std::vector<Hash> missing) {
  const bool heeds_queue = !call.tie.pauses && call.tie.resumes == 0;
  if (heeds_queue && context_.specs.awaits_any_of(queue, context_.job_table.last_id()))
    return jobs::Unavailable{"the new leader is still reading the jobs of this queue"};
  const placement::Occupancy idle(context_.members, context_.host.name());
  const auto heeded = heeds_queue ? std::optional(queue) : std::nullopt;
  if (auto wait = queues::admit_inputs(context_.job_table, call.job, heeded, missing, idle))
    return jobs::Unavailable{std::move(*wait)};
  return jobs::Submitted{.missing = std::move(missing)};
}

/// The call is then served from its start, since much may change while the parts are written.
CallHandler::Served CallHandler::take_once_written(Open& open, std::vector<Hash> missing) {
  const auto& call = std::get<jobs::Submit>(open.request);
  const bool is_new =
      missing.empty() && context_.job_table.find(open.user.name, call.token) == nullptr;
  if (is_new && open.is_large && !(open.ahead && open.ahead->is_ready)) {
    const auto again = lifetime_.bind([this, ticket = open.ticket] {
      if (open_.contains(ticket)) open_.at(ticket).busy = false;
      attempt(ticket);
    });
    open.ahead = context_.job_table.write_ahead(open.user.name, call.job, call.tie, again);
    open.busy = true;
    if (open.ahead) return std::nullopt;
  }
  return take(open, std::move(missing));
}

/// A retry may have made the job while this call's inputs were looked for.
jobs::Reply CallHandler::take(const Open& open, std::vector<Hash> missing, bool same_job) {
  const auto& call = std::get<jobs::Submit>(open.request);
  // The client then sends it again.
  if (fingerprint(call.job) != open.job_fingerprint) return jobs::Unavailable{changed_job_message};
  // A repeat confirms the job too, and its first answer may never have come.
  if (const auto few = context_.status_builder.too_few_machines()) return jobs::Unavailable{*few};
  const std::string queue = queues::resolve_queue(open.user, call.queue);
  const JobRecord* record = context_.job_table.find(open.user.name, call.token);
  if (record == nullptr) {
    const JobId removed = context_.job_table.removed_with({open.user.name, call.token});
    if (removed > call.after.value_or(0)) {
      if (!call.after)
        bad_input("the key was used for job {}, which has just been removed", removed);
      return jobs::Submitted{.removed = removed};
    }
    if (call.since && !context_.job_table.knows_tokens_after(*call.since))
      return jobs::Submitted{.since = context_.job_table.last_id()};
    if (!missing.empty()) return ask_for_inputs(call, queue, std::move(missing));
    record = resume(open.user, call);
    if (record == nullptr) {
      record = &context_.job_table.add(open.user.name, call.token, queue, call.job, call.tie);
      context_.archiver.adopt(record->summary.id);
    }
    context_.named_inputs.add(call.job);
    queues::FreshBytes& fresh = context_.job_table.fresh_bytes();
    fresh.add(fresh.end_upload(call.job));
  } else if (!(same_job || record->is_known_as(call.job)) || record->summary.queue != queue) {
    bad_input("the key was used for job {}, which is another job or in another queue",
              record->summary.id);
  } else {
    context_.job_table.accept(record->summary.id, call.job.accepted);
  }
  return jobs::Submitted{.id = record->summary.id,
                         .queue = record->summary.queue,
                         .saved = context_.status_builder.saves(),
                         .seal = seal_of(*record)};
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::Status& call) {
  const JobRecord& record = readable(open.user, call.id, call.seal);
  if (call.patience > Duration{}) attendance_.hear(call.id);
  const bool awaited =
      context_.job_table.released(record.summary) || (call.or_paused && paused(call.id) != nullptr);
  if (open.patient && !awaited) return std::nullopt;
  if (call.look && record.summary.state == JobState::done && !std::exchange(open.looked, true)) {
    open.busy = true;
    context_.lost_results.look_at(call.id, lifetime_.bind([this, ticket = open.ticket] {
      if (open_.contains(ticket)) open_.at(ticket).busy = false;
      attempt(ticket);
    }));
    return std::nullopt;
  }
  JobStatus status = context_.status_builder.job(record);
  if (context_.cluster_archive) context_.cluster_archive->describe(status);
  status.seal = seal_of(record);
  status.has_outcome = record.has_outcome();
  const bool has_story = record.summary.kind == JobKind::fit || record.epoch > 1;
  if (!status.has_outcome || !has_story) return status;
  return load_result(open, call.id, [status](const ResultRecord& result) mutable {
    status.history = result.outcome.history;
    status.recoveries = result.outcome.recoveries;
    return status;
  });
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::GetCluster& /*call*/) const {
  if (context_.cluster_archive && context_.cluster_archive->awaits_first_look())
    return jobs::Unavailable{"the leader is still reading the archive"};
  ClusterStatus status = context_.status_builder.cluster(open.user);
  if (context_.cluster_archive) context_.cluster_archive->describe(status);
  return status;
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::GetResult& call) {
  const JobRecord& record = readable(open.user, call.id, call.seal);
  const JobSummary summary = record.summary;
  const JobSeal seal = seal_of(record);
  if (const placement::LiveJob* live = call.paused ? paused(call.id) : nullptr) {
    return jobs::Result{summary, live->job, *live->paused(), false, seal};
  }
  const bool released = context_.job_table.released(summary);
  if (!released && !(call.preview && summary.kind == JobKind::fit)) {
    fail("job {} is not released yet", call.id);
  }
  if (!has_ended(summary.state))
    return preview_of(summary, context_.job_table.live().at(call.id), seal);
  const bool done = summary.state == JobState::done;
  if (!done && !(call.preview && !record.outputs.empty())) {
    refuse("job {} was {}: {}", call.id, name_of(summary.state), summary.reason);
  }
  return load_result(open, call.id,
                     [this, summary, seal, preview = !released || !done,
                      accepted = record.accepted](ResultRecord result) {
                       if (accepted) result.job.accepted = *accepted;
                       result.outcome.saved &= !context_.records.health().lone;
                       return jobs::Result{summary, std::move(result.job),
                                           std::move(result.outcome), preview, seal};
                     });
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::ListResults& call) const {
  std::optional<std::string> queue;
  if (call.queue) queue = queues::resolve_queue(open.user, *call.queue);
  const std::uint64_t life = context_.publisher.life().id;
  if (call.life != 0 && call.life != life)
    fail("the cluster was made afresh, so its ids begin again");
  jobs::Released list = context_.status_builder.released(open.user, queue, call.after);
  if (open.patient && list.jobs.empty()) return std::nullopt;
  list.life = life;
  return list;
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::ChangeJob& call) {
  using Action = jobs::ChangeJob::Action;
  queues::JobTable& job_table = context_.job_table;
  const bool removed =
      call.id > 0 && call.id <= job_table.last_id() && !job_table.kept().contains(call.id);
  const queues::Forgotten& forgotten = job_table.forgotten();
  const bool was_a_job =
      !forgotten.is_only_skipped(call.id) || forgotten.recorded().revived.contains(call.id);
  if (removed && call.action == Action::remove && was_a_job) {
    if (!forgotten.contains(call.id)) return JobSummary{call.id};
    if (!open.user.is_operator || call.seal != 0) {
      bad_input("only the operator can remove a forgotten job, by its id");
    }
    job_table.remove_forgotten(call.id);
    return JobSummary{call.id};
  }
  const JobRecord& record = readable(open.user, call.id, call.seal);
  const JobSummary summary = record.summary;
  if (!open.user.is_operator && summary.user != open.user.name) {
    bad_input("job {} is {}'s, and only they or the operator can change it", call.id, summary.user);
  }
  if (call.action == Action::remove) {
    if (!job_table.released(summary))
      bad_input("job {} is not released, so it can't be removed", call.id);
    if (context_.cluster_archive) context_.cluster_archive->note_removal(record);
    job_table.remove(call.id);
    return summary;
  }
  if (call.action == Action::stop && summary.kind != JobKind::fit) {
    bad_input("job {} is no fit, so it has no iteration to stop at; cancel it instead", call.id);
  }
  if (context_.specs.awaits(call.id)) return std::nullopt;
  if (!has_ended(summary.state) && call.action == Action::stop) {
    job_table.ask_to_stop(call.id);
    context_.epochs.send_order(job_table.live().at(call.id));
  } else if (!has_ended(summary.state) && call.action == Action::cancel) {
    job_table.drop(call.id, JobState::cancelled, open.user.name + " asked for it");
  } else if (!has_ended(summary.state) && call.action == Action::park) {
    context_.archiver.job(call.id).park();
  } else if (!has_ended(summary.state) && call.action == Action::begin_archiving) {
    context_.archiver.job(call.id).begin();
  }
  return context_.status_builder.summary(record);
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::ChangeNode& call) {
  if (!open.user.is_operator) bad_input("only the operator can drain or forget a node");
  context_.members.change(call, context_.records.health().replaced.contains(call.node));
  return jobs::Done{};
}

CallHandler::Served CallHandler::serve(Open& open, const jobs::RecallPieces& call) {
  readable(open.user, call.id, 0);
  if (!context_.cluster_archive) return jobs::Done{};
  open.busy = true;
  const auto answer = [this, ticket = open.ticket](const std::optional<ArchiveError>& error) {
    attempt(ticket, [error](Open& /*open*/) -> Served {
      if (error) return jobs::Unavailable{error->reason};
      return jobs::Done{};
    });
  };
  context_.cluster_archive->recall(call.id, lifetime_.bind(answer));
  return std::nullopt;
}

CallHandler::Served CallHandler::serve(Open& /*open*/, const jobs::BorrowRoom& call) {
  const placement::Occupancy idle(context_.members, context_.host.name());
  return jobs::RoomLent{!context_.status_builder.too_few_machines() &&
                        queues::lend_room(context_.job_table, call.bytes, idle)};
}

}  // namespace adhex::leader
