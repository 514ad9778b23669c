# bridges-5: the state `w_1` got the gradient of `w` in beat 1

**Found** in 0.6.0 by a model that worked as a tester. Only Python's `gradient` was wrong; the stored arrays were right.

**Cause.** It first looked for an array of the very name.

**Fix.** A state's own arrays come first.

**Tests.** `tests/python/test_names_of_own_models.py`, and the case `models/numbered_state_gets_anothers_gradient`.
