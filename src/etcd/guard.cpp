#include "etcd/guard.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "protocol/crowd.hpp"
#include "protocol/zones.hpp"

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration eager_period = 50ms;
constexpr Duration calm_period = 500ms;
constexpr Duration short_silence = 1s;
constexpr Duration gossip_period = 2s;
constexpr Duration remember_period = 30s;
constexpr Duration canvass_time = 3s;
constexpr Duration refill_time = 2s;
constexpr Duration reread_period = 10s;
constexpr Duration longest_backoff = 30s;
/// For a quorum that fails to form although every keeper answers.
constexpr Duration stall_limit = 15s;
/// For a member that fails to follow the others. Copying large records takes a while.
constexpr Duration catch_up_limit = 120s;
/// For the other keepers to hear of a damaged member before it is given up.
constexpr Duration damage_notice = 2s;
/// For a member that has served, and has stopped while others go on.
constexpr Duration lag_limit = 4s;
/// For a leader that gets nothing confirmed. One look does not show it: the next may hang.
constexpr Duration vain_lead_limit = 4s;
/// The first may be from before a hung disk or a paused machine went on.
constexpr int looks_at_a_standstill = 3;
/// Some keepers miss a dead node sooner than others, and a view may name a deposed leader.
constexpr int looks_before_hand_over = 6;
/// A leader that is this near to etcd's gains little from that lead, and is replaced sooner
/// without.
constexpr Duration short_round_trip = 10ms;
/// A node whose member has lagged is the last choice for a seat for this long.
constexpr Duration lag_remembered = 45s;
/// For a rival line's seats to show that it is dead.
constexpr Duration rival_patience = 3s;
/// For the last of five keepers to come back.
constexpr Duration restart_patience = 60s;
/// Two seats need both keepers, so a third is kept this many times as long if nobody can take it.
constexpr int patiences_without_candidate = 60;
/// A keeper that leaves waits this many times as long for a successor.
constexpr int patiences_for_successor = 3;
/// Notices that all nodes get at once may reach the view over this time.
constexpr Duration notices_spread = 2s;

const Report* first_damaged(const Roster& roster, const Reports& reports) {
  for (const Seat& seat : roster.seats) {
    const auto found = reports.find(seat.node);
    if (state_of(seat, reports) && !found->second.damage.empty()) return &found->second;
  }
  return nullptr;
}

/// If a thousand were asked at once, their answers would be stale before they had been read.
std::size_t canvassed_at_once(const Origin& origin) {
  return std::max(std::min(origin.nodes.size(), crowd::few), origin.nodes.size() / crowd::few);
}

/// From the first question of a canvass until the last node has been asked.
Duration time_to_ask_all(const Origin& origin) {
  if (origin.nodes.empty()) return {};
  return static_cast<int>((origin.nodes.size() - 1) / canvassed_at_once(origin)) * eager_period;
}

Failure not_restarted(const std::string& reason) {
  return {FailureKind::other, "the records were not restarted: " + reason};
}

std::vector<NodeName> members_down(const View& view) {
  std::vector<NodeName> nodes;
  for (const Member& member : view.members) {
    if (member.state == Member::State::down) nodes.push_back(member.name);
  }
  return nodes;
}

/// The keepers that could not vote now.
std::set<NodeName> failing_keepers(const Launch& launch, const Reports& reports,
                                   const std::set<NodeName>& silent) {
  std::set<NodeName> failing;
  for (const Seat& seat : without_learner(launch.roster.seats)) {
    if (silent.contains(seat.node) || has_ended(seat, launch.founder, reports) ||
        state_of(seat, reports).value_or(Report::State::serving) != Report::State::serving)
      failing.insert(seat.node);
  }
  return failing;
}

std::string risk_of(const Roster& roster, const Reports& reports, std::size_t failing) {
  if (const Report* damaged = first_damaged(roster, reports)) {
    return fmt::format(
        "the records on the disk of {} are damaged, and are replaced once all "
        "keepers serve: {}",
        damaged->seat.node, damaged->damage);
  }
  const std::vector<Seat> seats = without_learner(roster.seats);
  if (seats.size() == 1) {
    return fmt::format(
        "only {} keeps the records: the cluster waits while it is down, and loses its queues and "
        "results with that disk. Three machines are needed to avoid both",
        seats.front().node);
  }
  const std::size_t alive = seats.size() - failing;
  if (alive > seats.size() / 2 + 1) return "";
  return fmt::format("only {} keepers are left, and the cluster waits if one more is lost", alive);
}

}  // namespace

Guard::Guard(Host& host, Replica& replica, GuardSettings settings)
    : host_(host),
      replica_(replica),
      settings_(std::move(settings)),
      survey_(host, {.own = [this] { return report(); },
                     .heard_of = std::bind_front(&Guard::hear_of, this),
                     .launched =
                         [this](const Launch& launch) {
                           if (report().orders.empty()) enter(launch);
                         },
                     .told_to_end =
                         [this](const NodeName& from, Life life) {
                           if (life == life_.id) end_life("the operator's order on " + from);
                         },
                     .told_to_await = std::bind_front(&Guard::await_order, this),
                     .asked_to_witness = std::bind_front(&Guard::witness, this),
                     .witnessed = [this](std::uint64_t number) { witnesses_.hear(number); }}),
      holding_(replica.recall()),
      gossiped_at_(host.now()),
      relays_(host, settings_.origin.nodes) {
  for (const auto& [node, address] : settings_.origin.addresses) survey_.suggest(node, address);
  begin_life({});
  tick({});
}

RecordsHealth Guard::health() const {
  RecordsHealth health{nodes_of(without_learner(holding_.known.seats)), warning_,
                       lagged_at_ && host_.now() - *lagged_at_ < lag_remembered};
  health.with_set_aside = with_set_aside_;
  health.lone = !life_.launch.roster.is_for_saving();
  health.replaced = life_.launch.roster.past.replaced;
  health.failing = life_.failing;
  if (const auto keeper = first_awaited(); keeper && warning_.empty()) {
    health.warning = fmt::format("{} is becoming a keeper, and does not serve yet", *keeper);
  }
  return health;
}

/// A keeper's member ends with its node, so a view may be the first news of a lost vote.
void Guard::set_view(const View& view) {
  const View before = std::exchange(view_, view);
  const Zones zones(view.members);  // A machine is in one zone, whatever its nodes say.
  for (Member& member : view_.members) member.zone = zones.of(member.machine);
  witnesses_.set_view(view_);
  for (const Member& member : view.members) survey_.address_is_known(member.name);
  for (const Seat& seat : life_.launch.roster.seats) {
    const auto was = std::ranges::find(before.members, seat.node, &Member::name);
    const auto is = std::ranges::find(view.members, seat.node, &Member::name);
    if (was == before.members.end() || is == view.members.end()) continue;
    if (was->incarnation == is->incarnation || !life_.has_served) continue;
    await(seat.node);
    tick_after({}, std::min(host_.now() - ticked_at_, calm_period));
  }
}

void Guard::introduce(const NodeName& node, const std::string& address) {
  survey_.suggest(node, address);
  introduced_.insert(node);
}

void Guard::await(const NodeName& keeper) {
  survey_.forget(keeper);
  life_.awaited.insert(keeper);
  life_.seats_changed = host_.now();
}

void Guard::witness(Life life, const Callback& answer) const {
  if (life == life_.id) settings_.catch_up(answer);
}

/// A keeper that does not serve yet. It is named even while this node's own member fails.
std::optional<NodeName> Guard::first_awaited() const {
  if (!life_.has_served) return std::nullopt;
  for (const Seat& seat : holding_.known.seats) {
    if (seat.learner || !life_.launch.roster.has(seat.life)) return seat.node;
    if (life_.awaited.contains(seat.node) && state_of(seat, survey_.reports()) != State::serving)
      return seat.node;
  }
  return std::nullopt;
}

Line Guard::line() const {
  const Roster& roster = life_.launch.roster;
  return {roster.marks, roster.growth(), roster.cluster_life, roster.past.founder,
          roster.past.saves};
}

bool Guard::follows(const Line& line) const {
  const bool is_rival = line.founder != 0 && line.founder == standoff_.rival.past.founder;
  return knows_its_line() && !is_rival && etcd::follows(line_of(holding_), line);
}

/// A folder's name only stands in for a disk's identity that it has lost. If it still has the one
/// that had a seat, then a seat with another is its successor's.
bool Guard::is_named() const {
  const bool has_its_disk =
      holding_.copy && std::ranges::count(holding_.copy->seats, holding_.disk, &Seat::disk) > 0;
  return settings_.is_named || (settings_.has_had_name && !has_its_disk);
}

void Guard::check_name() {
  const bool is_now = etcd::is_impostor({.seat = seat(), .is_named = is_named()}, holding_.known);
  if (std::exchange(is_impostor_, is_now) || !is_now) return;
  spdlog::warn(
      "records: the keeper {} is another machine, so this node stays out while that one has its "
      "seat. To take its place, give that --name",
      host_.name());
}

std::optional<NodeName> Guard::name_of_its_machine() const {
  if (!is_impostor()) return std::nullopt;
  std::vector<Seat> seats = holding_.known.seats;
  std::erase_if(seats, [this](const Seat& other) { return !other.is_on_machine_of(seat()); });
  if (seats.size() != 1 || !survey_.silent_for(rival_patience).contains(seats.front().node))
    return std::nullopt;
  return seats.front().node;
}

/// A running member may save at any moment. So it is ended first, and its copy is then judged too.
void Guard::face_rivals() {
  const std::set<NodeName> silent = survey_.silent_for(rival_patience);
  std::erase_if(strangers_, [&](const NodeName& node) { return silent.contains(node); });
  standoff_ =
      settle(host_.name(), settings_.origin, survey_.reports_of_all_lines(), strangers_, silent);
  if (standoff_.kind != Standoff::Kind::gives_way || life_.state == State::opening) return;
  const std::string keepers = fmt::format("{}", fmt::join(nodes_of(standoff_.rival.seats), ", "));
  if (life_.state != State::idle) return end_life("other records are kept by " + keepers);
  if (!follow(standoff_.rival)) return;
  spdlog::warn("records: this node leaves the records that it knew, for those kept by {}", keepers);
  remember();
  strangers_.clear();
  view_ = {};
  end_life("it has changed to other records");
}

void Guard::tick(Duration period) {
  face_rivals();
  check_name();
  if (obedience_) advance_order(period);
  const Reports reports = survey_.reports();
  if (life_.state == State::idle) {
    consider_founding(reports, period);
  } else if (life_.state != State::opening) {
    watch(reports, period);
  }
  life_.failing = failing_keepers(life_.launch, reports, survey_.silent_for(short_silence));
  warning_ = warning(reports);
  with_set_aside_.clear();
  for (const auto& [node, report] : reports) {
    if (report.has_set_aside) with_set_aside_.push_back(node);
  }
  const Duration next = next_period();
  survey_.ask(whom_to_ask(reports), next);
  ticked_at_ = host_.now();
  tick_after(next, next);
  check_invariants();
}

void Guard::tick_after(Duration delay, Duration period) {
  host_.after(delay, lifetime_.bind([this, period, number = ++ticks_set_] {
    if (number == ticks_set_) tick(period);
  }));
}

Duration Guard::next_period() const {
  if (obedience_ || standoff_.holds_back()) return eager_period;
  const bool calm = life_.state == State::idle
                        ? !is_concerned() || life_.verdict.kind == Verdict::Kind::served
                        : life_.state == State::serving && !is_refilling();
  return calm ? calm_period : eager_period;
}

/// Until a lost seat is filled, one more fault may stop the cluster.
bool Guard::is_refilling() const {
  return host_.now() - life_.seats_changed < refill_time &&
         (!life_.awaited.empty() || has_vacancy(life_.launch.roster, view_, settings_.origin));
}

/// Whether this node may be needed to found a generation.
bool Guard::is_concerned() const {
  return holding_.copy || holding_.known.has(host_.name()) ||
         std::ranges::count(settings_.origin.keepers, host_.name()) > 0;
}

std::set<NodeName> Guard::whom_to_ask(const Reports& reports) {
  const Origin& origin = settings_.origin;
  std::set<NodeName> nodes = life_.verdict.needed;
  nodes.merge(std::exchange(introduced_, {}));
  nodes.insert(standoff_.asked.begin(), standoff_.asked.end());
  if (obedience_) nodes.insert(obedience_->asked().begin(), obedience_->asked().end());
  if (life_.verdict.kind == Verdict::Kind::lost) nodes.merge(survey_.askers());
  for (const Seat& seat : life_.verdict.roster.seats) {
    if (!reports.contains(seat.node)) nodes.merge(survey_.nodes_at(seat.address));
  }
  const auto add_one_of = [&](const std::vector<NodeName>& some) {
    if (!some.empty()) nodes.insert(some[host_.random() % some.size()]);
  };
  const Roster& roster = life_.launch.roster;
  for (const Seat& seat : roster.seats) nodes.insert(seat.node);
  nodes.insert(roster.past.replaced.begin(), roster.past.replaced.end());
  if (life_.state == State::serving && has_vacancy(roster, view_, origin)) {
    nodes.insert(origin.keepers.begin(), origin.keepers.end());
    add_one_of(candidates(roster, view_));
    if (has_several_zones(view_.members)) {
      const std::vector<NodeName> best = best_candidates(roster, view_, origin);
      add_one_of(best);
      const std::set<NodeName> silent = survey_.silent_for({});  // They count once they stay so.
      std::ranges::copy_if(best, std::inserter(nodes, nodes.end()),
                           [&](const NodeName& node) { return silent.contains(node); });
    }
  }
  if (life_.verdict.kind == Verdict::Kind::canvass && life_.verdict.source == host_.name()) {
    for (std::size_t left = canvassed_at_once(origin); left > 0; --left) {
      const NodeName& node = origin.nodes[next_to_canvass_++ % origin.nodes.size()];
      if (!reports.contains(node)) nodes.insert(node);
    }
  }
  if ((life_.state == State::opening || life_.state == State::idle) && !is_concerned() &&
      relays_.stand_in(reports, nodes))
    return nodes;
  // Every node keeps up with the roster, to bear witness should the keepers forget it.
  if (host_.now() - gossiped_at_ >= gossip_period || holding_.known.seats.empty()) {
    gossiped_at_ = host_.now();
    // Keepers that have all moved find each other through a node that has not.
    if (life_.verdict.kind == Verdict::Kind::wait && !survey_.silent_for(short_silence).empty()) {
      std::vector<NodeName> others = origin.nodes;
      std::erase_if(others, [&](const NodeName& node) { return nodes.contains(node); });
      add_one_of(others);
    }
    add_one_of(nodes_of(holding_.known.seats));
    add_one_of(!view_.leader.empty() && host_.random() % 2 == 0 ? std::vector{view_.leader}
                                                                : origin.keepers);
    // Those that a lone keeper takes for down may have gone on without it.
    if (life_.state == State::serving && roster.voters() == 1) add_one_of(members_down(view_));
  }
  return nodes;
}

Seat Guard::seat() const {
  return {.node = host_.name(),
          .address = settings_.address,
          .life = life_.id,
          .disk = holding_.disk,
          .machine = settings_.machine,
          .instance = settings_.instance};
}

Report Guard::report() const {
  Report own{seat(),
             life_.state,
             life_.launch.founder,
             holding_,
             warning_,
             life_.damage,
             life_.learnt_at && host_.now() - *life_.learnt_at < short_silence,
             survey_.orders(),
             failures_,
             life_.has_set_aside,
             is_named(),
             line_on_disk_};
  if (obedience_) own.orders[host_.name()] = obedience_->order().id;
  return own;
}

std::string Guard::warning(const Reports& reports) const {
  if (standoff_.kind == Standoff::Kind::apart) {
    const Reports all = survey_.reports_of_all_lines();
    return fmt::format(
        "the records have forked: one side has {}, and the other has {}. Stop the nodes of the "
        "side that is not wanted, and move their folders `records` away",
        fmt::join(followers_of(holding_.known, all), ", "),
        fmt::join(followers_of(standoff_.rival, all), ", "));
  }
  if (life_.state == State::serving) {
    const auto unaware = unaware_keepers(life_.launch.roster, reports, view_, settings_.origin);
    if (!unaware.empty())
      return fmt::format(
          "only {} keeps the records, and nothing is saved until {} can hear that they were "
          "replaced, and can write that to disk. If those are gone for good, `adhex cluster "
          "forget` them",
          host_.name(), fmt::join(unaware, ", "));
    return risk_of(life_.launch.roster, reports, life_.failing.size());
  }
  const Verdict& verdict = life_.verdict;
  if (verdict.kind == Verdict::Kind::lost) return verdict.reason;
  if (!failure_.empty()) {
    const bool waits = verdict.kind == Verdict::Kind::wait && !verdict.reason.empty();
    return fmt::format("{}{} can't keep the records: {}", waits ? verdict.reason + "; " : "",
                       host_.name(), failure_);
  }
  if (!verdict.reason.empty()) return verdict.reason;
  for (const auto& [node, report] : reports) {
    if (report.state == State::serving) return report.warning;
  }
  if (is_keeper()) {
    const Report* best = best_copy(reports);
    const bool is_behind = best != nullptr && is_later(*best->holding.copy, life_.launch.roster);
    return "the records have no quorum of keepers. " +
           way_out(is_behind ? best->seat.node : host_.name());
  }
  for (const auto& [node, report] : reports) {
    if (life_.state == State::idle && node != host_.name() && !report.warning.empty() &&
        (holding_.known.has(node) || holding_.known.seats.empty())) {
      return report.warning;
    }
  }
  return relays_.warning(reports).value_or("no keeper is known to serve the records");
}

void Guard::hear_of(const NodeName& from, const Roster& known) {
  if (!knows_its_line()) return;
  if (!are_rivals(known, holding_.known)) {
    strangers_.erase(from);
    return learn(known);
  }
  survey_.introduce(known);
  if (strangers_.empty()) tick_after({}, {});
  strangers_.insert(from);
}

/// The node's copy may hold a save that it never heard confirmed. It then follows that copy
/// instead.
bool Guard::follow(const Roster& line) {
  const bool may_follow = !holding_.copy || !is_ahead(*holding_.copy, line);
  holding_.known = may_follow ? line : *holding_.copy;
  return may_follow;
}

void Guard::learn(const Roster& known) {
  if (are_rivals(known, holding_.known)) return;
  const Roster before = holding_.known;
  if (is_later(known, before)) follow(known);
  if (holding_.known.cluster_life.id == 0) holding_.known.cluster_life = before.cluster_life;
  if (!is_later(known, before)) return;
  const bool changed = known.seats != before.seats || known.marks != before.marks;
  if (changed) survey_.introduce(known);
  if (changed) check_name();
  const bool has_saved = is_keeper() && known.past.saves != before.past.saves;
  if (changed || has_saved || host_.now() - remembered_at_ >= remember_period) {
    remembered_at_ = host_.now();
    remember();
  }
  if (is_keeper() && known.marks != before.marks) tick_after({}, {});  // Its member may be over.
}

void Guard::remember() {
  replica_.remember(holding_.known,
                    lifetime_.bind([this, marks = holding_.known.marks](bool worked) {
                      if (worked) line_on_disk_ = marks;
                    }));
}

void Guard::begin_life(Duration delay) {
  life_ = {.id = host_.random() | 1};
  survey_.forget();
  const auto done =
      in_this_life([this, delay](std::optional<Holding> holding, const std::string& failure) {
        if (holding) {
          host_.after(delay, in_this_life([this, found = std::move(*holding)] { opened(found); }));
        } else {
          failure_ = failure;
          has_read_disk_ = true;
          if (obedience_ && obedience_->has_closed()) conclude_order(not_restarted(failure));
          host_.after(gossip_period, in_this_life([this] { end_life(failure_); }));
        }
      });
  replica_.open(done);
}

void Guard::end_life(const std::string& reason, Duration delay) {
  spdlog::warn("records: this node's etcd member is given up: {}", reason);
  if (obedience_ && obedience_->is_founding()) conclude_order(not_restarted(reason));
  begin_life(delay);
}

void Guard::opened(Holding holding) {
  const Roster heard = std::exchange(holding_, std::move(holding)).known;
  has_read_disk_ = true;
  if (are_rivals(heard, holding_.known)) holding_.known = {};
  learn(heard);
  if (holding_.known.seats.empty() && holding_.copy) learn(*holding_.copy);
  if (!follow(Roster(holding_.known))) remember();
  learn(Roster(line_of(holding_)));
  survey_.introduce(holding_.copy.value_or(Roster{}));
  survey_.introduce(holding_.entered);
  survey_.introduce(holding_.known);
  become(State::idle);
}

void Guard::consider_founding(Reports reports, Duration period) {
  if (anyone_is(State::serving, reports) && !holding_.known.has(host_.name())) failure_.clear();
  if (!is_concerned()) {
    life_.verdict = {};
    return;
  }
  // A node whose disk hangs is of no more use than one that is off, but is known not to be late.
  const std::set<NodeName> unready = survey_.unready_for(restart_patience);
  std::map<NodeName, Duration> hung = std::exchange(life_.hung, {});
  for (auto& [node, report] : reports) {
    if (report.state != State::opening) continue;
    life_.hung[node] = hung[node] + period;
    if (unready.contains(node)) report.holding = {};
  }
  for (const NodeName& node : unready) {
    if (!life_.hung.contains(node) || life_.hung.at(node) < restart_patience) reports.erase(node);
  }
  life_.verdict = judge(settings_.origin, reports,
                        life_.canvassed >= canvass_time + time_to_ask_all(settings_.origin),
                        unready, standoff_.strays);
  const Verdict& verdict = life_.verdict;
  if (verdict.kind == Verdict::Kind::canvass) life_.canvassed += period;
  if (verdict.kind == Verdict::Kind::served) life_.canvassed = {};
  // The verdict wavers whenever another keeper reads its disk again, which must not put this off.
  life_.unserved = verdict.kind == Verdict::Kind::served ? Duration{} : life_.unserved + period;
  if (holding_.damaged && verdict.kind == Verdict::Kind::lost && life_.unserved > reread_period) {
    return begin_life({});  // To read the disk again: it may only have been full.
  }
  if (verdict.kind != Verdict::Kind::found || verdict.source != host_.name()) return;
  const auto shows_an_order = [](const auto& one) { return !one.second.orders.empty(); };
  if (standoff_.holds_back() || std::ranges::any_of(reports, shows_an_order)) return;

  const Launch launch = launch_of(verdict, settings_.origin, reports,
                                  next_generation(survey_.reports_of_all_lines()));
  if (!verdict.passed_over.empty()) {
    spdlog::warn("records: {} is passed over, as if its disk were lost", verdict.passed_over);
  }
  enter(launch, verdict.passed_over.empty() ? Seed::own_copy : Seed::doubtful_copy);
  for (const Seat& seat : launch.roster.seats) survey_.tell(seat.node, launch);
}

void Guard::enter(const Launch& launch, Seed seed) {
  if (life_.state != State::idle || !launch.roster.has(life_.id)) return;
  const Kin kin = kin_of(launch.roster, line_of(holding_));
  if (launch.founder != life_.id && (kin == Kin::rival || kin == Kin::earlier)) return;
  // The copy has a save that `known` had no time to note. The others must hear of it.
  if (holding_.copy && is_ahead(*holding_.copy, launch.roster)) return learn(*holding_.copy);
  spdlog::info("records: {} generation {} with {}", launch.founding ? "founding" : "joining",
               launch.roster.position.generation, fmt::join(nodes_of(launch.roster.seats), ", "));
  life_.launch = launch;
  life_.seed = seed;
  life_.verdict = {};
  life_.unserved = {};
  become(State::waiting);
  survey_.forget();
  survey_.introduce(launch.roster);
  replica_.start(seat(), launch);
}

/// A disk that hangs may hold up the very call that would show it.
void Guard::look_for_lag(const Reports& reports, Duration period) {
  life_.unanswered = life_.busy ? life_.unanswered + period : Duration{};
  if (life_.state == State::serving && life_.unanswered > lag_limit) become(State::waiting);
  const auto serves = [&](const auto& other) {
    return other.first != host_.name() && other.second.state == State::serving;
  };
  const bool lags = life_.state != State::serving && std::ranges::any_of(reports, serves);
  life_.lag = lags ? life_.lag + period : Duration{};
  if (life_.lag > (life_.has_served ? lag_limit : catch_up_limit / 2)) lagged_at_ = host_.now();
}

void Guard::watch(const Reports& reports, Duration period) {
  look_for_lag(reports, period);
  std::erase_if(life_.awaited, [&](const NodeName& node) {
    return std::ranges::none_of(life_.launch.roster.seats, [&](const Seat& seat) {
      return seat.node == node && state_of(seat, reports) != State::serving;
    });
  });
  life_.led_in_vain = life_.looks_in_vain > 0 ? life_.led_in_vain + period : Duration{};
  const bool excused = life_.state == State::serving || anyone_is(State::seeding, reports);
  life_.unserved = excused ? Duration{} : life_.unserved + period;
  const bool all_answer = std::ranges::all_of(life_.launch.roster.seats, [&](const Seat& seat) {
    return seat.learner || reports.contains(seat.node);
  });
  life_.stalled = excused || !all_answer ? Duration{} : life_.stalled + period;
  if (!life_.damage.empty()) life_.damaged_for += period;
  if (all_voters_serve(life_.launch.roster, reports)) life_.leaver_waited += period;
  if (!has_leaver(life_.launch.roster, view_)) life_.leaver_waited = {};
  if (const auto reason = reason_to_end(reports)) return end_life(*reason);

  for (const Seat& seat : life_.launch.roster.seats) {
    if (state_of(seat, reports) == State::idle) survey_.tell(seat.node, life_.launch);
  }
  if (!life_.busy) {
    replica_.inspect(in_this_life([this](const Standing& standing) { inspected(standing); }));
  }
}

std::optional<std::string> Guard::reason_to_end(const Reports& reports) const {
  const Launch& launch = life_.launch;
  const std::vector<Seat> seats = without_learner(launch.roster.seats);
  if (are_rivals(holding_.known, launch.roster)) return "other records have been served";
  if (is_later(holding_.known, launch.roster) && !holding_.known.has(life_.id)) {
    return "it has lost its seat";
  }
  const std::size_t ended = std::ranges::count_if(
      seats, [&](const Seat& seat) { return has_ended(seat, launch.founder, reports); });
  if (2 * ended >= seats.size()) return "too many of the other members have ended";
  const bool others_serve = anyone_is(State::serving, reports);
  if (launch.founding && ended > 0 && !others_serve) return "one of the founders has ended";
  // Four of five restart only once they are idle. The founder knows whether it has seeded yet, so
  // the others leave this to it while it answers.
  if (launch.founding && !others_serve && !anyone_is(State::seeding, reports)) {
    const std::set<NodeName> silent = survey_.silent_for(stall_limit);
    for (const Seat& seat : seats) {
      const bool matters = launch.founder == life_.id || launch.founder == seat.life;
      if (matters && silent.contains(seat.node) && life_.unserved > stall_limit)
        return "one of the founders is silent";
    }
  }

  // Its heartbeats keep the others from an election, while its entries do not reach them.
  const bool leads_in_vain = life_.looks_in_vain > 1 && life_.led_in_vain > vain_lead_limit;
  if (life_.has_served && leads_in_vain && seats.size() > 2 && ended == 0)
    return "it is etcd's leader, and gets nothing confirmed";

  // Saves wait for it, and its disk is fit for another.
  if (life_.stood_still >= looks_at_a_standstill && others_serve &&
      is_witness(host_.name(), launch.roster, view_))
    return "it stands still";

  // One at a time, and only while the others can make up for it. The one before may be between
  // losing its seat and getting a new one.
  const bool refills = has_vacancy(launch.roster, view_, settings_.origin) &&
                       !candidates(launch.roster, view_).empty();
  const Report* damaged = first_damaged(launch.roster, reports);
  if (damaged != nullptr && damaged->seat.life == life_.id && life_.damaged_for > damage_notice &&
      seats == launch.roster.seats && all_voters_serve(launch.roster, reports) && !refills) {
    return life_.damage;
  }

  if (others_serve ? life_.unserved > catch_up_limit : life_.stalled > stall_limit) {
    return "it has had no quorum for too long";
  }
  return std::nullopt;
}

void Guard::inspected(const Standing& standing) {
  if (!standing.failure.empty()) {
    failure_ = standing.failure;
    if (!std::exchange(life_.has_failed, true)) ++failures_;
    // It has entered, which is all that the other founders need of it.
    const Launch& launch = life_.launch;
    if (launch.founding && launch.founder != life_.id && launch.roster.seats.size() > 2 &&
        !anyone_is(State::serving, survey_.reports())) {
      holding_.entered = launch.roster;
      return;
    }
    const Duration longer = std::min<Duration>(2 * backoff_ + calm_period, longest_backoff);
    return end_life(failure_, std::exchange(backoff_, longer));
  }
  holding_.entered = life_.launch.roster;
  life_.looks_in_vain = standing.leads_in_vain ? life_.looks_in_vain + 1 : 0;
  if (!standing.leads) life_.led_amiss = 0;
  life_.stood_still = standing.stands_still && life_.has_served ? life_.stood_still + 1 : 0;
  if (standing.learnt > std::exchange(life_.learnt, standing.learnt)) life_.learnt_at = host_.now();
  if (!standing.roster) {
    become(State::waiting);
    return seed_if_all_entered();
  }
  life_.has_served = true;
  life_.launch.founding = false;
  become(State::serving);
  lagged_at_.reset();
  failure_.clear();
  failures_ = 0;
  backoff_ = {};
  life_.damage = standing.damage;
  life_.has_set_aside = standing.has_set_aside;
  adopt(*standing.roster);
  if (!standoff_.holds_back() && !(obedience_ && obedience_->has_closed())) tend(standing);
}

void Guard::seed_if_all_entered() {
  const Launch& launch = life_.launch;
  if (!launch.founding || launch.founder != life_.id) return;
  const Reports reports = survey_.reports();
  const auto has_entered = [&](const Seat& seat) {
    return state_of(seat, reports) && reports.at(seat.node).founder == launch.founder &&
           reports.at(seat.node).holding.entered.position == launch.roster.position;
  };
  if (!std::ranges::all_of(launch.roster.seats, has_entered)) return;
  become(State::seeding);
  replica_.seed(life_.seed, in_this_life([this](bool worked) {
                  if (!worked) {
                    ++failures_;
                    failure_ = "its etcd has started, but the records could not be written to it";
                    return end_life(failure_);
                  }
                  become(State::waiting);
                  life_.launch.founding = false;
                }));
}

void Guard::adopt(Roster roster) {
  roster.cluster_life = life_.launch.roster.cluster_life;
  if (roster.seats != life_.launch.roster.seats) {
    life_.seats_changed = host_.now();
    spdlog::info("records: the keepers are {}", fmt::join(nodes_of(roster.seats), ", "));
  }
  for (const Seat& seat : roster.seats) {
    // An older answer may be from the life before a new seat's.
    if (!life_.launch.roster.has(seat.life)) await(seat.node);
  }
  life_.launch.roster = roster;
  learn(roster);
}

/// A hand-over that fails holds up all writes. So one that no witness needs is tried once in a
/// term.
void Guard::place_etcds_lead(const Situation& now) {
  const std::optional<Seat> better = better_linked(now.self, now, view_);
  const bool is_near = survey_.round_trip(view_.leader) < short_round_trip;
  const std::optional<Seat> next = better || is_near ? better : leader_to_follow(now, view_);
  life_.led_amiss = next ? life_.led_amiss + 1 : 0;
  if (!next || life_.led_amiss % looks_before_hand_over != 0) return;
  if (!better && std::exchange(life_.handed_lead_in, view_.term) == view_.term) return;
  spdlog::info("records: etcd's lead is handed to {}", next->node);
  replica_.hand_lead_to(next->life);
}

void Guard::tend(const Standing& standing) {
  const Situation now{host_.name(),
                      life_.launch,
                      standing.members,
                      survey_.reports(),
                      survey_.silent_for(short_silence),
                      survey_.silent_for(settings_.patience),
                      survey_.silent_for(patiences_without_candidate * settings_.patience),
                      life_.leaver_waited > patiences_for_successor * settings_.patience,
                      life_.leaver_waited < notices_spread,
                      survey_.missed_counts()};
  if (standing.leads) place_etcds_lead(now);
  if (const auto change = next_change(now, view_, settings_.origin)) {
    replica_.change(*change, standing,
                    in_this_life([this, change](const std::optional<Roster>& roster) {
                      if (!roster) return;
                      adopt(*roster);
                      if (change->kind == Change::Kind::add)
                        survey_.tell(change->seat.node, life_.launch);
                    }));
  }
}

}  // namespace adhex::etcd
