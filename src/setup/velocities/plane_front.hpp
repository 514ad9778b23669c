// A plane front in uniform tissue, on a job's grid and at its step.
//
// Its normal is a direction of the lattice, so all cells with one value of p i + q j + r k have one
// state, and the grid reduces exactly to a cable. The cable's couplings are read off one step of
// the reference, so they are those of whatever element the job has.
#pragma once

#include "setup/doubts/membrane.hpp"

namespace adhex::setup {

/// `aside` is the second direction across the fibre, and the diagonals lie halfway between the two.
enum class Course : std::uint8_t { along_fibre, across_fibre, aside, diagonal, other_diagonal };

/// How near a front's normal must be to its course. Where fibres turn or move, `rough` will do.
enum class Aim : std::uint8_t { rough, close };

/// A unit vector. Of those across a unit `fibre`, the first is one in which the grid has most room.
Point heading_of(Course course, const Point& fibre, const Grid& grid);

class PlaneFront {
 public:
  /// `problem` has its grid, model and dt. `tissue` has a value for each of its parameters, and of
  /// its conductivities only the ratio counts. `converged` is Membrane::converged_speed().
  PlaneFront(const model::Problem& problem, Values tissue, Course course, double converged,
             Aim aim);

  /// Whether the same cells have the same curve in both.
  bool is_like(const PlaneFront& other) const;

  /// In m/s, with both conductivities scaled so that the course's has this value. 0 if it stops.
  /// It runs into cells in the state `start`, by default the initial one.
  double speed(double conductivity, const Values& start = {}) const;

  /// The same on a fine grid.
  double converged_speed(double conductivity) const;

  /// The largest that is stable, or at which the grid no longer matters.
  double top_conductivity() const;
  /// The one at which the front's foot is as long as a cell. Fronts of a lower one may take long.
  double coarse_conductivity() const;

 private:
  Membrane membrane_;
  double converged_;
  double dt_;
  double capacity_;  ///< chi cm
  double gap_;       ///< mm between the cable's cells.
  Values couplings_;
};

}  // namespace adhex::setup
