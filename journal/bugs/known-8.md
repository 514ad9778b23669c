# known-8: a fault in a coarse fit's trust doubled `redone_cell_steps`

**Found** by a model that traced the known issues.

**How it showed.** 6,556 steps were reported for 3,278.

**Cause.** The trust moved on to the next evaluation and planned none, so one too many was taken off.

**Fix.** Coarse probes plan a forward run ahead, as a coarse descent does, and so does an epoch that starts in them.

**Test.** `CoarseFit.AFaultInItsTrustRedoesNoExactRun`, and the case `trust_probe_doubles_the_redone_work`.

**Cost.** None.
