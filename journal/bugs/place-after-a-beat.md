# place-after-a-beat: a recovery gave its place as step 0 of a beat that had ended

**Found** by a model's audit of a cluster under faults. One recovery seemed to have redone 1,568 steps, where its place allowed 640.

**Cause.** The driver took the step from the blocks' tick, and every stage starts at tick 0. The stages after the last beat kept that beat's number, so the job seemed to be at its forward step 0. A sleeping gradient has one such stage, in which its size is judged, and a fit has several in each iteration. The redone work was counted rightly, and the place was false.

The first guess was the wait for a save at a beat's end, which also has no stage. A test with slow disks and slow records did not show it: there the blocks' last tick still counts.

**Fix.** Once a beat has ended, the job's place is that beat's last step, until the next begins.

**Test.** `LostWork.TheJobsPlaceNeverGoesBackInACalmRun`. The place fell once in a sleeping gradient, and six times in a fit of three iterations. The audit's own run was not repeated, so this is the only cause that was found, and not a proof that it was that run's.
