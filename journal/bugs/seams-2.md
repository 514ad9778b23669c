# seams-2: refused copy of the same term wins

**Found** by a model working as a tester. It is open.

**How it showed.** A refused copy of the archive from the same term takes its place once the true folder fails for some seconds.

**Cause.** The fix of [cellars-2](cellars-2.md) does not reach it.

**Test.** `seams/refused_copy_of_the_same_term_wins`, which is expected to fail.
