# clinic-1: recorded durations made a missed scar trusted

**Found** by a model working as a tester.

**How it showed.** A scar 8 mm from the nearest point had a trust of 0.49 with times, and of 0.98 with the same points' durations beside them.

**Cause.** Recorded repolarisation made all tissue count as near, and skipped the limit on regions.

**Fix.** Nearness comes from [one list of recordings](../earned-trust.md), and a field is near only the points that show its phase. The scar has 0.49 again. The same switch had let one beat with durations seem to tell `sigma_l` from `sigma_t`; the fronts' directions now decide that for every kind.

**Test.** `test_repolarisation_lends_no_trust_to_a_conductivity`, `test_durations_do_not_tell_two_conductivities_apart`, and `durations/durations_make_unseen_tissue_trusted`.

**Cost.** One blur for each phase. A conductivity that is fitted to repolarisation times alone has 0.5 at most, unless it is one region.
