# dials-3: `smoothness` changed the weight of the durations

**Found** by a model working as a tester.

**How it showed.** At the same guess, a fit of `scale` and `tau_close` had a misfit of 7.71 without that key, and 59.16 with it.

**Cause.** The fix of [desks-1](desks-1.md) capped `repolarisation_weight` only if the regulariser's weight came from the data.

**Fix.** That of [dials-2](dials-2.md), whose default does not depend on the regulariser.

**Test.** `test_a_fit_and_its_function_weigh_durations_alike`, and `durations/smoothness_changes_the_misfit_of_durations`.
