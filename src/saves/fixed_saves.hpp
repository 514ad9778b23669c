// The saves that are ordered with a beat's first stage, where the pacer's would come too late: it
// aims ahead of the fastest block, and a second ahead.
//
// A beat may be over within that second. So if a save is overdue, the next beat opens with one.
//
// Blocks that exchange nothing, as in unconnected tissue or in other teams, drift apart without
// limit. Their ticks are spread over the beat, and each saves there whenever it arrives.
#pragma once

#include <array>
#include <vector>

#include "saves/checkpoint_plan.hpp"
#include "saves/save_pacer.hpp"

namespace adhex::saves {

inline constexpr int opening_tick = 1;

class FixedSaves {
 public:
  /// Both must outlive it.
  FixedSaves(const Assignment& assignment, const CheckpointPlan& plan);

  /// Takes the pairs of blocks that exchange ghosts.
  void link(const std::vector<std::pair<BlockId, BlockId>>& links);
  bool drifts() const { return adrift_ > 0; }
  /// Whether the blocks of one team do.
  bool has_islands() const { return has_islands_; }

  /// On one machine, steps are saved only for an archive, and where the pacer can order one
  /// at any time, only this often.
  const std::optional<Duration>& for_archive_alone() const { return for_archive_alone_; }

  /// Whether a beat should open with a save, if there has been none for `unsaved`.
  bool is_overdue(Duration unsaved, const Report& report) const;
  /// The ticks for a beat that begins now. If it `sleeps`, its tiles may.
  std::vector<int> begin_beat(Duration now, const Report& report,
                              const CheckpointPlan::Schedule& schedule, bool reverse, bool sleeps);
  void end_beat(Duration now, const Report& report);

 private:
  double save_seconds(const Report& report) const;
  int saves_in(double pass_seconds, bool is_long, const Report& report) const;

  const Assignment& assignment_;
  const CheckpointPlan& plan_;
  std::optional<Duration> for_archive_alone_;
  double adrift_ = 0;  ///< The share of the cells that are not linked to the largest part.
  bool has_islands_ = false;
  struct Pace {
    double seconds_per_cell_step = 0;
    bool measured = false;
  };
  std::array<Pace, 2>
      paces_;  ///< Of dense beats, and of sleeping ones, which say nothing of those.
  bool sleeps_ = false;
  Duration began_{};
  Effort before_;
  double saves_ = 0;  ///< Those that were fixed for this beat.
};

}  // namespace adhex::saves
