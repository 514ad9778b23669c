# A front that stalls, far from a fit

**Found** by a model that had not written the band, while it tested [the narrower reach of kinks](../kinks-in-large-runs.md). Release 0.5.0 does not have it.

**How it showed.** A sheet is a chain of chambers, joined by necks of two cells, and the front waits for 10 to 20 ms at each mouth. Its recording is far off, so the gradient takes [the far edges](../fewer-cells.md#far-edges-with-a-mask).
In 6 of about 1,100 random sheets that ran once, a time differed from the dense run's by more than the new reach, and in 4 by more than the former. One of those had a gradient that was 1.4e-12 off. The drift's estimate was 0.004 of the bound.

**Why.** Tiles behind the front froze after 24 e-folds of its tail, which suffices for a front that moves on. A front that waits is nearly balanced, and amplifies what those tiles leave out. The usual band allows for that, and the far one did not.
Nothing else saw it, since such a front need not miss its deadline, and a wait of under 30 upstrokes does not count as lingering.

Each fix met a search that changed the sheet and the cell model, and kept whatever made the times differ more. A search ran 130 to 370 sheets.

| fix | the worst time, over the new reach | that sheet's gradient |
|---|---|---|
| the usual back edge, only for tiles that crossed before the far edges began | 12 | 2.1e-12 |
| a wait of 30 e-folds for 24 | 63 | 4.2e-12 |
| **the usual back edge, with its wait and its lengths** | 0.24 | 1.4e-14 |

The first guess was that only a young front's deadlines are too lax, since those sheets had stalled near the stimulus. Single gaps had seemed to confirm it: 127 of them reached only 0.23. The search then moved the stall away from the stimulus.

**Fix.** In masked or scarred tissue, the far edges raise only the floor. A late crossing sends the beat back with under 29 e-folds of screening, for 23.
The ventricles at 0.5 mm compute 2.8% more cell-steps, and a small sheet with a hole saves 9.5% of its cells where it saved over 10%.

**Test.** `test_a_front_that_stalls_at_necks_keeps_the_bound` in `tests/band/test_steady.py`.
