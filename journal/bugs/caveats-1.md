# caveats-1: a fit by regions kept a false rim, trusted and "Converged"

**Found** by a model working as a tester.

**How it showed.** In a camera's window of uniform tissue, 51% of the cells were over 20% off, with a trust over 0.9.

**Cause.** The check of rims skipped regions.

**Fix.** A second check reads the residuals (`driver/program_walls`). A front gains a sharp lead in the last half millimetre before a wall, which a region can't cancel. So the residuals are regressed on the sharp part of that lead, which follows from the slowness towards each wall. It needs no edges, so it holds for any shape. The verdict then fails, and tissue within about 7 mm of those walls has no trust.

The field itself can't decide. In 180 random sheets of 12 to 20 mm, uniform, uneven or scarred, half were windows:

| | true walls | windows |
|---|---|---|
| the logarithm of the rim over the tissue 3 to 5 mm in, with regions | -0.24 to 0.36 | -0.68 to 0.06 |
| the same without, for 40 to 200 electrodes | -0.08 to 0.29 | -0.27 to 0.16 |
| regressions over 2.5 deviations, with regions | 0 of 45 | 39 to 42 of 45 |
| the same without | 0 of 45 | 37 to 38 of 45 |

Those regressions were in NumPy, with widths of 0.35 and 0.5 mm; the engine has 0.4. Taking only the lead's sharp part found about a fifth more windows. The first build found none, since it read the probes' made-up recordings. The second took the residuals for independent, and doubted true walls in 3 of 6 fits that were cut short at two iterations; a stored fit's test showed that. Their correlation now widens what chance may give.

**Test.** `test_a_window_is_told_from_true_walls`, and `fits/regions_keep_a_false_rim`.

**Cost.** Up to five narrow blurs for each beat with times, at the end of every cardiac fit. Chance should fail under one sound fit in a hundred.

**Left.** The field is as false as before, until the map has a margin. A window passes if hardly any point lies within a millimetre of its edge. A fit with no activation times has only the check of the field.
