# steps-1: after one flipped bit, a trusted save gave a wrong gradient or wrong frames

**Found** by a model working as a tester, who tried to break the attempt at [residue-7](residue-7.md). No release had it.

**How it showed.** A bit flipped in a block's table of cells, and a check found it when the pass ended. The job went on from its last save, and ended with exit 0.
40 values of each gradient were wrong, by up to 1% of the largest. In a forward job, ten frames each had 32 values wrong by the whole action potential.

**Cause.** That attempt took every save to have passed every check of memory. The tables of cells are checked only between passes, so saves written after the flip held its effects.

**Fix.** The attempt is undone: after any failed check, no save of the unfinished beats is used.

**Test.** `FailedChecks.NoSaveOfTheBeatIsTrustedAfterAFlipInMemory` for the rule, and `flipped_bits/trusted_save_holds_a_flipped_table` for the wrong values.

**Cost.** A flipped bit costs the beat, as in 0.4.0.

**Rejected.** Checking those tables before each save. That cures this flip, but nothing shows that no other memory is read by a pass and checked only later.
