// The state at the two ends of a beat: it starts from the inputs, and its end goes into registers.
// The tangent goes the same way, and the adjoint the other. See model::EndStates.
#pragma once

#include "fit/register_file.hpp"
#include "model/stepper.hpp"
#include "sweep/ops.hpp"

namespace adhex::sweep {

/// In a beat without EndStates it does nothing.
class BeatEnds {
 public:
  /// All must outlive it. No tile of such a beat sleeps, so `owned` has an owned vector's order.
  BeatEnds(const model::Problem& problem, model::Stepper& stepper, const halo::Route& owned,
           fit::Registers& registers)
      : problem_(problem), stepper_(stepper), owned_(owned), registers_(registers) {}

  /// The initial states that it names are shifted as the parameters are.
  void prepare(const Prepare& op) { prepared_ = op; }
  void set_beat(int beat) { beat_ = beat; }

  /// Each comes after the stepper has started that vector.
  void start_state();
  void start_tangent();
  /// `pull` has a field for each state with a cotangent.
  void start_adjoint(std::span<const double> pull);

  /// Each comes after that vector's pass, and before the check of its parity.
  void end_state();
  /// `change` is laid out as that `pull`.
  void end_tangent(std::span<double> change);
  void end_adjoint();

  /// In place of end_state(), from a save of the reverse pass.
  void restore(std::span<const Bytes> final_states);

 private:
  const model::EndStates& states() const;
  int field_of(const std::string& state) const;
  Values read(model::Vector vector, const std::string& state);
  void put(const std::string& name, Values values);

  const model::Problem& problem_;
  model::Stepper& stepper_;
  const halo::Route& owned_;
  fit::Registers& registers_;
  Prepare prepared_;
  int beat_ = 0;
};

/// A register, moved by `shift` times its direction.
Values shifted(const fit::Registers& registers, const std::string& name, double shift);

}  // namespace adhex::sweep
