# margins-6: a second fit forgot how the mask lies

**Found** by a model working as a tester.

**How it showed.** A prediction was refused for a NaN if the flipped map that placed its mask was in the fit before last, or had been moved. The fix of [notebooks-8](notebooks-8.md) had missed it.

**Cause.** A fit recorded only its own recordings as those that orient it. A file that was gone was passed over in silence.

**Fix.** A fit also records those that it has heard and does not have itself, as `inputs.orienting`. If such a file is gone and the fit's field then has no value in the tissue, the refusal names the file.

**Test.** `test_a_mask_stays_where_the_fits_recording_showed_it_to_lie`, which now goes through three fits and then removes the map, and `continued_jobs/second_fit_forgets_how_the_mask_lies`. Both failed before.

**Cost.** Each later fit of a chain reads that map too.

**Left.** A fit of fibres alone gets the old refusal for a file that is gone. A map in Python's memory is not handed on.
