// How an epoch's nodes will get through a beat, and through what is left of saved ones: the
// CheckpointPlanner's choice, as the driver needs it. Nothing here changes a bit of the result.
#pragma once

#include <optional>
#include <vector>

#include "protocol/assignment.hpp"
#include "protocol/checkpoint_planner.hpp"
#include "protocol/cost_model.hpp"
#include "saves/band_notes.hpp"

namespace adhex::saves {

/// Of a job that goes on from `progress`, and has no archive.
Circumstances circumstances_of(const std::optional<Progress>& progress, bool single_machine);

class CheckpointPlan {
 public:
  struct Schedule {
    schedule::Shape shape;
    schedule::Work work;
    schedule::Resumption from;
  };
  struct Rest {
    SavedBeats beats;
    Schedule schedule;
  };

  /// Throws a refusal, with the numbers, if some node's blocks can't fit its memory. The
  /// assignment must outlive it.
  explicit CheckpointPlan(const Assignment& assignment);

  /// Between two evaluations of a fit, plans the next. It says whether it has, since a plan with
  /// ample memory stays.
  bool revise(const BandNotes& band, int evaluations);

  const Circumstances& circumstances() const { return circumstances_; }
  /// Whether memory or disks are so short that the band matters to it.
  bool is_tight() const { return guess_.has_value(); }
  const Schedule& whole() const { return whole_; }
  /// What is left of the beats that go on from a saved step, in their order.
  const std::vector<Rest>& rests() const { return rests_; }
  /// The most checkpoints that any of them saves, or that a revised one may.
  int depth() const;

  const std::vector<schedule::Budget>& budgets() const { return budgets_; }
  std::uint64_t cells() const { return cells_; }
  int teams() const { return teams_; }

  /// Whether steps are saved at all.
  bool saves() const { return saves_; }
  /// On one machine, a step is saved only for the job to go on in another epoch.
  bool can_save() const { return can_save_; }

  /// A guess at how long the largest node takes to save.
  double save_seconds() const { return static_cast<double>(largest_state_) * cost::per_saved_byte; }

  /// The cell-steps of a batch, or of what is left of it, recomputation included.
  std::uint64_t cell_steps(const Schedule& schedule, bool reverse) const;

  int tick_of(const Position& position) const;
  /// Sets the phase and the step.
  Position at_tick(Position beat, int tick) const;

 private:
  std::optional<CheckpointPlanner::Plan> choose() const;

  const Assignment& assignment_;
  const model::Problem& problem_;
  PlanTerms terms_;
  std::vector<Weight> blocks_;
  Circumstances circumstances_;
  std::optional<Awake> guess_;
  int teams_;
  std::uint64_t cells_ = 0;  ///< Of all teams.
  std::uint64_t largest_state_ = 0;
  bool can_save_;
  bool saves_;
  std::vector<schedule::Budget> budgets_;
  Schedule whole_;
  std::vector<Rest> rests_;
};

/// Orders the places in a job.
bool comes_before(const Position& left, const Position& right);

}  // namespace adhex::saves
