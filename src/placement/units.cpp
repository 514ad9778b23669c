#include "placement/units.hpp"

#include <algorithm>
#include <cmath>
#include <deque>
#include <queue>

#include "protocol/work_meter.hpp"

namespace adhex::placement {
namespace {

/// A job with less time left keeps no machines free for a move of its own.
constexpr double seconds_worth_growing = 60;
/// One that takes less on its unit gets more only if no waiting job has a use for it.
constexpr double long_seconds = 120;
/// A job's machine-seconds grow at least as this power of its machines. From 8 to 16 it was 0.43.
constexpr double waste_by_machines = 0.3;

bool is_long(const LiveJob& live, double threads) {
  return live.demand.core_seconds > long_seconds * threads;
}

bool differ(std::uint64_t a, std::uint64_t b, std::uint64_t parts) {
  return std::max(a, b) - std::min(a, b) > a / parts;
}

/// A job that fits on one machine goes to any other if that is lost. One that saves often, or has
/// full disks, recomputes more than once on any number, and then asks for ample memory.
std::size_t machines_of(const control::Demand& demand, Share machine, std::size_t cluster) {
  const std::uint64_t usable = std::min(machine.memory - machine.memory / headroom_divisor,
                                        demand.terms.memory_per_node.value_or(machine.memory));
  const std::size_t with_ample = demand.total().ample / std::max<std::uint64_t>(usable, 1) + 1;
  if (with_ample == 1) return 1;
  count_work(demand.blocks.size() * 2us);
  const CheckpointPlanner planner = demand.planner();
  if (const auto alone = planner.plan_on(1, machine); alone && alone->recomputations <= 1) return 1;
  const std::optional<std::size_t> fewest = planner.fewest_machines(machine, 1);
  if (!fewest)
    return planner.fewest_machines({machine.memory, any_disk, machine.threads}, 1)
        .value_or(with_ample);
  // The search deals a band's blocks for speed, so its deal needs more memory than the planner's.
  const std::size_t enough = *fewest + (demand.awake.shares.empty() ? 0 : *fewest / 10);
  // Where only one or two units would run, one more may be worth a little recomputation.
  const std::size_t units = cluster / enough;
  const std::size_t fewer = cluster / (units + 1);
  if (units == 0 || units > 2 || fewer < 2 || !planner.plan_on(fewer - 1, machine)) return enough;
  const double worth = std::pow(1 + 1.0 / units, waste_by_machines);
  const auto plan = planner.plan_on(fewer, machine);
  return plan && time_factor(plan->recomputations) < worth ? fewer : enough;
}

/// One user's large jobs.
struct Party {
  std::deque<const LiveJob*> waiting;
  std::vector<std::pair<bool, JobId>> growing;  ///< Each with whether it is brief.
  double threads = 0;
  Duration since = Duration::max();
};

}  // namespace

Unit& unit_of(const LiveJob& live, const Occupancy& occupancy) {
  const Share machine = occupancy.typical_machine();
  std::optional<Unit>& unit = live.unit;
  const auto cluster = static_cast<std::size_t>(occupancy.threads() / machine.threads);
  if (unit && unit->machine.threads == machine.threads && !differ(unit->cluster, cluster, 4) &&
      !differ(unit->machine.memory, machine.memory, 16) &&
      !differ(unit->machine.disk, machine.disk, 4)) {
    return *unit;
  }
  const control::Demand& demand = live.demand;
  const auto blocks = static_cast<double>(demand.blocks.size());
  const std::size_t machines =
      std::min(machines_of(demand, machine, cluster), demand.blocks.size());
  const double least = std::min<double>(blocks, machines * machine.threads);
  const double on_least = demand.core_seconds / evaluations(live.job) / least;
  const double most = on_least > 2 * demand.exchange_seconds ? blocks * demand.beats : least;
  return unit.emplace(Unit{least, most, machine, cluster, machines});
}

bool may_share(const LiveJob& live, const LiveJob& other, const Occupancy& occupancy) {
  if (is_small(live) || is_small(other) || other.paused()) return true;
  const Unit& unit = unit_of(live, occupancy);
  return (unit.least <= unit.machine.threads && unit.machines == 1 &&
          other.run.placement.nodes.size() == 1) ||
         !other.can_save() || unit.least + unit_of(other, occupancy).least > occupancy.threads();
}

Allotment::Allotment(const LiveJobs& live_jobs, const Occupancy& occupancy) {
  count_walk(live_jobs);
  const double all = occupancy.threads();
  const auto least_of = [&](const LiveJob& live) {
    return std::min(unit_of(live, occupancy).least, all);
  };
  double left = all;
  std::map<std::string_view, Party> parties;
  const auto add = [&](const LiveJob& live, double threads, Party& party) {
    dues_[live.id] = {&live, threads};
    if (live.can_save() || !holds_nodes(live))
      party.growing.emplace_back(!is_long(live, threads), live.id);
    party.threads += threads;
    left -= threads;
  };
  for (const auto& [id, live] : live_jobs) {
    if (is_small(live) || live.demand.blocks.empty()) continue;
    Party& party = parties[live.user];
    if (holds_nodes(live) && !live.turn.given_to) {
      const bool is_fixed = !live.can_save();
      add(live, is_fixed ? occupancy.held_by(live) : least_of(live), party);
    } else if (wants_machines(live, live_jobs)) {
      live.waiting.is_heir ? party.waiting.push_front(&live) : party.waiting.push_back(&live);
    }
    party.since = std::min(party.since, live.waiting.first_since);
  }
  beyond_units_ = left;

  using Place = std::tuple<bool, bool, double, Duration, JobId, Party*>;
  std::priority_queue<Place, std::vector<Place>, std::greater<>> turns;
  const auto enter = [&](Party& party) {
    if (party.waiting.empty() && party.growing.empty()) return;
    const auto [is_brief, id] = party.waiting.empty() ? std::ranges::min(party.growing)
                                                      : std::pair(false, party.waiting[0]->id);
    const bool has_heir = !party.waiting.empty() && party.waiting[0]->waiting.is_heir;
    turns.emplace(!has_heir, is_brief, party.threads, party.since, id, &party);
  };
  for (auto& [user, party] : parties) enter(party);
  const auto rank = [this](auto job) { return std::pair(job.first, dues_.at(job.second).threads); };
  while (left > 0 && !turns.empty()) {
    Party& party = *std::get<Party*>(turns.top());
    turns.pop();
    count_work(200ns + party.growing.size() * 20ns);
    if (!party.waiting.empty() && least_of(*party.waiting.front()) <= left) {
      add(*party.waiting.front(), least_of(*party.waiting.front()), party);
      party.waiting.pop_front();
    } else if (!party.waiting.empty()) {
      party.waiting.clear();
    } else {
      const auto smallest = std::ranges::min_element(party.growing, {}, rank);
      Due& due = dues_.at(smallest->second);
      const Unit& unit = unit_of(*due.live, occupancy);
      const double more =
          std::clamp<double>(std::min(unit.most - due.threads, left), 0, unit.machine.threads);
      due.threads += more;
      party.threads += more;
      left -= more;
      if (more == 0) party.growing.erase(smallest);
    }
    enter(party);
  }
  for (auto& [id, due] : dues_) {
    const double owed = all / parties.size() - parties.at(due.live->user).threads;
    const double more = is_long(*due.live, least_of(*due.live)) ? std::max(owed, 0.0) : 0;
    due.goal = std::max(std::min(due.threads + more, due.live->unit.value().most), due.threads);
  }
}

double Allotment::due(const LiveJob& live) const {
  const auto found = dues_.find(live.id);
  return found == dues_.end() ? 0 : found->second.threads;
}

double Allotment::shortfall(const LiveJob& live, const Occupancy& occupancy) const {
  if (!occupancy.jobs().contains(live.id)) return due(live);
  const double held = occupancy.held_by(live);
  if (held >= due(live) || live.seconds_left() < seconds_worth_growing) return 0;
  return live.waiting.cramped || held < enough_of_due * dues_.at(live.id).goal ? due(live) - held
                                                                               : 0;
}

bool Allotment::can_grow(const LiveJob& live, const Occupancy& occupancy, double free) const {
  const double more = std::min(shortfall(live, occupancy), free);
  const double held = occupancy.held_by(live);
  return more > 0 && held + more >= std::min(2 * held, dues_.at(live.id).goal);
}

double Allotment::unclaimed(const LiveJob& live, const Occupancy& occupancy) const {
  count_work(dues_.size() * 100ns);
  double threads = occupancy.free_threads();
  for (const auto& [id, due] : dues_)
    threads -= id == live.id ? 0 : shortfall(*due.live, occupancy);
  return threads;
}

/// If the free threads don't go round, each job gets the same part of its due.
double Allotment::size_of(const LiveJob& live, const Occupancy& others) const {
  const double free = others.free_threads();
  const double rest = unclaimed(live, others);
  const double part = rest < due(live) ? due(live) * free / (due(live) + free - rest) : rest;
  return std::max(part, std::min(unit_of(live, others).least, others.threads()));
}

std::vector<std::pair<double, JobId>> Allotment::surpluses(const Occupancy& occupancy) const {
  std::vector<std::pair<double, JobId>> surpluses;
  for (const auto& [id, due] : dues_) {
    const double surplus = occupancy.held_by(*due.live) - due.threads;
    if (surplus > 0 && due.live->run.placement.nodes.size() > 1)
      surpluses.emplace_back(surplus, id);
  }
  std::ranges::sort(surpluses, std::greater());
  return surpluses;
}

/// A job with over half of its due, as after a fault, waits for machines to come free.
double Allotment::lacking(const Occupancy& occupancy) const {
  double threads = -occupancy.free_threads();
  for (const auto& [id, due] : dues_) {
    if (!occupancy.jobs().contains(id)) {
      const double least = std::min(unit_of(*due.live, occupancy).least, due.threads);
      threads += std::max(enough_of_due * due.threads, least);
    } else if (2 * occupancy.held_by(*due.live) <= due.threads) {
      threads += shortfall(*due.live, occupancy);
    }
  }
  return threads;
}

}  // namespace adhex::placement
