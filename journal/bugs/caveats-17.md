# caveats-17: a column `APD50` was fitted at the level of APD90

**Found** by a model, working as a tester.

**How it showed.** `tau_close` was 138 ms for 150.

**Cause.** The heading's number was dropped.

**Fix.** A percentage other than 90 in a heading of durations or repolarisation times raises `units`, unless the job gives `repolarisation_threshold`.

**Test.** `test_durations_at_another_level_need_their_threshold` in `tests/signals/test_lead_statements.py`, and `files/apd50_is_fitted_as_apd90`.

**Cost.** Jobs with a column `APD80` must give that key.
