// The anisotropy of each sample, which no search fits.
//
// A member's field and residuals show which anisotropy would have suited it better: see
// bearings.hpp. The next member takes that one. Each member's recordings have detail and noise of
// their own, so the members' anisotropies scatter as that estimate errs. What no recording shows is
// drawn anew each time.
#pragma once

#include "fit/bearings.hpp"

namespace adhex::fit {

/// The Sample::skew of a member. The rivals are those of a search that had the `last` one, and
/// whose Freedom had `free_points` left. The anisotropy `is_open` if the fit has not ruled its
/// rivals out.
Factors next_skew(const Settings& settings, const Grid& grid, int member, const Factors& last,
                  const FlatterRivals& by_field, const CloserRivals& by_residuals,
                  double free_points, bool is_open);

}  // namespace adhex::fit
