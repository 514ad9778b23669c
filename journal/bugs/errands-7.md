# errands-7: a request that went silent was not repeated

**Found** by a model that tested the fix of [outside-6](outside-6.md), which caused it.

**How it showed.** One connection to a sound bucket stalled, and `run` exited with 2.

**Cause.** A request was repeated only within 15 s of its start, and silence takes that long to notice.

**Fix.** Tries are counted, not timed. See [errands-1](errands-1.md).

**Test.** `test_a_request_that_goes_silent_is_repeated`, and `archives/one_silent_connection_refuses_a_run`.
