# recovery-1 and core-5: what a fit keeps when it does not finish

**Found** by a model, in a review of recovery (recovery-1), and by another that tested the core (core-5).

**How it showed.** A refused fit lost every saved iteration, though its state was sound on three disks. An abandoned fit kept its preview, but also all its checkpoints.

**Cause.** Each caller chose between `drop` and `drop_with_preview`, and only an upgrade and `abandon` chose the second. A preview named the whole manifest of the last save.

**Fix.** There is one `JobTable::drop`. It keeps the preview unless the user has cancelled the job. A preview's manifest has only the items that its outputs name.

**Test.** `Endings.*` in `tests/unit/node/endings_test.cpp`, and the cases `refused_fit_loses_its_iterations` and `abandoned_fit_keeps_its_checkpoints`.

**Cost.** A refused fit holds its fields and inputs on the disks until it is removed.
