// A cell without neighbours, at rest and through its plateau. It stands for all that are not awake.
// The cell model's parameters must be uniform.
#pragma once

#include <span>

#include "model/cell_model.hpp"
#include "model/equation.hpp"

namespace adhex::model {

class LoneCell {
 public:
  explicit LoneCell(const Problem& problem);

  std::optional<CellBand> band(double threshold) const {
    return model_.band(parameters_.data(), threshold);
  }
  Values initial_state() const { return initial_; }
  void run_period(Values& state) const;
  /// The rate at which its voltage damps a disturbance, in 1/ms.
  double damping(const Values& state) const;

 private:
  const ScalarCell& model_;
  Values parameters_;
  Values initial_;
  double dt_;
};

/// One that nothing stimulates. It may still drift.
class RestingCell {
 public:
  explicit RestingCell(const Problem& problem)
      : cell_(problem), state_(cell_.initial_state()), marks_{state_} {}

  /// Its state before the first step of `period`, valid until the next call.
  std::span<const double> at(int period);

 private:
  LoneCell cell_;
  int period_ = 0;
  Values state_;
  std::vector<Values> marks_;  ///< Earlier states, at even intervals.
};

/// A resting cell that is set to `peak`, in each period until its plateau nears its end.
struct Plateau {
  Values damping;  ///< The least so far.
  Values voltage;  ///< Likewise.
};

/// For at most this many periods.
Plateau plateau_of(const Problem& problem, double peak, int periods);

}  // namespace adhex::model
