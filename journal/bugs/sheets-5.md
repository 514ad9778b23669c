# sheets-5: a stray voxel in a mask refused velocities

**Found** by a model, working as a tester.

**How it showed.** A thin wall got `coarse-grid` for its two directions across the fibres.

**Cause.** Its thickness was that of the mask, with voxels that are not simulated.

**Fix.** Only simulated cells count.

**Test.** The quick case `a_stray_voxel_refuses_velocities`.

**Cost.** None.
