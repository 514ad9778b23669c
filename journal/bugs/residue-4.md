# residue-4: a node that reached too few disks ran its job unsaved

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Of four machines in three zones, one reached only the leader, in its own zone. Its gradient showed no save and was not moved. A crash in reverse went back to step 0.

**Cause.** A node said that it was stuck only if a read or a precious write kept failing. A step's save is given up at its first failure, and counted for nothing.

**Fix.** `SaveIo` also says so once steps' saves have failed for five limits of silence, with no success between and not for lack of room. The leader then moves the job as for any stuck node. Only the time between failures counts, so one failure before a long `save_every` moves nothing.

**Test.** `UnsavedStretches.ANodeWhoseSavesKeepFailingIsStuckUnlessTheDisksAreFull`, and `saves/cut_off_node_saves_nothing`.

**Cost.** The move gives up the work since the last save, at most three times in a row.

**A second fix.** The case later failed in three of four runs, in which the crash came 14 to 17 s after the cut, before the job had moved. Each save waited 2 s for every silent member in turn, and several saves had to fail.
Now a write whose holder misses a poll probes the other candidates, and waits for none twice. So it fails within 3 s, however many are silent. If several of those are up, the node is cut off, and says so at that first failure.
`Put.SoonSaysThatItsNodeIsCutOffIfSeveralSilentMembersAreUp` and `UnsavedStretches.ANodeThatIsCutOffSaysSoAtItsFirstFailedSave` show it.
The cost: a cut of 3 s from all holders during a save moves the job, and a silent holder causes up to 32 small calls every 2 s.

**Rejected.** Probing between saves. A passing cut would then cost the work since the last save, where now it costs nothing.

**A third fix.** The case still failed in three of six runs, with the job on a sound node and no save in reverse. In a traced run, the forward save was shown 3 s after its step.
A write waited 2.2 s for the member that it could not reach, and again whenever 5 s had passed. The pacer takes a save's time for its cost and doubles it, so by reading, the next was due only after nearly 6 s.
Now a member that misses a poll and has sent nothing for 0.5 s counts as slow: another is asked as well, and the first to confirm counts.
`Put.NeverWaitsOutTheSilenceOfAMemberIfAnotherAnswers` shows it, and the case held in six runs of six.
The cost: a holder that stalls for 0.5 s during a write causes a third copy of that piece.
