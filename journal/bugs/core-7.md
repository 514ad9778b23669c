# core-7: a fit with many regions took six times its planned memory

**Found** by a model, that tested the core.

**How it showed.** 4,096 regions on 64 blocks were planned at 252 MiB, and took over 2,000.

**Cause.** Each block made and kept two exact sums of 552 bytes for each region and component, and each report copied its node's.

**Fix.** Sums travel as `PackedSums`, without their zero digits, and a block hands its own over when it finishes. A block sums one region after the other. The footprint counts what is left, once for each node. Summing only a block's own regions would not have done: a node's total has them all, 50 MB in every report.

**Test.** `PackedSums.*`, `test_footprint.py` (`regions`), and the case `many_regions_overrun_memory`.

**Cost.** Reports have another encoding. No bit changes.
