# A predicted map of the recorded beat

## The problem
On both real maps that we have, plain interpolation predicted held-out times better than a fit did: 0.23 against 0.31 ms on the optical map, and 2.8 against 4.0 ms on the atrium.
Neighbouring residuals are alike. An interpolator predicts that part, and a fit discards it.
A prototype in Python closed the gap with two more fits and three Gaussian processes. It took 4 s for 600 points, and on a real infarct its error was half as large again as an interpolator's.

The atrium's 8,848 points are the vertices of a mapping system's surface, which that system had already interpolated from about 800 catheter points. So that map rewards imitating an interpolator. The catheter's own points were not scored here.

## Where it is made
| option | what happened |
|---|---|
| a phase of the fit | Not built. It needs the whole map in one place, a sweep across blocks, and a saved state |
| in Python | Not built. The command would lack it |
| in the client, from the result, as the residuals are | Chosen. It is a pure function, so nothing is saved, and the command and Python share it. It is outside the digest |

Eigen orders its sums by the processor's caches unless it is told not to, and calls the C library's `exp` for an array's last values. So the layer is built for SSE2 alone, and its covariances use `(1 + r / 8)^-8` in place of `exp(-r)`. That is a mixture of Matern's over the length, so it is still a covariance.

## No second fit
A fit has seen its points, so its residuals are too small to show a covariance or to judge it by. From 16 optical electrodes, its own left-out errors were a quarter below its true ones.
The prototype ran a uniform fit for that. Here one sweep along the fitted front takes the fitted detail out again, to first order. The same sweep turns random changes of slowness into delays.
The fitted beat is then kriged with that plain beat's covariance. That costs nothing, and was as good as a covariance of its own: +1% against +10% on optical patches, and +5% against +15% from 100 atrial points.

## Why infarcts were lost
The planted infarct keeps 1.5% of the conductivity, where the fit's bound is 10%. The fit set 10 to 18% of the points aside as wrong annotations, and what remained had no pattern. The prototype's rule then dropped those points.
That is probably what happened on the real infarct, which we did not have. The figures below are changes of the RMS error against the best of 10 RBFs and, up to 200 points, 4 Gaussian processes. They are on 5 to 24 tuning seeds from 0, with the prototype's blend.

| which set-aside points count | infarct, 40 points | 150 | patches | 5% wrong annotations, 150 points |
|---|---|---|---|---|
| none, unless the rest have a pattern | +33% | +137% | +275% | |
| all | +8% | +18% | 0% | -9% (one seed) |
| **all if they lie together, or the rest have a pattern** | +18% | +19% | +1% | -66% |
| as before, but never a lone one | +18% | +19% | -1% | -63% |
| each that has another beside it | +12% | +20% | 0% | -42% |

From 40 points, one or two electrodes in an infarct can't be told from wrong annotations.

## Other changes, each by itself
| change | what it gained |
|---|---|
| the times at the stimulus, which the fit leaves out, are kept with the job | From 100 optical electrodes, +25% became +6%. They are never screened, and one wrong time there took a test's map from under 0.3 to 0.41 ms, so the map screens them itself |
| a fixed spline as a third member | Infarcts from 150 points went from +19% to +11%. The likelihood takes a steep rim for noise |
| shares from a posterior over all blends | For two members it did as the prototype's formula, and it takes three. Counting heavy-tailed errors as fewer lost 2% on infarcts |
| a size that grows with the simulated time, as in the prototype | Removed. One wide hole made the mean error of ten draws five times as large |
| a size that follows the recording's local roughness | Removed, and never committed. Infarct patches went from +2% to +119% |
| a linear trend in the interpolator | 11% better from 30 atrial points, and 9% worse from 16 optical ones. Left out |
| the fitted beat alone, from 100 points with no pattern | Removed. On the atrium it lost 15%, since a fit with few points leaves no pattern whatever its errors |

## Cost
A covariance is learnt from a few samples of about 60 points. A tile of nodes is predicted from its nearest points and, in a gap, from ever fewer of those further off. The nodes are at most 262,144 of the cells.

| change | what it gained |
|---|---|
| 4 samples and 16 tries for all maps | Learning took a third of the time, and real patches lost 5 to 8%. So only a fit that leaves noise gets such a brief effort: a full map of 1,600 points went from 162 to 77 ms |
| no far points for a tile without a gap | that map went on to 57 ms |
| each node's own nearest points, and not those round a tile's middle | It removed steps of some 30 ms between tiles in an infarct. No score had shown them; the report's picture did |
| one product stored before Eigen broadcast it | A million points took about 90 s, and now take 5. Eigen had worked it out anew for each node |

In turns with the build before it, three times on four busy cores, `adhex run` of that million-point fit spent 7.3 to 8.2 s outside the job, and had spent 4.7 to 5.0 s. That includes writing three more arrays. The job itself, with no iterations at all, took 11 s.

## Shares for each cell
The interpolators keep their share as far from the points as the left-out points lay from theirs, measured through the tissue, and lose it by twice that. Fading over the same length behind a gap left 1.4 ms on the tester's U, and ending within a node or two of a detour left 0.95.

| which set-aside points come back, on seeds from 1000 | infarct, 40 points | 150 | a twentieth wrong |
|---|---|---|---|
| all, if they lie together, as before | 14.0 ms | 7.9 | 0.97 |
| only groups of three that are off in one direction | 15.9 | 9.2 | 0.86 |
| all if most lie in such groups, and else the groups: chosen | 14.0 | 7.9 | 0.86 |

The fit alone has 0.63 in the last column, so something else is still lost there. The optical map's errors stayed the same, or fell by 3% from 16 points.

## What is left
- [The manual](../docs/performance.md#predicted-maps) has the figures on fresh seeds. Dense infarcts miss the target of 5% at some numbers of points. The best RBF is picked afterwards there, and is another one for each number.
- On fresh seeds, a planted scar from 16 points gave -33 ± 6%, and an infarct with two sites that the job lacks gave +9 ± 4% from 40. With a twentieth of the annotations wrong, the map is at 0.97 ms where the fit alone is at 0.63. The cause was not traced; wrong points that are taken back are the suspect.
- An interval's width ignores how rough the recording is nearby. Scaling only the variance by the neighbours' left-out errors was not tried.
- The covariances still measure straight through a cavity, and not round a periodic seam.
- Fitted sites stay in the plain beat, so many found sites make its left-out errors too small.
- Repolarisation has no such map.
