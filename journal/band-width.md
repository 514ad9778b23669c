# The width of the band

## The problem
The Larchmont run computed 0.44 of its cell-steps, and its kernel, ghosts and saves all grow with that share. The band's two constants had been set by lowering them until a test failed.
So we did not know what each edge adds to the error, or how much room was left. All figures here are a model's measurements.

## Where the awake cells are
A cell was awake for about 31 ms before its crossing, and 26 ms after. About 3 ms on each side are owed to the size of a tile. On a sheet of the Larchmont kind, with 288 x 320 cells and a cotangent of 1, we moved one edge at a time.
The **drift** is the mean error of the times over their mean.

| floor | share | drift | gradient's error | | wait in ms, with no lengths | share | drift | gradient's error |
|---|---|---|---|---|---|---|---|---|
| 1e-14 | 0.224 | rounding | 4e-15 | | the declared 24 lengths | 0.224 | rounding | 4e-15 |
| 1e-11 | 0.193 | 5e-17 | 1e-14 | | 14 | 0.193 | 5e-16 | 7e-14 |
| 1e-10 | 0.184 | 1e-15 | 2e-13 | | 12 | 0.188 | 2e-14 | 3e-12 |
| 1e-8 | 0.165 | 4e-13 | 7e-11 | | 10 | 0.183 | 9e-13 | 1e-10 |
| 1e-4 | 0.132 | 5e-8 | 9e-6 | | 6 | 0.173 | 2e-9 | 5e-7 |

So the band's error is a bias in the front's speed, and it follows two laws. We derived them for a cubic upstroke, and measured their factors on 41 cables.

- **Ahead,** the drift is the voltage at the edge times the adjoint there: `A floor^(1 + 2 v_gate)`. The measured exponents were within 0.03 of that, but for the coarsest cells.
  `A` falls from 0.5 to 0.0006 as a cell grows from 0.2 to 2 lengths of an upstroke, since a tile wakes four cells early.
- **Behind,** a frozen tile stops following the plateau's slow descent. The front outruns that disturbance by 1.9 e-folds in a ms, in any direction. Counting screening lengths ignores this, as it must for a front that may stall.
  For one that moves, the 24 lengths were about 7 ms too many.

The gradient's error is 60 to 80 times the map's, which we had not expected. The mask is fixed in time, so a front that came later would be further from the edge, and the derivative sees each of those e-folds.

## What a job can bear
| job | limit on the drift | why |
|---|---|---|
| a large map with nothing left but noise | about 1e-18 | the noise's gradient cancels by the root of the cells, and the bias's does not |
| cotangents | the same | they may cancel by any amount |
| residuals that add up along the front's way | about 1e-15 | the gradient's own error |

That is seven e-folds, or a sixth of the cells. But the residuals are known only once the front has run.

| option | verdict |
|---|---|
| one band for all, with the laws' edges | 1.09 times fewer cells on the sheet above. Kept, as the usual band |
| narrow first, and run the forward pass again if it is near a fit | not built: near a fit it would cost 1.5 times a far one, and more than before |
| tiles that see large residuals tell their neighbours | not built: the rule would need the recordings, and one odd patch would narrow a band that the whole gradient can't bear |
| a narrower mask for the reverse pass alone | not built: about half the gain, and two layouts in the kernel |
| **stop once after 60 upstrokes, and look at the residuals so far** | built. It costs one stage, and about 1% of the cells, for the start in the wider band |

A beat is far from a fit if its mean residual along the front's way is over 2 upstrokes, two fifths of its RMS, and three times what a noise would give. That is only a guess about the rest of the run.
The estimate after the reverse pass has a term for the worst drift, and a gradient that fails it is computed again in the usual band.

| `--shape 256 256 64` | share |
|---|---|
| before | 0.423 |
| now | 0.335 |

Its estimate was 0.17 of the bound.

## Where it applies
Only where no front can stall: no mask, no scar, no cell over three lengths wide, and conductivities within 16 times of each other. All else keeps the declared band, for which the old estimates were made.

The laws are for a plane front along an axis, which drifts most. On 53 cables at the ends of the parameters' ranges, the delay was at most 0.86 of the laws' figure, with two exceptions.

- **A nearly flat plateau** was off by 27 times. There the upstroke's own tail is the disturbance, so the descent now has a least value.
- **Aliev and Panfilov's cells** were off by 11 times. Their recovery variable adds up the voltage's far tail and never forgets it, which we take for the cause: the drift was linear in the floor. They keep the declared band.

With the far edges forced on 27 near fits of `tests/band`, the gradient's error was at most 0.13 of its estimate.

Then 500 new seeds ran against their dense runs: 200 of `test_steady.py`, 180 near fits, 60 hidden paths and 60 hearts. One job was refused, since its generator had drawn an unstable step.
The worst result of the others was at **0.37 of its bound,** and the next at 0.18. Of the 528 comparisons, 299 had been rerun densely, since these seeds are made to be hard. Another model then broke it with [long steps and abrupt gates](bugs/band-long-steps.md), and [at the loss's kinks](bugs/band-kinks.md).

## Runs that outlast the plateau
A tile whose plateau would end within the run never froze, since a front might come back to it. With the default model that is any run of over 150 ms, and a whole heart takes longer than that to activate.

But only first crossings count, and a front can come back only by first crossing a cell beside old tissue. A tile wakes before any near it has a crossing. So the rule now takes a **horizon** of 0.85 plateaus,
and checks that no cell crosses later than that after its tile woke. If one does, the beat runs densely. A beat that is paced again after a plateau has no horizon, and nor has a model whose plateau is short beside its band.

The forward job of `examples/ventricles.py`, with three beats of 280 ms, now computes **0.344** of its cell-steps, for 0.672. Its maps are within a last bit of the former ones.
Of 40 new seeds with gaps, scars and second sites, 21 were not rerun, and the worst was at 0.02 of its bound.

The check can't tell a wall from a way through it. A front that returns along the far side of a line of block, over about 100 ms later, costs a dense run, where the old band computed most cells.

## What is left
A curved front drifts 20 to 50 times less than the worst, which is about a tenth of the cells. To use that, the rule would have to measure its own drift.
Waking by the voltage at a tile's very rim would save about 1 ms across the fibres. Waking nothing in a run's last ms saves under 1%. Both are on paper only.
