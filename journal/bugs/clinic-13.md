# clinic-13: the report gave a fit to durations a residual of 0

**Found** by a model working as a tester.

**How it showed.** Its only table said 0 ms for 6.08, and its chart spoke of traces.

**Cause.** The report knew no repolarisation, and printed the times' residual where none were recorded.

**Fix.** Repolarisation has its own table and chart, and that cell is empty.

**Test.** `test_the_report_has_the_durations_residual_and_lends_no_trust`, and `durations/report_gives_durations_no_residual`.

**Cost.** None.
