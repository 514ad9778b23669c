# fullsize-1: the coarse passes dug false scars where fronts meet

**Found** by a model working as a tester, in the main job at full size.

**How it showed.** A slab of 2.4 million cells said "Converged" with 14.5 mm³ under 0.67 of the true conductivity, at a trust of 0.999.

**Cause.** On the coarse grid a front was 7% slow along the fibres and 16% across them. So two fronts met millimetres from where they do on the job's grid, and the residuals between were blamed on the wrong front's path. Each pass pushed the same way. The passes and the verdict judged only whole means, in which that hid.

**Fix.** [The coarse grid gets back the conductivity that it loses](../coarse-fits.md#where-fronts-meet), and [residuals are judged by patch](../patches.md). The case now takes two passes in place of four. Its field is 2.4% off in the RMS, where it was 4.4%, and its worst cell, beside a site, has 0.75 of the truth.

**Tests.** `test_the_passes_dig_no_scar_where_two_fronts_meet`, `test_a_patch_that_is_left_unexplained_fails_the_verdict_and_has_no_trust`, `Patches`, and the case `coarse_passes_dig_a_scar`.

**Cost.** Coarse fits have other bits. A stored job keeps its coarse grid as it was. [At full size](../fit-at-full-size.md#the-field) it left no trusted scar in the planes that were scored, but see [fullsize-6](fullsize-6.md).

## Where `chi` or `cm` is a field
The first fix gave nothing back there, so the scars returned. A model found that by reading the fix. The coarse grid now keeps the lost diffusivity, and each cell gets that
times its own capacity. A uniform conductivity becomes a field on that grid. `test_the_passes_dig_no_scar_where_two_fronts_meet[chi]` and `[cm]` fail without it, with a cell 31% off.
It costs one coarse field for each conductivity.
