# sieves-5: a fit waits for good if its second search outgrows the disks

**Found** by a model working as a tester. `disks/coarse_fit_needs_its_result_twice` had shown it, until that case was given a strong stimulus: see [stages-4](stages-4.md).

**How it showed.** Two disks had 21 MiB free. The only job, a coarse fit with a weak stimulus, was taken, and then waited for room in evaluation 5. It ends with 22 MiB, and 0.4.0 ended it with 21.

**Cause.** Since [pulls-3](pulls-3.md), a second search saves its state beside the first one's result. `output_bytes` counts the larger of a fit's iterates and its maps, and not their sum. That fix stays, since it prevents a wrong answer.

**Cures that were weighed.**

- Counting both refuses this fit, and also fits that need no second search and end today. Which those are is known only after the first.
- Never saving the second search loses all of it at each fault.
- Giving up its saves only on full disks would be right. But `SaveTracker` can't withdraw a `keep()`, and blocks would have to drop writes that are under way. That is no small change.

**Fix.** None of those. The leader already withholds a job's steps where the disks might not hold one beside its result. It now counts a second search as such a step, and a fit whose steps are withheld saves no search but its first. That is known as the epoch begins, so no write has to be withdrawn.
Our first try only skipped the saves. It changed nothing, since those disks did have room for a step: the coarse grid's recordings, 3 MiB for 32 beats, are larger than one.

**Cost.** On such disks a fault loses the whole second search. At first that held for the rest of the epoch, even once there was room again and `status` no longer said so. A fit now saves all from its next phase on.
It can't begin within a search, whose registers may have the names of the last one that was saved.

**Test.** `disks/second_search_outgrows_the_disks` and `disks/coarse_fit_needs_its_result_twice`, which both hold, and `Phases.LaterSearchesAreSavedOnceTheDisksHaveRoomAgain`.
