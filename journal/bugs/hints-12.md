# hints-12: points of no weight made a pacing site

**Found** by a model that followed up a review's leads.

**How it showed.** An early patch with weights of 1e-9 became a second site, and the field fell to 0.6 of the truth.

**Cause.** The search for sites, and the cone of an entering front, saw no weights.

**Fix.** Both take them. A patch must lead by six deviations of its own noise, and the cone's squares are weighted. Points under a hundredth of the mean weight are left out of both, since the earliest patch always counts as a site.

**Test.** `test_a_patch_counts_as_a_site_by_its_weight`, and the case `weightless_points_make_a_site`.

**Cost.** A weighted fit may start from slightly other sites.
