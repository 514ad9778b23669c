// A plane front in uniform tissue, on a job's grid and at its step.
//
// Its normal is a direction of the lattice, so all cells with one value of p i + q j + r k have one
// state, and the grid reduces exactly to a cable. The cable's couplings are read off one step of
// the reference, so they are those of whatever element the job has.
#pragma once

#include <optional>

#include "formats/doubts/membrane.hpp"
#include "protocol/speed_curve.hpp"

namespace adhex::formats {

enum class Course : std::uint8_t { along_fibre, across_fibre };

class PlaneFront {
 public:
  /// `problem` has its grid, model and dt. `tissue` has a value for each of its parameters.
  /// `converged` is its cells' Membrane::converged_speed().
  PlaneFront(const model::Problem& problem, Values tissue, Course course, double converged);

  /// Whether the same cells have the same curve in both.
  bool is_like(const PlaneFront& other) const;

  /// In m/s, with both conductivities scaled so that the course's has this value. 0 if it stops.
  double speed(double conductivity) const;

  /// Nothing if the front stops at every stable conductivity.
  std::optional<SpeedCurve> curve() const;

 private:
  /// The largest that is stable, or at which the grid no longer matters.
  double top_conductivity() const;

  Membrane membrane_;
  double converged_;
  double dt_;
  double capacity_;  ///< chi cm
  double gap_;       ///< mm between the cable's cells.
  Values couplings_;
};

}  // namespace adhex::formats
