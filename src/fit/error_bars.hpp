// Error bars, from an ensemble of fits whose truths are known.
//
// Each member plants the fitted fields, records them with the recording's noise at random signs,
// and fits that from the first guess. Its error has the noise's part and the regulariser's. But a
// fitted field is smoother than the truth, and so easier to find again. So a member adds random
// detail to it, in proportion to the detail that the fit has found.
#pragma once

#include "fit/trust.hpp"

namespace adhex::fit {

inline constexpr int default_members = 12;
inline constexpr int least_members = 4;
inline constexpr int most_members = 200;

/// The outputs with the ends of a parameter's or an output's 90% interval.
inline std::string low_name(const std::string& parameter) { return parameter + "_low"; }
inline std::string high_name(const std::string& parameter) { return parameter + "_high"; }

/// Of an unknown's fitted levels.
struct Texture {
  double length = 0;     ///< mm: the deviation of the blur that makes a member's detail.
  double deviation = 0;  ///< Where they are trusted.
  double detail = 0;  ///< Their typical distance from their blurred copy, where they are trusted.
  ADHEX_FIELDS(length, deviation, detail)
};

/// One field can stay flat while another takes up its part, so each gets the detail of all.
void share_textures(std::span<Texture> textures);

/// Whether a search ended while it still gained so much that its members' truths are too plain.
bool ended_early(std::span<const Iteration> history, bool converged, int most_iterations);

/// The normal distribution's, at 95%.
inline constexpr double normal_quantile = 1.645;

/// Student's t at 95% over the normal distribution's, for a deviation that so many numbers give.
double widening_for(double degrees_of_freedom);

/// The kept register with a member's truth.
std::string truth_name(const Unknown& unknown, int member);

/// The ops for one unknown that is no fibre. A take_ function takes the sums of the ops before it.
class ErrorBar {
 public:
  /// All must outlive it.
  ErrorBar(const Settings& settings, const Unknown& unknown, Texture& texture)
      : settings_(settings), unknown_(unknown), texture_(texture) {}

  const Unknown& unknown() const { return unknown_; }

  // These need the fitted targets, and their trust.
  AnyOps survey() const;
  void take_survey(std::span<const double> sums, double radius);
  AnyOps measure_detail() const;
  void take_detail(std::span<const double> sums);

  AnyOps draw_detail(int member) const;
  /// Changes the fitted targets to a member's truth. `sums` are those of draw_detail().
  AnyOps plant(int member, std::span<const double> sums) const;
  /// Once the targets are what the member has found.
  AnyOps add_error(int draw, int member) const;

  /// The kept register with the squared errors of so many members.
  std::string squares_name(int members) const;

  /// Writes each target's low_name() and high_name(). It needs the fitted targets, and spoils them.
  /// The members' errors are multiplied by `widening`. The register `layered` is 1 where the
  /// recordings show only the mean through a wall, and else 0.
  AnyOps write_ends(int members, double widening, const std::string& layered) const;

 private:
  double unseen_error() const;

  const Settings& settings_;
  const Unknown& unknown_;
  Texture& texture_;
};

}  // namespace adhex::fit
