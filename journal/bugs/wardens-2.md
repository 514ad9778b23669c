# wardens-2: a hung archive held a finished fit beyond its notice

**Found** by a model working as a tester.

**How it showed.** The fit finished while its bucket hung. Its result was not written within 30 s of SIGTERM.

**Cause.** `give_up_if_overdue` passed over jobs with a result.

**Fix.** It lets any job's result go under the same rule.

**Test.** `Archives.OneThatHangsDoesNotHoldAResultBeyondANotice`, and `archives/finished_fit_outlasts_the_notice`.

**Cost.** None.
