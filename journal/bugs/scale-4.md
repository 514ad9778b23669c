# scale-4: inputs were not freed on a cluster with many results

**Found** by a model, in a review of scale.

**How it showed.** With 140,800 items on each node, a removed job's input was still there after 660 s.

**Cause.** Each review began at the first piece and took 1,024. Inputs sort last.

**Fix.** Reviews go on from where the last one stopped. Inputs have a cursor and an allowance of their own.

**Test.** `ManyPieces.AreAllReviewedAndInputsDoNotWaitForItems`, and the case `inputs_are_never_freed`.

**Cost.** A review may name twice as many things.
