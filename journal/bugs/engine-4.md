# engine-4: a crash changed a gradient's receipt

**Found** in 0.6.0 by a model that worked as a tester. The digest was the same, but the count of values was not.

**Cause.** A resumed job repeated its looks at the residuals, whose exchanges entered the ledger.

**Fix.** The looks went with the far edges: see [exact-2](exact-2.md).

**Tests.** No code is left for a quick test. It has the case `gradients/crash_changes_the_receipt`.
