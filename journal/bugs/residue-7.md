# residue-7: one flipped bit in reverse discarded every saved step

**Found** by a model working as a tester, from a known suspicion.

**How it showed.** Reverse step 1,024 of 4,000 was saved when a bit of a conductivity flipped. The job went back to step 0 and redid 10,432 steps. A kill there redid 48.

**Cause.** Every failed check gave up the beat's saves.

**Fix.** A block checks its memory before it hands over its part of a save, and a save counts only once every block has. So if a check of memory fails, the last save has passed that very check, and the job goes on from there.
A recomputed state that differs, or a ledger that does not balance, may come from a fault before the save. Those still start the beat again, and so does any second failure in the same work.

**Test.** `FailedChecks.AFlipInMemoryCostsOnlyTheWorkSinceTheLastSave` and `AfterASecondOneThePassBeginsAgain`; `Flips.*`, which now resume from such saves; and `residue/one_flip_in_reverse_costs_the_whole_run`.

**Cost.** A new check of memory must run before any save that rests on its array: see `halo::Corrupted`.

**Left.** A job's archive still distrusts the evaluation's steps after any failed check.
