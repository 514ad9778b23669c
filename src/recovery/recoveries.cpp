#include "recovery/recoveries.hpp"

#include <algorithm>

#include "saves/job_state.hpp"

namespace adhex::recovery {
namespace {

/// A new leader has heard nothing of the epoch that it ends, but the epoch's last save may tell.
Standing last_word_of(const Interruption& ended, const std::optional<Progress>& saved) {
  if (ended.standing.cell_steps_left || !saved || saved->epoch != ended.epoch)
    return ended.standing;
  return saves::decode_state(saved->state).standing;
}

std::int64_t cell_steps_of(Epoch ended, const Effort& last_heard,
                           const std::vector<EpochWork>& of_survivors, std::uint64_t cells) {
  const auto heard = static_cast<std::int64_t>(last_heard.dense_cell_steps);
  const auto work = std::ranges::find(of_survivors, ended, &EpochWork::epoch);
  if (work == of_survivors.end() || work->cells == 0) return heard;
  const auto scaled = __int128_t{work->cell_steps} * std::max(cells, work->cells) / work->cells;
  return std::max(heard, static_cast<std::int64_t>(scaled));
}

/// The cell-steps of an epoch's that its last save has. `verify` plans no further than a run.
std::int64_t saved_in(Epoch ended, const std::optional<Progress>& saved) {
  if (!saved || saved->epoch != ended) return 0;
  return static_cast<std::int64_t>(
      saves::decode_state(saved->state).standing.effort.dense_cell_steps);
}

Duration before(Duration now, double seconds) {
  return now - std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// Those of so many dense cell-steps that are computed, if as many are awake as in `effort`.
std::uint64_t awake_of(std::uint64_t cell_steps, const Effort& effort) {
  if (effort.dense_cell_steps == 0) return cell_steps;
  return static_cast<std::uint64_t>(__uint128_t{cell_steps} * effort.cell_steps /
                                    effort.dense_cell_steps);
}

}  // namespace

Recoveries::Recoveries(const Assignment& assignment, Amounts amounts, Duration now)
    : assignment_(assignment), amounts_(amounts) {
  const auto& saved = assignment.progress;
  if (saved) all_ = saved->recoveries;
  for (const Interruption& ended : assignment.interruptions) {
    began_[all_.size()] = before(now, ended.seconds_ago);
    all_.push_back({.cause = ended.cause,
                    .position = ended.standing.position,
                    .saved = saved ? saved->position : Position(),
                    .seconds = ended.seconds_ago,
                    .replayed_blocks = assignment.placement.node_of_block.size()});
  }
  count({});
}

/// A fault's share is what the next epoch had to compute, less what the ended one had left. Both
/// are counted to the end of the saved evaluation, so they may be negative. So may a share, if the
/// ended epoch was short of memory: the faults before were then charged with work that was never
/// done.
void Recoveries::count(const std::vector<EpochWork>& of_survivors) {
  effort_ = {};
  redone_densely_.clear();
  auto next_had = static_cast<std::int64_t>(amounts_.left);
  std::int64_t overcharged = 0;
  auto recovery = all_.rbegin();
  const auto& interruptions = assignment_.interruptions;
  for (auto ended = interruptions.rbegin(); ended != interruptions.rend(); ++ended, ++recovery) {
    const Standing was = last_word_of(*ended, assignment_.progress);
    const std::int64_t done = cell_steps_of(ended->epoch, was.effort, of_survivors, amounts_.cells);
    std::int64_t had = next_had;
    if (was.cell_steps_left) {
      // A fit saves the start of an evaluation while it still stands in the one before.
      const std::int64_t later = was.position.evaluation - recovery->saved.evaluation;
      had = static_cast<std::int64_t>(*was.cell_steps_left + was.effort.dense_cell_steps) -
            later * static_cast<std::int64_t>(amounts_.evaluation);
    }
    const std::int64_t share = assignment_.job.kind == JobKind::verify
                                   ? done - saved_in(ended->epoch, assignment_.progress)
                                   : next_had - (had - done) - overcharged;
    overcharged = std::max<std::int64_t>(-share, 0);
    recovery->redone_cell_steps = std::max<std::int64_t>(share, 0);
    redone_densely_.push_back(recovery->redone_cell_steps);
    next_had = had;
    Effort effort = was.effort;
    effort.cell_steps += awake_of(done - was.effort.dense_cell_steps, was.effort);
    effort.dense_cell_steps = done;
    effort_.add(effort);
  }
  take_back(awake_of(overcharged, effort_));
}

/// From the recoveries before the last save, the latest first.
void Recoveries::take_back(std::uint64_t cell_steps) {
  if (!assignment_.progress) return;
  const std::vector<Recovery>& recorded = assignment_.progress->recoveries;
  for (std::size_t i = recorded.size(); i-- > 0;) {
    const std::uint64_t taken = std::min(cell_steps, recorded[i].redone_cell_steps);
    all_[i].redone_cell_steps = recorded[i].redone_cell_steps - taken;
    cell_steps -= taken;
  }
}

void Recoveries::locate(Duration now, const std::vector<EpochWork>& of_survivors,
                        const saves::CheckpointPlan& plan) {
  std::size_t place = all_.size() - assignment_.interruptions.size();
  for (const Interruption& ended : assignment_.interruptions) {
    Recovery& recovery = all_[place];
    Duration& began = began_.at(place++);
    if (ended.standing.cell_steps_left) continue;
    const auto work = std::ranges::find(of_survivors, ended.epoch, &EpochWork::epoch);
    if (work == of_survivors.end()) {
      recovery.is_unlocated = !saves::comes_before(recovery.saved, recovery.position);
      continue;
    }
    const Position& beat = work->position;
    const Position stood = beat.phase == Phase::forward ? plan.at_tick(beat, work->tick) : beat;
    recovery.position = std::max({recovery.position, beat, stood}, saves::comes_before);
    began = std::min(began, before(now, work->seconds_ago));
  }
}

void Recoveries::time(Duration now, const Effort& effort, const std::optional<Position>& position) {
  std::erase_if(began_, [&](const auto& entry) {
    Recovery& recovery = all_[entry.first];
    recovery.seconds = seconds(now - entry.second);
    recovery.redone_cell_steps = awake_of(redone_densely_[all_.size() - 1 - entry.first], effort);
    // All of a pass on the coarse grid has one position, and about each of its steps is saved.
    if (position && recovery.position.phase == Phase::coarse && effort.cell_steps > 0) return true;
    return position && saves::comes_before(recovery.position, *position);
  });
}

}  // namespace adhex::recovery
