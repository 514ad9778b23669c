# fronts-3: a half-done fit of 0.6.0 went on with aliased signals

**Found** by a model working as a tester, in the fix of [truth-2](truth-2.md).

**How it showed.** A fit to signals at 250 Hz was begun by 0.6.0, and finished from its archive. It said "Converged", with 21% of a uniform sheet false and trusted, and noted only that its last bits might differ.

**Cause.** A stored job goes on as its release settled it, and that includes the samples of its signals.

**Fix.** A job's own archive passes such a fit over, with a note, and the fit starts afresh. A lasting cluster has no job file to prepare again, so it refuses the job and gives the cure, as for old acoustic jobs.

**Tests.** `test_a_fit_that_thinned_before_its_low_pass_starts_afresh`, `Upgrade.RefusesALowPassOnThinnedSignals`, and the case `resumed_fit_keeps_aliased_signals`.

**Cost.** Such a fit loses its iterations.

**Left.** On a lasting cluster, a half-done fit with no stated filter still tries one at the recording's rate. Any half-done fit of 0.6.0 keeps that release's other settings, such as sites with no fence.
