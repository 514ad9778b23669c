# Random jobs against the manual's equations

## The problem
`--reference` shares its stimuli, readouts and losses with the engine, so a fault in one of those is in both. Sources between cells,
a stimulus's charge and the gain of traces had just been added there, with tests of chosen cases only.

## The choice
`tests/combinations` states the equations again in NumPy, from the manual, and draws jobs from a seed. The gradient is held to a complex
step in that model, which needs no step size. ten Tusscher's cells and crashes are left to `tests/models/test_every_model.py`.
A fit's screened and held-out points are read from its `residuals_N.csv`, so the test does not judge which points those are.

36 seeds take 2 minutes of processor time on a loaded machine. Three faults were planted in the program, one at a time:

| planted fault | first seed that fails | by |
|---|---|---|
| a stimulus's amplitude is not scaled to keep its charge | 1 | the activation times |
| a Ricker wavelet's factor 2 is 2.000001 | 2 | the traces |
| the loss's slope lacks one factor of the gain | 3 | the complex step |

## What such jobs found
- A stencil model's sphere whose centre lay between half a cell and one cell above a sheet or a line was refused as touching no tissue.
  The thin axis was cut off as a periodic one is. Two of the first 535 jobs of a wider draw met it.
- The manual did not say that a Ricker wavelet is on from the step nearest to its start, which moved traces by about 1e-9 of their peak.
- Nor did it say that a stencil's `norm` adds up the weights along a thin axis first, which moved a stability limit by 0.1%.
