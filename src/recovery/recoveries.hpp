// What each fault since the last save has cost: the seconds until the job was back where it had
// been, and the cell-steps that are computed twice.
#pragma once

#include <map>

#include "protocol/orders.hpp"
#include "saves/checkpoint_plan.hpp"

namespace adhex::recovery {

class Recoveries {
 public:
  /// The job's cell-steps.
  struct Amounts {
    std::uint64_t left = 0;  ///< Of the evaluation that the epoch starts in.
    std::uint64_t evaluation = 0;
    std::uint64_t cells = 0;  ///< Of all teams.
  };

  /// `assignment` must outlive it.
  Recoveries(const Assignment& assignment, Amounts amounts, Duration now);

  /// The leader's last word of an epoch is older than its end. The nodes that are left know how
  /// far they came, and the lost ones can't have been far from them.
  void count(const std::vector<EpochWork>& of_survivors);
  /// They also know where and when an epoch stopped whose leader was lost with it.
  void locate(Duration now, const std::vector<EpochWork>& of_survivors,
              const saves::CheckpointPlan& plan);
  /// Ends the recoveries that the job has made up, once its blocks are loaded and at `position`.
  /// This epoch's `effort` until then tells how much of what it redid was awake.
  void time(Duration now, const Effort& effort, const std::optional<Position>& position);

  bool under_way() const { return !began_.empty(); }
  /// Those before the last save too.
  const std::vector<Recovery>& all() const { return all_; }
  /// Of the epochs since the last save.
  const Effort& ended_effort() const { return effort_; }

 private:
  void take_back(std::uint64_t cell_steps);

  const Assignment& assignment_;
  Amounts amounts_;
  std::vector<Recovery> all_;
  std::vector<std::uint64_t> redone_densely_;  ///< For each interruption, from the last.
  std::map<std::size_t, Duration> began_;      ///< Of each that is under way, by its place in all_.
  Effort effort_;
};

}  // namespace adhex::recovery
