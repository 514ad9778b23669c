# residue-4: a node that reached too few disks ran its job unsaved

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Of four machines in three zones, one reached only the leader, in its own zone. Its gradient showed no save and was not moved. A crash in reverse went back to step 0.

**Cause.** A node said that it was stuck only if a read or a precious write kept failing. A step's save is given up at its first failure, and counted for nothing.

**Fix.** `SaveIo` also says so once steps' saves have failed for five limits of silence, with no success between and not for lack of room. The leader then moves the job as for any stuck node. Only the time between failures counts, so one failure before a long `save_every` moves nothing.

**Test.** `UnsavedStretches.ANodeWhoseSavesKeepFailingIsStuckUnlessTheDisksAreFull`, and `residue/cut_off_node_saves_nothing`.

**Cost.** The move gives up the work since the last save, at most three times in a row.

**Still open.** The case later failed in three of four runs, in which the crash came 14 to 17 s after the cut, before the job had moved. It is listed again, as racy.
