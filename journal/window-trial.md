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

So sound sheets with few points pay a quarter more work on average, and a sixth of their trusted cells.

## Every window that is not ruled out is tried
That trial still let 5 of 60 windows pass without a word. It began only if the slope promised a gain, which asks whether a window could *win*. But the trust must go unless the window has *lost*. So the search is now left out only if the slope alone rules the window out, by the same 9 variances.

To see what the edge alone does, a model fitted each window's twin too: the same tissue, points and noise, with true walls. A cell is *spoilt* if it is false, trusted, and 10% slower than in the twin. That showed three more leaks.

| seeds 2000 to 2119, each change on top of the last | windows named, of 60 | their cells spoilt | sound sheets in doubt, of 60 | their cells true and trusted | their million cell-steps |
|---|---|---|---|---|---|
| before | 55 | 0.017 | 12 | 0.316 | 265 |
| the trial runs unless the slope rules it out | 59 | 0.014 | 25 | 0.299 | 374 |
| a slow rim at one edge no longer ends the checks of the others | 59 | 0.009 | 25 | 0.297 | 377 |
| cells differ from 5%, not 7%, since the formula finds half of the true difference | 60 | 0.005 | 26 | 0.283 | 377 |
| with `iterations = 8`, before: no trial | 18 | 0.018 | 0 | 0.181 | 51 |
| with a trial whose loss rules nothing out (lost) | 56 | 0.003 | 56 | 0.094 | 95 |
| with a trial like any other | 58 | 0.002 | 22 | 0.154 | 95 |

No field changed, and no sound fit's first word. The cells that sound sheets lose do depend on the edge, and their recordings can't settle it. Limits of 3 or 4% spoilt no fewer than 0.005.
A first look's trial takes as many iterations as the fit did, even after a stop. At first it heeded the stop, and a stopped fit then lacked the bits of a shorter one.

**Left then.** In 3 of 60 windows, 4 to 6% of the cells were still spoilt. The edge moves them by 10 to 15%, and too few points do the rest. The fields stay those of the first search. Open edges in the kernel would mend them, and make the trial exact.

## The lead of a grazing front, and each edge by itself
Maps of the true lead showed why. It is 1.25 ms along *every* wall, and widest where a front grazes. The formula took the cosine's share of it, and so had none there. Against the true leads of 60 windows, whose deviation is 0.46 ms:

| formula | RMS error, ms |
|---|---|
| the slowness towards the wall, blurred | 0.24 |
| the same lead at every wall, with one width | 0.13 |
| **the cosine's share narrow, and the rest three times as wide** | 0.10 |

| seeds 2000 to 2118, with the new lead | cells spoilt | the twins' cells true and trusted |
|---|---|---|
| before | 0.0051 | 0.288 |
| cells differ from 5%, and a quarter around them | 0.00002 | 0.251 |
| from 10%, and a quarter | 0.0006 | 0.290 |
| **from 7%, and half** | 0.0005 | 0.286 |

The new lead then failed a test whose window had only two open edges. Nobody had measured such windows, and they leaked with either lead: 0.0085 of their cells were spoilt with the old, and 0.0098 with the new (`half_window`, 2000 to 2078). The trial opened all edges, so the true walls ruled it out. Now each edge has its own slope, and stays a wall if that is under -3. That gave 0.0035. The limit was the first guess.

| fresh seeds, even ones from 6000 to 6098 | `window`, before | now | `half_window`, before | now |
|---|---|---|---|---|
| named, of 50 | 47 | 50 | 30 | 39 |
| cells spoilt | 0.0040 | 0.0005 | 0.0097 | 0.0059 |
| the worst sheet's | 0.055 | 0.006 | 0.103 | 0.103 |
| sheets with over 0.03 | 2 | 0 | 5 | 3 |
| twins with the remark | 20 | 26 | 18 | 25 |
| their cells true and trusted | 0.309 | 0.309 | 0.303 | 0.293 |
| their million cell-steps | 384 | 393 | 358 | 370 |

No twin's field changed, and as many said "Converged".

**Left.** One open edge can still be missed. In one such sheet the residuals at all walls together seemed to rule a window out, so no trial began. In another the trial lost, probably for the true walls that it opened too. The first check should also go edge by edge, and a lost trial should be repeated with only its likeliest edge.

## Fewer blurs
The trial by edges blurred each wall three times, both to find its promise and to take its lead off: 26 blurs for a beat on a sheet, with no save between. A simulated fit in `Archives.ALastingClusterTakesLostInputsAndALostIterationFromIt` then went 346 s without a save, for 126 before, and missed that test's hour.
A blur is linear, and its own transpose. So the promises now come from the blurred residuals, and the open edges are added up before they are blurred. That makes 10 blurs, and the gap is 152 s. Only rounding changes, so the figures above were not measured again.
