# Which tiles sleep

## The problem
Over half of the Larchmont run's cell-steps can't reach its result. Ahead of a front the voltage falls by 1.2 e-folds for each ms of travel, and behind
it the adjoint by 2. For 1e-13 a cell matters from 25 ms before its crossing until 16 ms after. We had hoped for a fifth of the work; a window of 50 ms in a
run of 100 leaves nearly half.

The rule had to be a function of the job alone, keep the reverse pass an exact transpose, and stay within 1e-12 of a dense run for any job, unasked.

## What lost
These were tried in throw-away prototypes, which were not committed. Errors are a gradient's against the dense run.

| option | result |
|---|---|
| freeze a fixed 16 ms after the last crossing | 2e-12 beside a scar, 5e-4 where a front crawls. So the rule counts screening lengths to the nearest cell that has not crossed |
| freeze whatever the run's length | 7e-3 when the tissue is paced again after 450 ms: a frozen plateau never ends |
| a narrower mask for the reverse pass | saves 0.02 of one pass. One mask serves all three |
| tiles of 16^3 or 32^3 | an estimated share of 0.48 or 0.57 in the full run, against 0.43 |
| decide a round ahead, as blocks must, with no margin round a stimulus | 9e-8: its voltage first spreads by a cell a step |
| a floor of 1e-12 and 20 lengths | 5e-14 with large residuals, but 7e-12 at 0.1 ms. A floor of 1e-14 and 24 lengths cost 0.05 of share |
| estimate the error from the adjoint at waking and freezing | 0.16 to 400 times the error, and it read 3e-14 for a real 1e-4. The premises are checked instead |
| hold ten Tusscher's sleepers at the initial state | 2e-3, since that state drifts. They follow one resting cell |

ten Tusscher's plateau hardly damps, so its tiles freeze only while the front outruns what spreads from them, which is checked. At first that needed
conductivities given as numbers, so `verify` and Python ran another mask than the job. Since 1c0e3d4 a coarse cell warns all tiles instead.

## Trying to break it
The rule was then reviewed and attacked afresh: about 150 aimed jobs on strips and sheets, and random hearts. As first written, the random ones
could find nothing: their grids were so short that most computed over 0.9 of their cell-steps. Three faults came from reading the rule
for what it takes for granted. They are mended in d22d0a2, and each has a test that fails without it.

**Oblique fibres.** The depth behind a front is summed from tile to tile, in 26 directions. Where the fibres lie between two of them, such a path zigzags
across the fibres, and is far longer than the straight one. Tiles froze early, with exit code 0:

| `sigma_l / sigma_t`, fibres at 22.5 degrees | 4 | 10 | 30 | 100 |
|---|---|---|---|---|
| before | 8e-16 | 2e-15 | **3e-12** | **6e-10** |
| now | 5e-16 | 9e-16 | 2e-15 | 3e-15 |

Each direction's thickness is now discounted by the cosine of half the widest angle to the next direction, which the law of cosines gives from the 13 lengths,
and ratios count as at most 10. With the wider margin below, that cost 0.014 of share on the stand-in. We considered two others on paper. One discount for the worst orientation costs a
quarter more depth everywhere. An eikonal solver on tiles is exact for plane fronts, but falls back to the same paths in thin walls.

With true lengths ten Tusscher needs 20, not 24. 16 gave 1e-11 behind a front that stalled for some ms, too briefly for the check to notice.

**A later stimulus.** The tail that is cut at the floor normally decays for 25 ms before it matters. A stimulus that fires those cells gives it no time. With
only the middle of that stimulus recorded, the gradient was off by 5e-14, 7e-13 and **2e-9** at radii of 1.5, 2 and 3 mm. Until the last stimulus begins, the floor is
now a million times lower: 1e-15 at 3 mm, for 0.04 of share on those strips.

At 5 mm it is still up to 2e-5, of a gradient that has all but vanished. No floor above 0 ends that, and a floor of 0 would wake everything in any beat whose
sites are staggered. We left it as a stated limit.

**Needless reruns.** A plane stimulus at the longest stable step outran the 40 cells that woke with it, at 0.06 and 0.125 mm: in 6 of 8 cases with a strong stimulus,
and 2 of 8 with an ordinary one. The check caught each, at the price of a dense run. The margin is now 48 cells.

**What held:** crawling fronts down to a 1,000th of the conductivity, short plateaus, weak later stimuli, percolating scar, fibres that alternate from cell to
cell, spacings of 1 to 4, a second beat after repolarisation, and steps at the stability limit. We had expected the last to fail, since the grid's finest mode is then
undamped on the plateau; it hardly moves a crossing. A strong stimulus just behind a frozen tile gave 4e-15, but on paper could give more, so the whole
margin now stays awake until a stimulus ends.

Four fits of 12 to 25 iterations, with a scar and staggered sites, and all three models, needed no rerun in 83 evaluations of two beats.

## The error near a perfect fit is rounding
`bench/band_error.py`'s slab has 10.5 million cells, of which a third activate. Its recordings are 0.1 ms from its own map.

| rule | share | `sigma_l` | `sigma_t` |
|---|---|---|---|
| before the mending | 0.256 | 8e-14 | 2e-13 |
| mended | 0.259 | 7e-13 | 4e-13 |
| mended, with 21 lengths | 0.255 | 7e-13 | 3e-13 |
| mended, with a floor 30 times as high | 0.239 | 7e-13 | 4e-13 |
| **mended, waking by octants** | 0.236 | 2e-13 | 2e-13 |

We first blamed the second 7e-13 on the 21 lengths, wrongly. The error does not follow the constants. Any disturbance flips a last bit somewhere, and from then on the two
runs round differently: 0.6% of the times differed, by their last bit. We did not find out why three variants gave the same figure.

On paper the front's position then walks at random by about 7e-17 ms for each cell and step. The gradient near a site sums that over all cells downstream, as it does the
noise, which gives about 4e-13 at 4,000 steps, whatever the grid's width, and more for longer runs. The full size has not been measured. Only equal bits would end it, and
we estimate that those need a window 24 ms longer.

So long runs had to fail, and 1 of 540 longer random hearts did: 480 ms of Aliev-Panfilov's cells with a residual of 0.003 ms were off by 1.8 times the bound. A floor
1,000 times lower or no freezing changed nothing, and moving the conductivities' last bits changed the dense run by more. The error was at most 7e-16 of the run's length over the residual, and both are
known before the reverse pass. So a gradient job whose length is over 1,200 times its residual, or 0.1 ms if that is more, now runs again densely. Fits don't, since they return no gradient.
Of 240 new random hearts, 25 then ran again, and the worst error was 0.11 of its bound. [A sharper test](dense-reruns.md) has since replaced this one.

The test of that showed the reference adding a beat's offset in another order than the engine, which near a fit moved the gradient by 1.06e-12. They now round alike.

The same rounding makes a gradient that is 0 in exact arithmetic differ entirely: that by `sigma_t` of a plane wave in a rod was 4e-16 beside 145 by `sigma_l`.

## Making it cheaper
| option | share on the 256 x 256 x 64 stand-in | verdict |
|---|---|---|
| a tile wakes all 26 neighbours (d22d0a2) | 0.448 | |
| **each octant wakes the 7 that it touches** (8440e3d) | 0.423 | chosen: the value at a waking tile's rim is still under the floor |
| 21 lengths | 0.008 less | not taken: on a fine strip, 16 lengths gave 1e-12 and 20 gave 2e-14, with large residuals |
| a higher floor | 8% less for 30 times, on the slab above | not taken on top of octants, which spend the same margin |
| a fresh plateau's damping, with a check | about 4% less, on paper | not built: any cell that never activates would cause a rerun in every evaluation |

Octants lead by only 4 cells, too few while a stimulus's voltage still rushes outwards, so whole tiles count for the first 256 steps.

| share | before the review | now |
|---|---|---|
| the 256 x 256 x 64 stand-in | 0.434 | 0.423 |
| real ventricles at 0.25 mm | 0.205 | 0.193 |
| the Niederer slab at 0.1 mm | 0.589 | 0.560 |

We had hoped for far less with ten Tusscher, whose steady front needs only 8 ms ahead and 7 behind. But that slab's front takes 4 ms to cross a tile sideways, and the lag
must also cover a front that stalls.

## The rule
One grid of **tiles** of 8 x 8 x 8 cells covers the job. Each goes from asleep to awake to frozen, and changes only between **periods** of 8 steps. An element
conducts only if all its corners are awake, so no cell reads a sleeper, and the reverse pass is the transpose of the forward one.

**A tile wakes** when a stimulus within 48 cells begins, or when a cell within 4 cells of it is more than the floor from rest. It takes the state of a cell
that nothing has touched. For 32 periods after a stimulus, 8 cells count instead of 4. While a later stimulus is still to come, the floor is a million times lower.

**A tile freezes** when its cells have all crossed the threshold, some time ago, and enough excited tissue lies between it and any cell that has not. That
depth is counted in **screening lengths**, sqrt(D / r), over which a disturbance falls by a factor of e.

| model | wait | lengths | r |
|---|---|---|---|
| `mitchell-schaeffer` | 27 `tau_in` | 24 | how fast the plateau still damps a disturbance when the run ends |
| `aliev-panfilov` | 27 `time_scale / k` | 24 | likewise |
| `ten-tusscher` | 4 ms | 20 | 1.44 / ms. Its plateau hardly damps, so the front must outrun the disturbance |

These stay awake once they have woken:

- Tissue whose plateau nears its end before the run does: after about 150 ms with the default model. So re-entry is computed in full.
- Tissue near cells that never activate, and near a stimulus that has not ended.
- All tissue in a beat with a negative stimulus.
- All of ten Tusscher's, if the grid has a mask, `g_na` is under 14, `k_o` is over 6, or anywhere a cell is wider than 1.3 screening lengths, as in a scar.

These premises are checked as a beat runs:

- The cells beside a tile that wakes are within 100 floors of rest.
- With ten Tusscher's cells, the front keeps moving away from each frozen tile. One that stalls for over about 5 ms does not.
- A gradient job is not [too near a perfect fit](dense-reruns.md), where rounding could pass the bound.

If one fails, that beat's forward pass is run again densely, and its result is the dense one. That costs one forward pass, and the gain. If a fit reports
many reruns, give it `dense = true`.

## Where nothing can sleep
The aim was at most 3% over `dense = true`. These are the seconds of `bench/versus_build.py` at f251fcb on an idle 32-core Zen 3 guest, in five pairs whose order alternated. The difference is within the runs' spread.

| threads | `sleepless` | `sleepless-dense` | ratio of the medians |
|---|---|---|---|
| 4 | 6.17, 6.14, 6.28, 6.21, 6.23 | 5.84, 6.04, 6.79, 6.70, 6.49 | 0.96 |
| 16 | 3.82, 3.74, 3.72, 4.06, 3.64 | 3.78, 3.74, 3.80, 3.78, 3.75 | 0.99 |
