# caveats-4: pixels as wide as a line of block read its dead cells, and the field came out too slow

**Found** by a model working as a tester.

**How it showed.** With pixels of 0.7 mm over three dead rows of 0.25 mm, 14 of 366 counted as unreached. Healthy tissue came out at 0.77 to 0.91 of the truth, and a rightly given site moved by 1.3 mm.

**Cause.** A pixel left out a dead corner only if the recording had no time there. A dead cell under a pixel with a time was read at the run's end.

**Fix.** That of [caveats-2](caveats-2.md): the simulation alone says which corners are read. Large blank patches are still avoided, since a scar's cells may also activate very late.

**Test.** `test_a_point_beside_a_scar_reads_only_living_cells`, and `fits/wide_pixels_at_a_line_of_block`, whose field is now 0.99 to 1.00 of the truth.

**Cost.** As for caveats-2.
