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

 public:
  ADHEX_FIELDS(parameters_, initial_, dt_)
};

/// One that nothing stimulates. It may still drift.
class RestingCell {
 public:
  explicit RestingCell(const Problem& problem);

  /// Its state before the first step of `period`, valid until the next call. Throws
  /// halo::Corrupted if a bit has flipped in the earlier state from which that is made.
  std::span<const double> at(int period);
  /// Throws halo::Corrupted if the last such state has changed since.
  void check() const;

 private:
  struct Moment {
    int period = 0;
    Values state;
    std::uint64_t fingerprint = 0;  ///< Of those two and the cell's constants.
  };

  std::uint64_t present_fingerprint() const;

  LoneCell cell_;
  Moment now_;
  std::vector<Moment> marks_;  ///< Earlier states, at even intervals.
};

/// A resting cell that is set to `peak`, in each period until its plateau nears its end.
struct Plateau {
  Values damping;  ///< The least so far.
  Values voltage;  ///< Likewise.
};

/// For at most this many periods.
Plateau plateau_of(const Problem& problem, double peak, int periods);

}  // namespace adhex::model
