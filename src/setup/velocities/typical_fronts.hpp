// Plane fronts in a job's typical tissue: their speeds for any two conductivities, and how much
// else in the job changes them.
#pragma once

#include "setup/cutters/cutting.hpp"
#include "setup/velocities/curve_tracer.hpp"

namespace adhex::setup {

/// Along the fibres, then across them, which is also the order of the equation's parameters.
template <class T>
using BothWays = std::array<T, 2>;
using Conductivities = BothWays<double>;

/// The other conductivity over that of this way.
inline double ratio_for(int way, const Conductivities& pair) { return pair[1 - way] / pair[way]; }

Spread spread_of(const std::vector<Conductivities>& pairs, int way);

/// The fastest over the slowest, less 1. Infinite where a front stops.
inline double span_of(const Spread& speeds) {
  return speeds.least > 0 ? speeds.most / speeds.least - 1 : INFINITY;
}

class TypicalFronts {
 public:
  /// `tissue` has a value for each parameter of `problem`. With `both_sides`, a speed across the
  /// fibres is the middle of those on the courses up to `last`.
  TypicalFronts(model::Problem problem, Values tissue, double converged, Aim aim, bool both_sides,
                Course last, int threads);

  /// Extends the tables over the ratios and the conductivities of `pairs`, or until fronts stop.
  /// Says whether they grew. The ratios lie on one ladder, so a speed does not depend on what else
  /// is covered.
  bool cover(const std::vector<Conductivities>& pairs);
  bool covers(int way, const Conductivities& pair) const;
  /// Multiplies a table's speeds, also those to come.
  void scale(int way, double factor);
  /// One is empty if its front stops at every stable conductivity.
  const BothWays<SpeedTable>& tables() const { return tables_; }

  /// Cells that start in one state, and are left alone until a front comes.
  struct Wait {
    Values start;
    double first = 0;  ///< ms: the earliest that it may come.
    double last = 0;
  };
  /// Over the speed in typical cells in their initial state: the speeds in each of `tissues`.
  Spread relative_speeds(int way, const Conductivities& pair, const std::vector<Values>& tissues,
                         const Wait& wait) const;
  /// Whether `tissue` has the very speed of typical cells.
  bool has_typical_speed(int way, const Conductivities& pair, const Values& tissue) const;
  /// On the courses across the fibres, up to `last`. Empty if only one counts, or they are alike.
  Spread speeds_across(const Conductivities& pair, Course last) const;

 private:
  PlaneFront front(Course course, double ratio, Values tissue) const;
  std::vector<PlaneFront> fronts(int way, double ratio, Course last) const;
  double trial_conductivity(int way, const Conductivities& pair) const;
  void fill_table(int way);

  model::Problem problem_;
  Values tissue_;
  double converged_;
  Aim aim_;
  bool both_sides_;
  Course last_;
  int threads_;
  BothWays<bool> oblique_{true, true};  ///< Whether the ratio matters.
  BothWays<double> factors_{1, 1};
  BothWays<std::map<int, CurveTracer>> rungs_;
  BothWays<SpeedTable> tables_;
};

}  // namespace adhex::setup
