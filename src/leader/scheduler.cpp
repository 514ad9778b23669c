#include "leader/scheduler.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "placement/disk_room.hpp"
#include "placement/fair_share.hpp"
#include "placement/search.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/crowd.hpp"
#include "queues/disk_claims.hpp"

namespace adhex::leader {

using placement::LiveJob;
using placement::Occupancy;
using placement::Plan;

namespace {

using Scope = Occupancy::Scope;
using Want = placement::Waiting::Want;

/// Small jobs that a user may run whatever else they hold: so many, of so much work in all.
constexpr int free_small_jobs = 8;
constexpr double free_core_seconds = 60;
/// The part of the threads that may stay idle while a job waits for its user's turn.
constexpr double tolerated_idleness = 0.1;
/// The same for the time that running jobs leave unused.
constexpr double tolerated_slack = 0.05;
/// How long the first leader waits for the nodes that the cluster starts with.
constexpr Duration gathering_time = 5s;
/// A cluster that lives for one job does not get back a node whose process has ended.
constexpr Duration passing_absence = 60s;
/// For an operator who has started the nodes without their plug-ins.
constexpr Duration time_to_bring_a_model = 30s;
/// Long enough for a node to restart.
constexpr Duration time_to_return = 30s;
/// No job is made to give up memory that others will free sooner than this.
constexpr double worth_waiting_seconds = 20;
/// For a job to reach the save at which it takes back its memory.
constexpr Duration time_to_take_memory = 60s;

/// How long a job of so many seconds can be expected to wait for memory.
double patience(double seconds) { return std::max(worth_waiting_seconds, 2 * seconds); }

bool wants_nodes(const LiveJob& live) { return live.waiting.want == Want::nodes; }
bool is_stranded(const LiveJob& live) { return live.standing.lack == Lack::stranded; }

/// A third job would make all recompute more, and fill no waits. So it gets no memory from two
/// users' jobs while the first of them is about to end.
bool awaits_its_turn(const LiveJob& live, const Plan& plan, const Occupancy& occupancy) {
  const std::optional<double> wait = seconds_until_unshared(plan, occupancy);
  return live.run.epoch == 0 && wait && *wait < patience(expected_seconds(live, plan, occupancy));
}

/// One on the plan's nodes that is about to get back the memory that it gave up.
std::optional<JobId> job_owed_memory(const Plan& plan, const Occupancy& occupancy, Duration now) {
  for (const NodeName& node : plan.placement.nodes) {
    for (const auto& [id, use] : occupancy.of(node).jobs) {
      if (now < use.live->waiting.gets_memory_until) return id;
    }
  }
  return std::nullopt;
}

bool fits_in_headroom(const Plan& plan, const Occupancy& occupancy) {
  const auto fits = [&](const control::Weight& weight, const NodeName& node) {
    return weight.ample <= occupancy.of(node).headroom();
  };
  return std::ranges::equal(plan.weights, plan.placement.nodes, fits);
}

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
  if (!job_table_.live().contains(wanted_by_) || job_table_.live().at(wanted_by_).run.active)
    wanted_.clear();
  if (std::ranges::none_of(job_table_.live(), waits) || gathering()) return pass_.reset();
  Occupancy occupancy(members_, job_table_.live(), host_.name());
  if (pass_) {
    pass_->occupancy = std::move(occupancy);
  } else {
    const double fair = fair_share(job_table_.live(), occupancy);
    pass_ = {std::move(occupancy), fair};
  }
  const Slice slice;
  if (resume_all(*pass_, slice) && admit_all(*pass_, slice)) {
    give_memory_back(*pass_);
    serve_stranded(*pass_);
    pass_.reset();
  }
  for (const auto& [id, reason] : std::exchange(refusals_, {})) {
    job_table_.drop(id, JobState::refused, reason);
  }
}

/// Every slice begins with these, so that no recovery waits for a long line of new jobs. Like
/// admit_all(), it returns false if the slice ended first.
bool Scheduler::resume_all(Pass& pass, const Slice& slice) {
  for (LiveJob& live : job_table_.started()) {
    if (live.run.active || live.archiving.holds_job || pass.held.contains(live.id)) continue;
    if (is_stranded(live)) continue;
    if (slice.is_over()) return false;
    forget_wants(live);
    resume(live, pass);
  }
  return true;
}

/// A job that lacks a lost piece may never end, so it has nodes only while no other job waits for
/// memory or for its turn.
void Scheduler::serve_stranded(Pass& pass) {
  const bool others_wait = pass.blocked || !pass.stopped.empty();
  const Slice slice;
  for (LiveJob& live : job_table_.started()) {
    if (!is_stranded(live) || live.outcome()) continue;
    if (others_wait && live.run.active) epochs_.set_aside(live);
    if (live.run.active) continue;
    forget_wants(live);
    live.waiting.reason = "a lost copy to return";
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
  if (holds_nodes(live)) pass.occupancy.subtract(live);
  avoid_all_it_can(live);
  std::optional<Plan> plan = placer_.next(live, pass.occupancy, pass.fair);
  if (!plan) {
    hold(live, pass);
  } else if (!awaits_lost_node(live, *plan, pass)) {
    place(live, std::move(plan), pass);
  }
  if (!live.run.active) pass.held.insert(live.id);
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
  ADHEX_CHECK(live.state() == LiveJob::State::queued);
  if (live.archiving.holds_job) {
    live.waiting.reason = "its archive to be read";
    return;
  }
  if (awaits_reading(live, pass)) return;
  const Lane lane(live.user, is_small(live));
  const std::pair queue(lane, job_table_.kept().at(live.id).summary.queue);
  const auto start_of = [](JobId id) { return fmt::format("job {} to start", id); };
  const auto hold_queue = [&] {
    if (!wants_nodes(live)) pass.short_of_memory.emplace(queue, live.id);
  };
  const bool gets_memory_next = live.waiting.want == Want::memory && !pass.blocked;
  const bool is_behind = pass.passed_over.contains(lane) && !gets_memory_next;
  const bool is_held = pass.stopped.contains(lane) || pass.short_of_memory.contains(queue);
  if (is_behind && host_.now() < live.waiting.planned_until) return hold_queue();
  if (is_behind && pass.work_behind_those >= Slice::length && !is_held) {
    wanted_again_ = true;
    if (wants_nodes(live) || live.waiting.planned_until > Duration{}) return hold_queue();
    pass.stopped[lane] = start_of(pass.passed_over.at(lane));
  }
  forget_wants(live);
  if (const auto first = pass.short_of_memory.find(queue); first != pass.short_of_memory.end()) {
    live.waiting.reason = start_of(first->second);
    return;
  }
  if (const auto stopped = pass.stopped.find(lane); stopped != pass.stopped.end()) {
    live.waiting.reason = stopped->second;
    return;
  }
  if (awaits_disks(live, pass)) return;
  const Slice planning;
  const bool had_its_turn = admit(live, pass);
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

/// Returns whether it was the job's turn.
bool Scheduler::admit(LiveJob& live, Pass& pass) {
  if (!is_due(live, pass)) {
    if (!fill_gaps(live, pass))
      live.waiting.reason =
          fmt::format("its turn: {} holds a fair share of the threads", live.user);
    return false;
  }
  if (!may_pass(live, pass)) {
    if (!takes_spare_memory(live, pass))
      live.waiting.reason = fmt::format("job {}, which waits for memory", pass.blocked->waiting());
  } else if (auto plan = placer_.best(live, pass.occupancy, pass.fair); !plan) {
    hold(live, pass);
  } else if (!leaves_memory_to_owner(live, *plan, pass) && !holds_out(live, *plan, pass)) {
    place(live, std::move(plan), pass);
  }
  return true;
}

/// It holds back only its own queue, whose later results could not be removed before its own. The
/// disks of a temporary cluster get no more room for a queue's first job.
bool Scheduler::awaits_disks(LiveJob& live, Pass& pass) {
  const std::string& queue = job_table_.kept().at(live.id).summary.queue;
  if (const auto first = pass.short_of_disks.find(queue);
      first != pass.short_of_disks.end() && first->second < live.id) {
    live.waiting.reason = fmt::format("job {}, which waits for room on the disks", first->second);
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
  if (never) live.waiting.want = Want::nodes;
  pass.short_of_disks[queue] = live.id;
  return true;
}

bool Scheduler::is_due(const LiveJob& live, const Pass& pass) const {
  if (is_small(live) && is_free(live, pass.occupancy)) return true;
  const double idle = pass.occupancy.idle_threads();
  const double room = std::max(pass.fair - pass.occupancy.holdings()[live.user], idle);
  return room >= std::min<double>(live.demand.blocks.size(), pass.fair) / 2 ||
         idle > tolerated_idleness * pass.occupancy.threads();
}

bool Scheduler::may_pass(const LiveJob& live, const Pass& pass) const {
  const double threads = std::clamp<double>(pass.fair, 1, live.demand.blocks.size());
  return !pass.blocked || pass.blocked->has_time_for(live, threads);
}

/// A job of any length starts in memory for which the waiting one has no use.
bool Scheduler::takes_spare_memory(LiveJob& live, Pass& pass) {
  const placement::Leeway& leeway = pass.blocked.value();
  if (!leeway.may_have_memory_for(live)) return false;
  std::optional<Plan> plan = placer_.best(live, pass.occupancy, pass.fair);
  return plan &&
         leeway.has_memory_for(plan->placement, pass.occupancy.shares(live, *plan, wanted_)) &&
         shortage_of(live, *plan, pass.occupancy, wanted_).lost == 0 &&
         !leaves_memory_to_owner(live, *plan, pass) && place(live, std::move(plan), pass);
}

/// Makes it the job that is to get memory next, unless there is one.
void Scheduler::block(LiveJob& live, Pass& pass) {
  if (pass.blocked) return;
  if (std::set<JobId>& found = live.waiting.found_running; found.empty()) {
    for (const auto& [id, other] : pass.occupancy.jobs()) found.insert(id);
  }
  pass.blocked.emplace(live, pass.occupancy, [&](const Occupancy& others) {
    std::optional<Plan> plan = placer_.best(live, others, pass.fair);
    if (plan && live.run.epoch == 0 && shortage_on(live, *plan, others).wait > 0) plan.reset();
    return plan;
  });
}

/// A job on several nodes leaves them idle while it waits for ghosts, or for its most crowded node.
bool Scheduler::fill_gaps(LiveJob& live, Pass& pass) {
  const Occupancy& occupancy = pass.occupancy;
  if (occupancy.slack_threads() <= tolerated_slack * occupancy.threads() || !may_pass(live, pass))
    return false;
  if (joins_own_job(live, pass)) return true;
  std::optional<Plan> plan = placer_.in_gaps(live, occupancy, pass.fair);
  // It is out of turn, so it leaves memory for the jobs whose turn will come.
  const auto wanted = plan ? halves_for(*plan, wanted_) : wanted_;
  if (!plan || shortage_of(live, *plan, occupancy, wanted).lost > 0 ||
      leaves_memory_to_owner(live, *plan, pass)) {
    blocks_held_ += live.demand.blocks.size();
    return false;
  }
  begin(live, std::move(*plan), wanted, pass);
  return true;
}

/// A user who has the cluster alone may run both jobs of a pair, and so take all the memory.
bool Scheduler::joins_own_job(LiveJob& live, Pass& pass) {
  const Occupancy& occupancy = pass.occupancy;
  if (pass.fair < occupancy.threads() || occupancy.jobs().size() != 1 ||
      !occupancy.jobs().begin()->second->run.shares.front().is_paired) {
    return false;
  }
  std::optional<Plan> plan = placer_.on_all(live, occupancy);
  return plan && shortage_of(live, *plan, occupancy).lost == 0 &&
         place(live, std::move(plan), pass);
}

bool Scheduler::place(LiveJob& live, std::optional<Plan> plan, Pass& pass) {
  if (!plan) return false;
  if (live.id == wanted_by_) wanted_.clear();
  // Of several jobs that get memory back, the first leaves some for the others.
  const bool shares = host_.now() < live.waiting.gets_memory_until &&
                      job_owed_memory(*plan, pass.occupancy, host_.now());
  const auto wanted = shares ? halves_for(*plan, wanted_) : wanted_;
  begin(live, std::move(*plan), wanted, pass);
  return true;
}

void Scheduler::begin(LiveJob& live, Plan plan, const std::map<NodeName, std::uint64_t>& wanted,
                      Pass& pass) {
  ADHEX_CHECK(!pass.occupancy.jobs().contains(live.id));  // Or it would be counted twice.
  plan = refined(live.demand, std::move(plan), live.run.placement);
  std::vector<Share> shares = pass.occupancy.shares(live, plan, wanted);
  epochs_.begin(live, std::move(plan.placement), std::move(shares));
  pass.occupancy.add(live);
  if (pass.blocked) pass.blocked->add(live);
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

/// Finds out why a job does not fit, and what would help.
void Scheduler::hold(LiveJob& live, Pass& pass) {
  blocks_held_ += live.demand.blocks.size();
  if (takes_doubtful_nodes(live) || is_stranded(live)) return;
  const std::optional<std::string> never = never_fits(live.job, live.demand, pass.occupancy);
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
    if (settings_.computes) return;
    if (some_node_may_return()) live.waiting.wants_nodes_since = host_.now();
    if (host_.now() - live.waiting.wants_nodes_since > passing_absence) {
      refusals_[live.id] = "it waited in vain for " + *live.waiting.reason;
    }
    return;
  }
  live.waiting.reason = "memory that other jobs hold";
  live.waiting.want = Want::memory;
  // Behind a job that takes no memory from others, one that has started or is small may.
  if (pass.blocked && (pass.squeezes || (live.run.epoch == 0 && !is_small(live)))) return;
  block(live, pass);
  if (const auto plan = placer_.plan(live, pass.occupancy.squeezed(), Scope::up))
    pass.squeezes = make_room(live, *plan, pass.occupancy);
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

/// A job that can soon have the memory of short jobs leaves that of the longer ones alone.
/// Returns whether any job gives up memory.
bool Scheduler::make_room(const LiveJob& live, const Plan& plan, const Occupancy& occupancy) {
  if (awaits_its_turn(live, plan, occupancy)) {
    wanted_.clear();
    return false;
  }
  std::map<NodeName, std::uint64_t> tight;
  for (std::size_t node = 0; node < plan.weights.size(); ++node) {
    const NodeName& name = plan.placement.nodes[node];
    const Occupancy::Use& use = occupancy.of(name);
    if (use.reserved + plan.weights[node].least() > use.capacity().memory) tight[name] = 0;
  }
  const double wait = seconds_until_it_fits(plan, occupancy);
  if (!gains_by_half(live, plan, occupancy)) tight.clear();
  return squeeze(live, plan, tight, wait < patience(plan.seconds) ? wait : INFINITY);
}

/// The few nodes that are free may hold a job only if it computes twice as much or more. Gives the
/// seconds until all nodes are free, if it ends sooner by starting then, and otherwise 0.
double Scheduler::wait_for_other_nodes(const LiveJob& live, const Plan& plan,
                                       const Occupancy& occupancy) const {
  const double slower = occupancy.slowdown(live, plan);
  if (slower < cost::worth_waiting_for_a_node) return 0;
  const Occupancy idle(members_, host_.name());
  const std::optional<Plan> later = placer_.plan(live, idle, Scope::up);
  if (!later || later->nodes.size() <= plan.nodes.size()) return 0;
  double wait = 0;
  for (const auto& [id, other] : occupancy.jobs())
    wait = std::max({wait, other->seconds_left(), 1e-3});
  const double end = wait + expected_seconds(live, *later, idle) * idle.slowdown(live, *later);
  return end * cost::worth_waiting < expected_seconds(live, plan, occupancy) * slower ? wait : 0;
}

placement::Shortage Scheduler::shortage_on(const LiveJob& live, const Plan& plan,
                                           const Occupancy& occupancy) const {
  placement::Shortage shortage = shortage_of(live, plan, occupancy);
  if (shortage.wait == 0) shortage.wait = wait_for_other_nodes(live, plan, occupancy);
  return shortage;
}

/// A job that fits, but would recompute much, waits if it then ends sooner. If neither is good, it
/// takes half of what a long job has to spare.
bool Scheduler::holds_out(LiveJob& live, const Plan& plan, Pass& pass) {
  const placement::Shortage shortage = shortage_on(live, plan, pass.occupancy);
  bool squeezes = false;
  if (!pass.blocked && shortage.lost > patience(shortage.alone) &&
      gains_by_half(live, plan, pass.occupancy) && !awaits_its_turn(live, plan, pass.occupancy)) {
    const std::vector<Share> shares = pass.occupancy.shares(live, plan, {});
    std::map<NodeName, std::uint64_t> kept;
    for (std::size_t node = 0; node < shares.size(); ++node) {
      if (shares[node].memory >= plan.weights[node].ample) continue;
      kept[plan.placement.nodes[node]] = 3 * (shares[node].memory - plan.weights[node].least());
    }
    pass.squeezes = squeezes = squeeze(live, plan, kept, INFINITY);
  }
  if (!squeezes && shortage.wait == 0) return false;
  blocks_held_ += live.demand.blocks.size();
  live.waiting.reason = "more memory, with which it will end sooner";
  live.waiting.want = Want::memory;
  block(live, pass);
  return true;
}

/// Has long jobs start again with less memory, if they have more to spare than is `kept` on one of
/// those nodes, and at most `longest` seconds left. They recompute more until they get it back.
/// Returns whether there are any.
bool Scheduler::squeeze(const LiveJob& live, const Plan& plan,
                        const std::map<NodeName, std::uint64_t>& kept, double longest) {
  bool any = false;
  for (LiveJob& other : job_table_.started()) {
    const control::RunRecord& run = other.run;
    if (!holds_nodes(other) || (!other.can_yield() && !other.move.is_ordered())) continue;
    if (other.seconds_left() < worth_waiting_seconds || other.seconds_left() > longest) continue;
    const std::vector<control::Weight> weights = placement::weights_of(other.demand, run.placement);
    for (std::size_t node = 0; node < weights.size(); ++node) {
      const auto spare = kept.find(run.placement.nodes[node]);
      if (spare == kept.end() || run.shares[node].memory <= weights[node].least() + spare->second)
        continue;
      any = true;
      other.waiting.gave_memory_to = live.id;
      if (!other.move.is_ordered())
        epochs_.yield(other, fmt::format("it gave up memory for job {}", live.id));
    }
  }
  wanted_.clear();
  wanted_by_ = live.id;
  for (std::size_t node = 0; node < plan.weights.size(); ++node) {
    wanted_[plan.placement.nodes[node]] = plan.weights[node].least();
  }
  return any;
}

/// The rebalancer gives memory back only after a while, and only if no job wants it. That will not
/// do for a job that computes twice as much or more for what it gave up.
void Scheduler::give_memory_back(Pass& pass) {
  for (LiveJob& live : job_table_.started()) {
    if (live.waiting.gave_memory_to == 0 || !live.can_yield() || live.paused()) continue;
    const auto taker = job_table_.live().find(live.waiting.gave_memory_to);
    if (taker != job_table_.live().end() && taker->second.waiting.want == Want::memory) continue;
    Occupancy others = pass.occupancy;
    others.subtract(live);
    const std::optional<Plan> plan = placer_.at(live.run.placement, live, others);
    if (!plan) continue;
    const double with_more = others.slowdown(live, *plan, wanted_);
    if (others.slowdown(live) < cost::worth_waiting_for_a_node * with_more) continue;
    if (taker == job_table_.live().end()) live.waiting.gave_memory_to = 0;
    live.waiting.gets_memory_until = host_.now() + time_to_take_memory;
    epochs_.yield(live, "it gets more memory", plan->placement);
  }
}

bool Scheduler::leaves_memory_to_owner(LiveJob& live, const Plan& plan, Pass& pass) {
  if (is_small(live) && fits_in_headroom(plan, pass.occupancy)) return false;
  give_memory_back(pass);
  const std::optional<JobId> owner = job_owed_memory(plan, pass.occupancy, host_.now());
  if (owner)
    live.waiting.reason = fmt::format("job {} to take back the memory that it gave up", *owner);
  return owner.has_value();
}

}  // namespace adhex::leader
