# wardens-5: restored plug in fit loses its iterations

**Found** by a model working as a tester.

**How it showed.** A plug-in's unfinished fit that is restored from an archive of 0.4.0 has no preview.

**Cause.** A restored fit has no iteration until the leader has read it from the archive. This release can't run the old plug-in's job, and refused it before then. That end then replaced the archive's iterations.

**Fix.** Such a fit is held until its iteration is back, and is refused then (`JobTable::adopt`).

**Test.** `ClusterArchives.AFitThatCannotBeUpgradedIsRefusedWithItsIteration`, and `archives/restored_plug_in_fit_loses_its_iterations`.

**Cost.** While the archive fails, the fit waits for its refusal.
