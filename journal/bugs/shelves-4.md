# shelves-4: a stopped fit came back with another result

**Found** by a model that tested the fixes of [vault-7](vault-7.md) and [vault-9](vault-9.md). 0.4.0 has it too.

**How it showed.** A stopped fit's result was archived, a bit of its entry flipped, and every machine was lost. The restored fit ended with another digest, or ran on.

**Cause.** A restore falls back on the inputs' entry, which still had the records of the running fit.

**Fix.** Once such a fit's end is archived, its inputs are written again with the ended records, and it is behind until then. Without its end, it comes back as a result whose arrays are lost.

**Test.** `ClusterArchives.AStoppedFitWhoseEndIsDamagedDoesNotRunAgain`, and `archives/stopped_fit_returns_as_another_result`.

**Cost.** One more write of a stopped fit's inputs.

**Left.** A folder that 0.4.0 wrote is mended only when a running cluster compares it.
