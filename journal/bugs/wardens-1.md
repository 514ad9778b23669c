# wardens-1: a bucket that worked again was given up at a notice

**Found** by a model working as a tester.

**How it showed.** After some 503s, each write took 12 s and succeeded. The fit was refused 20 s after SIGTERM.

**Cause.** `give_up_if_overdue` went by an error from before the write that was under way.

**Fix.** An error counts only if no node has moved pieces since.

**Test.** `Archives.OneThatIsSlowAfterAnErrorIsNotGivenUpAtANotice`, and `archives/working_bucket_is_given_up_at_a_notice`.

**Cost.** A slow archive may outlast a short notice, as it may without an earlier error.
