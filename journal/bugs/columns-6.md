# columns-6: `16 bits per sample` was a sampling rate of 16 Hz

**Found** by a model, working as a tester. No release had it.

**How it showed.** Titles with such a remark, or with `S1-S2 interval: 300 ms`, were refused even beside the true rate. So was `Stimulus amplitude in V` beside `Units: mV`. A line of initials, `NV`, scaled the values.

**Cause.** The fixes of [public-3](public-3.md) and [public-4](public-4.md) took too many wordings for certain, and refused whenever two differed.

**Fix.** A figure per sample is certain only if it is a time. `Interval` and `Frame rate` are so only at the start of a line, up to 10 ms. Two statements that differ are a doubt, unless no rate matches the job, or a row gives the traces different units. Beats per minute are no sampling, a stimulus' or a resolution's unit is not the values', and two letters alone are a doubt.

The same tester saw `unknown-flags` for sound columns. Blanks and dashes alone are now no marks, and `depth`, `polarity`, `cluster`, `session` and `trial` describe a point.

**Test.** `test_other_figures_are_no_doubt`, `test_a_rate_that_may_be_anothers_can_be_accepted` and `test_a_unit_that_is_not_understood_is_a_doubt` in `tests/signals/test_lead_statements.py`, and `files/plain_title_is_refused_for_its_sampling`.

**Cost.** `Original sample rate: 2000 Hz` beside the true rate needs `clock` accepted.
