#include "saves/fixed_saves.hpp"

#include <algorithm>

namespace adhex::saves {
namespace {

/// The seconds between two saves, and the least for each second that one takes.
constexpr double interval = 3;
constexpr double interval_per_save_second = 4;
/// The length of a beat is only a guess, so a long one has at least so many in each pass.
constexpr int fewest_in_a_long_pass = 4;
constexpr int rounds_of_a_long_beat = 8 * schedule::fold_rounds;
/// Blocks that are ahead leave their pieces on the disks until the others arrive. A pass may leave
/// so many saves of all cells.
constexpr double most_saves_ahead = 16;
constexpr double most_in_a_pass = 512;

}  // namespace

FixedSaves::FixedSaves(const Assignment& assignment, const CheckpointPlan& plan)
    : assignment_(assignment), plan_(plan) {
  const Job& job = assignment.job;
  if (plan.can_save() && !plan.saves()) for_archive_alone_ = assignment.archive_period;
  double work = 0;
  for (const model::BlockInfo& block : job.problem.blocks) work += estimated_seconds(job, block);
  work *= plan.teams() / static_cast<double>(job.problem.beats.size());
  std::size_t threads = 0;
  for (const Share& share : assignment.shares) threads += share.threads;
  threads = std::clamp<std::size_t>(threads, 1, assignment.placement.node_of_block.size());
  const std::uint64_t cell_steps = plan.cell_steps(plan.whole(), job.kind != JobKind::forward);
  paces_.fill({work / static_cast<double>(threads * cell_steps)});
}

void FixedSaves::link(const std::vector<std::pair<BlockId, BlockId>>& links) {
  std::map<BlockId, BlockId> joined_to;
  const auto part_of = [&](BlockId block) {
    std::vector<BlockId> way;
    for (; joined_to.contains(block); block = joined_to[block]) way.push_back(block);
    for (const BlockId passed : way) joined_to[passed] = block;
    return block;
  };
  for (const auto& [one, other] : links) {
    const BlockId left = part_of(one);
    const BlockId right = part_of(other);
    if (left != right) joined_to[left] = right;
  }
  std::map<BlockId, std::uint64_t> cells;
  std::uint64_t largest = 0;
  for (const model::BlockInfo& block : assignment_.job.problem.blocks)
    largest = std::max(largest, cells[part_of(block.id)] += block.cells);
  has_islands_ = cells.size() > 1;
  adrift_ = static_cast<double>(plan_.cells() - largest) / static_cast<double>(plan_.cells());
}

double FixedSaves::save_seconds(const Report& report) const {
  return report.save_seconds > 0 ? report.save_seconds : plan_.save_seconds();
}

bool FixedSaves::is_overdue(Duration unsaved, const Report& report) const {
  return seconds(unsaved) >= std::max(interval, interval_per_save_second * save_seconds(report));
}

/// A block waits for its last save before the next, so they must leave the disks time. But only a
/// save shows that slow disks have recovered. An archive may want one at any moment, on notice.
int FixedSaves::saves_in(double pass_seconds, bool is_long, const Report& report) const {
  const double affordable = std::max(
      std::max(pass_seconds, 1.0) / (interval_per_save_second * save_seconds(report)), 1.0);
  const double wanted =
      for_archive_alone_
          ? pass_seconds / std::clamp(seconds(*for_archive_alone_), 0.1, interval)
          : std::max<double>(pass_seconds / interval, is_long ? fewest_in_a_long_pass : 0);
  return static_cast<int>(
      std::min({wanted, affordable, most_saves_ahead / adrift_, most_in_a_pass}));
}

std::vector<int> FixedSaves::begin_beat(Duration now, const Report& report,
                                        const CheckpointPlan::Schedule& schedule, bool reverse,
                                        bool sleeps) {
  const Pace& pace = paces_[sleeps_ = sleeps];
  began_ = now;
  before_ = report.effort;
  saves_ = 0;
  if (adrift_ == 0) return {};
  const SavePacer::Beat beat{schedule.shape.segments, 0, schedule.work};
  const int rounds = beat.segments.rounds;
  const auto seconds_of = [&](bool both_passes) {
    return pace.seconds_per_cell_step *
           static_cast<double>(plan_.cell_steps(schedule, both_passes));
  };
  const bool is_long =
      seconds_of(reverse) > interval || (!pace.measured && rounds >= rounds_of_a_long_beat);
  std::vector<int> ticks;
  const auto spread = [&](int first, int end, double pass_seconds) {
    const int count = first < end ? saves_in(pass_seconds, is_long, report) : 0;
    const double step = (end - first) / (count + 1.0);
    for (int save = 1; save <= count; ++save) {
      const int aim = first + std::max(static_cast<int>(save * step), 1);
      const int tick = beat.next_tick(aim, beat.spacing_at(aim) <= 2 * step);
      if (tick < end && (ticks.empty() || ticks.back() < tick)) ticks.push_back(tick);
    }
  };
  const int first = schedule.from.tick;
  spread(first, rounds, seconds_of(false));
  if (reverse) spread(std::max(first, rounds), 2 * rounds, seconds_of(true) - seconds_of(false));
  saves_ = static_cast<double>(ticks.size());
  return ticks;
}

/// Blocks may have waited for their saves. Counted as work, that would earn the next beat as many.
void FixedSaves::end_beat(Duration now, const Report& report) {
  const Effort& effort = report.effort;
  if (effort.dense_cell_steps <= before_.dense_cell_steps) return;
  const double took = seconds(now - began_);
  const double busy =
      effort.computing + effort.recomputing - before_.computing - before_.recomputing;
  const double for_saves = saves_ * interval_per_save_second * save_seconds(report);
  paces_[sleeps_] = {std::max(took - for_saves, std::clamp(busy, 0.0, took)) /
                         static_cast<double>(effort.dense_cell_steps - before_.dense_cell_steps),
                     true};
}

}  // namespace adhex::saves
