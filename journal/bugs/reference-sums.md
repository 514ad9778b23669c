# The reference was less accurate than the engine

A model, acting as a tester, tried to pass 1e-12 with the rounding of the partial gradient (see [saving-changes.md](../saving-changes.md)).
It paced two beats alike, with opposite residuals, so that only a share of either's gradient is left.

**The rounding held.** At the least share that was not run again densely, on six grids with up to 60,000 steps, the worst error against the dense run was 1.5e-13.
That job had 7.7e-14 before anything was rounded. With 3,750 folds and one beat it was 1.3e-13.

**But one job was 1.2e-12 from `--reference`,** and so was its dense run. The reference added every step of every beat into one plain sum, where the engine folds after 32 rounds.
It now takes 64 steps at a time into a sum that keeps its rounding error.

| sheet | steps | share left | off the reference, before | now |
|---|---|---|---|---|
| 32 x 4 | 60,000 | 0.1 | 1.5e-12 | 8.1e-14 |
| 48 x 4 | 15,000 | 0.01 | 2.7e-12 | 1.8e-13 |
| 96 x 16 | 1,300 | 0.001 | 1.5e-12 | 7.2e-13 |

The error still grows as the share falls, since each beat's gradient is a double. That is the promise's exception for a gradient that is 0 but for rounding.
The first test used a line of 16 cells, and passed without the fix.
