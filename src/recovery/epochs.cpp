#include "recovery/epochs.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"
#include "placement/observed.hpp"
#include "placement/planner.hpp"

namespace adhex::recovery {

using placement::LiveJob;

namespace {

// A job is refused once its checks have failed this often.
constexpr int most_unsound_in_a_row = 3;
constexpr int most_unsound = 20;
/// Running out of memory on more nodes than this is the job's own fault.
constexpr std::size_t most_nodes_avoided = 16;

}  // namespace

Epochs::Epochs(Host& host, control::Recorder& recorder, control::Publisher& publisher,
               membership::MemberTable& members, membership::FailureDetector& detector,
               queues::JobTable& job_table)
    : host_(host),
      recorder_(recorder),
      publisher_(publisher),
      members_(members),
      detector_(detector),
      job_table_(job_table) {
  lifetime_.repeat(host, detector.silence() / 6, [this] { tick(); });
}

void Epochs::begin(LiveJob& live, Placement placement, std::vector<Share> shares) {
  ADHEX_CHECK(!live.run.active && shares.size() == placement.nodes.size());
  for (const NodeName& node : placement.nodes) ADHEX_CHECK(members_.answers(node));
  job_table_.begin_epoch(live, std::move(placement), std::move(shares));
  spdlog::info("job {} begins epoch {} on {} nodes, driven by {}", live.id, live.run.epoch,
               live.run.placement.nodes.size(), live.run.placement.nodes.front());
  live.driver_heard = live.placed_at = live.saved_at = host_.now();
  live.assigning.restart(host_.now());
  live.yield.reset();
  live.destination.reset();
  live.waits_for.reset();
  assign(live.id, live.run.epoch);
}

/// An epoch that is still active has recorded no save unless it was started, and its driver's node
/// has not restarted. So any leader may send its assignment again.
void Epochs::assign(JobId id, Epoch epoch) {
  recorder_.then([this, id, epoch] {
    const auto found = job_table_.live().find(id);
    if (found == job_table_.live().end()) return;
    LiveJob& live = found->second;
    if (!live.run.active || live.run.epoch != epoch) return;
    live.age(host_.now());
    const control::RunRecord& run = live.run;
    const NodeName& driver = run.placement.nodes.front();
    publisher_.flush();
    send(host_, driver,
         control::Assign{members_.find(driver)->record.offer.incarnation,
                         {id, epoch, live.job, run.placement, run.shares, live.progress,
                          run.interruptions, run.seconds.value_or(0), members_.single_machine(),
                          detector_.silence(), job_table_.kept().at(id).pause}});
    send_order(live);
  });
}

void Epochs::yield(LiveJob& live, const std::string& cause) {
  spdlog::info("job {} is to give way after its next save: {}", live.id, cause);
  live.yield = cause;
  send_order(live);
}

void Epochs::move_now(LiveJob& live, const std::string& cause) {
  live.yield = cause;
  interrupt(live, cause, {});
}

void Epochs::send_order(const LiveJob& live) {
  const control::Order order{live.id, live.run.epoch, job_table_.kept().at(live.id).stop,
                             live.yield};
  if (!live.run.active || (!order.stop && !order.yield)) return;
  recorder_.then(
      [this, order, driver = live.run.placement.nodes.front()] { send(host_, driver, order); });
}

void Epochs::resume(const LiveJob& live) {
  recorder_.then([this, driver = live.run.placement.nodes.front(),
                  resume = control::Resume{live.id, live.run.epoch, cotangents_of(live.job)}] {
    send(host_, driver, resume);
  });
}

void Epochs::take(LiveJob& live, const control::Paused& paused) {
  if (job_table_.kept().at(live.id).pause == Pause::over) return resume(live);
  job_table_.pause(live, paused.shown);
}

void Epochs::tick() {
  for (auto& [id, live] : job_table_.live()) {
    const Duration silent = host_.now() - live.driver_heard;
    if (!live.run.active || silent < detector_.silence() / 3) continue;
    detector_.suspect_driver(live.run.placement.nodes.front(), silent);
    if (live.assigning.due(host_.now())) assign(id, live.run.epoch);
  }
}

void Epochs::lose(const NodeName& node, const std::string& cause, Duration ago) {
  for (auto& [id, live] : job_table_.live()) {
    const std::vector<NodeName>& nodes = live.run.placement.nodes;
    if (!live.run.active || std::ranges::find(nodes, node) == nodes.end()) continue;
    // Nodes often fail together. The next epoch begins once each of the others has answered.
    for (const NodeName& other : nodes) {
      if (other != node) detector_.suspect(other, {});
    }
    live.lost_node = node;
    interrupt(live, cause, ago);
  }
}

void Epochs::lose_link(const membership::Link& link) {
  for (auto& [id, live] : job_table_.live()) {
    const auto has = [&nodes = live.run.placement.nodes](const NodeName& node) {
      return std::ranges::count(nodes, node) > 0;
    };
    if (!live.run.active || !has(link.first) || !has(link.second)) continue;
    interrupt(live, fmt::format("{} and {} can't reach each other", link.first, link.second),
              detector_.silence());
  }
}

void Epochs::welcome_back(const NodeName& node, Duration marked_down_ago) {
  detector_.reconsider(marked_down_ago);
  const bool starves = std::ranges::any_of(job_table_.live(), [&](const auto& entry) {
    // Nodes that were lost together are one fault.
    const auto& faults = entry.second.run.interruptions;
    return entry.second.lost_node == node && faults.size() > 1 &&
           faults.front().seconds_ago - faults.back().seconds_ago >
               1.5 * seconds(detector_.least_silence());
  });
  if (starves) detector_.outlast(marked_down_ago + detector_.silence());
}

void Epochs::interrupt(LiveJob& live, const std::string& cause, Duration ago) {
  spdlog::warn("job {} ends epoch {}: {}", live.id, live.run.epoch, cause);
  job_table_.end_epoch(live,
                       {.cause = cause, .standing = live.standing, .seconds_ago = seconds(ago)});
  live.standing.effort = {};
  live.standing.cell_steps_left.reset();
}

void Epochs::receive(const NodeName& from, const control::Report& report) {
  const auto found = job_table_.live().find(report.job);
  const bool is_live = found != job_table_.live().end();
  const bool current =
      is_live && found->second.run.active && found->second.run.epoch == report.epoch;
  if (!current && !(is_live && planted("missing-epoch-check"))) {
    recorder_.then(
        [this, from, notice = job_table_.notice(report.job)] { send(host_, from, notice); });
    return;
  }
  LiveJob& live = found->second;
  hear(live, report.standing);
  if (report.seconds) live.run.seconds = report.seconds;
  job_table_.learn(live, report.awake);
  std::visit(Overloaded{
                 [&](const control::NoCall&) { send_order(live); },
                 [&](const Progress& progress) { take(live, from, progress); },
                 [&](const Outcome& outcome) { job_table_.finish(report.job, outcome); },
                 [&](const control::GiveUp& end) {
                   job_table_.drop(report.job, JobState::refused, end.reason);
                 },
                 [&](const Trouble& trouble) { take(live, trouble); },
                 [&](const control::Paused& paused) { take(live, paused); },
             },
             report.call);
}

void Epochs::hear(LiveJob& live, const Standing& standing) {
  live.driver_heard = host_.now();
  live.assigning.restart(host_.now());
  live.standing = standing;
  live.age(host_.now());
  if (!live.run.seconds && standing.position.phase != Phase::loading) live.run.seconds = 0;
  // At first, rates are low from page faults.
  if (host_.now() - live.placed_at >= 2s) detector_.measure(rates_of(live, members_));
}

/// A repeat of an earlier save must not replace a later one, whose notice may have freed its
/// pieces.
void Epochs::take(LiveJob& live, const NodeName& from, const Progress& progress) {
  const bool repeat = live.progress && live.progress->epoch == progress.epoch &&
                      live.progress->save >= progress.save;
  if (!repeat) {
    live.troubles_in_a_row = 0;
    if (!job_table_.save(live, progress)) return;
  } else {
    detector_.suspect(from, {});  // It may be unable to hear the answer.
  }
  recorder_.then(
      [this, from, recorded = control::Recorded{live.id, progress.epoch, progress.save}] {
        send(host_, from, recorded);
      });
}

/// Returns whether the node is to blame, and not the job.
bool Epochs::avoid(LiveJob& live, const NodeName& node) {
  const membership::MemberEntry* member = members_.find(node);
  if (member != nullptr && member->has(Defect::Kind::memory)) return true;
  live.avoiding = true;
  return live.out_of_memory_on.size() < most_nodes_avoided &&
         live.out_of_memory_on.insert(node).second;
}

void Epochs::take(LiveJob& live, const Trouble& trouble) {
  const bool excused = trouble.out_of_memory && avoid(live, *trouble.out_of_memory);
  if (trouble.unsound && !excused) {
    ++live.run.unsound;
    if (++live.run.unsound_in_a_row >= most_unsound_in_a_row || live.run.unsound >= most_unsound) {
      const std::string reason =
          fmt::format("it failed {} times; the last time: {}", live.run.unsound, trouble.cause);
      job_table_.drop(live.id, JobState::refused, reason);
      return;
    }
  }
  for (const Trouble::Silence& silence : trouble.silences) detector_.suspect(silence);
  // A trouble that no new epoch cures must not keep the cluster busy with new epochs.
  const int excess = std::clamp(++live.troubles_in_a_row - 2, 0, 10);
  live.not_before = host_.now() + excess * 300ms;
  if (trouble.out_of_memory && !excused) live.not_before += 1s;  // For the node's self-check.
  interrupt(live, trouble.cause, trouble.silences.empty() ? Duration{} : detector_.silence());
}

}  // namespace adhex::recovery
