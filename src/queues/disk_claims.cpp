#include "queues/disk_claims.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/sizes.hpp"
#include "fit/curvature.hpp"
#include "placement/disk_room.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::queues {
namespace {

using placement::When;

using placement::LiveJob;

/// A running job may have written most of its result. So that a small job that is first in its
/// queue does not wait for what is counted twice, it leaves each no more than so many times its
/// own.
constexpr std::uint64_t most_left_to_others = 8;

/// The room is known only to a `precision`-th, results' sizes only from below, and each disk's last
/// gap is too small for a piece.
std::uint64_t at_most(std::uint64_t room) { return room + room / (Capacity::precision - 1); }
std::uint64_t at_least(std::uint64_t room) { return room - room / 8; }

int teams_of(const LiveJob& live) {
  return std::max(live.run.placement.teams(live.demand.blocks.size()), 1);
}

/// Its saved step, which stays until the next one or the result is recorded, and that next one.
std::uint64_t bytes_of_steps(const LiveJob& live) {
  return teams_of(live) * live.demand.disk_of_saves;
}

/// Only the saved step must stay beside the result, since a later one that finds no room is freed.
/// Its chain of changes takes only what its share of the disks has to spare.
std::uint64_t bytes_of_one_step(const LiveJob& live) {
  count_work(live.demand.blocks.size() * 5ns);
  std::uint64_t bytes = 0;
  for (const Weight& block : live.demand.blocks) bytes += block.disk_of_step;
  return teams_of(live) * bytes;
}

/// What a job that has started needs in order to end, since it never gives up its saved step.
std::uint64_t result_and_steps(const LiveJob& live) {
  const bool has_steps =
      live.progress || live.contact.room_for_steps != placement::Contact::RoomForSteps::awaited;
  return live.demand.lasting.outputs + (has_steps ? bytes_of_steps(live) : 0);
}

/// A job that has started keeps its room while it waits for its turn, or for others' machines.
bool keeps_claim(const LiveJob& live) {
  if (holds_nodes(live)) return true;
  if (live.run.epoch == 0 || live.run.active || live.standing.lack == Lack::stranded) return false;
  return !live.archiving.holds_job && live.waiting.want != placement::Waiting::Want::nodes;
}

/// The largest result of those before `id` that `counts`. They can end one by one.
template <class Counts>
std::uint64_t largest_before(const JobTable& job_table, const JobTable::Queue& queue, JobId id,
                             Counts counts) {
  std::uint64_t largest = 0;
  for (const JobId earlier : queue.live) {
    if (earlier >= id) break;
    count_work(200ns);
    const LiveJob& other = job_table.live().at(earlier);
    if (counts(other)) largest = std::max(largest, other.demand.lasting.outputs);
  }
  return largest;
}

/// The largest result of the queue's waiting jobs that need no removal, nor wait for one that does.
std::uint64_t largest_with_room(const JobTable& job_table, const JobTable::Queue& queue,
                                std::uint64_t room) {
  std::uint64_t largest = 0;
  for (const JobId id : queue.live) {
    count_work(200ns);
    const LiveJob& other = job_table.live().at(id);
    if (keeps_claim(other)) continue;
    if (other.demand.lasting.outputs > at_most(room)) break;
    largest = std::max(largest, other.demand.lasting.outputs);
  }
  return largest;
}

/// A paused job writes nothing until its caller says so, who may be waiting for the newcomer.
template <class Claim>
std::uint64_t claims_of_started(JobTable& job_table, Claim claim) {
  std::uint64_t sum = 0;
  for (const LiveJob& other : job_table.started()) {
    count_work(200ns);
    if (!other.paused()) sum += claim(other);
  }
  return sum;
}

/// Whether some job of the queue could never end beside the inputs of those after it, and of `job`.
/// It reads only so many pieces, from the last job backwards.
bool locks_out(const JobTable& job_table, const JobTable::Queue& queue, const Job& job,
               std::uint64_t size) {
  const Slice slice;
  std::set<Hash> seen;
  const auto is_new = [&](const Hash& content) {
    count_work(200ns);
    return !slice.is_over() && seen.insert(content).second;
  };
  std::uint64_t inputs = input_bytes(job, is_new);
  for (const JobId id : std::views::reverse(queue.live)) {
    count_work(200ns);
    const LiveJob& earlier = job_table.live().at(id);
    if (!slice.is_over()) inputs += input_bytes(earlier.job, is_new);
    if (inputs + earlier.demand.lasting.outputs > size - size / Capacity::precision) return true;
  }
  return false;
}

std::uint64_t results_of_running(JobTable& job_table) {
  return claims_of_started(job_table, [](const LiveJob& other) {
    return keeps_claim(other) * other.demand.lasting.outputs;
  });
}

/// What a job that takes `own` bytes leaves to the running ones, if some are `ending` first.
std::uint64_t left_to_others(JobTable& job_table, const LiveJob& live, std::uint64_t own,
                             const std::set<JobId>& ending = {}) {
  return claims_of_started(job_table, [&](const LiveJob& other) {
    const bool counts = other.id != live.id && keeps_claim(other);
    const std::uint64_t claim =
        ending.contains(other.id) ? other.demand.lasting.outputs : result_and_steps(other);
    return counts * std::min(claim, most_left_to_others * own);
  });
}

/// A submission is in no queue until its inputs have come, and any of those under way may become
/// the first. So where that one might lack room, they go in turn.
bool crowds_other_uploads(JobTable& job_table, const Job& job, std::uint64_t inputs,
                          std::uint64_t room) {
  const std::optional<std::uint64_t> of_others = job_table.fresh_bytes().largest_result_to_come();
  if (!of_others) return false;
  const std::uint64_t result = std::max(*of_others, lasting_bytes(job).outputs);
  return inputs + job_table.fresh_bytes().sum() + results_of_running(job_table) + result >
         at_least(room);
}

/// The latest of a forward pass stays, since it may be on its way.
void drop_frames_before(const Position& position, std::vector<model::Beat>& beats) {
  for (int beat = 0; beat <= position.beat && beat < std::ssize(beats); ++beat) {
    auto& frames = beats[beat].frames;
    const bool is_over = beat < position.beat || position.phase == Phase::reverse;
    auto end = is_over ? frames.end() : std::ranges::lower_bound(frames, position.step);
    if (!is_over && end != frames.begin()) --end;
    frames = {end, frames.end()};
  }
}

/// The result of what remains of a running job: the room already lacks its frames, and its saved
/// beats or iterations, but for the latest.
std::uint64_t still_to_write(const LiveJob& live) {
  const Duration ran = live.contact.heard - live.turn.began.value_or(live.contact.placed_at);
  if (ran <= placement::lag_of_offers) return live.demand.lasting.outputs;
  const Progress none;
  const Progress& progress = live.progress ? *live.progress : none;
  const double shown = 1 - seconds(placement::lag_of_offers) / seconds(ran);
  Job rest{live.job.kind, live.job.problem, live.job.fit, live.job.resources};
  auto& beats = rest.problem.beats;
  count_work((beats.size() + rest.problem.blocks.size()) * 500ns);
  if (rest.kind == JobKind::fit) {
    const int kept = std::min(rest.fit.iterations, fit::Curvature::most_pairs);
    const int saved = static_cast<int>(shown * progress.history.size());
    rest.fit.iterations = std::max(kept - saved, 1);
  } else {
    drop_frames_before(live.contact.offered, beats);
    const auto saved = static_cast<std::size_t>(shown * progress.position.beat);
    beats.erase(beats.begin(), beats.begin() + std::min(saved, beats.size()));
  }
  return lasting_bytes(rest).outputs;
}

/// This keeps half the margin of at_least(). So a sweep that has had to stop in its own queue still
/// leaves room for the small inputs of other queues.
bool crowds_running_jobs(JobTable& job_table, std::uint64_t inputs, std::uint64_t room) {
  const std::uint64_t running = claims_of_started(job_table, [](const LiveJob& other) {
    return keeps_claim(other) ? still_to_write(other) : 0;
  });
  return running > 0 &&
         inputs + job_table.fresh_bytes().sum() + running > std::midpoint(at_least(room), room);
}

/// Between two epochs too. But one that waits for a piece or for nodes may wait for ever, or for
/// this very upload.
bool goes_on_saving(const LiveJob& live) {
  if (live.paused() || live.outcome() || live.demand.disk_of_saves == 0) return false;
  return keeps_claim(live) && live.standing.lack == Lack::none;
}

/// It has planned no more checkpoints than its memory holds, and two copies of them fit in its
/// shares of the disks: see CheckpointPlanner.
std::uint64_t bytes_of_saves(const LiveJob& live) {
  const control::Demand& demand = live.demand;
  const int teams = teams_of(live);
  std::uint64_t memory = 0;
  std::uint64_t disk = 0;
  count_work(live.run.shares.size() * 5ns);
  for (const Share& share : live.run.shares) {
    memory += share.memory;
    disk += share.disk / 2;
  }
  const std::uint64_t all =
      demand.disk_per_checkpoint * demand.segments.count(0, demand.segments.rounds);
  const std::uint64_t rest = bytes_of_steps(live);
  const std::uint64_t fewest = teams * fewest_checkpoints * demand.disk_per_checkpoint;
  return rest + std::min({teams * all, memory, std::max(disk - std::min(disk, rest), fewest)});
}

/// Inputs that are all together far smaller than the doubt about the room take nothing that a save
/// could count on.
bool crowds_saves(JobTable& job_table, std::uint64_t inputs, std::uint64_t room,
                  const placement::Occupancy& occupancy) {
  std::uint64_t lasting = inputs + job_table.fresh_bytes().sum();
  if (lasting <= room / Capacity::precision / Capacity::precision) return false;
  std::set<JobId> jobs;
  std::uint64_t saves = 0;
  for (const LiveJob& other : job_table.started()) {
    count_work(200ns);
    if (!goes_on_saving(other)) continue;
    jobs.insert(other.id);
    saves += bytes_of_saves(other);
    lasting += still_to_write(other);
  }
  return !jobs.empty() &&
         saves + lasting > room_on_disks(occupancy, When::now_for_saves, jobs).value_or(UINT64_MAX);
}

/// Its caller may remove results only after it has submitted all. So the inputs wait only for jobs
/// that run or have room to, or that could never end beside them.
bool crowds_its_queue(JobTable& job_table, const std::string& name, const Job& job,
                      std::uint64_t inputs, std::uint64_t room, std::optional<std::uint64_t> size) {
  const auto found = job_table.queues().find(name);
  if (!size || found == job_table.queues().end() || found->second.live.empty()) return false;
  const JobTable::Queue& queue = found->second;
  const std::uint64_t sure = at_least(room);
  const std::uint64_t next =
      largest_before(job_table, queue, job_table.last_id() + 1, std::not_fn(keeps_claim));
  const std::uint64_t running = results_of_running(job_table);
  const std::uint64_t coming = inputs + job_table.fresh_bytes().sum();
  const std::uint64_t claimed = running + largest_with_room(job_table, queue, room);
  const bool is_short = coming + running + next > sure;
  const bool harms = claimed > 0 && coming + claimed > sure;
  return harms || (is_short && locks_out(job_table, queue, job, *size));
}

/// Once the jobs that are `ending` have freed their saves, and written their results. What its own
/// saves have taken counts as room too. A movie's size is known exactly, so it needs no margin. It
/// also has room for steps, which then add only the finished beats' maps.
bool has_room_for_steps_after(std::set<JobId> ending, JobTable& job_table, const LiveJob& live,
                              const placement::Occupancy& occupancy) {
  const std::optional<std::uint64_t> room = room_on_disks(occupancy);
  if (!room || bytes_of_steps(live) == 0) return true;
  const std::uint64_t result = live.demand.lasting.outputs;
  const std::uint64_t movie =
      live.job.kind == JobKind::fit ? 0 : std::min(movie_bytes(live.job), result);
  const std::uint64_t steps =
      movie > 0 ? result - movie : std::max(bytes_of_one_step(live), second_search_bytes(live.job));
  const std::uint64_t margin = (result - movie + steps) / 8;
  const std::uint64_t own = still_to_write(live) + steps + margin;
  const std::uint64_t left = left_to_others(job_table, live, own, ending);
  ending.insert(live.id);
  const std::uint64_t freed = room_on_disks(occupancy, When::now_for_saves, ending).value_or(0) -
                              room_on_disks(occupancy, When::now_for_saves).value_or(0);
  return own + left <= *room + freed;
}

/// A large job would rather wait than run unsaved, but only for the jobs before it, which end by
/// themselves.
bool awaits_room_for_steps(JobTable& job_table, const LiveJob& live,
                           const placement::Occupancy& occupancy) {
  if (is_small(live)) return false;
  std::set<JobId> before;
  for (const LiveJob& other : job_table.started()) {
    count_work(200ns);
    if (other.id < live.id && goes_on_saving(other)) before.insert(other.id);
  }
  return !before.empty() && !has_room_for_steps_after({}, job_table, live, occupancy) &&
         has_room_for_steps_after(before, job_table, live, occupancy);
}

}  // namespace

bool is_behind_others(const JobTable& job_table, const LiveJob& live) {
  const control::JobRecord& record = job_table.kept().at(live.id);
  const auto holds_it = [&](JobId id) {
    return !record.attended || !job_table.live().at(id).paused();
  };
  const std::set<JobId>& queue = job_table.queues().at(record.summary.queue).live;
  return std::any_of(queue.begin(), queue.find(live.id), holds_it);
}

std::optional<std::string> start_waits_for(JobTable& job_table, const LiveJob& live,
                                           const placement::Occupancy& occupancy) {
  const std::optional<std::uint64_t> room = room_on_disks(occupancy);
  const std::uint64_t own = live.demand.lasting.outputs;
  if (!room || own == 0) return std::nullopt;
  const auto lack = [&](std::string_view rest) {
    return fmt::format("room on the disks, which are too full for its result of {}{}",
                       format_bytes(own), rest);
  };
  if (own > at_most(*room)) return lack("; remove some results");
  if (awaits_room_for_steps(job_table, live, occupancy))
    return "room on the disks for its saves, which the jobs before it will free";
  if (!is_behind_others(job_table, live)) {
    if (own + left_to_others(job_table, live, own) <= at_most(*room)) return std::nullopt;
    return lack(" beside those of the running jobs; remove some results");
  }
  const auto is_to_come = [](const LiveJob& other) {
    return other.run.epoch == 0 || other.paused();
  };
  const JobTable::Queue& queue = job_table.queues().at(job_table.kept().at(live.id).summary.queue);
  const std::uint64_t left = job_table.fresh_bytes().sum() +
                             largest_before(job_table, queue, live.id, is_to_come) +
                             claims_of_started(job_table, result_and_steps);
  if (own + left <= at_least(*room)) return std::nullopt;
  return lack(" beside those of the running jobs and of those before it in its queue");
}

bool has_room_for_steps(JobTable& job_table, const LiveJob& live,
                        const placement::Occupancy& occupancy) {
  return has_room_for_steps_after({}, job_table, live, occupancy);
}

std::optional<std::string> admit_inputs(JobTable& job_table, const Job& job,
                                        const std::optional<std::string>& queue,
                                        std::span<const Hash> missing,
                                        const placement::Occupancy& occupancy) {
  std::set<Hash> left(missing.begin(), missing.end());
  const std::uint64_t own =
      input_bytes(job, [&](const Hash& content) { return left.erase(content) > 0; });
  count_work(missing.size() * 400ns);
  FreshBytes& fresh = job_table.fresh_bytes();
  const std::uint64_t granted = fresh.end_upload(job);
  const std::optional<std::uint64_t> room = room_on_disks(occupancy);
  if (own <= granted) {
    fresh.add(granted - own);  // So much has come since.
  } else if (room) {
    const auto lack = [&](std::string_view beside) {
      return fmt::format("the disks have no room for its inputs of {} beside {}", format_bytes(own),
                         beside);
    };
    if (queue && crowds_other_uploads(job_table, job, own, *room))
      return lack("those that are being uploaded");
    if (crowds_running_jobs(job_table, own, *room) ||
        (queue && crowds_its_queue(job_table, *queue, job, own, *room,
                                   room_on_disks(occupancy, When::without_pieces)))) {
      return lack(
          "the results of the jobs before it; it is taken once those have ended, or once results "
          "are removed");
    }
    if (crowds_saves(job_table, own, *room, occupancy)) {
      return lack(
          "the saves of the running jobs; it is taken once those have ended, or once results are "
          "removed");
    }
  }
  if (own > 0) fresh.begin_upload(job, own);
  return std::nullopt;
}

/// Its job's result is unknown too, and may be far larger than its inputs. So it lends only while
/// half of the disks' room for pieces is free, and keeps most of that free.
bool lend_room(JobTable& job_table, std::uint64_t bytes, const placement::Occupancy& occupancy) {
  const std::optional<std::uint64_t> room = room_on_disks(occupancy);
  const std::optional<std::uint64_t> size = room_on_disks(occupancy, When::without_pieces);
  if (!room || !size || *room < *size / 2 || !job_table.unread().empty()) return false;
  std::uint64_t largest = 0;
  for (const auto& [id, live] : job_table.live())
    largest = std::max(largest, live.demand.lasting.outputs);
  count_walk(job_table.live());
  FreshBytes& fresh = job_table.fresh_bytes();
  if (bytes + fresh.sum() + results_of_running(job_table) + largest > *room / 3) return false;
  if (crowds_saves(job_table, bytes, *room, occupancy)) return false;
  fresh.add(bytes);
  return true;
}

}  // namespace adhex::queues
