# bridges-4: a current that depends on the time was taken for the stimulus

**Found** in 0.6.0 by a model that worked as a tester. A pump that starts up was set to 0.

**Cause.** Myokit guesses any current that depends on the time alone.

**Fix.** Its guess counts only if it is tagged or named as a stimulus, or is a pulse. Any other is refused for its time.

**Tests.** `test_only_a_pulse_or_a_named_current_is_the_stimulus` in `tests/models/test_cellml_traps.py`, and the case `models/timed_current_is_taken_for_the_stimulus`.
