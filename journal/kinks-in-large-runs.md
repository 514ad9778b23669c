# Why one full-size seed ran twice

## The problem
`bench larchmont --seed 3` at full size failed its bound after a whole gradient, in two versions of the band, and took 2.2 times the cell-steps. Only a few seeds had run at that size, so we feared for one job in five.
Nothing said which term of the estimate had failed. A result now has `error_estimates`, and the log names the terms. All figures are a model's.

## How the terms scale
Each figure is a share of the bound, for the worse conductivity. The sheets have the Larchmont run's tissue and recordings.

| job | seeds | rounding and slopes | drift | leak |
|---|---|---|---|---|
| 256 x 256 x 32, one site | 3 | 0.0003 | 0.036 | 0.25 to 0.26 |
| 768 x 768 x 1, six sites | 6 | 0.004 | 0.03 | 0.24 to 0.32 |
| 768 x 1 x 512, four sites | 4 | 0.003 | 0.04 to 0.05 | 0.28 to 0.30 |
| 512 x 512 x 256, three sites | 1 | 0.0005 | 0.055 | 0.23 |

**We had suspected the leak and the drift, and both are steady.** The leak and the gradient are both in proportion to the residuals downstream, so neither the size nor the seed moves their ratio.

Only [the kinks](bugs/band-kinks.md) grow with the size. One crossing within reach of a step's end is 3,000 times the bound. The reach was 4.3e-13 ms, so 537 million cells had one in 1.8% of all seeds.
Such a crossing moves by only 1e-14 ms from one version to the next, so the same seed would fail in each.

## The cure
The reach gave every crossing the drift of a whole run, times 1.7 for the cells that linger at a stimulus. But the far edges begin after 18 ms, when those cells have long fired, and their delay builds up with time.
The reach now does the same. Its margin of 2 and its part for rounding are as they were. **By the formula, 0.65% of full-size seeds now run twice.** Jobs of under about 60 million cells keep their reach, which a floor sets.

This loosens a guard, so we compared every time with the dense run's, on 800 new seeds of steady fronts, plane fronts along an axis, and hidden paths. The last 400 had weak stimuli. The floor was left out of the reach.

| jobs that ran once with far edges | the largest difference over the former reach | over the new one |
|---|---|---|
| 266 | 0.29 | 0.55 |
| 165 with weak stimuli | 0.31 | 0.36 |
| of those, 46 that amplify and no longer count it | | 0.28 |

Those seeds missed a case. Another model then found masked sheets whose front stalls at a neck of two cells. Their times were off by 4 times the former reach, and 13 times the new one.

**Seed 3 then ran once at full size,** as did seeds 1 and 2. It had no kink, a leak of 0.26 and a drift of 0.055. We never saw its estimate with the former reach, so the kink is its cause only by elimination.

| option | why not |
|---|---|
| far edges with a fifth of the drift | about 4% more cells in every job, to save under 1% |
| stop before the reverse pass if there is a kink | it would cost 1.55 times and not 2.2, or 0.4% on average, for a new way through the saves |
| settle the kink by a forward pass in the usual band | likewise, for 0.5% |
