# rolls-5: a slash at the end of the archive's path turned its mark off

**Found** by a model working as a tester, in the fix of [admin-12](admin-12.md).

**How it showed.** With `--archive DIR/`, new nodes archived below a missing mount, and nothing warned. After the loss of all machines, the restore brought back no job.

**Cause.** A mark counts only if it lies in the archive. The two paths were compared as typed, and the slash gave one an empty last element.

**Fix.** Both are resolved first, with their links. A node logs a warning if the mark does lie elsewhere.

**Not chosen.** Looking for the mark's file name in whichever folder `archive` names. A cluster whose `archive` is changed by hand to a new folder would then refuse it.

**Test.** `MountNote.WantsTheMarkHoweverThePathsAreSpelt`.

**Cost.** None while the mark is there.
