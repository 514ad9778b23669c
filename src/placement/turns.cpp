#include "placement/turns.hpp"

#include <algorithm>

#include "placement/units.hpp"

namespace adhex::placement {
namespace {

/// A job gives up its turn after so long, if it has as long to go.
constexpr Duration usual_turn = 5min;
constexpr Duration longest_turn = 20min;
/// Amid a stream of short jobs, a long one runs for as long as it has waited. Small ones wait less.
constexpr Duration shortest_later_turn = 20s;
constexpr double seconds_worth_a_move = 20;
/// A job that has seemed to be about to end for so long has a wrong estimate.
constexpr Duration longest_ending = 60s;
constexpr Duration longest_idling = 10s;
/// A job with so many times another's time left lets that go first.
constexpr double far_longer = 4;

/// By the cost model alone, so that two jobs' figures have the same error.
double time_on_unit(const LiveJob& live, const Occupancy& occupancy) {
  return live.demand.core_seconds * (1 - live.standing.fraction_done) /
         unit_of(live, occupancy).least;
}

/// A job that waits in line keeps its save. All such may take a quarter of the disks' room.
bool disks_can_keep(const std::vector<const LiveJob*>& jobs, const Occupancy& occupancy) {
  std::uint64_t room = 0;
  std::uint64_t kept = 0;
  for (const auto& [name, use] : occupancy.uses()) {
    if (!use.up()) continue;
    room += use.capacity().all_room_for_saves();
    kept += use.kept_for_waiting;
    for (const auto& [id, bytes] : use.capacity().checkpoints)
      kept += bytes * std::ranges::count(jobs, id, &LiveJob::id);
  }
  return 4 * kept <= room;
}

}  // namespace

void follow_turn(LiveJob& live, Duration now) {
  const auto follow = [now](std::optional<Duration>& since, bool holds) {
    since = holds ? since.value_or(now) : std::optional<Duration>();
  };
  follow(live.turn.began, true);
  follow(live.turn.idle_since,
         live.paused() || live.standing.lack != Lack::none || live.standing.lacks_room);
  follow(live.turn.ending_since, live.seconds_left() < seconds_worth_a_move);
}

bool is_about_to_end(const LiveJob& live, Duration now) {
  if (live.standing.fraction_done == 0 && !live.outcome()) return false;
  return live.outcome() || (live.seconds_left() < seconds_worth_a_move && !stands_idle(live, now) &&
                            now - live.turn.ending_since.value_or(now) < longest_ending);
}

bool stands_idle(const LiveJob& live, Duration now) {
  return now - live.turn.idle_since.value_or(now) > longest_idling;
}

std::vector<const LiveJob*> turns_to_end(const LiveJob& waiting, const Occupancy& occupancy,
                                         Duration now, bool can_share, const IsEnough& is_enough) {
  std::map<std::string, double> holdings = occupancy.holdings();
  const double own = holdings[waiting.user];
  const Unit& unit = unit_of(waiting, occupancy);
  const auto has_passed = [&](const LiveJob* job) {
    return std::ranges::count(job->turn.passed, waiting.id) > 0;
  };
  double gained = 0;
  const auto keeps_as_much = [&](const LiveJob& job) {
    const double held = occupancy.held_by(job);
    return holdings[job.user] - held >= own + std::max(gained + held, unit.least);
  };
  const auto has_long_to_go = [](const LiveJob& job) {
    return job.seconds_left() > seconds(usual_turn);
  };
  const auto gives_way = [&](const LiveJob& job) {
    if (has_passed(&job) && !can_share && job.can_save()) return true;
    if (stands_idle(job, now)) return !waiting.turn.was_idle && !can_share;
    if (!job.can_yield() || is_about_to_end(job, now) || waiting.turn.was_idle) return false;
    const Duration lasted = now - job.turn.began.value_or(now);
    if (job.turn.is_later && lasted < shortest_later_turn) return false;
    if (!is_small(waiting) && lasted < std::min(job.turn.waited, usual_turn)) return false;
    // It has lost its nodes, and only memory keeps it from sharing. The other may then go on beside
    // it.
    if (waiting.run.epoch > 0 && !waiting.turn.given_to && may_share(waiting, job, occupancy))
      return true;
    if (is_small(waiting) && job.demand.core_seconds > small_core_seconds) return true;
    if (!keeps_as_much(job) && (own > 0 || can_share)) return false;
    if (has_long_to_go(job) && (lasted > usual_turn || keeps_as_much(job))) return true;
    return lasted > longest_turn ||
           time_on_unit(job, occupancy) > far_longer * time_on_unit(waiting, occupancy);
  };

  std::vector<const LiveJob*> running;
  for (const auto& [id, job] : occupancy.jobs()) {
    if (!is_small(*job) && !job->turn.given_to) running.push_back(job);
  }
  std::ranges::stable_sort(running, {}, [&](const LiveJob* job) {
    return std::tuple(!has_passed(job), !stands_idle(*job, now), -holdings[job->user],
                      job->turn.began);
  });
  std::vector<const LiveJob*> ending;
  bool has_enough = false;
  for (const LiveJob* job : running) {
    // Beyond its unit, it takes its user's share of what would not come free for long.
    const bool is_owed =
        !is_small(waiting) && gained < unit.most && has_long_to_go(*job) && keeps_as_much(*job);
    if ((has_enough && !is_owed) || !gives_way(*job)) continue;
    ending.push_back(job);
    holdings[job->user] -= occupancy.held_by(*job);
    gained += occupancy.held_by(*job);
    has_enough = has_enough || is_enough(ending);
  }
  const bool must = is_small(waiting) || std::ranges::all_of(ending, has_passed);
  if (!has_enough || !(must || disks_can_keep(ending, occupancy))) ending.clear();
  return ending;
}

}  // namespace adhex::placement
