# bindings-10: told to end, `run --archive` archived nothing if an island had run ahead

**Found** by a model working as a tester.

**How it showed.** After SIGTERM, a gradient with a small island in a block of its own computed for 11 to 17 s more, and archived nothing.

**Cause.** On one machine, steps were saved once in the archive's period, and once more on notice. That last save is ordered ahead of the fastest block, which the rest of the tissue did not reach in time.

**Fix.** Where parts can drift apart, a job with an archive fixes a save about every 3 s, as it does on a cluster. Only one in each period is archived, and the latest on notice.

**Test.** `UnsavedStretches.AnIslandLeavesAnArchiveARecentSaveHoweverLongItsPeriod`, and `archives/notice_archives_nothing_of_islands`.

**Cost.** On one machine with an archive, passes of over 3 s now write those saves to the local disk, if they have unconnected tissue or beats side by side.

**Not tried.** Holding each part within a few seconds of the slowest would let the pacer order these saves too. It needs a new wait in the blocks' loops, and a window that is too narrow would slow every short beat.
