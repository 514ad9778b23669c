# second-5: a job that continued a fit with long keys dropped its offset

**Found** by a model that worked as a tester.

**How it showed.** The fit listed 7,000 receivers. The job that continued it took an offset of 0 for 3 ms, and said that the recording was another.

**Cause.** Keys of over 256 KiB were not recorded at all, and the recordings' marks are among them.

**Fix.** The keys are always recorded. Above that size, a hash stands for each long list (`control::abridge`).

**Test.** `test_a_fits_offset_is_reused_for_the_same_values_only`, and the case `long_keys_lose_a_fits_clock`.

**Cost.** Keys that are long without any long list, as with thousands of stimuli, now take room in the job's record.

A result that 0.6.0 wrote without keys still has none. Run that fit again, or state the offset.
