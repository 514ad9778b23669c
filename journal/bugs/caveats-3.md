# caveats-3: wrong pixels at the edge of a round map became trusted false scars

**Found** by a model working as a tester.

**How it showed.** Of 53 pixels that were 15 ms late, two stayed fitted. Uniform tissue came out at 0.08 to 1.67 of the truth, and the fit said "Converged".

**Cause.** A large recording is screened in tiles of up to 48 cells, each alone. The view reached its corner tiles with 12 pixels in all, which are too few to compare, though their neighbours lay just across the tiles' edges. More such pixels would have been compared with those of far corners. Unreached points counted towards a tile's 20 too.

**Fix.** A point is a *stray* if its tile has too few, or if its neighbours there reach 2.5 times as far as is usual (`fit/strays`). Strays go to the driver. It asks all blocks for the nearest points around each, three times as far in each round, until each has its true neighbours. It screens them in that company.

Ghosts could not have served: electrodes may lie further apart than they are deep.

**Test.** `test_a_wrong_pixel_is_found_wherever_tiles_and_blocks_end`, and `fits/round_map_keeps_wrong_annotations`.

**Cost.** An evaluation with strays has one more stage, or a few for a lone point far from all others. Blocks no longer pool their sparse tiles, so the driver may get up to 19 points of each.

**Left.** Each tile still takes the noise from its own points, and a point at the edge of a full tile has its neighbours on one side. So `blocks` can still decide a point that is near the limit.
