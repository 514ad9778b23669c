# recovery-5: one speck of tissue stopped all saves

**Found** by a model that tested recovery.

**How it showed.** With an island in a block of its own, nothing was saved, and a crash in reverse began again at step 0. Beats side by side drifted apart in the same way.

**Cause.** The pacer aims ahead of the fastest block, and a block with no neighbours is at the end of its pass at once.

**Fix.** Blocks report their links as they load. If they fall into several parts, or there are several teams, the driver fixes ticks before each beat: about 3 s apart by the last beat's pace or the cost model, and at least four in a long pass. The pacer adds its own if those come late. No block waits for another.

**Test.** `UnsavedStretches.AnIslandStopsNoSave`, and the case `island_stops_all_saves`.

**Cost.** A part that is ahead keeps its saves on the disks until the others arrive. So a pass has at most 16, or up to 512 where that part is small.
