// `verify`: the inner-product tests of the exchange and of the whole linearised run, the gradient
// against the tangent run, a Taylor test, and a job that sleeps against a dense run. L is the map
// from a change of the parameters to the change of the readouts. Each run is an evaluation, and
// is saved like any other.
#pragma once

#include "driver/runner.hpp"
#include "model/jumps.hpp"

namespace adhex::driver {

class Verifier {
 public:
  explicit Verifier(Runner& runner) : runner_(runner) {}

  /// From the runner's state to its outcome.
  Routine run();
  /// Once this epoch has computed `cell_steps`.
  double fraction(std::uint64_t cell_steps) const;
  /// Of what it holds beside the runner's state.
  Fingerprint seal() const { return fingerprint(at_start_, is_observed_); }

 private:
  saves::Verification& saved() { return runner_.state.verification.value(); }
  /// The registers that its next runs need.
  sweep::Names kept_registers();
  Routine take_up();
  Routine save();
  Routine verify_exchange(bool integers);
  /// Runs densely, and keeps the outputs.
  Routine keep_dense_run();
  /// Compares the last evaluation with that.
  Routine verify_band();
  struct Compared {
    sweep::Names names;
    bool is_gradient = true;
  };
  std::map<std::string, Compared> compared_outputs() const;
  Routine direct_sources();
  /// The job's own run, and the direction along which the others test it.
  Routine verify_run();
  Routine verify_tangent();
  Routine verify_transpose();
  Routine compare_wide_difference(model::Jump jump, std::size_t& runs, Check& check);
  Routine verify_taylor(double loss);
  /// `runs` counts the Taylor test's. One that an earlier epoch has made is not made again.
  Routine shifted_misfit(sweep::Names moved, double shift, std::size_t& runs, double& found);
  Routine compare_differences(sweep::Names moved, double slope, double noise, std::size_t& runs,
                              Check& check);
  void append_dots_with_direction(Ops& ops) const;

  Runner& runner_;
  const model::Problem& problem_ = runner_.problem;
  /// If not, the job has no loss, and so no gradient.
  bool is_observed_ = std::ranges::any_of(problem_.beats, model::is_observed);
  saves::Verification at_start_ = runner_.state.verification.value_or(saves::Verification());
};

}  // namespace adhex::driver
