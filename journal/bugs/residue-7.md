# residue-7: one flipped bit in reverse discards every saved step

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Reverse step 1,024 of 4,000 was saved when a bit of a conductivity flipped. The job went back to step 0 and redid 10,432 steps. A kill there redid 48.

**Cause.** Every failed check gives up the beat's saves.

**Still open.** `residue/one_flip_in_reverse_costs_the_whole_run` shows it. The result is late, but right.

**A failed attempt.** After a first failed check of memory, the job went on from its last save. The guess was that a block runs every such check before it hands over its part of a save.
It does not, and the job returned wrong gradients and frames: [steps-1](steps-1.md). So the change was undone.

**What a sound fix needs.**
- Each save checks everything that a pass reads, including the block's tables of cells and the boxes in `Cells`.
- Trust is granted check by check, and not by the exception's type. The parity of the padded vectors can fail at a pass's end from any earlier misplaced write, so it says nothing of when the flip came.
- A test flips bits all over a block's memory, lets a save be recorded before the flip is found, and compares the result's bits.

**No second attempt.** Flips were since found in more memory that no check read: [wardens-7](wardens-7.md) and [wardens-8](wardens-8.md). So the first of those needs is still not shown to be met.
