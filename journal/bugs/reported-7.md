# reported-7: repeated rows made the held-out error far too small

**Found** in 0.6.0 by a model that worked as a tester. With each row three times, it was 0.11 to 0.25 ms for a noise of 0.5.

**Cause.** Rows were drawn by their numbers, so a held-out row's twin was fitted.

**Fix.** A table that has two rows at one place is held out by place. Other tables and stored jobs keep their draws.

**Tests.** `test_rows_at_one_place_are_held_out_together` in `tests/outputs/test_predicted_map.py`, and the case `fits/repeated_rows_leak_into_held_out`.
