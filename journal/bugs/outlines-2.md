# outlines-2: a gap in a flipped map mirrored a plain mask

**Found** by a model working as a tester.

**How it showed.** A dropout of 10 x 10 pixels mirrored the mask, though the job asked for the grid's order.

**Cause.** Tissue was expected to lie within a recording.

**Fix.** Empty cells orient an array in two ways only. It lies within an image that must fill the tissue, or it traces the tissue's whole outline. Only weights are still expected within a recording.

**Test.** `test_nor_does_a_gap_in_a_recording`.

**Cost.** A plain mask beside a flipped map that covers more than it raises `orientation`.
