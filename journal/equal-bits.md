# The band keeps the dense run's bits

## The problem
A gradient near a fit ran again densely. The real ventricles with 0.3 ms of noise spent 3.8 times the cell-steps of one sleeping gradient, and took 97 s for 24.
The reruns were not all needless: one such noise was truly off by 1.2e-12. [The error is rounding](dense-reruns.md), which any cut edge seeds and which then keeps itself alive, so neither a sharper estimate nor a wider band could end them.
All figures are a model's. Shares and cell-steps are counts.

## Rounding alike
A job that may sleep, its dense twin and the reference now all round after every fourth step.

- **A voltage under 2^-53 becomes 0.** Tissue ahead of the front then rests exactly, and leaving it out changes nothing. Between two roundings a voltage spreads by three cells, so two resting cells beside a tile are enough,
  or three for a model whose gates notice the tail. The cut is lower for short steps, and absent while a stimulus is still to come.
- **From 15/16 of the plateau's height, the grain is 2^-46.** A difference in a last bit changes the rounding of every sum that it enters, and so multiplies. A difference of 128 last bits only diffuses and is damped, and each rounding keeps it with a chance in proportion to its size. So it dies out.

`tests/band/test_rounding.py` compares with an unrounded run, at two steps. The times move by under 1e-15, and the gradient by under 3e-14.

## How far behind
We forced a tile to freeze a fixed wait after its last crossing, and compared the maps with that of a wait of 60 ms. The *lead* is the time from an octant's leaving rest to its last crossing.

| job | lead: median, largest (ms) | longest wait that lost bits | shortest that kept them | that wait over the lead |
|---|---|---|---|---|
| a slab at 0.125 mm | 31, 33 | 22 | 23 | 0.68 |
| ventricles at 0.25 mm | 36, 40 | 26 | 30 | about 0.70 |
| ventricles at 0.5 mm | 43, 50 | 32 | 34 | 0.66 |

We had expected 23 ms everywhere, from the plateau's damping. But on coarse cells the disturbance falls by 1.1 e-folds in a ms, and not by 2. The tail ahead of the front is slowed by the same factor, so **the tail is a yardstick** for the screening:
it has come along the true ways, through the mask, the fibres and the grid's own slowness. The count of screening lengths from tile to tile is about twice too careful on the ventricles.

So each octant that leaves rest gets a deadline. A tile freezes after about 31 of the tail's 37 e-folds, more on a large grid, if the uncrossed tiles near it are on time. Beside a scar or an overdue tile it needs 32 screening lengths.

| rule behind the front | ventricles at 0.5 mm | the slab |
|---|---|---|
| 0.5.0's band, which does not keep the bits | 0.353 | about 0.45 |
| a prototype with 26.4 lengths and no check | 0.372 | 0.546 |
| **deadlines** | **0.345** | **0.539** |

The ventricles at 0.25 mm go from 0.193 to 0.213. Their front still grows as the run ends, so the longer tail counts most.
**The slab's loss was not won back.** 22 ms lose its bits and compute 0.49, so no rule can have both. It concerns cotangents, forward jobs and gradients near a fit, which now never run twice for their rounding.
We did not give forward jobs the former band, since a function's value from Python should not depend on whether its gradient is asked for.

## The check
One run can't see whether it has the other's bits. These were thought through and not built.

| option | why not |
|---|---|
| a second voltage on the plateau, as an interval | about 15% more time, and a change to the kernel and the ghosts |
| recompute with a narrower band, and compare | a disturbance takes 10 ms to cross the plateau, and a segment is shorter |
| a distance transform of the map, afterwards | it could only report a stall, and every scar would run twice |
| spread a bound from tile to tile | as crude as the screening lengths, so it would fail on the ventricles |

What is checked is each premise of the argument. The rim of a waking tile must be exactly 0. A crossing that is on time has a risk that the wait has already paid for. A late one adds `exp(35.5 - e-folds of screening)`, from its lateness
and the plateau's damping at that age, or 1 if the plateau has by then sunk under its coarse grain. Of the 35.5, 28.5 is from the table above, and the rest from the seeds below. A beat whose sum is over 1e-3 is held to all the former estimates, and is rerun only if those fail.
Late crossings in a scar add nothing, since the 32 lengths are there for them. That part rests on the seeds below.
So does this: the deadlines allow for the slowest direction, so on coarse cells a front along the fibres may stall for some ms and still be on time. That costs it up to 4 e-folds, which the risk does not count.

A beat that passes keeps one estimate, a 32nd of that of the slopes, for an adjoint whose terms cancel. It follows no paths and looks for no kinks. `verify` then demands equal maps.

## New seeds
We ran 2,100 seeds of the generators in `tests/band` against their dense runs: random hearts of all three models, near fits, hidden paths, some near block, steady fronts and winding sheets. Eight were refused, as for an unstable step.

| | jobs | rerun | of the others, with other bits |
|---|---|---|---|
| the check passed | 1,824 | 179 | **0** |
| it failed for late crossings | 110 | 78 | 1 |
| it failed at a rim | 5 | 3 | 1 |
| ten Tusscher without a mask, and short plateaus | 80 | 46 | 5 |
| far from a fit | 73 | 64 | 7 |

The worst gradient was at **0.10 of its bound.** They are made to be hard, and 370 were rerun. Half of those had passed the check. Most of these have terms that cancel or a conductivity that does not matter, and 26 broke another premise.
Most late crossings are false alarms: in a winding sheet, one octant holds both sides of a thin wall.

**Then the check was wrong twice.** With the next kernel we ran 807 more seeds. Two had other bits though they had passed, and one of them was at 0.47 of its bound. Both fronts had waited for 5 ms, at a gap and at a scar's end.

| the sum of risks, over all seeds that ran once | jobs | with other bits |
|---|---|---|
| 0: no crossing was late | 2,046 | 0 |
| up to 1e-6 | 77 | 0 |
| up to 1e-4 | 41 | 0 |
| up to 1e-3 | 17 | **2** |

So the risk ranks jobs rightly, but was some hundred times too low. A late crossing now counts 7 e-folds more, so about the first two rows pass. The two seeds are tests. That constant has had no new seeds of its own.

## The time
`bench/versus_build.py`'s `ventricles-near-a-fit`, on 32 threads, before and after this entry's changes alone: **5.6 times fewer cell-steps**, from 3.59 dense passes to 0.64.
It took 143.5 s, 145.2 s and once over 200 s with its set-up; and now 45.3, 46.6 and 56.0 s. That is 3.1 times. The guest's host was crowded: its processors waited for a sixth of their time, and the former build takes 97 s on a quiet one.
Threads now wait for 59% of the run, where they waited for 36%, so the sharing of a block is the next limit.

## Against the exact gradient
Near a fit, the ventricles' gradient is 1.6e-12 from that of 0.5.0, and so is their dense run's. To see which is right, we computed a smaller job's times in long double, with a program of its own.
It has 96 x 96 x 40 cells of 0.25 mm, curved fibres, 90 ms, and 0.3 ms of noise. Its exact residuals were then given to both builds as a cotangent, and those two gradients agreed to 1e-14.

| the worse of both fields, for two noises | this version | 0.5.0, densely |
|---|---|---|
| the times' mean error, in ms | 2.40e-14 | 2.41e-14 |
| the gradient, against that of the exact residuals | 3.3e-11, 4.8e-11 | 3.3e-11, 4.8e-11 |
| its change if both conductivities gain a last bit | 5.8e-12, 8.5e-12 | |
| the two builds against each other | 1.2e-13, 1.7e-13 | |

**Neither is nearer.** Both delay the front by about four last bits of its time, probably since both round constants such as `dt / tau_in`. That bias is a smooth residual, whose gradient does not cancel as the noise's does.
The builds differ by a fiftieth of what an input's last bit does, so `bench/versus_build.py` now allows 1e-11 for that one job. The bound against a build's own dense run is as it was.

## What is left
A looser tolerance keeps the former band and its estimates, so near a fit it can be slower than the default. Its second try could be this band, and not a dense run.
