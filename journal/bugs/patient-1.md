# patient-1: a stack that ended before a wide apex gave a heart that stood on its head

**Found** in 0.6.0 by a model that worked as a tester. The right apex was paced at 0.8 of the way to the base.

**Cause.** The base was taken from the sum of the cavity's openings, so the wider of two won.

**Fix.** Rays from the cavity's centre tell whether it has two openings. Their widths, the right ventricle's height and the lie in the scanner then vote, each only if it is clear. A tie is refused, and `--apex` answers it. The axis is printed. See [the journal](../hearts.md#real-stacks).

**Tests.** `test_a_ventricle_that_is_open_at_both_ends_stands_upright` in `tests/python/test_heart.py`, and the case `patients/open_apex_turns_the_heart_over`.
