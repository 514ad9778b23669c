# A crossing that falls in another step

**Found** by a model that had not written the band. Every estimate took the gradient to be smooth in the times, though the page of promises names its kinks.

**How it showed.** A sheet's conductivity was tuned until one cell crossed at a step's very end, so that the sleeping and the dense run put it into different steps. None of these was run again.

| job | against the dense run |
|---|---|
| a recorded map, at any tolerance | the gradient was 2.3e-7 off |
| a cotangent on that cell, at a tolerance of 1e-5 | 1.1e-4 |
| a forward job that ends with that step | a NaN in one map, and a time in the other |

It needs no tuning on a large grid. The chance is the number of cells, times the two runs' difference in time, over the step. At a tolerance of 1e-9 that sheet's times differed by 3.5e-12 ms, which gives one in a hundred for 100 million cells.
With rounding alone the times differ by about 1e-16 ms, and the chance is 35,000 times less.

**Fix.** The reverse pass counts the crossings that the loss pulls on and that lie within reach of a step's end, and the estimate has a term for their jumps. After the last step, the rule checks that no voltage is at the threshold.
The reach is twice the band's worst drift, or more where that costs under 0.2% of jobs a rerun. By its formula, a job of the Larchmont run's size is rerun once in about 130.
A loose tolerance would make that last check fail in most large jobs. So the band stops narrowing where 0.005 crossings are expected in its reach.

| what lost | why |
|---|---|
| the promised bound on the times as the reach | nearly every job of 500 million cells would be rerun |
| a rerun for any such crossing | at 1e-6 a million cells have one, and its jump is far under the tolerance |

Then 41 small sheets were tuned likewise, each with tolerances from 1e-7 to 1e-4. All were rerun, so they don't show how tight the estimate is.

**Test.** `tests/band/test_kinks.py`.

**Related.** [A voltage that peaks at the threshold](band-grazes.md).
