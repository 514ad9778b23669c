# Gradients that ran twice for no reason

## The problem
We counted the cell-steps of users' jobs. *Spent* is their number over that of one dense gradient, 3 x cells x steps. A gradient of real ventricles (1.16 million cells of 0.5 mm, 280 ms) that runs once spends 0.35.
With a scar, or paced in the septum, it spent 1.11. A gradient of `sigma_l` alone, as Python's `value_and_grad` asks for, could run twice while the result said `dense_reruns = 0`. All figures are a model's counts, and no timings.

## The horizon counted from a tile's waking
[The horizon](band-width.md#runs-that-outlast-the-plateau) forbids a crossing long after old tissue nearby was activated. A tile's waking stood for that time. But a stimulus wakes every tile within 48 cells, across cavities too,
and a front may reach such a tile 100 ms later without ever having been near it. Forward jobs were hit as well.

The horizon now counts from the period in which the tile was first seen over the floor. A tile that is at rest to within the floor feels no excited tissue, and so feels no error of frozen tissue either.
That period is one more number in the tile's record, which is saved and guarded with the rest.

| by this change alone | spent before | spent now |
|---|---|---|
| scarred ventricles, 2,000 electrodes with 1 ms of noise | 1.111 | **0.350** |
| ventricles paced in the septum, with a cotangent | 1.108 | **0.341** |

`tests/band/test_horizon.py` sends a front back along a cavity, or along a scar that leaks by 1e-2 to 1e-20, in runs of 200 to 550 ms. We ran 124 seeds as gradients and as forward jobs, against their dense runs.
Of those 248 runs, 152 were not rerun, and the worst error was 0.012 of its bound. On 40 of the seeds, the runs that went once rose from 34 to 59 of 80.

A cavity that is thinner than a tile can still send a job dense, since one tile then holds tissue of both its sides. Counting by octants would halve that width, for eight numbers in each tile. It was not built.

## One conductivity alone
The [estimate of the error](dense-reruns.md) scales with the part of the front's delays that an array stands for, which is its share of both conductivities' gradients. With one of them the part counted as 1, where it may be a sixth.
The far edges' drift then seemed too large, and the gradient ran again in the usual band.

| option | verdict |
|---|---|
| take the whole from the forward pass, since a time's slope by the conductivities' scale is half that time | It is free, but not safe, by reasoning: beats that cancel, or a late stimulus, make the whole seem too large and so the error too small. Not built |
| differentiate both in the job, and hide one | The hidden one would have to be within the bound too, and `verify` would move it. Not built |
| **let the reverse pass fold one more gradient** | chosen |

The kernel accumulates the tensors' sensitivities whichever parameters are wanted, so the second gradient adds no cell-step. It adds its share of each fold, of each save and of the last exchange, and the memory of one more differentiated field.
The job thus costs what a gradient by both conductivities costs, and its estimate for the wanted array is the one that such a job has. The second array needs no bound of its own. Fits compute no second gradient.

On a sheet of 320 x 16 cells, far from a fit and with fibres along (1, 3), a gradient of `sigma_l` alone **spent 0.419, and now spends 0.194.** With fibres across the front's way it hardly matters, and still runs twice, as it does beside `sigma_t`.
We ran 100 new seeds of `test_steady.py` with one conductivity alone, against their dense runs. They are made to be hard, and 45 ran once. The worst error was 0.046 of its bound. `bench/users_clock.py` was not run again.

## Counting
`dense_reruns` missed a rerun in the usual band, and a beat that had run densely before the whole gradient was repeated. `reruns` counts them all. `dense_reruns` keeps its meaning, since its advice, `dense = true`, does not suit the others.
