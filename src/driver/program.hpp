// A job from start to result, as a sequence of stages that all its blocks run. It sees only sums.
#pragma once

#include "driver/phases/fit_loop.hpp"
#include "driver/verifier.hpp"

namespace adhex::driver {

class Program {
 public:
  /// All three must outlive it.
  Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves);
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  /// Runs to the next need, or returns null once outcome() is complete. Throws a Failure if the
  /// job must be refused, and halo::Unsound if the ledgers disagree.
  const Need* resume() { return runner_.stages.port.resume(); }

  void stop_fit() {
    if (fit_) fit_->stop();
  }
  /// Whether a fit should save the next of its short steps.
  void set_save_due(bool is_due) {
    if (fit_) fit_->set_save_due(is_due);
  }
  void allow_steps() {
    if (fit_) fit_->allow_steps();
  }

  /// In a beat its phase is `forward`, and its step the least that the blocks have reached: they
  /// know more. Once the beat has ended, it is the beat's last step.
  const Position& position() const { return runner_.stages.position; }
  /// See Trouble::last_beat.
  Position last_running_beat() const;
  int beats_at_once() const { return runner_.evaluator.beats_at_once(); }
  /// What this epoch will have computed by the end of the present evaluation, and that one's share.
  std::uint64_t planned_cell_steps() const { return runner_.evaluator.planned_cell_steps(); }
  std::uint64_t evaluation_cell_steps() const { return runner_.evaluator.evaluation_cell_steps(); }
  /// Of the whole job, once this epoch has computed `cell_steps`.
  double fraction_done(std::uint64_t cell_steps) const;

  /// Whether a fit's first search is over.
  bool has_searched() const { return runner_.state.fit.ending.has_value(); }
  /// Empty unless the job is a fit.
  std::string_view fit_phase() const { return fit_ ? fit_->phase_name() : ""; }

  /// As each beat last ran. Empty until all have in this epoch.
  const Awake& awake() const { return runner_.evaluator.awake(); }

  /// Without its times and recoveries.
  Outcome& outcome() { return runner_.outcome; }

 private:
  Routine run();
  /// Throws halo::Corrupted if a bit has flipped in one of its copies of parts of the job.
  void check_copies() const;
  Fingerprint seal();
  Routine load();
  /// A forward job or a gradient.
  Routine evaluate_once();

  Runner runner_;
  std::optional<FitLoop> fit_;
  std::optional<Verifier> verifier_;
};

}  // namespace adhex::driver
