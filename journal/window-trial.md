# A window is fitted, where few points lie at the edge

**The problem.** With about 30 electrodes, a false wall leaves no sharp lead in the residuals. [The check](bugs/caveats-21.md) then looked for a slow rim in the field, and a scar hid that. Of 60 random windows with 25 to 64 electrodes, it named or doubted 23.

## What tells the two apart
A model fitted 240 random sheets with the engine, half of them windows, and compared options in NumPy. The table has the fits that no check had failed.

| statistic | windows that rank above a sheet with true walls |
|---|---|
| the residuals times the true lead, from a run on a wider grid | 0.93 |
| **the residuals times the slowness towards the wall, blurred by 0.4 to 0.5 mm** | 0.90 |
| the same with a lead that widens where a front grazes the wall | 0.88 to 0.90 |

The old check threw this away, by taking only the lead's sharp part. A fit is at a minimum, so that product is the slope of the best loss from walls towards a window. It includes what the regulariser pays for the rim, wherever that lies, so a scar can't hide it.

A limit on it would take the trust near all walls from a fifth of the sound sheets. So it only starts a second search, whose recorded times have the lead taken off. The kernel needs no open edge for that. The lead at a wall was 1.25 ms at every angle, which is the diffusivity times the square of the slowness. So it is a time of the cell model's upstroke, and the default model's is taken for all.

## What failed
- **The second search is a poor judge.** With the true lead, 9 in 10 windows preferred it, and 2 in 100 sound sheets. With the formula, a uniform window gave -0.5. A grazing front also runs ahead in a wide band along the wall, which the formula lacks. So a window is ruled out only at 9 variances, and the cells around those that differ lose their trust too. Without that, 5% of that window stayed false and trusted.
- **A lead 1.5 times as large** marked more cells, but ruled true windows out: that one then kept 33%.
- **A lead in proportion to the slowness,** scaled by its RMS, was too weak in scarred sheets.

## On new seeds
These are from `bench/fit_rivals.py window --seeds 2000 2079`, with 40 fits of each kind. Much of what is false in either is a scar that so few points can't resolve.

| | windows, before | now | true walls, before | now |
|---|---|---|---|---|
| named, or in doubt | 22 | 37 | 1 | 9 |
| cells that are false and trusted | 0.063 | 0.044 | 0.062 | 0.054 |
| cells that are true and trusted | 0.16 | 0.14 | 0.35 | 0.29 |
| million cell-steps | 233 | 358 | 213 | 269 |

So sound sheets with few points pay a quarter more work on average, and a sixth of their trusted cells. A fit that a limit of under 12 iterations cuts off is at no minimum, and makes no trial.

**Left.** The fields stay those of the first search. Open edges in the kernel would mend them, and make the trial exact.
