// How an epoch's nodes will get through a beat within their memory and disks. Nothing here changes
// a bit of the result.
//
// Where dense checkpoints would not all fit, it counts on tiles sleeping. A block that then runs
// out of room ends the epoch, and the job plans for dense ones from there on.
#pragma once

#include <optional>
#include <vector>

#include "protocol/assignment.hpp"
#include "protocol/cost_model.hpp"
#include "protocol/footprint.hpp"
#include "schedule/choose_shape.hpp"

namespace adhex::saves {

class CheckpointPlan {
 public:
  struct Schedule {
    schedule::Shape shape;
    schedule::Work work;
  };

  /// Throws a refusal, with the numbers, if some node's blocks can't fit its memory.
  explicit CheckpointPlan(const Assignment& assignment);

  /// Where the beat that the epoch starts in goes on from.
  const schedule::Resumption& resumption() const { return resumption_; }
  /// Of that beat if it is `resumed`, and otherwise of a whole one.
  const schedule::Shape& shape(bool resumed) const { return (resumed ? rest_ : whole_).shape; }
  const schedule::Work& work(bool resumed) const { return (resumed ? rest_ : whole_).work; }

  const std::vector<schedule::Budget>& budgets() const { return budgets_; }
  std::uint64_t cells() const { return cells_; }
  int teams() const { return teams_; }

  /// Whether steps are saved at all.
  bool saves() const { return saves_; }

  /// A guess at how long the largest node takes to save.
  double save_seconds() const { return static_cast<double>(largest_state_) * cost::per_saved_byte; }

  /// The cell-steps of a batch, or of what is left of it, recomputation included.
  std::uint64_t cell_steps(bool resumed, bool reverse) const;

  int tick_of(const Position& position) const;
  /// Sets the phase and the step.
  Position at_tick(Position beat, int tick) const;

 private:
  const model::Problem& problem_;
  int teams_;
  std::uint64_t cells_ = 0;  ///< Of all teams.
  std::uint64_t largest_state_ = 0;
  bool saves_;
  schedule::Resumption resumption_;
  std::vector<schedule::Budget> budgets_;
  Schedule whole_;
  Schedule rest_;
};

/// Orders the places in a job.
bool comes_before(const Position& left, const Position& right);

}  // namespace adhex::saves
