# retries-2: after full disks, a paused gradient's reverse pass was never saved

**Found** by a model working as a tester.

**How it showed.** The disks were full for 55 s as the forward pass ended. With all room back, reverse step 960 of 4,000 showed step 0 as saved.

**Cause.** The maps took the saved step's room, and a beat that has given up a step can record no other: see [steps-2](steps-2.md).

**Fix.** The epoch ends once the cotangents have come. The next one shows no maps, so this can't repeat. That replaces the special case of [steps-3](steps-3.md).

**Test.** `Pause.TheReversePassIsSavedThoughTheMapsTookTheRoomOfTheSavedStep`, and `disks/backward_pass_is_unsaved_after_full_disks`.

**Cost.** Such a job computes its forward pass twice, even without a crash.

**Rejected.** Ending the epoch as the step is given up. The next would fill the disks in the same way.
