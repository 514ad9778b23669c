# The weight of a fit to traces

## The problem
Fits to traces took the quadratic term with a weight of 0.005, which had been tried only without noise. With noise the fitted speed ended up to eleven times as wrong as the guess.

## The rule
As for times, the weight is the pull of pure noise on a whole field, times the tissue's radius, and the term is sharp total variation. That pull is the noise, times the traces' sensitivity to the field,
over the root of the number of independent values. The residual stands for the noise. Its correlation from step to step gives the number of steps that share it, as for a Gaussian filter.

| where the sensitivity comes from | verdict |
|---|---|
| a probe with random residuals, before the search | Right for any field, but a further gradient and a further saved state. Not built |
| the change of the slope under a small shift | The same cost, and wrong wherever the guess misses an upstroke by more than its width. Not built |
| stretching the simulated traces in time, for every field | Free. But it flattened `damping`: 0.82 of the guess's error was left without noise, against 0.31 before |
| **that for a field that sets a speed, and 1 for the others** | Chosen |

A field sets a speed if it shortens the stable step, which lifts use too. A cell parameter that stretches the time without that, such as `tau_close`, gets a weight that is probably too low. I did not measure it.

## The factor
`bench/fit_traces.py`, seeds 0 to 3. These are errors as shares of the guess's, with 5% / 30% of noise. The search still stopped at a gain of a thousandth.

| factor | disc | bump | damping | heart |
|---|---|---|---|---|
| 0.1 | 0.26 / 0.76 | 0.23 / 0.97 | 0.27 / 0.81 | 0.36 / 0.40 |
| 0.3 | 0.24 / 0.47 | 0.15 / 0.46 | 0.24 / 0.47 | 0.34 / 0.39 |
| 1 | 0.28 / 0.62 | 0.16 / 0.47 | | 0.33 / 0.48 |
| 0.1, with noise smoothed over 4 steps | 0.40 / 1.57 | 0.44 / 2.13 | 0.44 / 1.67 | 0.35 / 0.52 |
| 0.3, the same | 0.34 / 0.77 | 0.27 / 0.76 | 0.33 / 0.93 | 0.34 / 0.52 |
| 0.3, stopping at a ten-thousandth | 0.23 / 0.47 | 0.15 / 0.46 | 0.22 / 0.47 | 0.29 / 0.37 |

Too low a weight costs more than too high a one, so the factor is 0.4. The later stop takes a third more gradients, and is kept because the noise is most of such a loss.

## On new seeds
Seeds 100 to 103, with 0 / 5% / 30% of noise.

| | 0.3.0 | now | gradients in 0.3.0 | now |
|---|---|---|---|---|
| disc | 0.23 / 1.55 / 7.5 | 0.14 / 0.24 / 0.45 | 52 / 52 / 54 | 54 / 21 / 15 |
| bump | 0.04 / 2.14 / 10.8 | 0.01 / 0.15 / 0.43 | 52 / 53 / 53 | 37 / 18 / 13 |
| damping | 0.31 / 0.42 / 1.50 | 0.14 / 0.22 / 0.44 | 49 / 38 / 33 | 53 / 26 / 17 |
| heart | 0.39 / 0.40 / 0.60 | 0.26 / 0.27 / 0.33 | 54 / 53 / 52 | 63 / 43 / 22 |

A recording with `trace_interval` has no two steps in a row, and its noise was at first taken to be independent. With smooth noise and every second step recorded, a heart's weight was then a sixth
of that with every step. The field ended with 1.68 of the guess's error, against 0.93, and the verdict said "Converged". Each value is now compared with its trace's last recorded one.
