#include "recovery/epochs.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"
#include "placement/disk_room.hpp"
#include "placement/observed.hpp"
#include "placement/planner.hpp"
#include "protocol/branches.hpp"
#include "protocol/crowd.hpp"
#include "queues/disk_claims.hpp"
#include "recovery/failed_checks.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::recovery {

using placement::LiveJob;
using placement::Move;
using RoomForSteps = placement::Contact::RoomForSteps;

namespace {

/// A job is refused once it has hung, crashed or run out of memory this often with no save between.
constexpr int most_unsound_in_a_row = 3;
/// Or once it has failed this often in all, failed checks included, on nodes that it can't leave.
constexpr int most_unsound = 20;
/// Running out of memory on more nodes than this is the job's own fault.
constexpr std::size_t most_nodes_excused = 16;
constexpr std::size_t most_nodes_avoided = 64;
/// A node says that it is stuck for two limits of silence after a write has found no holder.
constexpr int limits_for_fresh_word = 3;
/// If more nodes than this are stuck in turn, it is not they who are at fault.
constexpr std::size_t most_moves_when_stuck = 3;
/// So many limits of silence show that a link loses long messages, though it passes probes.
constexpr int limits_until_lost = 15;
/// Within so many, the new driver of a stranded job says whether the piece is still lost.
constexpr int limits_until_missed = 5;
// How long a result waits for a piece that is on no sound disk: if every member says that it has
// none, and if one that is silent, fails or is still listing its disk may have it.
constexpr Duration wait_for_lost_piece = 3s;
constexpr Duration wait_for_unsure_members = 30s;

/// Left to itself, the first order would wait for a cold path at each level of the job's tree.
void open_tree(Host& host, const Placement& placement) {
  if (!crowd::is_large(placement.nodes.size())) return;
  for (std::size_t place = 0; place < placement.nodes.size(); ++place) {
    const control::Meet meet{children_of(placement, place)};
    if (!meet.nodes.empty()) send(host, placement.nodes[place], meet);
  }
}

/// A record that only makes room may have the number of the last.
bool follows(const Progress& next, const Progress& last) {
  if (next.epoch != last.epoch || next.save > last.save) return true;
  return next.save == last.save && !next.holds_last &&
         saves::needs_of(next).size() < saves::needs_of(last).size();
}

/// A driver that misses a piece knows only its own save to cut down. The one that is shown may be
/// whole, and further on than what is left.
std::optional<Progress> shown_in_place_of(const Progress& fallback, const LiveJob& live) {
  const Progress* shown = fallback.holds_last ? live.shown_save_beyond(fallback.position) : nullptr;
  if (shown == nullptr || !saves::comes_before(shown->position, live.progress.value().position))
    return std::nullopt;
  Progress save = *shown;
  save.epoch = fallback.epoch;
  save.save = fallback.save;
  save.recoveries = fallback.recoveries;
  save.holds_last = true;
  return save;
}

bool is_set_aside(const LiveJob& live) {
  return !live.run.active && live.standing.lack == Lack::stranded;
}

}  // namespace

Epochs::Epochs(Host& host, control::Recorder& recorder, control::Publisher& publisher,
               membership::MemberTable& members, SecondCopies& second_copies,
               membership::FailureDetector& detector, queues::JobTable& job_table,
               const timeline::Copies& timelines, bool temporary)
    : host_(host),
      recorder_(recorder),
      publisher_(publisher),
      members_(members),
      second_copies_(second_copies),
      detector_(detector),
      job_table_(job_table),
      timelines_(timelines),
      temporary_(temporary) {
  lifetime_.repeat(host, detector.silence() / 6, [this] { tick(); });
}

void Epochs::begin(LiveJob& live, Placement placement, std::vector<Share> shares) {
  for (const NodeName& node : placement.nodes) ADHEX_CHECK(members_.answers(node));
  forget_suspects_in(placement, members_, live.run.failed_checks);
  job_table_.begin_epoch(live, std::move(placement), std::move(shares));
  spdlog::info("job {} begins epoch {} on {} nodes, driven by {}", live.id, live.run.epoch,
               live.run.placement.nodes.size(), live.run.placement.nodes.front());
  open_tree(host_, live.run.placement);
  second_copies_.begin_epoch(live);
  if (queues::has_room_for_steps(job_table_, live, {members_, host_.name()}))
    live.contact.room_for_steps = RoomForSteps::from_the_start;
  assign(live.id, live.run.epoch);
}

/// An epoch that is still active has recorded no save unless it was started, and its driver's node
/// has not restarted. So any leader may send its assignment again.
void Epochs::assign(JobId id, Epoch epoch) {
  recorder_.then([this, id, epoch] {
    const auto found = job_table_.live().find(id);
    if (found == job_table_.live().end()) return;
    LiveJob& live = found->second;
    if (!live.run.active || live.run.epoch != epoch ||
        host_.now() < live.contact.assignment_arrived)
      return;
    if (!job_table_.check_job(live)) return;
    live.age(host_.now());
    const control::RunRecord& run = live.run;
    const NodeName& driver = run.placement.nodes.front();
    const bool set_back = run.skipped >= (live.progress ? live.progress->epoch : 1);
    const std::optional<ArchiveUse>& archive = job_table_.kept().at(id).archive;
    publisher_.flush();
    const Duration transfer = send_large(
        host_, driver,
        control::Assign{
            members_.find(driver)->record.offer.incarnation,
            {id, epoch, live.job, run.placement, run.shares, live.progress, run.interruptions,
             run.seconds.value_or(0), members_.single_machine(), detector_.silence(),
             job_table_.kept().at(id).pause, temporary_, run.waited_for_holders.value_or(0),
             set_back, job_table_.forgotten().was_removed(id),
             archive && archive->keeps_everything() ? std::optional(archive->period) : std::nullopt,
             timelines_.of(id), live.contact.room_for_steps == RoomForSteps::awaited}});
    live.contact.assignment_arrived = host_.now() + transfer;
    if (!live.contact.overdue_since) live.contact.overdue_since = host_.now() + 4 * transfer;
    send_order(live);
  });
}

void Epochs::yield(LiveJob& live, const std::string& cause, std::optional<Placement> destination) {
  ADHEX_CHECK(live.can_yield());
  spdlog::info("job {} is to give way after its next save: {}", live.id, cause);
  live.move = {Move::Step::ordered, cause, std::move(destination)};
  send_order(live);
}

void Epochs::force(LiveJob& live, const std::string& cause, Duration within,
                   std::optional<Placement> destination) {
  ADHEX_CHECK(live.can_be_forced());
  spdlog::info("job {} is to give way within {:.0f} s: {}", live.id, seconds(within), cause);
  live.move = {Move::Step::ordered, cause, std::move(destination), host_.now() + within};
  send_order(live);
}

void Epochs::start_saving(LiveJob& live) {
  ADHEX_CHECK(live.run.active && !live.move.is_ordered());
  live.move.step = Move::Step::to_save;
  send_order(live);
}

void Epochs::move_now(LiveJob& live, const std::string& cause, Placement destination) {
  ADHEX_CHECK(live.can_yield());
  live.move = {Move::Step::ordered, cause, std::move(destination)};
  interrupt(live, cause, {});
}

void Epochs::set_aside(LiveJob& live) {
  interrupt(live, "it gave way to other jobs while it lacked a piece", {});
  live.standing.lack = Lack::stranded;
  second_copies_.forget(live.id);
}

/// For a job that has no driver to do so.
void Epochs::look_for_lost_copy(LiveJob& live) {
  if (!is_set_aside(live)) return;
  if (!second_copies_.are_known(live, irreplaceable_items(live))) return;
  live.standing.lack = Lack::none;
  live.standing.note.clear();
}

void Epochs::return_to(LiveJob& live, const Progress& save) {
  if (live.run.active) interrupt(live, "the pieces of its furthest save are back", {});
  job_table_.return_to(live, save);
}

/// Repair can't bring that back, but the job's blocks may still have it in memory.
bool Epochs::has_lost_an_item(const LiveJob& live) const {
  const std::optional<SecondCopies::Lack> lack = second_copies_.lack(live.id);
  return live.run.shown && lack && lack->none_since && !lack->of_input;
}

void Epochs::send_order(const LiveJob& live) {
  std::optional<Duration> within;
  if (live.move.deadline) within = std::max(*live.move.deadline - host_.now(), Duration());
  const control::Order order{live.id,
                             live.run.epoch,
                             job_table_.kept().at(live.id).stop,
                             live.move.is_ordered() ? std::optional(live.move.cause) : std::nullopt,
                             has_lost_an_item(live),
                             live.move.step == Move::Step::to_save,
                             live.contact.room_for_steps == RoomForSteps::found,
                             within};
  if (!live.run.active) return;
  const auto tell = [this, order, driver = live.run.placement.nodes.front()] {
    send(host_, driver, order);
  };
  if (order.stop || order.yield || order.start_saving) return recorder_.then(tell);
  if (order.rewrite || order.allow_steps) tell();  // These do no harm even from a deposed leader.
}

void Epochs::resume(const LiveJob& live) {
  if (!live.run.active) return;
  recorder_.then([this, driver = live.run.placement.nodes.front(),
                  resume = control::Resume{live.id, live.run.epoch, cotangents_of(live.job)}] {
    send(host_, driver, resume);
  });
}

void Epochs::take(LiveJob& live, const control::Paused& paused) {
  if (job_table_.kept().at(live.id).pause == Pause::over) return resume(live);
  job_table_.pause(live, paused.shown);
}

void Epochs::look_for_room_for_steps() {
  std::optional<placement::Occupancy> idle;
  for (LiveJob& live : job_table_.started()) {
    if (!live.run.active || live.contact.room_for_steps != RoomForSteps::awaited) continue;
    if (!idle) idle.emplace(members_, host_.name());
    if (queues::has_room_for_steps(job_table_, live, *idle))
      live.contact.room_for_steps = RoomForSteps::found;
  }
}

void Epochs::tick() {
  look_for_room_for_steps();
  second_copies_.keep_only(job_table_.live());
  for (const LiveJob& live : job_table_.started()) show_if_copied(live.id);
  for (LiveJob& live : job_table_.started()) {
    if (!planted("missing-epoch-check")) live.check();
    if (live.run.active && live.contact.overdue_since &&
        host_.now() - *live.contact.overdue_since > limits_until_lost * detector_.silence()) {
      leave(live, live.run.placement.nodes.front(), "and the leader lose their long messages");
    }
    look_for_lost_copy(live);
    if (has_lost_an_item(live)) send_order(live);
    job_table_.record_shown_save(live);
    const Duration silent = host_.now() - live.contact.heard;
    if (!live.run.active || silent < detector_.silence() / 3) continue;
    detector_.suspect_driver(live.run.placement.nodes.front(), silent);
    if (live.contact.assigning.due(host_.now())) assign(live.id, live.run.epoch);
  }
}

void Epochs::lose(const NodeName& node, const std::string& cause, Duration ago) {
  for (LiveJob& live : job_table_.started()) {
    const std::vector<NodeName>& nodes = live.run.placement.nodes;
    if (!live.run.active || std::ranges::find(nodes, node) == nodes.end()) continue;
    // Nodes often fail together. The next epoch begins once each of the others has answered.
    for (const NodeName& other : nodes) {
      if (other != node) detector_.suspect(other, {});
    }
    live.troubles.lost_node = node;
    interrupt(live, cause, ago);
  }
}

void Epochs::lose_link(const membership::Link& link) {
  for (LiveJob& live : job_table_.started()) {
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
  const bool starves = std::ranges::any_of(job_table_.started(), [&](const LiveJob& live) {
    // Nodes that were lost together are one fault.
    const auto& faults = live.run.interruptions;
    return live.troubles.lost_node == node && faults.size() > 1 &&
           faults.front().seconds_ago - faults.back().seconds_ago >
               1.5 * seconds(detector_.least_silence());
  });
  if (starves) detector_.outlast(marked_down_ago + detector_.silence());
}

/// The node is blamed first, and is avoided. Nodes of one machine may crash together for one cause.
void Epochs::note_crash(const NodeName& node, JobId job) {
  spdlog::error("{} crashed in the code of job {}", node, job);
  if (!job_table_.live().contains(job)) return;
  LiveJob& live = job_table_.live().at(job);
  avoid(live, node);
  job_table_.note_crash(live, node);
  const std::vector<NodeName>& nodes = live.run.crashed_on;
  std::map<std::string, std::ptrdiff_t> of_machine;
  for (const NodeName& crashed : nodes) {
    std::ptrdiff_t& most = of_machine[members_.find(crashed)->record.offer.machine];
    most = std::max(most, std::ranges::count(nodes, crashed));
  }
  std::ptrdiff_t crashes = 0;
  for (const auto& [machine, count] : of_machine) crashes += count;
  if (crashes < most_unsound_in_a_row) return;
  job_table_.drop(
      job, JobState::refused,
      fmt::format("its computation crashed the nodes {}. If its model is a plug-in, try "
                  "that with `adhex run --reference`",
                  fmt::join(nodes, ", ")));
}

void Epochs::interrupt(LiveJob& live, const std::string& cause, Duration ago, bool keeps_pass) {
  spdlog::warn("job {} ends epoch {}: {}", live.id, live.run.epoch, cause);
  Interruption interruption{.cause = cause,
                            .standing = live.standing,
                            .seconds_ago = seconds(ago),
                            .is_move = live.move.is_ordered() && cause == live.move.cause};
  // A drain that came after a move was ordered decides where the job goes, so it is the cause.
  for (const NodeName& node : live.run.placement.nodes) {
    if (interruption.is_move && members_.find(node)->state() == Member::State::draining) {
      interruption.cause = node + " is being drained";
      break;
    }
  }
  job_table_.end_epoch(live, interruption, keeps_pass);
  live.standing.effort = {};
  live.standing.lack = Lack::none;
  live.standing.stuck.reset();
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
  if (!report.call_takes) {
    live.contact.overdue_since.reset();
  } else if (!live.contact.overdue_since) {
    live.contact.overdue_since = host_.now() + 4 * Duration(*report.call_takes);
  }
  if (report.seconds) live.run.seconds = report.seconds;
  job_table_.learn(live, report.awake);
  second_copies_.take(live.id, report.vouchers);
  std::visit(Overloaded{
                 [&](const control::NoCall&) {
                   leave_stuck_node(live);
                   send_order(live);
                 },
                 [&](const Progress& progress) { take(live, from, progress); },
                 [&](const Outcome& outcome) { take(live, outcome); },
                 [&](const control::GiveUp& end) {
                   job_table_.drop(report.job, JobState::refused, end.reason);
                 },
                 [&](const Trouble& trouble) { take(live, trouble); },
                 [&](const control::Paused& paused) { take(live, paused); },
             },
             report.call);
}

void Epochs::hear(LiveJob& live, const Standing& standing) {
  live.contact.heard = host_.now();
  live.contact.assigning.restart(host_.now());
  const Standing before = std::exchange(live.standing, standing);
  if (before.lack == Lack::stranded && standing.effort.dense_cell_steps == 0 &&
      host_.now() - live.contact.placed_at < limits_until_missed * detector_.silence()) {
    live.standing.lack = before.lack;
    live.standing.note = before.note;
  }
  if (live.move.is_ordered() && !live.move.deadline && !live.can_save()) {
    spdlog::info("job {} can't save, so it stays, though {}", live.id, live.move.cause);
    live.move = {};
  }
  if (placement::Contact& contact = live.contact; host_.now() >= contact.next_offered_at) {
    contact.offered = std::exchange(contact.next_offered, standing.position);
    contact.next_offered_at = host_.now() + placement::lag_of_offers;
  }
  live.age(host_.now());
  if (standing.lack != Lack::none) job_table_.wait_for_holders(live);
  if (!live.run.seconds && standing.position.phase != Phase::loading) live.run.seconds = 0;
  // At first, rates are low from page faults.
  if (host_.now() - live.contact.placed_at >= 2s) detector_.measure(rates_of(live, members_));
}

/// A repeat of an earlier save must not replace a later one, whose notice may have freed its
/// pieces.
void Epochs::take(LiveJob& live, const NodeName& from, const Progress& progress) {
  if (!live.progress || follows(progress, *live.progress)) {
    if (names_garbage(live, progress.manifest)) return;
    live.troubles.in_a_row = 0;
    live.troubles.stuck_on.clear();
    if (live.progress && saves::comes_before(live.progress->position, progress.position)) {
      blame_hang(live);
      if (!live.held) live.run.crashed_on.clear();
    }
    if (has_passed(live.run.failed_checks, progress.position)) bar_suspects(live);
    const std::optional<Progress> shown = shown_in_place_of(progress, live);
    const Progress& save = shown ? *shown : progress;
    // It is recorded all the same, or the job would never advance under steady faults.
    const bool copied = second_copies_.are_known(live, items_of(save));
    if (members_.single_machine()) job_table_.show_no_save(live);
    if (!job_table_.save(live, save, copied)) return;
  } else {
    detector_.suspect(from, {});  // It may be unable to hear the answer.
  }
  recorder_.then(
      [this, from, recorded = control::Recorded{live.id, progress.epoch, progress.save}] {
        send(host_, from, recorded);
      });
}

void Epochs::take(LiveJob& live, const Outcome& outcome) {
  if (live.outcome() || names_garbage(live, outcome.manifest)) return;
  blame_hang(live);
  bar_suspects(live);
  Outcome concluded = outcome;
  // The epoch may have begun before a second machine joined.
  if (live.job.kind != JobKind::verify && !members_.single_machine()) concluded.saved = true;
  queues::JobTable::conclude(live, std::move(concluded));
  second_copies_.look_anew(live.id);
  show_if_copied(live.id);
}

void Epochs::show_if_copied(JobId id) {
  const auto found = job_table_.live().find(id);
  if (found == job_table_.live().end()) return;
  LiveJob& live = found->second;
  live.troubles.lacks_copies = (live.outcome() || live.run.shown) && second_copies_.lack(id);
  live.troubles.awaits_input = false;
  if (live.outcome()) return finish_if_copied(live);
  if (is_set_aside(live)) return;  // A job has one search, and look_for_lost_copy needs its turns.
  const Progress* save = live.furthest_save();
  if (live.run.shown && save != nullptr && second_copies_.are_known(live, items_of(*save)))
    job_table_.show_last_save(live);
}

/// Repair can copy a piece that one disk has. If none has it, only another epoch can make an array
/// again. Nothing can make an input, so that is waited for as long as any member may have it.
void Epochs::finish_if_copied(LiveJob& live) {
  const bool is_ready = !live.outcome().value().saved ||
                        second_copies_.are_known(live, items_of(live.outcome()->manifest));
  if (!is_ready) {
    const std::optional<SecondCopies::Lack> lack = second_copies_.lack(live.id);
    if (!lack || !lack->none_since) return;
    live.troubles.awaits_input = lack->of_input && !lack->lost_since;
    const Duration until = lack->lost_since ? *lack->lost_since + wait_for_lost_piece
                                            : *lack->none_since + wait_for_unsure_members;
    if (live.troubles.awaits_input || host_.now() < until) return;
    if (!lack->of_input) return interrupt(live, "no machine has a piece of its result", {});
  }
  if (live.archiving.holds_result) return;
  const auto again = lifetime_.bind([this, id = live.id] { show_if_copied(id); });
  if (!job_table_.write_ahead(live, live.outcome().value(), again)) return;
  Outcome outcome = live.outcome().value();
  outcome.saved = outcome.saved && is_ready;
  job_table_.finish(live.id, outcome);
}

/// If it does, the epoch ends, and the next computes that again.
bool Epochs::names_garbage(LiveJob& live, const Manifest& manifest) {
  const std::vector<ItemId> freed = job_table_.garbage_among(manifest.items);
  if (freed.empty() || planted("missing-epoch-check")) return false;
  interrupt(live, fmt::format("its driver named {}, which had been freed", freed[0].name), {});
  return true;
}

/// Only once the job has got further elsewhere, or a model that loops would mark every node.
void Epochs::blame_hang(LiveJob& live) {
  const std::optional<NodeName> node = std::exchange(live.troubles.hung_on, std::nullopt);
  if (node && std::ranges::count(live.run.placement.nodes, *node) == 0)
    detector_.blame_for_hang(*node);
}

/// A job on one node has no ghosts to find its cut links by. Another node can do no better with a
/// piece whose holder may be down, or with too few disks to write to.
void Epochs::leave_stuck_node(LiveJob& live) {
  const std::optional<NodeName> stuck = live.standing.stuck;
  if (!stuck || live.standing.lack == Lack::stranded) return;
  if (live.standing.lack != Lack::none && members_.count(Member::State::down) > 0) return;
  // While the lead stood still, nobody could mark the silent holders down.
  if (recorder_.steady_for() < limits_for_fresh_word * detector_.silence()) return;
  std::set<std::string> machines;
  for (const auto& [name, node] : members_.nodes()) {
    if (name != *stuck && node.state() == Member::State::up && !node.defect)
      machines.insert(node.record.offer.machine);
  }
  if (machines.size() >= 2) leave(live, *stuck, "can't reach the disks that it needs");
}

void Epochs::leave(LiveJob& live, const NodeName& stuck, std::string_view why) {
  if (live.troubles.stuck_on.size() >= most_moves_when_stuck) return;
  live.troubles.stuck_on.push_back(stuck);
  interrupt(live, fmt::format("{} {}", stuck, why), {});
}

/// The job leaves the node's whole machine, if there is another. Returns whether the node is new to
/// that list.
bool Epochs::avoid(LiveJob& live, const NodeName& node) {
  std::vector<NodeName>& avoided = live.run.avoided;
  const bool is_new = std::erase(avoided, node) == 0;
  const membership::MemberEntry* member = members_.find(node);
  for (const auto& [name, other] : members_.nodes()) {
    if (name == node || member == nullptr || members_.single_machine()) continue;
    if (other.record.offer.machine != member->record.offer.machine) continue;
    std::erase(avoided, name);
    avoided.push_back(name);
  }
  avoided.push_back(node);
  while (avoided.size() > most_nodes_avoided) avoided.erase(avoided.begin());
  live.waiting.needs_avoided = 0;
  return is_new;
}

/// The node is blamed first, and is avoided. So three failures in a row are on three machines,
/// unless no other can hold the job.
bool Epochs::is_refused_for(LiveJob& live, const Trouble& trouble) {
  if (trouble.out_of_memory) {
    const membership::MemberEntry* member = members_.find(*trouble.out_of_memory);
    if (member != nullptr && member->has(Defect::Kind::memory)) return false;
    if (avoid(live, *trouble.out_of_memory) && live.run.avoided.size() <= most_nodes_excused)
      return false;
    live.troubles.not_before += 1s;  // For the node's self-check.
  }
  if (trouble.hung) live.troubles.hung_on = trouble.failed_on;
  if (!trouble.failed_on || !avoid(live, *trouble.failed_on)) ++live.run.unsound;
  return ++live.run.unsound_in_a_row >= most_unsound_in_a_row || live.run.unsound >= most_unsound;
}

/// Unless the fault is known to be later than the pass's saves, that starts again from its first
/// step. The job leaves the machine on which the check failed, if it fits on the others.
void Epochs::repeat_pass(LiveJob& live, const Trouble& trouble) {
  control::RunRecord& run = live.run;
  if (!trouble.failed_on || !avoid(live, *trouble.failed_on)) ++run.unsound;
  const std::string where = trouble.failed_on ? " on " + *trouble.failed_on : "";
  if (note_failure(run.failed_checks, trouble) || run.unsound >= most_unsound) {
    const std::size_t times = std::max<std::size_t>(run.failed_checks.causes.size(), run.unsound);
    return job_table_.drop(
        live.id, JobState::refused,
        fmt::format("its checks failed {} times; the last time{}: {}. Try it on other machines. If "
                    "it fails there in the same way, the fault is in its model or in adhex",
                    times, where, trouble.cause));
  }
  interrupt(live,
            fmt::format("a check failed{}{}: {}", where,
                        trouble.spares_saves ? "" : ", so the pass began again", trouble.cause),
            {}, trouble.spares_saves);
}

/// The job has now done the work that failed, and without the suspects. Other jobs leave them at
/// once. That is recorded first, so that no leader finds an epoch active on a barred node.
void Epochs::bar_suspects(LiveJob& live) {
  for (const NodeName& suspect : std::exchange(live.run.failed_checks, {}).suspects) {
    for (const NodeName& node : nodes_to_bar(suspect, members_)) {
      for (LiveJob& other : job_table_.started()) {
        if (other.id == live.id || !other.run.active || other.outcome()) continue;
        if (std::ranges::count(other.run.placement.nodes, node) > 0)
          interrupt(other, fmt::format("{} was barred after a failed check", node), {});
      }
      members_.bar(node, live.id);
    }
  }
}

void Epochs::take(LiveJob& live, const Trouble& trouble) {
  // A trouble that no new epoch cures must not keep the cluster busy with new epochs.
  const int excess = std::clamp(++live.troubles.in_a_row - 2, 0, 10);
  live.troubles.not_before = host_.now() + excess * 300ms;
  if (trouble.is_failed_check()) return repeat_pass(live, trouble);
  if (trouble.unsound && is_refused_for(live, trouble)) {
    const int times = std::max(live.run.unsound, live.run.unsound_in_a_row);
    return job_table_.drop(
        live.id, JobState::refused,
        fmt::format("it failed {} times; the last time: {}", times, trouble.cause));
  }
  for (const Trouble::Silence& silence : trouble.silences) detector_.suspect(silence);
  interrupt(live, trouble.cause, trouble.silences.empty() ? Duration{} : detector_.silence());
}

}  // namespace adhex::recovery
