# truth-11: electrograms with one value in 8 ms earned trust for tissue that was twice off

**Found** by a model working as a tester.

**How it showed.** Twelve unfiltered electrograms at 125 Hz left 26% of a scarred sheet trusted and off by over a factor of 1.6.

**Cause.** `Rating::count_electrodes` counted an electrode by the span of its recording, although a deflection of 2 ms mostly falls between two such values.

**Fix.** For a speed, an electrode's worth is multiplied by the chance that two deflections are both caught: the square of their width over the interval. The width is 2 ms, or half the period of the low-pass. Three sheets had 26, 13 and 5% of such cells, and now have 4, 2 and 0%.

**Test.** `test_values_that_are_further_apart_than_a_deflection_lasts_earn_less_trust`, and the case `sparse_samples_earn_full_trust`.

**Cost.** Unfiltered signals at 125 Hz earn hardly any trust, in uniform tissue too. Those at 500 Hz or more, and those that were filtered for their rate, lose nothing.
