# access-4: jobs took many times their planned memory

**Found** by a model, in a review of access and guards.

**How it showed.** 1,331 blocks of one cell with deep ghosts killed three nodes, again after each restart. A job of 100 wide sources, planned at 20 MiB, took over 384.

**Cause.** The footprint counted cells and ghosts, but neither links nor the cells that stimuli cover.

**Fix.** It counts both. A link was measured at 2.7 KB forwards, 4.8 KB in a gradient, and 10 KB with ten Tusscher's states. `model/beat_memory` counts stimuli by their boxes, and receivers, in one pass for all blocks; before, each block walked all receivers. A region's cover is shared by its stimuli, and a stencil model keeps runs of cells. The client counts a region's runs: with two in each row, 200 chequered regions took 704 MiB under a limit of 433. The states' hashes now count too. The acoustic adjoint's second half already did.

`sum_length` took a beat for two items of a save, but a fit with error bars has up to six. Such a record could pass its limit at 32,768 blocks; no run showed that.

**Test.** `test_footprint.py` (`tiny_blocks`, `wide_sources`, `speckled_regions`, `wide_waves`), `PieceSums.LeaveRoomForSixItemsOfEachBeatOfAFit`, and the case `tiny_blocks_outgrow_every_node`.

**Cost.** An ordinary block's least memory grows by about 110 KB, and in a gradient by 48 bytes for each round.

**Not counted.** A fit's source counts at its largest radius, but where it starts. A box or a sphere counts as two runs in each row, however many holes the tissue has. Hashes count for up to 65,536 segments beyond the preferred ones; more need a run of that many rounds near its least memory.
