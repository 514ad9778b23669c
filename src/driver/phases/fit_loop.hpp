// Runs a fit's phases, one step at a time. It alone saves a fit between two steps, and takes it up
// from a save.
#pragma once

#include "driver/phases/fit_phase.hpp"

namespace adhex::driver {

class FitLoop {
 public:
  explicit FitLoop(Runner& runner) : fit_(runner) { make(); }

  /// From the runner's state to its outcome.
  Routine run();
  void stop() { fit_.is_stopping = true; }
  void set_save_due(bool is_due) { fit_.is_save_due = is_due; }
  /// It saves all from its next phase on. Two searches give their registers the same names, so the
  /// middle of one can't be saved after the end of another.
  void allow_steps() { has_found_room_ = true; }

  /// The fit as it stands, for a save.
  Progress point() const;
  bool reverses() const { return phase_->reverses(); }
  /// Moves are judged by it, so it must grow in every long stretch of work, and stay below 1 while
  /// one is left. `run` is the finished share of the last evaluation.
  double fraction(double run) const;
  std::string_view phase_name() const;

  /// Of what it holds beside the runner's state.
  Fingerprint seal() const;
  /// Whether no bit has flipped in its copies of parts of the job.
  bool has_its_job() const;

 private:
  void make();
  Routine take_up();
  Routine save();

  Fit fit_;
  PhasePointer phase_;
  bool has_found_room_ = false;
};

}  // namespace adhex::driver
