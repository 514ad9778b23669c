# wardens-3: an archive that was mounted anew was never used

**Found** by a model working as a tester.

**How it showed.** A dead mount was replaced, but its calls stayed hung. The jobs stayed behind, and went with the machines.

**Cause.** With four hung operations on a folder, a node began no other there.

**Fix.** It tries another after 5 s for each that hangs. Once one succeeds, the earlier ones no longer count against those of up to twice its size. So listings that work do not let large packs pile up in memory.

**Test.** `RealArchive.IsUsedAgainThoughOperationsStayHung`, and `archives/remounted_archive_is_never_used`.

**Cost.** A mount that hangs for a day holds about 190 threads of a node, and not four. The next try may then be 15 minutes away.
