# After a failed check: what to trust, and whom to blame

## The problem
In 0.3.0 a failed check was treated as a lost node: the job left that machine and went on from its last save. A model that read the code found three faults in that.

- The save may hold the fault. A wrong state that was saved fails its recomputation in every later epoch, so a sound job is refused. A wrong adjoint is simply used.
- Only that job avoided the machine. Every other job had to meet the fault for itself, and checks miss some.
- The count towards a refusal began anew at each save. Once a beat starts again, it saves again before it fails, so that count would never reach three.
  The other limit counted only machines that the job already avoided, and that list keeps 64. On a larger cluster the job would have gone round for ever.

## What is given up
Only the chosen options were built. The others fail by argument.

| option | verdict |
|---|---|
| go back one save | No. A recomputation finds a forward fault up to a whole beat later |
| give up the unfinished beats | **Chosen.** A finished beat has passed every check, and what it left has checksums. It costs at most one beat |
| give up the evaluation | No. Its earlier beats are no more suspect than earlier evaluations, or earlier jobs |
| let the driver record the step back, as it does for a lost piece | No. The driver may be on the faulty machine, and may die between its record and its report. The leader does it in the transaction that ends the epoch |

A save that the job had gone back behind, and which the leader held for it, is released in the same transaction. Otherwise the job would return to it.

## Who is barred
The node on which a check failed is a suspect, in the job's record. It is barred once the job has saved a later beat, or has ended, and no epoch since has used its machine.

- **"A later beat" comes from the driver.** The first plan was to take the position that the leader had last heard. But a fit saves the start of its next evaluation
  before the optimiser's work, while it still stands in the last one. A check that always fails in that work would have seemed passed, and barred a machine each time.
- **A pass that went on from a save blames a machine only for a change in its own memory.** The machine that made any other fault may have died, and its heir would be barred for finding it.
- **The bar is a record of the node's, not a defect.** Defects are the leader's memory, and end with a restart. Faulty memory outlives both.
- **At most a third of the machines are barred.** A check with a rare false alarm would pass on its second try, and so bar one machine after another.
- **A job that fits only with a barred machine waits.** Using such a machine as a last resort would trade a wait for a small chance of a wrong result.

One failure is enough. A count of failures for each machine was not built: a machine that errs seldom is the one whose faults matter, since each has a chance of being missed.

## When the job is refused
A job's bits do not depend on its machines, so its own fault fails the same check with the same words. Three equal messages refuse it.
Three different ones do not, as they did before: a job on 1,000 machines may meet three faulty ones in its first pass, and would then be refused before any of them could be barred.
Ten failures of any kind in one piece of work end it all the same, so no job goes round for ever.

## Tests
`FailedChecks` in `tests/sim`, and `Endings.AFailedCheckCostsAFitItsPassAndNoIteration`.
