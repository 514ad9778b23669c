# A saved step is never given up for room

**The problem.** A job whose result, frames or maps found no room deleted its saved step: after 30 s, or for frames after 5 minutes ([residue-6](bugs/residue-6.md), [passes-2](bugs/passes-2.md)).
A model that worked as a tester filled the disks with other files for six minutes. Step 1,024 had been shown as saved, and a crash went back to 0 (remnants-3).

That last resort existed since a job's own step can take the room of its result. Without it, such a job waits for ever.

| option | outcome |
|---|---|
| Only delete the last resort | A job whose disks hold its result, but no step beside it, hangs |
| Also count a step in the room that a job needs to start | Such a job would wait to start, or be refused, though 0.5.0 ended it. Rejected by reading |
| End the epoch, and free all but the step | The step alone may be too much. Rejected by reading |
| **Save no step unless the disks hold it beside the result** | Chosen |

**The rule.** As an epoch begins, the leader asks `queues::has_room_for_steps`: do the disks hold what the job has still to write, two dense steps with the finished beats' maps, and what it leaves to the running jobs?
If not, the assignment withholds steps, and `status` says so. The leader keeps asking, and allows them within the same epoch once there is room. A job that starts later leaves the others room for their steps too.
A job that waits for room still deletes its checkpoints, since its step can be resumed without them.

**What went.** `give_up_step`, `must_film_again`, `end_pause`, the flag of a beat that was given up, and two causes of new epochs.

**Wrong guesses.**

- At first every running job claimed room for its steps. A job of 64 MiB on disks of 96 then held up a sweep that should run beside it, though it saved no step itself (`FillingDisks.ASweepLeavesARunningJobItsRoom`). A job that withholds its steps now claims none.
- A margin of an eighth of the room left a movie of about 480 MB unsaved on disks that held about 540, where 0.5.0 saved it. Frames' sizes are exact, and their claim has room for steps already. So a movie now needs only its maps once more.
- After a pause whose maps had waited for room, a short reverse pass went unsaved. The order for regular saves came back only at the driver's next tick. The new epoch after a given-up step had hidden that. Each stage now gets the present order.
- The first form freed nothing unrecorded while a beat was open. A tester's simulated gradient, with movies of four beats on six tight disks, then waited for ever: the failed reverse saves of an earlier beat had its frames' room. The record that drops checkpoints now frees those too (`Outputs.FramesTakeTheRoomOfAnEarlierBeatsFailedSaves`).

**Cost.** The step is counted as dense, so a job with sleeping tiles may run unsaved on disks that would just have held its steps. That takes less free disk than about the job's own memory.

**Left.** Other files that fill the disks after a job has saved make it wait until some go. What the open beat's own failed saves have written is not freed meanwhile.

**Tests.** `FullDisks.*` and `UnsavedStretches.AJobsOwnSavesLeaveRoomForItsResult` in `tests/promises`; `TightDisks.*` and `AnyRoom.*` in `tests/sim`.

## One step, and not two
That estimate made a small gradient save nothing with 34 fields to spare. It counted two steps, two sets of samples and the result again. Only the recorded step must stay, since a later one is freed with the checkpoints.
So `has_room_for_steps` now asks for one step's samples, adjoint, padded gradient and accumulators, uncoded. The largest step that a fit of 1,120 cells really saved was 0.71 of that figure.
The old figure had also left out the chain of a banded gradient, which may reach seven gradients. A chain is now only as long as the job's share of the disks allows.
Deciding by each step's true size would be tighter still, but the sizes are known only once the pieces are written, and no record keeps them.
