# admin-2: describing an input made an archived fit of 0.5.0 start again

**Found** by a model that worked as a tester.

**How it showed.** The upgrade had the user describe a table of points. With that line, or with a new `name`, the fit started afresh.

**Cause.** Where two releases prepare a job differently, the two files' keys had to be equal, word for word.

**Fix.** See [which job it is](../which-job.md). The name and the resources don't count, and an array counts by its prepared values. In doubt, the command stops and names the folder.

**Test.** `tests/stored/test_half_done.py`, `Source.AJobIsKnownByItsValuesAndNotByItsWords`, and the case `described_fit_loses_its_archived_iterations`.

**Cost.** A changed description of the same file stops the command until the earlier release's unfinished fit is moved away. So does a rebuilt plug-in, whose fit used to start again in silence.
