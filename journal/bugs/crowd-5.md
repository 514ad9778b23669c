# crowd-5: fits that had given up memory stood still, while a later fit ran

**Found** by a model working as a tester.

**How it showed.** Two fits gave up memory for a gradient of seconds. A third fit started as that ended. In 90 s they made 0, 0 and 12 evaluations.

**Cause.** The two were left with about their least memory. Only the rebalancer gave memory back: after 8 s, and only while no job wanted any. The new fit came first.

**Fix.** The scheduler notes for whom a job gave up memory. Once that job no longer waits, and the free memory would halve the giver's work, the giver restarts with it. Large jobs keep off its nodes until then, for a minute at most. Of several givers, each but the last takes half of what is spare.

**Test.** `Sharing.JobsThatGaveUpNearlyAllMemoryGetItBackBeforeALargeJobStarts`, and `crowd/squeezed_fits_stand_still`, where the fits now make 3, 6 and 0 evaluations. One run, on three cores that several test suites shared, reached the time limit at 2, 1 and 0, and so failed.

**Cost.** One more restart for each giver, and a large job may wait for the givers' next saves.

**Left.** A giver is slow for as long as the taker runs. An unbroken stream of small jobs that each need nearly all memory keeps it so, since a small job does not wait for a large one.
