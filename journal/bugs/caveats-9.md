# caveats-9: `dropna()` moved the traces by 4 ms

**Found** by a model, working as a tester.

**How it showed.** With the rows of a stimulus artefact dropped, a fit was 40% too high and "Converged".

**Cause.** pandas' row numbers counted only if their steps were uneven, and a Series did not hand them over.

**Fix.** Once it is known which axis is time, `weigh_sample_numbers` raises `clock` for numbers that are not 0, 1, 2, ..., nor the samples' times or steps. Telling that axis by its length would have missed recordings with more channels than samples.

**Test.** `test_dropped_rows_are_a_doubt` in `tests/signals/test_lead_statements.py`, and `files/dropped_first_rows_shift_the_traces`.

**Cost.** A slice that is meant to start at time 0 needs `reset_index(drop=True)`. 0.4.0 took it so.
