# fullsize-5: a run between passes was repeated densely

**Found** by a model, in [the first run at full size](../fit-at-full-size.md) with [the narrow band](../fine-runs.md), which caused it. No release has it.

**How it showed.** The fit's first run took 42 s, and then began again with all cells, for 125 s more. It did so in 2 of 2 runs. An eighth of the size did not.

**Cause.** A band fails if a voltage ends within about 1e-13 of the threshold, since the dense run's might end on the other side. The narrow band rounds voltages to multiples of 3e-8, of which the threshold is one. A front of millions of cells then often has one exactly there. A build that named each failing premise showed this one, in one block of 512.

**Fix.** A trial's band skips that check. Its voltages err by far more than the check looks for, so it guarded nothing. A result's run keeps it.

**Test.** `BandRule.AVoltageThatEndsAtTheThresholdFailsNoTrialsBand`.

**Cost.** None. A looser `time.tolerance` also coarsens the grain, so by reading it makes a large job's rerun likelier. That was not tried.
