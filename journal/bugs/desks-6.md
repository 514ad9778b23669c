# desks-6: the report drew dropped durations as fitted

**Found** by a model working as a tester.

**How it showed.** Three durations that were set aside were dots. 0.4.0 has it.

**Cause.** Repolarisation's marks had their own copy of the roles, which knew only two.

**Fix.** They use the functions of activation's marks.

**Test.** `durations/report_shows_dropped_durations_as_fitted`, which is in the quick set, and failed before.

**Cost.** None.
