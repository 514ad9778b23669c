// A job from start to result, as a sequence of stages that all its blocks run. It sees only sums.
#pragma once

#include "driver/phases/fit_loop.hpp"
#include "model/band/bound.hpp"
#include "model/jumps.hpp"

namespace adhex::driver {

class Program {
 public:
  /// All three must outlive it.
  Program(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves);
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;

  /// Runs to the next need, or returns null once outcome() is complete. Throws a Failure if the
  /// job must be refused, and halo::Unsound if the ledgers disagree.
  const Need* resume() { return stages_.port.resume(); }

  void stop_fit() {
    if (fit_) fit_->stop();
  }

  /// In a beat its phase is `forward`, and its step the least that the blocks have reached: they
  /// know more. Once the beat has ended, it is the beat's last step.
  const Position& position() const { return stages_.position; }
  /// See Trouble::last_beat.
  Position last_running_beat() const;
  int beats_at_once() const { return evaluator_.beats_at_once(); }
  /// What this epoch will have computed by the end of the present evaluation, and that one's share.
  std::uint64_t planned_cell_steps() const { return evaluator_.planned_cell_steps(); }
  std::uint64_t evaluation_cell_steps() const { return evaluator_.evaluation_cell_steps(); }
  /// Of the whole job, once this epoch has computed `cell_steps`.
  double fraction_done(std::uint64_t cell_steps) const;

  /// Empty unless the job is a fit.
  std::string_view fit_phase() const { return fit_ ? fit_->phase_name() : ""; }

  /// As each beat last ran. Empty until all have in this epoch.
  const Awake& awake() const { return evaluator_.awake(); }

  /// Without its times and recoveries.
  Outcome& outcome() { return outcome_; }

 private:
  Routine run();
  /// Throws halo::Corrupted if a bit has flipped in one of its copies of parts of the job.
  void check_copies() const;
  Fingerprint seal();
  Routine load();
  Routine evaluate(Ops ops, bool reverse);
  Routine evaluate(Evaluator::Request request) { return runner_.evaluate(std::move(request)); }
  Routine sum_source_gradient(Values& gradient) { return runner_.sum_source_gradient(gradient); }
  Progress point() const { return fit_ ? fit_->point() : runner_.point(); }
  double misfit() const { return runner_.misfit(); }
  double fraction_of_verify(std::uint64_t cell_steps) const;

  // In program_bound.cpp.
  /// An evaluation whose gradient is handed out, so that it must be within its bound of the dense
  /// run's. If sleeping may have moved it further, all beats run again with more care.
  Routine evaluate_within_bound();
  Routine gauge_beats(model::Gauges& gauges);
  Routine gauge_gradients(model::Gauges& gauges);

  // In program_verify.cpp.
  Routine verify();
  saves::Verification& verification() { return state_.verification.value(); }
  /// The registers that its next runs need.
  sweep::Names kept_in_verify();
  Routine recall_verification();
  Routine commit_verification();
  Routine verify_exchange(bool integers);
  /// Runs densely, and keeps the outputs.
  Routine keep_dense_run(bool observed);
  /// Compares the last evaluation with that.
  Routine verify_band(bool observed);
  struct Compared {
    sweep::Names names;
    bool is_gradient = true;
  };
  std::map<std::string, Compared> compared_outputs(bool observed) const;
  Routine direct_sources(bool observed);
  /// The job's own run, and the direction along which the others test it.
  Routine verify_run(bool observed);
  Routine verify_tangent(bool observed);
  Routine verify_transpose();
  Routine compare_wide_difference(model::Jump jump, std::size_t& runs, Check& check);
  Routine verify_taylor(double loss);
  /// `runs` counts the Taylor test's. One that an earlier epoch has made is not made again.
  Routine shifted_misfit(sweep::Names moved, double shift, std::size_t& runs, double& found);
  Routine compare_differences(sweep::Names moved, double slope, double noise, std::size_t& runs,
                              Check& check);
  void append_dots_with_direction(Ops& ops) const;

  Runner runner_;
  const Assignment& assignment_ = runner_.assignment;
  const model::Problem& problem_ = runner_.problem;
  const CheckpointPlan& plan_ = runner_.plan;
  SaveTracker& saves_ = runner_.saves;
  JobState& state_ = runner_.state;
  std::vector<BeatState>& beats_ = runner_.beats;
  Outcome& outcome_ = runner_.outcome;
  Stages& stages_ = runner_.stages;
  Evaluator& evaluator_ = runner_.evaluator;
  saves::Verification verified_before_ = state_.verification.value_or(saves::Verification());
  std::optional<FitLoop> fit_;
};

}  // namespace adhex::driver
