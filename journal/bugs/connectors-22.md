# connectors-22: a random file name was taken for a rate or a unit

**Found** by a model working as a tester, in 0.6.0.

**How it showed.** 7 of 4,000 names from Python's `tempfile` refused a sound job.

**Cause.** Any figure before "hz", "ms" or "us" was a rate, and any part "s" a unit.

**Fix.** A rate in lower case with letters or figures on both sides is none. Asking for whole words would have silenced `ecg500Hz`, and left `tmp9s17ue_s`. So a name of the form that `tempfile` draws by default says nothing. None of 20,000 such names has a hint now. After the prefix `ecg_`, 48 of 20,000 still have one, since a part such as `_s` may as well be a unit. Those can be refused, though never misread.

**Test.** `test_a_random_name_says_nothing` in `tests/signals/test_described_keys.py`, and the case `random_file_names_are_refused`.

**Cost.** None.
