#include "placement/turns.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "placement/turn_rules.hpp"
#include "placement/units.hpp"

namespace adhex::placement {
namespace {

constexpr double seconds_worth_a_move = 20;
/// A job that has seemed to be about to end for so long has a wrong estimate.
constexpr Duration longest_ending = 60s;
constexpr Duration longest_idling = 10s;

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
  std::map<std::string, double> holdings = occupancy.holdings(Occupancy::Sizes::large);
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
  const bool has_lost_nodes = waiting.run.epoch > 0 && !waiting.turn.given_to;
  const auto facts_of = [&](const LiveJob& job) {
    return TurnFacts{
        {.lasted = now - job.turn.began.value_or(now),
         .waited = job.turn.waited,
         .is_later_turn = job.turn.is_later,
         .was_given_turn = job.turn.was_given,
         .has_passed = has_passed(&job),
         .can_save = job.can_save(),
         .is_leaving = !job.can_yield() || is_about_to_end(job, now),
         .stands_idle = stands_idle(job, now),
         .has_long_to_go = has_long_to_go(job),
         .was_taken_as_small = job.demand.core_seconds <= small_core_seconds,
         .user_holds_more = holdings[job.user] > own && job.user != waiting.user,
         .user_keeps_as_much = keeps_as_much(job)},
        {.is_small = is_small(waiting),
         .can_share = can_share,
         .lost_nodes = has_lost_nodes && may_share(waiting, job, occupancy),
         .was_idle = waiting.turn.idled != Turn::Idled::no,
         .user_runs_large_jobs = own > 0},
        time_on_unit(job, occupancy) / std::max(time_on_unit(waiting, occupancy), 1e-9)};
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
  std::vector<std::string> reasons;
  bool has_enough = false;
  for (const LiveJob* job : running) {
    // Beyond its unit, it takes its user's share of what would not come free for long.
    const bool is_owed =
        !is_small(waiting) && gained < unit.most && has_long_to_go(*job) && keeps_as_much(*job);
    if (has_enough && !is_owed) continue;
    const TurnVerdict verdict = judge_turn(facts_of(*job));
    if (!gives_turn(verdict)) continue;
    ending.push_back(job);
    reasons.push_back(fmt::format("job {}, since {}", job->id, words_for(verdict)));
    holdings[job->user] -= occupancy.held_by(*job);
    gained += occupancy.held_by(*job);
    has_enough = has_enough || is_enough(ending);
  }
  const bool must = is_small(waiting) || std::ranges::all_of(ending, has_passed);
  if (!has_enough || !(must || disks_can_keep(ending, occupancy))) return {};
  spdlog::info("job {} is to get the turn of {}", waiting.id, fmt::join(reasons, "; and of "));
  return ending;
}

}  // namespace adhex::placement
