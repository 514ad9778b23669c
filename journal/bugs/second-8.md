# second-8: a job that saves no step made a notice run out

**Found** in 0.6.0 by a model working as a tester. A node with a notice of 20 s left as in a power cut.

**Cause.** The driver waited twice the job's age for a save that could not come. It did not know the notice's length.

**Fix.** A node's offer has that length, and the order carries half of it as its deadline. A job that can't save leaves at once, unless it is likely to end by then. That now holds for `save_every = 0` too.

**Test.** `Notices.SendAllJobsOffANodeAtOnceSavedOrNot` and `Departures.ADeadlineEndsTheEpochSavedOrNot`.
