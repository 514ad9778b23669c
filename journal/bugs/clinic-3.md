# clinic-3: electrograms made distant, wrong tissue trusted

**Found** by a model working as a tester.

**How it showed.** With 24 electrograms in a third of a sheet, 326 of 2,552 cells with a trust over 0.9 were off by a factor of 1.4.

**Cause.** Any recorded signal made all tissue count as near.

**Fix.** Each electrode of a fitted lead is a point in [one list of recordings](../earned-trust.md). It is spread by the square of its lead field's slope, and counts for less the wider that is. Given lead fields follow the same rule. Now 0 of 943 are wrong.

**Test.** `test_electrograms_lend_trust_only_under_their_electrodes`, `test_an_ecg_places_no_patch_but_settles_a_lone_region`, and `signals/electrograms_trust_distant_tissue`.

**Cost.** Two passes over the cells for each electrode and beat. An ECG gives about 0.5 at most, unless there are only a few regions.
