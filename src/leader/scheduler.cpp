#include "leader/scheduler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "placement/disk_room.hpp"
#include "placement/fair_share.hpp"
#include "placement/search.hpp"
#include "placement/turns.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/crowd.hpp"
#include "queues/disk_claims.hpp"

namespace adhex::leader {

using placement::LiveJob;
using placement::Occupancy;
using placement::Plan;

namespace {

using Scope = Occupancy::Scope;
using Idled = placement::Turn::Idled;
using Want = placement::Waiting::Want;

/// Small jobs that a user may run whatever else they hold: so many, of so much work in all.
constexpr int free_small_jobs = 8;
constexpr double free_core_seconds = 60;
/// How long the first leader waits for the nodes that the cluster starts with.
constexpr Duration gathering_time = 5s;
/// A cluster that lives for one job does not get back a node whose process has ended.
constexpr Duration passing_absence = 60s;
/// For an operator who has started the nodes without their plug-ins.
constexpr Duration time_to_bring_a_model = 30s;
/// Long enough for a node to restart.
constexpr Duration time_to_return = 30s;
constexpr Duration between_vain_plans = 5s;

bool wants_nodes(const LiveJob& live) { return live.waiting.want == Want::nodes; }
bool is_stranded(const LiveJob& live) { return live.standing.lack == Lack::stranded; }

bool is_free(const LiveJob& small, const Occupancy& occupancy) {
  int jobs = 1;
  double core_seconds = small.demand.core_seconds;
  for (const auto& [id, other] : occupancy.jobs()) {
    if (other->user != small.user || !is_small(*other)) continue;
    ++jobs;
    core_seconds += other->demand.core_seconds;
  }
  return jobs <= free_small_jobs && core_seconds <= free_core_seconds;
}

}  // namespace

Scheduler::Scheduler(Host& host, const control::NodeSettings& settings,
                     const membership::MemberTable& members,
                     const membership::FailureDetector& detector, queues::JobTable& job_table,
                     queues::SpecReader& specs, recovery::Epochs& epochs,
                     const placement::Placer& placer)
    : host_(host),
      settings_(settings),
      members_(members),
      detector_(detector),
      job_table_(job_table),
      specs_(specs),
      epochs_(epochs),
      placer_(placer),
      began_(host.now()),
      trigger_(host, [this] { run(); }) {
  // For the rules that wait for a time.
  lifetime_.repeat(host, 300ms, [this] { reconsider(); });
}

bool Scheduler::gathering() const {
  if (members_.is_growing()) return true;
  return !members_.were_recorded() && members_.nodes().size() < settings_.expected_nodes &&
         host_.now() - began_ <
             gathering_time + 2 * crowd::time_for_calls(settings_.expected_nodes);
}

void Scheduler::reconsider() {
  if (members_.nodes().size() < settings_.expected_nodes || members_.is_growing())
    last_unjudged_ = job_table_.last_id();
  wanted_again_ = true;
  if (!busy_) trigger_.pull((members_.nodes().size() + blocks_held_) * 20us);
}

void Scheduler::run() {
  const auto next = [this] {
    busy_ = false;
    if (pass_) return run();
    if (wanted_again_) reconsider();
  };
  const Slice turn;
  busy_ = true;
  go_on();
  turn.is_over() ? host_.after(turn.rest(), lifetime_.bind(next)) : next();
}

void Scheduler::go_on() {
  if (!pass_) {
    blocks_held_ = 0;
    wanted_again_ = false;
  }
  const auto waits = [](const auto& live) { return !live.second.run.active; };
  const std::size_t nodes_up = members_.count(Member::State::up);
  for (LiveJob& live : job_table_.started()) {
    follow_idling(live, nodes_up);
    if (!live.run.active) continue;
    follow_turn(live, host_.now());
    if (live.move.is_ordered()) {
      // A job that can't compute reaches no save.
      if (stands_idle(live, host_.now()) && !live.outcome())
        epochs_.interrupt(live, live.move.cause, {});
      continue;
    }
    live.turn.resized_to.reset();
    // One that was left to end keeps its turn if the other no longer needs it.
    if (!live.turn.given_to) continue;
    const auto heir = job_table_.live().find(*std::exchange(live.turn.given_to, std::nullopt));
    if (heir != job_table_.live().end() && heir->second.waiting.want == Want::machines &&
        (live.can_save() || stands_idle(live, host_.now()) || is_about_to_end(live, host_.now())))
      end_turn(live, heir->second);
  }
  if (std::ranges::none_of(job_table_.live(), waits) || gathering()) return pass_.reset();
  Occupancy occupancy(members_, job_table_.live(), host_.name());
  placement::Allotment allotment(job_table_.live(), occupancy);
  if (pass_) {
    pass_->occupancy = std::move(occupancy);
    pass_->occupancy.promise(pass_->promised);
    pass_->allotment = std::move(allotment);
    for (const JobId id : pass_->withdrawn) pass_->allotment.withdraw(id);
  } else {
    pass_ = {std::move(occupancy), std::move(allotment)};
  }
  const Slice slice;
  if (resume_all(*pass_, slice) && admit_all(*pass_, slice)) {
    resize_jobs(*pass_);
    serve_stranded(*pass_);
    pass_.reset();
  }
  for (const auto& [id, reason] : std::exchange(refusals_, {})) {
    job_table_.drop(id, JobState::refused, reason);
  }
}

/// A job that gave up its turn while it could not compute asks for another once it may be able to.
void Scheduler::follow_idling(LiveJob& live, std::size_t nodes_up) const {
  placement::Turn& turn = live.turn;
  turn.fewest_nodes = turn.idle_since ? std::min(turn.fewest_nodes, nodes_up) : SIZE_MAX;
  const bool may_compute = turn.idled == Idled::for_caller
                               ? job_table_.kept().at(live.id).pause == Pause::over
                               : nodes_up > turn.fewest_nodes;
  if (may_compute) turn.idled = Idled::no;
}

/// Every slice begins with these, so that no recovery waits for a long line of new jobs. Like
/// admit_all(), it returns false if the slice ended first.
bool Scheduler::resume_all(Pass& pass, const Slice& slice) {
  for (LiveJob& live : job_table_.started()) {
    if (live.run.active || live.archiving.holds_job || pass.held.contains(live.id)) continue;
    if (is_stranded(live) || live.turn.given_to) continue;
    if (slice.is_over()) return false;
    forget_wants(live);
    resume(live, pass);
  }
  return true;
}

/// A job that lacks a lost piece may never end, so it has nodes only while no other job waits for
/// machines or for its turn.
void Scheduler::serve_stranded(Pass& pass) {
  const bool others_wait = pass.first_large != 0 || pass.first_small != 0 || !pass.stopped.empty();
  const Slice slice;
  for (LiveJob& live : job_table_.started()) {
    if (!is_stranded(live) || live.outcome()) continue;
    if (others_wait && live.run.active) epochs_.set_aside(live);
    if (live.run.active) continue;
    forget_wants(live);
    live.waiting.reason = "a lost copy to return";
    live.turn.given_to.reset();
    if (!others_wait && !live.archiving.holds_job && !slice.is_over()) resume(live, pass);
  }
}

bool Scheduler::admit_all(Pass& pass, const Slice& slice) {
  if (!pass.turns) {
    const std::vector<JobId> line = waiting_line(job_table_.live(), pass.occupancy);
    pass.turns.emplace();
    for (const JobId id : line) {
      const std::string& user = job_table_.live().at(id).user;
      pass.turns->emplace_back(user, id);
      pass.unseen[user].push_back(id);
    }
  }
  while (!pass.turns->empty()) {
    if (slice.is_over()) return false;
    const auto& [user, id] = pass.turns->front();
    if (uses_turn(user, id, pass)) pass.turns->pop_front();
  }
  return true;
}

/// Looks at the user's next job, in the place that `placeholder` has in the line. One that lacks
/// nodes or disks will take no threads, so it leaves the turn to the job after it.
bool Scheduler::uses_turn(const std::string& user, JobId placeholder, Pass& pass) {
  std::deque<JobId>& unseen = pass.unseen.at(user);
  if (unseen.empty()) return true;
  count_work(500ns);
  const auto found = job_table_.live().find(unseen.front());
  unseen.pop_front();
  if (found == job_table_.live().end()) return true;
  LiveJob& live = found->second;
  admit_in_lane(live, pass);
  const std::string& queue = job_table_.kept().at(live.id).summary.queue;
  if (wants_nodes(live) || pass.short_of_disks.contains(queue)) return false;
  if (const auto first = job_table_.live().find(placeholder); first != job_table_.live().end()) {
    Duration& since = first->second.waiting.first_since;
    if (live.run.active) {
      since = Duration::max();
    } else if (pass.waiting_users.insert(user).second) {
      since = std::min(since, host_.now());
    }
  }
  return true;
}

void Scheduler::forget_wants(LiveJob& live) {
  ADHEX_CHECK(!live.run.active);
  if (std::exchange(live.waiting.want, Want::nothing) != Want::nodes)
    live.waiting.wants_nodes_since = host_.now();
}

/// A job waits for the verdict on its nodes, or it might be given to a second one that has died.
void Scheduler::resume(LiveJob& live, Pass& pass) {
  ADHEX_CHECK(live.state() == LiveJob::State::between_epochs);
  const auto doubted = [this](const NodeName& node) { return detector_.suspects(node); };
  if (host_.now() < live.troubles.not_before ||
      std::ranges::any_of(live.run.placement.nodes, doubted)) {
    return;
  }
  const double more = pass.allotment.unclaimed(live, pass.occupancy);
  if (holds_nodes(live)) pass.occupancy.subtract(live);
  avoid_all_it_can(live);
  const double size = pass.allotment.size_of(live, pass.occupancy);
  std::optional<Plan> plan = live.turn.resized_to ? plan_resized(live, size, pass) : std::nullopt;
  if (!plan) plan = placer_.next(live, pass.occupancy, more);
  if (!plan) plan = placer_.on_its_own(live, pass.occupancy, size);
  if (!plan) {
    if (!lacks_nodes(live, pass)) make_room(live, false, pass);
  } else if (!awaits_lost_node(live, *plan, pass)) {
    begin(live, std::move(*plan), pass);
  }
  if (!live.run.active) pass.held.insert(live.id);
}

/// Its `size` may be less than it was stopped for, since this pass has yet to find the waiting jobs
/// that can't use their dues. If it gains nothing all the same, it waits ever longer to try again.
std::optional<Plan> Scheduler::plan_resized(LiveJob& live, double size, const Pass& pass) const {
  constexpr int most_doublings = 7;
  placement::Turn& turn = live.turn;
  size = std::max(size, std::exchange(turn.resized_to, std::nullopt).value());
  std::optional<Plan> plan = placer_.on_its_own(live, pass.occupancy, size);
  if (plan && plan->placement.nodes.size() != live.run.placement.nodes.size()) {
    turn.vain_resizes = 0;
  } else {
    const int doublings = std::min(turn.vain_resizes++, most_doublings);
    turn.planned_until = host_.now() + between_vain_plans * (1 << doublings);
  }
  return plan;
}

/// If the others would recompute far more, it keeps what it has for a while. Otherwise this notes
/// whether it is to move as soon as it can have more memory: until such a move has been in vain.
bool Scheduler::awaits_lost_node(LiveJob& live, const Plan& plan, Pass& pass) {
  const double factor = cramping(plan, live, pass.occupancy);
  const bool cramps = factor > cost::worth_waiting_for_a_node;
  const auto is_down = [this](const NodeName& node) {
    return members_.find(node)->state() == Member::State::down;
  };
  live.age(host_.now());
  const auto& faults = live.run.interruptions;
  if (cramps && settings_.computes && std::ranges::any_of(live.run.placement.nodes, is_down) &&
      !faults.empty() && faults.back().seconds_ago < seconds(time_to_return)) {
    if (holds_nodes(live)) pass.occupancy.add(live);
    return true;
  }
  live.waiting.cramped = live.move.is_ordered()
                             ? live.waiting.cramped && factor * cost::worth_waiting < 1
                             : live.waiting.cramped || cramps;
  return false;
}

/// If the job does not fit without the nodes on which it has failed, it takes the earliest back.
void Scheduler::avoid_all_it_can(LiveJob& live) {
  if (live.run.avoided.empty()) return;
  const Occupancy idle(members_, host_.name());
  const auto fits_with = [&](std::size_t taken_back) {
    live.waiting.needs_avoided = taken_back;
    return placer_.plan(live, idle, Scope::up).has_value();
  };
  if (!fits_with(live.run.avoided.size())) return;
  std::size_t taken_back = 0;
  while (!fits_with(taken_back)) ++taken_back;
}

/// Once one of a user's jobs has to wait for its turn, so do their later ones of its size. One that
/// lacks memory holds back only those in its queue, and one that lacks nodes none. Thousands may
/// wait so for days, so a pass gives those behind the first only a slice, and they are planned
/// again in a tenth of the leader's time. But the next to get memory must claim it in every pass.
void Scheduler::admit_in_lane(LiveJob& live, Pass& pass) {
  if (live.run.active || is_stranded(live)) return;
  if (live.archiving.holds_job) {
    live.waiting.reason = "its archive to be read";
    return;
  }
  if (awaits_reading(live, pass)) return;
  if (live.turn.given_to && live.waiting.want == Want::nothing &&
      !wants_machines(live, job_table_.live())) {
    live.waiting.reason = fmt::format("job {}, to which it gave its turn", *live.turn.given_to);
    return;
  }
  const Lane lane(live.user, is_small(live));
  const std::pair queue(lane, job_table_.kept().at(live.id).summary.queue);
  const auto start_of = [](JobId id) { return fmt::format("job {} to start", id); };
  const auto hold_queue = [&] {
    if (!wants_nodes(live)) pass.short_of_memory.emplace(queue, live.id);
  };
  const bool gets_memory_next = live.waiting.want == Want::machines &&
                                (is_small(live) ? pass.first_small : pass.first_large) == 0;
  const bool is_behind = pass.passed_over.contains(lane) && !gets_memory_next;
  const bool is_held = pass.stopped.contains(lane) || pass.short_of_memory.contains(queue);
  if (is_behind && host_.now() < live.waiting.planned_until) return hold_queue();
  if (is_behind && pass.work_behind_those >= Slice::length && !is_held) {
    wanted_again_ = true;
    if (wants_nodes(live) || live.waiting.planned_until > Duration{}) return hold_queue();
    pass.stopped[lane] = start_of(pass.passed_over.at(lane));
  }
  const Want wanted = live.waiting.want;
  forget_wants(live);
  if (const auto first = pass.short_of_memory.find(queue); first != pass.short_of_memory.end()) {
    live.waiting.reason = start_of(first->second);
    return;
  }
  if (const auto stopped = pass.stopped.find(lane); stopped != pass.stopped.end()) {
    live.waiting.reason = stopped->second;
    return;
  }
  if (live.run.epoch == 0 && awaits_disks(live, pass)) return;
  const Slice planning;
  const bool had_its_turn = admit(live, wanted, pass);
  if (live.run.active || refusals_.contains(live.id)) return;
  if (!had_its_turn) {
    pass.stopped[lane] = start_of(live.id);
    return;
  }
  hold_queue();
  pass.passed_over.emplace(lane, live.id);
  if (!is_behind) return;
  pass.work_behind_those += planning.work();
  last_recheck_ = std::max(last_recheck_, host_.now() + 1s) + 10 * planning.work();
  live.waiting.planned_until = last_recheck_;
}

/// A job must leave room on the disks for those before it in its queue, so it waits until a new
/// leader has read them all. Its user's large jobs stay behind it.
bool Scheduler::awaits_reading(LiveJob& live, Pass& pass) {
  if (job_table_.unread().empty()) return false;
  if (!specs_.awaits_any_of(job_table_.kept().at(live.id).summary.queue, live.id)) return false;
  live.waiting.reason = "the new leader to read its queue";
  pass.stopped.try_emplace({live.user, false}, fmt::format("job {} to start", live.id));
  return true;
}

/// Returns whether it was the job's turn. `wanted` is what the last pass found.
bool Scheduler::admit(LiveJob& live, Want wanted, Pass& pass) {
  avoid_all_it_can(live);
  if (wanted == Want::nodes && lacks_nodes(live, pass)) return true;
  if (!is_small(live)) return admit_large(live, wanted, pass);
  if (!is_free(live, pass.occupancy) && pass.occupancy.candidates(live.job, Scope::idle).empty()) {
    live.waiting.reason =
        fmt::format("its turn: {} runs many small jobs, and no thread is idle", live.user);
    return false;
  }
  if (std::optional<Plan> plan = placer_.beside_others(live, pass.occupancy, INFINITY)) {
    begin(live, std::move(*plan), pass);
  } else if (!lacks_nodes(live, pass)) {
    make_room(live, false, pass);
  }
  return true;
}

/// A job starts on machines of its own, or waits for some that others are to give back. If none
/// are, a user's only job shares as many as its unit has, where their memory allows.
bool Scheduler::admit_large(LiveJob& live, Want wanted, Pass& pass) {
  const Occupancy& occupancy = pass.occupancy;
  const placement::Unit& unit = unit_of(live, occupancy);
  const double least = std::min(unit.least, occupancy.threads());
  const double due = pass.allotment.due(live);
  const auto is_leaving = [](const auto& job) { return job.second->turn.given_to.has_value(); };
  const bool gets_turns = due > 0 && std::ranges::any_of(occupancy.jobs(), is_leaving);
  const bool gets_more = gets_turns || (due > 0 && !pass.allotment.surpluses(occupancy).empty());
  const double room =
      due > 0 ? occupancy.free_threads() : pass.allotment.unclaimed(live, occupancy);
  double needed = least / (least <= unit.machine.threads ? 2 : 1);
  if (due > 0)
    needed = gets_more ? std::max(least, gets_turns ? due : placement::enough_of_due * due) : 0;
  // A job that passes the first in line must be able to make way for it.
  const bool may_pass = pass.first_large == 0 || live.can_save();
  std::optional<Plan> plan;
  if (room >= needed && may_pass)
    plan = placer_.on_its_own(live, occupancy, pass.allotment.size_of(live, occupancy));
  if (plan) {
    begin(live, std::move(*plan), pass);
    return true;
  }

  const auto is_users = [&](const auto& job) {
    return job.second->user == live.user && !is_small(*job.second) && !job.second->paused();
  };
  const bool has_none = std::ranges::none_of(occupancy.jobs(), is_users);
  if (has_none && may_pass) {
    const bool is_cramped = 2 * least > occupancy.threads() || occupancy.threads() == 0;
    plan = placer_.beside_others(live, occupancy, is_cramped ? INFINITY : least);
  }
  if (!plan && (wanted != Want::machines || pass.first_large == 0) && lacks_nodes(live, pass))
    return true;
  const bool gets_room = make_room(live, plan.has_value(), pass) || gets_more;
  if (plan && !gets_room) begin(live, std::move(*plan), pass);
  return has_none || room > 0;
}

/// It holds back only its own queue, whose later results could not be removed before its own. The
/// disks of a temporary cluster get no more room for a queue's first job.
bool Scheduler::awaits_disks(LiveJob& live, Pass& pass) {
  const std::string& queue = job_table_.kept().at(live.id).summary.queue;
  if (const auto first = pass.short_of_disks.find(queue);
      first != pass.short_of_disks.end() && first->second < live.id) {
    live.waiting.reason = fmt::format("job {}, which waits for room on the disks", first->second);
    live.waiting.want = Want::disks;
    return true;
  }
  const std::optional<std::string> lack = queues::start_waits_for(job_table_, live, pass.occupancy);
  if (!lack) return false;
  const std::optional<std::string> never = outgrows_disks(live.demand, pass.occupancy);
  if (never && knows_all_machines(live) && has_never_fitted(live, pass)) {
    refusals_[live.id] = *never;
    return true;
  }
  if (!settings_.computes && !queues::is_behind_others(job_table_, live)) return false;
  live.waiting.reason = never ? "more nodes, since " + *never : lack;
  live.waiting.want = never ? Want::nodes : Want::disks;
  pass.short_of_disks[queue] = live.id;
  return true;
}

/// For a job that waits for others' machines. Returns whether it will get them: from small jobs,
/// from those that have more than their due, or from those whose turns end. Until then no later job
/// takes that memory. Behind the first large or small job, which got none, only turns can help.
bool Scheduler::make_room(LiveJob& live, bool can_share, Pass& pass) {
  const Occupancy& occupancy = pass.occupancy;
  const bool small = is_small(live);
  live.waiting.reason = "memory or threads that other jobs hold";
  live.waiting.want = Want::machines;
  JobId& first = small ? pass.first_small : pass.first_large;
  const double least = std::min(unit_of(live, occupancy).least, occupancy.threads());
  const bool has_due = pass.allotment.due(live) > 0;
  const bool others_are_due = !small && !has_due && pass.allotment.beyond_units() >= least;
  if (!pass.promised.empty() || others_are_due) return false;
  const bool is_first = first == 0;

  std::vector<const LiveJob*> leaving;
  for (const auto& [id, job] : occupancy.jobs()) {
    if (is_small(*job) || job->turn.given_to) leaving.push_back(job);
  }
  const auto is_enough = [&](std::vector<const LiveJob*> ending) {
    double threads = pass.allotment.beyond_units();
    for (const LiveJob* job : ending) threads += unit_of(*job, occupancy).least;
    if (!small && !has_due && threads < least) return false;
    ending.insert(ending.end(), leaving.begin(), leaving.end());
    for (const auto& [surplus, id] : pass.allotment.surpluses(occupancy)) {
      if (!small && occupancy.jobs().contains(id)) ending.push_back(occupancy.jobs().at(id));
    }
    const Occupancy then = occupancy.without(ending);
    const std::optional<Plan> plan =
        small ? placer_.beside_others(live, then, INFINITY)
              : placer_.on_its_own(live, then, pass.allotment.size_of(live, occupancy));
    if (!plan) return false;
    const std::vector<Share> shares = then.shares(live, *plan);
    for (std::size_t node = 0; node < shares.size(); ++node) {
      const NodeName& name = plan->placement.nodes[node];
      pass.promised[name] = then.of(name).reserved + shares[node].memory;
    }
    return true;
  };
  bool gets_room = is_first && is_enough({});
  if (!gets_room) {
    for (const LiveJob* job : turns_to_end(live, occupancy, host_.now(), can_share, is_enough)) {
      end_turn(job_table_.live().at(job->id), live);
      gets_room = wanted_again_ = live.waiting.is_heir = true;
    }
  }
  if (!gets_room) {
    live.waiting.is_heir = false;
    pass.promised.clear();
    if (!is_first) return false;
    pass.withdrawn.insert(live.id);
    pass.allotment.withdraw(live.id);
  }
  if (is_first && (gets_room || !can_share)) first = live.id;
  pass.occupancy.promise(pass.promised);
  return gets_room;
}

void Scheduler::end_turn(LiveJob& live, const LiveJob& heir) {
  live.turn.given_to = heir.id;
  const bool is_idle = stands_idle(live, host_.now());
  live.turn.idled = !is_idle ? Idled::no : live.paused() ? Idled::for_caller : Idled::for_disks;
  if (!live.run.active || is_about_to_end(live, host_.now())) return;
  const std::string cause = fmt::format("it gave its turn to job {}", heir.id);
  if (is_idle) {
    epochs_.interrupt(live, cause, {});
  } else if (live.can_yield()) {
    epochs_.yield(live, cause);
  }
}

/// While jobs wait. The rebalancer spreads jobs over machines that nobody wants.
void Scheduler::resize_jobs(Pass& pass) {
  const Occupancy& occupancy = pass.occupancy;
  double lacking = pass.allotment.lacking(occupancy);
  // The first in line may lack only their memory.
  if (pass.first_large != 0 && !pass.promised.empty()) lacking = std::max(lacking, 1.0);
  double free = occupancy.free_threads();
  const bool others_wait =
      pass.first_large != 0 || !pass.stopped.empty() || !pass.passed_over.empty();
  for (const auto& [id, job] : occupancy.jobs()) {
    LiveJob& live = job_table_.live().at(id);
    if (live.turn.given_to) lacking -= occupancy.held_by(live);
    if (!others_wait || !pass.allotment.can_grow(live, occupancy, free)) continue;
    if (resize(live, true, pass)) free -= pass.allotment.shortfall(live, occupancy);
  }
  for (const auto& [surplus, id] : pass.allotment.surpluses(occupancy)) {
    if (lacking > 0 && resize(job_table_.live().at(id), false, pass)) lacking -= surplus;
  }
}

/// Returns whether the job will soon have its due, or end. It is stopped only for a plan that has
/// been made: it may not fit on fewer machines, and free ones may have too little memory.
bool Scheduler::resize(LiveJob& live, bool grows, const Pass& pass) {
  if (is_about_to_end(live, host_.now())) return true;
  if (!live.can_yield()) return live.can_save();
  if (host_.now() < live.turn.planned_until) return false;
  Occupancy others(members_, job_table_.live(), host_.name());  // With no memory promised.
  const double held = others.held_by(live);
  others.subtract(live);
  const double size = pass.allotment.size_of(live, others);
  const std::optional<Plan> plan = placer_.on_its_own(live, others, size);
  const double threads = plan ? threads_of(plan->nodes) : held;
  placement::Unit& unit = unit_of(live, others);
  if (threads > size) unit.least = std::min(threads, held);
  if (grows ? threads <= held : threads >= held) {
    live.turn.planned_until = host_.now() + between_vain_plans;
    return false;
  }
  if (threads < placement::enough_of_due * size) unit.most = threads;
  live.turn.resized_to = grows ? size : 0;
  epochs_.yield(live, grows ? "it gets more machines" : "it gave back machines for other jobs");
  return true;
}

void Scheduler::begin(LiveJob& live, Plan plan, Pass& pass) {
  ADHEX_CHECK(!pass.occupancy.jobs().contains(live.id));  // Or it would be counted twice.
  if (!holds_nodes(live)) {
    const Duration waited = host_.now() - std::min(live.waiting.first_since, host_.now());
    live.turn = {.passed = {pass.first_large, pass.first_small},
                 .waited = waited,
                 .is_later = live.run.epoch > 0,
                 .was_given = live.waiting.is_heir};
  }
  live.turn.idle_since.reset();
  plan = refined(live.demand, std::move(plan), live.run.placement);
  std::vector<Share> shares = pass.occupancy.shares(live, plan);
  epochs_.begin(live, std::move(plan.placement), std::move(shares));
  pass.occupancy.add(live);
  count_work(job_table_.kept().at(live.id).bytes * 10ns);  // For its assignment.
}

/// Those that stall, or on which it was stuck: from the next pass on, if it fits only with them.
bool Scheduler::takes_doubtful_nodes(LiveJob& live) {
  const auto stalls = [this](const auto& node) { return detector_.stalls(node.first); };
  const bool any = !live.troubles.stuck_on.empty() || std::ranges::any_of(members_.nodes(), stalls);
  if (live.waiting.needs_doubtful || !any) return false;
  const Occupancy idle(members_, host_.name());
  if (placer_.plan(live, idle, Scope::up)) return false;
  live.waiting.needs_doubtful = true;
  live.waiting.needs_doubtful = placer_.plan(live, idle, Scope::up).has_value();
  if (live.waiting.needs_doubtful) live.waiting.reason = "nodes";
  return live.waiting.needs_doubtful;
}

/// For a job that has found no place: whether it waits for more than other jobs.
bool Scheduler::lacks_nodes(LiveJob& live, Pass& pass) {
  blocks_held_ += live.demand.blocks.size();
  if (takes_doubtful_nodes(live) || is_stranded(live)) return true;
  const std::optional<std::string> never =
      never_fits(live.job, live.demand, pass.occupancy, band_of(live));
  const bool hopeless = has_never_fitted(live, pass) || has_lost_its_model(live, pass);
  if (never && knows_all_machines(live) && hopeless) refusals_[live.id] = *never;
  if (never || !placer_.plan(live, Occupancy(members_, host_.name()), Scope::up)) {
    live.waiting.reason = never
                              ? "more nodes, since " + *never
                              : "nodes: too few are up and can reach each other to hold its blocks";
    const auto is_barred = [](const auto& node) {
      return node.second.record.barred && node.second.answers();
    };
    if (!never && std::ranges::any_of(members_.nodes(), is_barred))
      *live.waiting.reason += ", without those that `adhex status` shows as barred";
    live.waiting.want = Want::nodes;
    if (settings_.computes) return true;
    if (some_node_may_return()) live.waiting.wants_nodes_since = host_.now();
    if (host_.now() - live.waiting.wants_nodes_since > passing_absence) {
      refusals_[live.id] = "it waited in vain for " + *live.waiting.reason;
    }
    return true;
  }
  return false;
}

/// Restored records may lack the machines for which a job was taken, and new ones its plug-in.
bool Scheduler::knows_all_machines(const LiveJob& live) const {
  return members_.nodes().size() >= settings_.expected_nodes && !live.run.is_set_back();
}

/// As it is now. One that fitted when it was taken waits for a machine in place of the one that has
/// left. After an upgrade the nodes get the time to come back with more memory.
bool Scheduler::has_never_fitted(const LiveJob& live, const Pass& pass) const {
  if (live.run.epoch != live.run.upgraded_after) return false;
  if (live.job.problem.upgraded)
    return host_.now() - live.waiting.wants_nodes_since > time_to_return;
  return live.id <= last_unjudged_ || !settings_.computes ||
         pass.occupancy.candidates(live.job, Scope::empty).empty();
}

/// A started job that lacks memory waits, since a machine may be added. But a model's version that
/// no member has, up or down, has been replaced.
bool Scheduler::has_lost_its_model(LiveJob& live, const Pass& pass) {
  if (!pass.occupancy.candidates(live.job, Scope::empty).empty()) {
    live.waiting.lacks_model_since.reset();
    return false;
  }
  if (!live.waiting.lacks_model_since) live.waiting.lacks_model_since = host_.now();
  return host_.now() - *live.waiting.lacks_model_since > time_to_bring_a_model;
}

/// Only a machine that is being called shows whether the process has ended.
bool Scheduler::some_node_may_return() {
  bool any = false;
  for (const auto& [name, node] : members_.nodes()) {
    const std::uint64_t process = node.record.offer.incarnation;
    if (node.state() != Member::State::down || ended_.contains(process)) continue;
    if (host_.absence(name) == Absence::dead) {
      ended_.insert(process);
    } else {
      send(host_, name, control::Probe{detector_.stamp(), {name, host_.name()}});
      any = true;
    }
  }
  return any;
}

}  // namespace adhex::leader
