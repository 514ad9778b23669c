# residue-2: a job ended without an array that it still had in memory

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Both copies of a piece of a fitted field were damaged while the fit computed its error bars. The nodes found that and deleted the files. Up to 194 more saves were shown, the fit was released, and `result` exited with 3. A gradient's early map was lost in the same way.

**Cause.** The leader doubted an item only after the loss of a member or a whole disk, and never heard of a damaged copy. The result wrote its earlier items again only on the leader's word, and only those of its own epoch.

**Fix.**

- A node reports how many damaged copies it has found, and each counts as a loss (`SecondCopies::note_loss`). No later step or result is shown until its pieces have been found on two machines.
- While a piece of the last save is on no disk, the driver has the registers that it reuses written again, with a fit's next iteration or the next beat.
- A result always offers its reused items again, under their old names, also those of earlier epochs. A holder reads its copy from the disk, and replaces it if it is damaged. So damage that nobody has found yet is mended too.

**Test.** `TwoMachines.*` in `tests/sim/second_copies_test.cpp`, two tests of `CoarseFit`, and `saves/fit_is_done_without_its_field`.

**Cost.** The holders read a result's early arrays once more, while its other arrays are written. After any damage, all running jobs' saves are looked up before they are shown, until their epochs end.

**Left.** Frames and checkpoints are in no register. If they are lost, the shown step stands still, and they are computed again once they are needed. The registers of a coarse grid are not written again either; the fit soon replaces them.
