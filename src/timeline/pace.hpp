// Which nodes set a job's pace, and why.
//
// Blocks run in lockstep, so in each bucket the node that waited least for the others set the pace.
// The time by which it was busier than the mean of the others is its delay: about what the job
// would have gained if that node had been like them.
#pragma once

#include "timeline/timeline.hpp"

namespace adhex::timeline {

/// A processor is slow if a cell-step takes more of its time, and taken if the host or other
/// processes have it.
inline constexpr auto cause_names = std::to_array<std::string_view>(
    {"slow processor", "more work", "processor taken", "other jobs", "network", "disk", "stalled"});

/// Seconds, for each of those causes.
struct Delay {
  std::array<double, cause_names.size()> of{};

  void add(const Delay& other);
  double seconds() const;
  std::string_view chief_cause() const;
};

struct PaceSetter {
  NodeName node;
  double seconds = 0;  ///< For which it set the pace.
  Delay delay;
};

struct PaceFindings {
  std::vector<PaceSetter> setters;  ///< The longest delay first. A lone node is never one.
  Delay delay;                      ///< Of them all.
  /// For which even the busiest node of a bucket waited, or the job had no nodes. Nodes that take
  /// turns at being slow within a bucket show here.
  double all_waited = 0;
};

PaceFindings find_pace(const Timeline& timeline);

}  // namespace adhex::timeline
