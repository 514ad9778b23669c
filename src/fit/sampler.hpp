// A fit's samples come from the members of the ensemble that gives its error bars.
//
// Such a member plants the fitted fields with random detail, and adds to the recordings what that
// changes in them, and noise. It fits those from the first guess, with an anisotropy of its own
// (see skews.hpp) and with its sites moved. What it finds, less the detail, explains the true
// recordings again, and keeps all of the detail that they don't show. That is randomised maximum
// likelihood, in a form that needs nothing of the regulariser.
#pragma once

#include "fit/beat_outcome.hpp"
#include "fit/error_bars.hpp"

namespace adhex::fit {

/// From 0 to 1: how far a search's residuals show that it has not explained its recordings.
double unexplained_share(const BeatOutcome& beat);

/// Makes a fit's settings those of a member's search, which has other first sources.
void settle_member(int member, std::span<const Iteration> of_fit, Settings& settings);

/// The ops for one unknown.
class Sampler {
 public:
  /// All must outlive it.
  Sampler(const Settings& settings, const Unknown& unknown, const Grid& grid, Texture& texture)
      : settings_(settings), unknown_(unknown), grid_(grid), texture_(texture) {}

  /// Gives the detail a length that can move a front, in tissue of this radius.
  void lengthen_detail(double radius);
  /// These two are as an ErrorBar's. The truth of fibres is their twist.
  AnyOps draw_detail(int member) const {
    return ErrorBar(settings_, unknown_, texture_).draw_detail(member);
  }
  AnyOps plant(int member, std::span<const double> sums) const;
  /// These two write the sample's arrays. The first needs the targets that the member has found,
  /// and the second the fitted ones. Those also lie under their names after `fitted_prefix`.
  AnyOps take_found(int member, const std::string& fitted_prefix) const;
  AnyOps write_sample(int member, double unexplained) const;

 private:
  /// Of a member's twist of the fibres.
  Point axis(int member, double length) const;

  const Settings& settings_;
  const Unknown& unknown_;
  const Grid& grid_;
  Texture& texture_;
};

}  // namespace adhex::fit
