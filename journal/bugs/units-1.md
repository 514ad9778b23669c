# units-1: a job that can't save was stopped for another user, and began again

**Found** in 0.6.0 by a model working as a tester. A gradient on tight disks said that it saves no step. Another user submitted a job. The gradient computed on for twice its age, and then lost all of its 10,000 steps. A second tester found it as checker-2.

**Cause.** The leader asked only for `save_every`, and the driver ended every yielding epoch after some patience, saved or not.

**Fix.** The driver says whether it can save, and `LiveJob::can_save` is the one test of that. An order without a deadline ends an epoch only at a save, and is called off otherwise. See [the decision](../departures.md).

**Test.** `Departures.AJobThatSavesNoStepStays`, `Departures.OneWhoseSavesFailIsCalledOffAndMayBeOrderedAgain` and `OneAtATime.AJobThatCannotSaveKeepsItsTurnUntilItCan`.

**Cost.** Jobs that need such a job's memory wait for its end, even small ones: 60 s in checker-2's case.
