# Which way to move a guess that is too slow

## The problem
While fronts miss many observations, a fit moves whole fields before it takes L-BFGS steps
([optimiser.md](optimiser.md)). That rule was written for conductivities, and doubled every logarithmic field. A front's speed goes
roughly as `sqrt(sigma / (chi cm tau_in))`, so doubling `"scale"` and `chi` together changes nothing. The manual had a caveat for it.

`bench/slow_guess.py` measures it on a 10 mm sheet with 0.1 ms of noise. The counts are the evaluations until the residual is under
0.15 ms. "Slow tissue" has a fifth of the true conductivities.

| fitted | guess | doubling all | each its own way |
|---|---|---|---|
| `"scale"` | slow tissue | 12 | 12, with the same digest |
| `tau_in` | 3 times too high | 21 | 13 |
| `tau_in` | 6 times | 31 | 14 |
| `chi` | 5 times | 20 | 12 |
| `cm` | 15 times | 24 | 15 |
| `"scale"`, `tau_in` | slow tissue | 22 | 14 |
| `"scale"`, `tau_in` | slow tissue, and 6 times | 30 | 14 |
| `"scale"`, `chi` | slow tissue | 21 | 13 |
| `"scale"`, `cm` | slow tissue, and 5 times | 34 | 13 |
| `"scale"`, `tau_close` | slow tissue | 12; `tau_close` ends at 600 ms | 12; it stays at the true 150 ms |

We expected the old fits to fail. They only took 1.6 to 2.6 times the evaluations. The worse fault was one
that we had not suspected: `tau_close` rode along with the conductivity, and since times say nothing about it, nothing brought it back.

## Where the sign comes from
Only the last of these was built.

| option | why not, or why |
|---|---|
| the sign of the summed gradient | It is zero where nothing conducts, and gives `tau_close` a sign however small its effect. |
| try each field both ways | Up to two more evaluations for each field, and more state to save. |
| each model declares it | Every plug-in would have to change, and could get it wrong. |
| **the stable time step** | It falls as the diffusion or the cells' stiffness rises, and so does a front's travel time. It is already found at each corner of the bounds, so this costs nothing. |

The sign is part of the job, and is not written where it is +1. So a fit of conductivities has the bytes that it had, and a stored fit
goes on as it began. The optimiser's saved state is unchanged.

## What it does not do
- Times fix only the product of `"scale"` and `1 / tau_in`. With slow tissue and the true `tau_in`, the fit now shares the correction
  between them, and ends with a median `tau_in` of 0.15 ms where it had 0.29, for a true 0.3. Where both guesses are slow, it ends at
  0.35 where it had 0.57. The residuals are at the noise in all four.
- A parameter that speeds a front but is not in its model's `stiffness` is left to L-BFGS.
