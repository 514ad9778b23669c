# tines-2: a fit in m/s that was upgraded amid its run was not repeated

**Found** by a model working as a tester.

**How it showed.** `continue_from` gave a map 0.145 ms off that of a fit which 0.4.0 had begun and this release had finished.

**Cause.** The fix of [manuals-6](manuals-6.md) reads the result's numerics, which an upgrade raises while the conductivities stay as 0.4.0 converted them.

**Fix.** `result.json` marks a job as `upgraded`, and such a fit counts as an older one.

**Test.** `test_a_held_velocity_is_converted_as_the_continued_fits_release_did`, and `upgrades/upgraded_fit_in_velocities_is_not_repeated`.

**Cost.** None.

**Later.** Since numerics 6, an upgraded job also records its `settled_numerics`, so a fit of 0.5.0 that was upgraded does not count as one of 0.4.0.
