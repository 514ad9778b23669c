# crowd-5: fits that had given up memory stood still, while a later fit ran

**Found** by a model working as a tester.

**How it showed.** Two fits gave up memory for a gradient of seconds. A third fit started as that ended. In 90 s they made 0, 0 and 12 evaluations.

**Cause.** The two were left with about their least memory. Only the rebalancer gave memory back: after 8 s, and only while no job wanted any. The new fit came first.

**Fix.** The scheduler notes for whom a job gave up memory. Once that job no longer waits, and the free memory would halve the giver's work, the giver restarts with it. Large jobs keep off its nodes until then, for a minute at most. Of several givers, each but the last takes half of what is spare.

**Test.** `Sharing.JobsThatGaveUpNearlyAllMemoryGetItBackBeforeALargeJobStarts`, and `sharing/squeezed_fits_stand_still`, where the fits now make 3, 6 and 0 evaluations. One run, on three cores that several test suites shared, reached the time limit at 2, 1 and 0, and so failed.

**A second fix.** The case still failed in some runs on busy cores. In a trace of one, the third fit started while both givers were on their way to the save at which they would take their memory back. Small jobs were exempt from waiting for that, and a job is small by its estimated work, whatever its memory. The givers restarted with almost none, reversed one round a second, and had used up their one claim.
Now a small job is exempt only if it fits in the memory that large jobs leave for small ones. And a giver that restarts while the taker still runs keeps its claim. `Sharing.AJobThatIsSmallOnlyInItsWorkTakesNoMemoryThatIsOwed` fails without the first of these.

**Cost.** One more restart for each giver, and a job that needs much memory may wait for the givers' next saves.

**Left.** A giver is slow for as long as the taker runs. An unbroken stream of small jobs that each need nearly all memory keeps it so, since a small job does not wait for a large one.

**Still open.** The case failed in both runs after the second fix. In the trace of one, the third fit did wait for the givers. Meanwhile the second gradient became the next to get memory, so one giver got none back and the other gave it up again. The third fit, which was before that gradient in the line, then started in this room.
All three fits had about their least memory, and an evaluation took 80 s in place of a few. A cure must keep a long job from starting where it leaves earlier ones at their least, which `make_room` and `holds_out` don't weigh.

**Ended** by [units](../units.md). No job is left with its least memory any more: it has its machines, or waits for its turn. The two tests above went with the code. `Turns.FitsThatMadeWayForAShortJobGoOnAtFullSpeedBeforeALaterFitStarts` has the story, and the case holds.
