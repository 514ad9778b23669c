# residue-5: a job restarted from step 0, though its shown step was on two machines

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Step 8,192 was shown. Its two holders went off, and two other machines took later saves, which were not shown. Those machines were lost, the first two returned, and the job's node restarted. The job computed from step 0.

**Cause.** The leader kept the shown save's items from being freed, but not its record. A driver that misses a piece can only cut down the save that it was given.

**Fix.** The leader keeps the shown save whole, under `state/shown/`. If a driver would go back behind it, the job goes on from the shown save instead. If a piece of that is missing too, the job goes further back, and returns once the pieces do, as it does to a held save.
`saves::needs_of` is now the one list of a save's items that decides what is freed.

**Test.** `LaterSavesAreLost.*` in `tests/sim`, and `saves/crash_goes_behind_a_sound_shown_step`.

**Cost.** A new kind of record. After a loss nearly every save is unshown for some milliseconds, so it is written only at the leader's next tick. A piece that both saves lack costs one more epoch.

**Left.** A leader that dies within that tick, a third of a second, takes the whole record with it. And a fit that has lost both copies of an unshown iteration still waits for them, where it could go on from the shown one.
