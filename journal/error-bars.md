# Error bars

## The problem
A 90% interval must hold the truth 85 to 95% of the time. With total variation most of the error is the regulariser's, not the noise's.

## Options
The first three rows are from a Python prototype round the command, which was not kept: 48 sheets, 4 members, recorded cells only.

| option | share of the cells held: smooth, scar, both, uniform |
|---|---|
| refit the fitted field, with its residuals at random signs | 0.68, 0.87, 0.59, 0.82. A fitted field is a staircase, which total variation finds again too well |
| add random detail: 5 or 7 times the geometric mean of the field's distance from its blurred copy | 0.90, 0.95, 0.85, 0.83; 0.94, 0.95, 0.90, 0.84 |
| the same by a local mean, or by the field's slope | no better |
| a linearised posterior from tangent and adjoint runs | Not built. Where the field is flat the regulariser's curvature is huge, so I expect bars near 0 there, whatever the truth |

The second was chosen. An arithmetic mean would take a scar's edge for detail everywhere. Unseen tissue gets a term of its own, 1.3 times the field's deviation where it
is trusted: a fit carries its last value on into it, and so does a member's truth, so the members see no error there.

The members run in the fit's own job, one after another. Separate jobs on idle machines would be quicker on an idle cluster, but would need a client that stays,
or jobs that submit jobs. This way one digest, the saves and `adhex result` cover them.

## Tuning, and the result
On seeds 0 to 71 of the sheets, the detail's factor went from 6 to 4.5, and Student's t got three times the members. These shares of the cells held are
from `bench/fit_trust.py bars` on seeds 1000 on, each run once. Walls and coarse grids had no part in the tuning.

| tissue | fits | all | smooth | scar | both | uniform | middle 80% of the fits |
|---|---|---|---|---|---|---|---|
| `sheet` | 96 | 0.92 | 0.86 | 0.95 | 0.90 | 0.96 | 0.83 to 1.00 |
| `fine-sheet`, with a coarse grid | 24 | 0.91 | 0.84 | 0.95 | 0.90 | 0.95 | 0.82 to 0.98 |
| `wall`, recorded on one face | 12 | 0.94 | 0.89 | 0.94 | 0.94 | 0.99 | 0.90 to 0.98 |
| `two-fields`, from one beat | 48 | 0.89 | 0.78 | 0.93 | 0.89 | 0.96 | 0.70 to 1.00 |

48 more sheets, from seed 3000, held 0.93 after later changes to the fit.

- Uniform tissue at first held 0.77, with a steady error of 1%. The truth had been computed with another time step. The bars can't know a model's error, so the benchmark now
  gives both one step. On real recordings such errors are far above 1%.
- Two fields from one beat held 0.79, and smooth ones 0.62: one field stayed flat while the other took up its part. Giving each the larger detail and shifting each as
  a whole gave 0.84, and the sum of their details 0.90 (seeds 0 to 23). Smooth pairs still hold only 0.78 on new seeds.
- A fit cut to 5 iterations held 0.55: its field is too plain to be a hard truth. Its verdict now says so. Continued fits held 0.92. Both are of 12 sheets and 6 members.
- Nothing was measured on traces, cell parameters or real ventricles.
