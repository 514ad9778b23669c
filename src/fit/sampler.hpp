// A fit's samples come from the members of the ensemble that gives its error bars.
//
// Such a member plants the fitted fields with random detail, and adds to the recordings what that
// changes in them, and noise. It fits those from the fitted fields, with an anisotropy of its own
// (see skews.hpp) and with its sites moved. What it finds, less the detail, explains the true
// recordings again, and keeps all of the detail that they don't show. That is randomised maximum
// likelihood, in a form that needs nothing of the regulariser.
//
// The detail is the prior, so it must not shrink with what the fit has seen: a fit to few points is
// flat, whatever the tissue. A search that ends early takes too little of the detail off, which
// only widens an interval.
#pragma once

#include "fit/beat_outcome.hpp"
#include "fit/error_bars.hpp"
#include "fit/freedom.hpp"

namespace adhex::fit {

/// From 0 to 1: how far a search's residuals show that it has not explained its recordings.
double unexplained_share(const BeatOutcome& beat);

/// ms. The noise of times that leave these residuals, and so many of them free.
double likely_noise(double rms, const Freedom& freedom);

/// Makes a fit's settings those of a member's search, which is short and has other first sources.
void settle_member(int member, const model::Problem& problem, std::span<const Iteration> of_fit,
                   const Freedom& freedom, Settings& settings);

/// The ops for one unknown.
class Sampler {
 public:
  /// All must outlive it. `radius` is as in an Extent.
  Sampler(const Settings& settings, const Unknown& unknown, const Grid& grid, double radius,
          Texture& texture)
      : settings_(settings), unknown_(unknown), grid_(grid), radius_(radius), texture_(texture) {}

  /// Gives the detail a length that can move a front.
  void lengthen_detail();
  /// These two are as an ErrorBar's, with broad detail too. The truth of fibres is their twist.
  AnyOps draw_detail(int member) const;
  AnyOps plant(int member, std::span<const double> sums) const;
  /// These two write the sample's arrays. The first needs the targets that the member has found,
  /// and the second the fitted ones. Those also lie under their names after `fitted_prefix`.
  /// `draw` is the number under which it was planted.
  AnyOps take_found(int draw, int member, const std::string& fitted_prefix) const;
  AnyOps write_sample(int member, double unexplained) const;

 private:
  /// Of a member's twist of the fibres.
  Point axis(int member, double length) const;

  const Settings& settings_;
  const Unknown& unknown_;
  const Grid& grid_;
  double radius_;
  Texture& texture_;
};

}  // namespace adhex::fit
