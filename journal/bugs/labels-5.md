# labels-5: a recording that had lost rows closed up

**Found** by a model that tested the clients, as a lead, and shown by the model that fixed it.

**How it showed.** After `dropna` or `drop`, all later samples came early: 0.011 for 0, also in 0.2.0. And an unnamed index in seconds was refused as ms, which 0.2.0 ran.

**Cause.** An unnamed index of whole numbers never reached the engine, and one of floats was called `time`.

**Fix.** Both are judged as a possible clock. One that rises with a gap is refused.

**Test.** `test_a_recording_that_lost_rows_is_refused` in `tests/python/test_side_columns.py`.

**Cost and what is left.** Row numbers that start late or have an even step are still taken for samples, since cropping and thinning give the same.
