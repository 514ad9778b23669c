# lab-2: tissue that a front only crossed had a trust of 1

**Found** by a model that did a researcher's work on real hearts.

**How it showed.** Two regions of 0.3 and 0.09 S/m between the electrodes both came out as 0.148, with a trust of 1 and narrow intervals.

**Cause.** With regions, or any receiver, all tissue counted as near a recording.

**Fix.** A heart's region is near if it holds half a fitted point or more, and a receiver is a point if its trace is recorded and fitted. A region with a trust of 0.5 or less gets the whole term for unseen tissue in its interval. Stencil models keep their trust.

**Test.** `test_a_region_that_is_only_crossed_has_half_and_a_wide_interval`, `test_a_receiver_counts_as_a_point_only_if_it_is_recorded`, and the case `crossed_regions_are_trusted`.

**Cost.** None.
