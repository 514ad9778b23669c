# rolls-2: `remove` refused ids that `restore` had listed as forgotten

**Found** by a model working as a tester. The fix of [admin-7](admin-7.md) caused it.

**How it showed.** A job was cancelled after the backup. `restore` listed it, but `remove` with the listed ids exited with 2 at that one, and the later ones kept their arrays.

**Cause.** A setback named only the jobs with a spec or a result. Any other id passed for one that no job had.

**Fix.** The setback enters each job of the replaced records in `revived`, with the epoch 0 if it has no result. That takes no result back, and lets `remove` accept the id.

**Not chosen.** Entering such jobs in `naming`. They would keep all inputs from being freed until the operator had removed them.

**Test.** `Setbacks.AForgottenJobThatLeftNothingCanBeRemoved`.

**Cost.** One entry in `state/forgotten` for each such job, until it is removed.
