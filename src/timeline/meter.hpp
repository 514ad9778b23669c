// Cuts a node's time into samples, and each sample into its parts.
//
// The processor time of the compute threads is measured, and the blocks' own clocks only say how to
// divide it. So time for which a task was preempted or stolen is never counted as the kernel's.
// What no thread used or wanted is divided by what the blocks were waiting for.
#pragma once

#include <map>
#include <optional>

#include "protocol/outcome.hpp"
#include "timeline/figures.hpp"

namespace adhex::timeline {

/// Totals since the epoch began. Only `usage` counts from earlier.
struct Reading {
  double time = 0;             ///< On the job's clock.
  std::optional<Usage> usage;  ///< Without it, tasks are taken to have had their cores.
  Effort effort;
  double stalled = 0;
  double between_stages = 0;
  double writing = 0;
  // Seconds of waiting, summed over the node's blocks.
  double for_disk = 0;
  double in_transit = 0;
  std::map<std::uint32_t, double> for_node;
};

class Meter {
 public:
  /// `node` is its place in the Placement.
  Meter(std::uint32_t node, int threads, std::size_t blocks, Reading first);

  double last_time() const { return last_.time; }
  /// Of the time since the last reading.
  TimeSample sample(Reading now);

 private:
  // Each takes its parts from the `left` seconds of the mean thread, and returns what remains.
  double add_tasks(const Reading& now, double left, Figures& figures);
  double add_overheads(const Usage& used, double left, Figures& figures) const;
  Awaited add_waits(const Reading& now, double left, Figures& figures) const;

  std::uint32_t node_;
  double threads_;
  double blocks_;
  Reading last_;
  double earlier_job_tasks_;  ///< Usage::job_tasks at the first reading.
  double other_jobs_ = 0;     ///< The seconds of their tasks since then.
  double unplaced_ = 0;       ///< Seconds of tasks for which the last sample had no room.
  Figures mix_;               ///< Of the last tasks that ended.
};

}  // namespace adhex::timeline
