# late-1: with memory full, a late crash redid over a fifth of the work

**Found** by `tests/promises/test_late_crash.py`, in the full checks.

**How it showed.** It reported 20.8% as redone, where the test allows 20%. The bits were right.

**Cause.** The figure was true. When the disks are slower than the job, the crash goes back two saves, in 0.2.0 too. The six nodes' schedule had put its first checkpoints 250 rounds apart, and the survivors, with 28 slots, had to compute most of those stretches three times.
0.2.0's smaller footprint left them 30 slots and stretches of 204 rounds, which comes to 19.1% by the same count. So the truer footprint only tipped it over.

**Fix.** Many schedules advance equally few segments, and the cursor took the one with the latest checkpoints. A beat that can't afford slack for a loss now takes the one with the most even (`Shape::spread`). Its stretches fit the survivors' slots.

**Wrong guesses.** The new account of redone work, and slower saves: with 64 blocks, both releases recorded each save equally soon.

**Test.** That test, with its limit as it was, and `Cursor.FewerSlotsGoOnFromSpreadCheckpointsWithNoThirdPass`. `Cursor.SpreadCheckpointsCostNoRound` holds the schedule to the optimum.

**Cost and what is left.** Such a beat writes its checkpoints earlier in the forward pass, and no more of them. If cells sleep, it recomputes other rounds than before, which was not timed.
