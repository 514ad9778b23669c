# fullsize-4: a move between two evaluations threw finished work away

**Found** in 0.6.0 by a model working as a tester. On 49 machines, a fit went back into a finished forward run, which cost 42 s. Other moves paused it for 7 to 13 s.

**Cause.** The move gave up after 10 s, and the next save needed 20.

**Fix.** A move that only gains speed has no deadline, and a fit's blocks halt at the save of its iteration. The length of the pause itself is unchanged, and was not measured again.

**Test.** `Departures.AFitThatSavesNoStepHaltsAtAnIteration`.
