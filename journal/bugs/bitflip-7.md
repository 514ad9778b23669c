# bitflip-7: a fit's field had no check while it waited for its ghosts in the smoother

**Found** in 0.6.0 by a model that worked as a tester. One flip moved a fitted field by up to 2e-5, with no recovery.

**Cause.** Registers were sealed only after a run of brief ops, and the smoother's hundreds of sweeps are one such run. A blur guarded only the vector that was being filled.

**Fix.** Every op that waits for ghosts first seals all registers. A sweep keeps running parities, so that finds nothing to read. A padded copy takes its register's parity, and all of an op's copies are checked once the last has its ghosts. A blur keeps one running parity of its three vectors, and checks it at its end. No bit of a result changes.

**Tests.** `RegisterFlips.AreCaughtInTheSmoothersVectorsBetweenItsSweeps`, `Blur.FindsAFlipInEachVectorThatRestsBetweenItsRounds`, and the case `flipped_bits/flipped_field_that_waits_for_ghosts_changes_a_fit`.

**Cost.** By `perf` on `adhex bench larchmont --kind fit --shape 96 96 32 --steps 1200 --iterations 8 --nodes 1 --threads 2`, on a busy machine. The sweeps, the blurs and all passes for parities had 9.5, 10.6, 10.8 and 13.2% of the processor's time before, and have 11.9 and 12.6% now. The XORs slow both loops, and a quarter of the time in passes for parities is gone. That is probably 1% of a fit, which is less than these runs' scatter.

**Left.** A register that a brief op has written has no parity until the next wait, or the end of its run of such ops.
