# fronts-1: the fence froze a site that was given beside a gap

**Found** by a model working as a tester. It came with the fix of [truth-4](truth-4.md), and was in no release.

**How it showed.** A site that was given 2.2 mm from another wall, and 2 mm along it from its true place, never moved. The fit said "Converged", with 2% of the cells false and trusted.

**Cause.** Each cell of that wall within the site's reach stopped every axis at the centre. Such cells lie to both sides along the wall.

**Fix.** A site that is given nearer than its reach may stay as near, so one bound keeps it off a wall that runs along an axis. Bounds along the axes can't follow an oblique wall, and may still stop a site short of its place. So if a site ends on a bound inside the grid, the verdict says so, and the tissue within four of its radii has no trust.

**Tests.** `test_a_site_that_is_given_beside_a_gap_moves_along_it`, `test_a_site_that_is_stopped_beside_a_gap_costs_the_trust_round_it`, and the case `fence_freezes_a_site_beside_a_gap`.

**Left.** Beside an oblique wall, the site was doubted and not found. That was [fronts-7](fronts-7.md).
