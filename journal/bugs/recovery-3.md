# recovery-3: `verify` gave other figures after a fault

**Found** by a model, in a review of recovery.

**How it showed.** A job with a smooth source lost a node during the Taylor test. Seven of nine tests then had other figures, and the sound job exited with 3.

**Cause.** `Prepare` moves the sources inside the block's own copy of the problem. `Block::reset` left them there, so in the next epoch survivors began with moved sources and heirs with the true ones.

**Fix.** `reset` puts back the beats that the block was given. Nothing else that a kept block holds is both changed and read before it is written again: substituted inputs were restored already, and the stepper's parameters are set by each `Prepare`.

**Test.** `Sources.VerifyGivesTheSameFiguresAfterACrashInTheTaylorTest`, and the case `verify_changes_after_a_crash`.

**Cost.** None.
