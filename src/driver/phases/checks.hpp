// The checks of a fit's result, for causes that no residual of the verdict shows. Each may lower
// the trust, and then adds to the verdict.
//
// As one begins, the blocks have the fitted registers, the trust and the recordings of the fit's
// start. It may leave nothing else for the next, since a new epoch may run that.
#pragma once

#include "driver/phases/blurs.hpp"

namespace adhex::driver {

/// Takes the trust near those edges along which the field is slow.
Routine check_rims(const Fitted& fitted);
/// Goes on as the phase that doubts all walls: see walls.cpp.
Routine check_walls(const Fitted& fitted);
/// Causes other than the tissue: a filter, or another anisotropy.
Routine try_rivals(const Fitted& fitted);
/// It is no check. It replaces the anisotropy that a search had by a sample's: see fit/skews.hpp.
Routine draw_skew(const Fitted& searched, int member, fit::Factors& skew);
/// Halves the trust where a patch of recorded repolarisation is left unexplained.
Routine doubt_flattened_patches(const Fitted& fitted);
/// Takes all trust from fields whose level a fitted offset hides.
Routine check_level_of_durations(const Fitted& fitted);
Routine doubt_overhangs(const Fitted& fitted);
/// Takes the trust near the patches of fit/patches.hpp.
Routine doubt_unexplained_patches(const Fitted& fitted);
/// Halves the trust round tissue that may stand for a site which the job lacks.
Routine doubt_fast_patches(const Fitted& fitted);
// The next three keep the trust under a half, as that of tissue whose change can't be placed.
/// In slow cells near an edge, if the points are too few to tell them from a false rim.
Routine doubt_sparse_rims(const Fitted& fitted);
/// Where all points nearby lie on one surface of a wall.
Routine doubt_one_sided_walls(const Fitted& fitted);
/// It is no check. It writes 1 in those cells, and 0 in the others.
Routine mark_one_sided_walls(const Fitted& fitted, fit::Phase phase, std::string into);
/// Where a fitted field is steep.
Routine doubt_steep_fields(const Fitted& fitted);

/// Writes the logarithm of the factor by which the fit has changed an unknown.
void add_change_from_guess(const fit::Unknown& unknown, const std::string& into, Ops& ops);
/// Keeps the unknowns' trust under a half where the register `marks` is positive, and drops that.
void add_unplacing(const fit::Settings& settings, const std::vector<fit::Unknown>& unknowns,
                   const std::string& marks, Ops& ops);

/// mm. A front's slowness as it comes to a wall is its mean over about this.
inline constexpr double approach_width = 1;

/// ms. Residuals with a pattern, as in a fit that was cut short, add up like fewer and larger ones.
double noise_of_sums(const BeatOutcome& beat);

using saves::FitCheck;

FitCheck check_after(FitCheck check);
/// The share of all checks that is finished when `part` of this one is.
double checked_fraction(FitCheck check, double part);

// Between two steps the trust lies under names that tell which check is `next`.
sweep::Names checked_trust(const Fit& fit, FitCheck next);
void put_checked_trust_by(Fit& fit, FitCheck next);
void take_checked_trust(Fit& fit, FitCheck next);

}  // namespace adhex::driver
