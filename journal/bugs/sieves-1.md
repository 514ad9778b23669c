# sieves-1: an isotropic guess in m/s skipped the doubt of its anisotropy

**Found** by a model working as a tester, in the fix of [truth-15](truth-15.md).

**How it showed.** With equal velocities on cells of 0.5 x 0.48 mm, a site ended 7 mm outside the grid, and 59% of the cells were false and trusted.

**Cause.** A job counted as isotropic only if its conductivities were exactly equal. Each velocity is converted for its own direction on the grid, so they differed by a few in a thousand.

**Fix.** They may differ by 20%, in the check and in the samples' prior alike. Muscle has a ratio of 2 or more, so such a job states no anisotropy. This also takes in guesses that were rounded. A fit of either conductivity alone is spared, as before: the first version halved the trust of a plane front's `sigma_l`, which two tests caught.

**Test.** `test_equal_velocities_give_no_anisotropy`, and the case `velocities_hide_a_wrong_anisotropy`.

**Cost.** A job whose true ratio is under 1.2 has the doubts of an isotropic one.

**Left.** On coarse cells with very unequal sides, equal velocities may give conductivities that are over 20% apart. That was not tried.
