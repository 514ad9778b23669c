# manuals-6: a fit of 0.4.0 in m/s was no longer repeated

**Found** by a model working as a tester.

**How it showed.** A forward job continued a fit of 0.4.0 in a wall. Its held `velocity_t` became 0.1931 S/m, where the fit had 0.1905, and the map was 0.145 ms off.

**Cause.** The fixes of caveats-12 and bindings-9 changed the conversion's aim, and `continue_from` did not ask which release made the fit.

**Fix.** A job that takes a field of a fit with numerics before 5, and is no fit itself, aims as 0.4.0 did: at two directions across the fibres, and at the run's own span of time. The case's map is then the fit's, bit for bit. `coarse-grid` still judges four directions. The changelog names the jobs in m/s that change.

**Test.** `test_a_held_velocity_is_converted_as_the_continued_fits_release_did`, and `upgrades/old_fit_in_velocities_is_not_repeated`.

**Cost.** The older aim stays in the code.

**Left.** A new fit that continues an old one converts anew, so that it agrees with the jobs that continue it. A fit that was upgraded while it ran was not tried.
