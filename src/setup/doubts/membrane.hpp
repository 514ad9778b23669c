// Small experiments on a cell model, in one cell and in a cable. They need only its step, so they
// serve plug-ins too.
//
// The cable has a diffusivity of 1. Its lengths and speeds are those of tissue over sqrt(D).
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/cell_model.hpp"
#include "model/equation.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

class Membrane {
 public:
  /// `parameters` has a value for each of the cardiac `equation`'s.
  Membrane(const model::Equation& equation, const Values& parameters);

  double rest() const { return rest_.front(); }
  const Values& initial_state() const { return rest_; }

  /// Of the `states` that are not excited, the one at the median distance from the initial state.
  /// Without any, it is the initial state.
  Values typical_unexcited(std::vector<Values> states) const;

  /// Whether a lone cell reaches `threshold` after a stimulus. One that does not never will in
  /// tissue, whose other cells only drain it.
  bool is_excited(double amplitude, int steps, double dt, double threshold) const;

  /// The highest voltage of a lone cell's action potential.
  double peak() const;

  /// Each state's largest magnitude in that action potential. It is infinite for one, other than
  /// the voltage, that does not turn back, such as a sum over time.
  Values largest_states() const;

  /// ms: how long a cell stays excited, or `longest` if that is less.
  double action_potential(double dt, double longest) const;

  struct Instability {
    std::string state;
    double rate;  ///< 1/ms
  };
  /// A state whose errors grow at this step, at rest or during an action potential.
  std::optional<Instability> instability(double dt, int steps) const;

  /// The speed to which a front converges on fine grids, if these cells carry one.
  std::optional<double> converged_speed() const;

  /// The speed on a grid over the `converged` one, less 1. It is -1 where the front stops.
  double speed_error(double converged, double spacing, double dt) const;

  /// Some states of a cell that nothing stimulates, from the time `first` to `last`. Even a
  /// model's initial state need not be its rest.
  std::vector<Values> idle_states(const Values& start, double first, double last, double dt) const;

  /// Cells that are i + 1 apart pull each other at the rate couplings[i] / spacing^2.
  struct Cable {
    double spacing;
    Values couplings{1};
    Values start;  ///< Each cell's state; if empty, the initial one.
  };
  /// 0 where the front stops. `foot` is 1 over the converged speed. `dt` may be ever so short.
  double front_speed(double foot, const Cable& cable, double dt) const;

  /// 1/ms: the cells' part of the limit on the step.
  double stiffness() const { return stiffness_; }

 private:
  Values excited() const;
  std::optional<Instability> instability_at(const Values& state, double dt) const;
  double fine_step(double spacing) const;
  double cable_speed(double foot, const Cable& cable, double dt, int steps) const;

  const model::EquationInfo& info_;
  const model::ScalarCell& cell_;
  Values parameters_;
  Values rest_;
  double threshold_;  ///< The model's own, which lies well inside its upstroke.
  double stiffness_;
};

}  // namespace adhex::setup
