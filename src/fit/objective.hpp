// What a fit adds to the misfit: each unknown's regulariser, with a weight that is fixed or that
// follows from the data.
#pragma once

#include <span>

#include "fit/optimiser.hpp"

namespace adhex::fit {

/// The simulated cells, as a whole.
struct Extent {
  double radius = 0;         ///< Their RMS distance from their centre, in mm.
  double neighbourhood = 0;  ///< See smoother.hpp.
  ADHEX_FIELDS(radius, neighbourhood)

  /// Takes the sums of a SumPlaces off the front.
  static Extent take(std::span<const double>& sums);
};

/// No recorded time is taken to be more exact than this, in ms.
inline constexpr double least_noise = 0.02;
/// Nor is a recorded repolarisation, whose slope is far flatter.
inline constexpr double least_repolarisation_noise = 0.1;
/// Nor does a trace's residual count as less than this share of it.
inline constexpr double least_trace_residual = 1e-3;

class Objective {
 public:
  /// `settings` must outlive it.
  Objective(const Settings& settings, double cells, const Extent& extent)
      : settings_(settings), cells_(cells), extent_(extent) {}

  /// The regulariser's weight, where the fields leave these residuals.
  double weight(const Unknown& unknown, const Evaluated& at) const;
  /// The one that the data call for, whether or not the user has given another.
  double pull_of_noise(const Unknown& unknown, const Evaluated& at) const;
  Term term(const Unknown& unknown, const Evaluated& at) const;

  /// The ops that write its targets from its levels, and those that write its slopes. With
  /// Settings::blur, the targets follow a smoothed copy of the levels' change.
  void add_expand(const Unknown& unknown, std::vector<FieldOp>& ops) const;
  void add_differentiate(const Unknown& unknown, const Evaluated& at,
                         std::vector<FieldOp>& ops) const;

  /// About the misfit's second derivative by the level of a whole field. 0 without recorded times.
  double whole_curvature(const Evaluated& at) const;

 private:
  bool blurs(const Unknown& unknown) const { return settings_.blur > 0 && !unknown.is_fibre(); }
  void add_blurred(FieldOp source, std::vector<FieldOp>& ops) const;
  double spread(const Evaluated& at) const;
  /// About the ms by which a unit of the unknown's level moves the recorded repolarisation.
  double delay_of_repolarisation(const Unknown& unknown, const Evaluated& at) const;
  double pull_of_repolarisation(const Unknown& unknown, const Evaluated& at) const;

  const Settings& settings_;
  double cells_;
  Extent extent_;
};

}  // namespace adhex::fit
